#include <gmock/gmock.h>

#include "alliance/change.h"
#include "alliance/codec.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename Element>
std::size_t count_decoded_elements(std::size_t count, const Element& element) {
  return decode_value<std::vector<Element>>(1, encode_value(1, std::vector(count, element))).size();
}

TEST(CodecBudgetTest, AcceptsDensestValidInputs) {
  EXPECT_EQ(count_decoded_elements(2'000'000, parse_prefix("192.0.2.0/24")), 2'000'000);
  EXPECT_EQ(count_decoded_elements(10'000, Change(RemoveParticipant{"a"})), 10'000);
  EXPECT_EQ(count_decoded_elements(10'000, Participant()), 10'000);
}

TEST(CodecBudgetTest, RefusesManyLargeStructuresOfOneByteEach) {
  const Bytes bytes = encode_value(1, std::vector<std::vector<int>>(200'000));
  EXPECT_THAT([&] { return decode_value<std::vector<Participant>>(1, bytes); },
              ThrowsMessage<InputError>(HasSubstr("too many elements")));
}

TEST(CodecBudgetTest, AppliesElementLimitOfCaller) {
  const Bytes bytes = encode_value(1, std::vector<int>(100));
  EXPECT_EQ(decode_value<std::vector<int>>(1, bytes, {100}).size(), 100);
  EXPECT_THROW(std::ignore = decode_value<std::vector<int>>(1, bytes, {99}), InputError);
}

TEST(CodecBudgetTest, RefusesArrayThatIsOnlyDeclared) {
  const Bytes bytes{1, 0xDD, 0xFF, 0xFF, 0xFF, 0xFF};
  EXPECT_THAT([&] { return decode_value<std::vector<int>>(1, bytes); },
              ThrowsMessage<InputError>(HasSubstr("malformed MessagePack")));
}

}  // namespace
}  // namespace zanmere
