#include "packet_io/ethernet/expiry_prober.h"

#include <gtest/gtest.h>
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include "net/probe_packet.h"

namespace zanmere {
namespace {

/// Returns a Time Exceeded message that quotes `packet`, followed by `trailer_size` zeros.
Bytes make_error(const Address& source, ByteView packet, std::size_t trailer_size) {
  const bool is_ipv4 = source.family == Family::kIpv4;
  Bytes message(8 + packet.size() + trailer_size);
  message[0] = is_ipv4 ? ICMP_TIME_EXCEEDED : ICMP6_TIME_EXCEEDED;
  std::ranges::copy(packet, message.begin() + 8);
  return make_probe_packet(source, source, is_ipv4 ? +IPPROTO_ICMP : +IPPROTO_ICMPV6, message);
}

TEST(ExpiryProberTest, RecognizesOnlyItsOwnProbesInErrorsWithOrWithoutExtensions) {
  for (const char* text : {"10.1.0.0/16", "2001:db8::/32"}) {
    for (const std::size_t trailer_size : {0, 132}) {
      const Address sample = parse_prefix(text).address;
      ExpiryProber prober(sample);
      Bytes probe = prober.start_probe({&sample, 1});
      const Bytes answer = make_error(sample, probe, trailer_size);
      ASSERT_TRUE(ExpiryProber::is_answer(answer)) << text << ", trailer_size=" << trailer_size;
      prober.record_answer(answer);
      EXPECT_EQ(prober.count_expired_samples(), 1);

      ++probe.back();
      EXPECT_FALSE(ExpiryProber::is_answer(make_error(sample, probe, trailer_size)));
      EXPECT_FALSE(ExpiryProber::is_answer(make_error(sample, {}, 0)));
    }
  }
}

// The frame parser passes a malformed packet as empty bytes.
TEST(ExpiryProberTest, RejectsATruncatedAnswer) {
  const Address sample = parse_prefix("10.1.0.0/16").address;
  const Bytes answer = make_error(sample, ExpiryProber(sample).start_probe({&sample, 1}), 0);
  for (std::size_t size = 0; size < answer.size(); ++size)
    EXPECT_FALSE(ExpiryProber::is_answer(ByteView(answer).first(size))) << "size=" << size;
}

}  // namespace
}  // namespace zanmere
