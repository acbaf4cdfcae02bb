#include <gtest/gtest.h>

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kFormat = 1;

struct OldRecord {
  std::uint32_t first = 0;
  std::string second;
};

struct NewRecord {
  std::uint32_t first = 0;
  std::string second;
  Since<3> since_version_3;
  std::uint32_t third = 7;
  Since<4> since_version_4;
  std::string fourth;
};

struct NewAlternative {
  Since<3> since_version_3;
  std::uint32_t value = 0;
};

TEST(CodecVersionTest, NewFieldsWithDefaultsLeaveTheBytesUnchanged) {
  EXPECT_EQ(encode_value(kFormat, NewRecord{}), encode_value(kFormat, OldRecord{}));
  EXPECT_EQ(encode_value(kFormat, NewRecord{1, "a"}), encode_value(kFormat, OldRecord{1, "a"}));
}

TEST(CodecVersionTest, DecodesOnlyTheFieldsOfTheGivenVersion) {
  const Bytes bytes = encode_value(kFormat, NewRecord{.second = "a", .third = 0, .fourth = "b"});
  const auto decode_fields = [&](ProtocolVersion version) {
    const auto record = decode_value<NewRecord>(kFormat, bytes, {.version = version});
    return fmt::format("{},{},{}", record.second, record.third, record.fourth);
  };
  EXPECT_EQ(decode_fields(2), "a,7,");
  EXPECT_EQ(decode_fields(3), "a,0,");
  EXPECT_EQ(decode_fields(4), "a,0,b");
  EXPECT_EQ(decode_value<OldRecord>(kFormat, bytes).second, "a");
}

TEST(CodecVersionTest, NewAlternativeIsUnknownToAnEarlierVersion) {
  using Variant = std::variant<OldRecord, NewAlternative>;
  const Bytes bytes = encode_value(kFormat, Variant(NewAlternative{.value = 5}));
  EXPECT_EQ(std::get<1>(decode_value<Variant>(kFormat, bytes, {.version = 3})).value, 5);
  EXPECT_THROW(std::ignore = decode_value<Variant>(kFormat, bytes, {.version = 2}),
               UnknownAlternative);
}

}  // namespace
}  // namespace zanmere
