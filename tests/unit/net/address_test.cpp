#include "net/address.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace zanmere {
namespace {

TEST(AddressTest, FormatsInCanonicalForm) {
  EXPECT_EQ(to_string(parse_prefix("2001:0DB8:0::/32")), "2001:db8::/32");
  EXPECT_EQ(to_string(parse_endpoint("[0::1]:80")), "[::1]:80");
  EXPECT_EQ(to_string(parse_endpoint("192.0.2.1:65535")), "192.0.2.1:65535");
}

TEST(AddressTest, RefusesMalformedPrefixes) {
  for (const char* text : {"", "10.0.0.0", "10.0.0.1/8", "10.0.0.0/33", "10.0.0/8", "010.0.0.0/8",
                           "10.0.0.0/-8", "10.0.0.0/8x", "::1/127", "::/129"}) {
    EXPECT_THROW(std::ignore = parse_prefix(text), InputError) << text;
  }
}

TEST(AddressTest, RefusesMalformedEndpoints) {
  for (const char* text :
       {"", "192.0.2.1", "192.0.2.1:0", "192.0.2.1:65536", "::1:80", "[192.0.2.1]:80"}) {
    EXPECT_THROW(std::ignore = parse_endpoint(text), InputError) << text;
  }
}

}  // namespace
}  // namespace zanmere
