#include "router/telemetry/ipfix_encoder.h"

#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <random>

namespace zanmere {
namespace {

// tests/operations/test_flow_export.py checks the content with nfdump and tshark.
TEST(IpfixEncoderTest, AnyHeaderBecomesOneRecordInMessagesWithinTheLimit) {
  std::uint32_t last_sequence_number = 0;
  IpfixEncoder encoder(7, 1000, [&](ByteView message) {
    ASSERT_LE(message.size(), IpfixEncoder::kMaxMessageSize);
    EXPECT_EQ(boost::endian::load_big_u16(&message[2]), message.size());
    // The number of the data records in all earlier messages
    last_sequence_number = boost::endian::load_big_u32(&message[8]);
  });
  std::mt19937 generator(testing::UnitTest::GetInstance()->random_seed());
  constexpr std::uint32_t kRoundCount = 20;
  constexpr std::uint32_t kSampleCount = 500;

  for (std::uint32_t round = 0; round < kRoundCount; ++round) {
    encoder.append_templates();
    encoder.append_interface_name(FlowInterface::kInside, std::string(200, 'x'));
    for (std::uint32_t index = 0; index < kSampleCount; ++index) {
      Bytes packet(generator() % 100);
      std::ranges::generate(packet, std::ref(generator));
      FlowSample sample;
      sample.set_header(packet);
      encoder.append_sample(sample);
    }
  }
  encoder.append_templates();
  encoder.flush_message();

  EXPECT_EQ(last_sequence_number, kRoundCount * (kSampleCount + 2));
}

}  // namespace
}  // namespace zanmere
