#include "tag/mac.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "tag/mac_backend.h"

namespace zanmere {
namespace {

struct MacInput {
  std::array<std::uint8_t, kMacKeySize> secret{};
  ByteView message;
};

std::string compute_hex_tag(const MacBackend& backend, const MacInput& input) {
  const MacKey key = backend.prepare_key(input.secret);
  MacTag tag{};
  const MacJob job{.key = &key, .message = input.message, .tag = tag.data()};
  backend.compute_tags({&job, 1}, {});
  return format_hex(tag);
}

class MacBackendTest : public testing::TestWithParam<MacBackend> {
 protected:
  void fill_randomly(std::span<std::uint8_t> bytes) {
    std::ranges::generate(bytes, std::ref(random_));
  }

  /// Overwrites `message` with random bytes.
  MacInput make_random_input(std::span<std::uint8_t> message) {
    MacInput input{.message = message};
    fill_randomly(input.secret);
    fill_randomly(message);
    return input;
  }

  void expect_openssl_tag(std::span<std::uint8_t> message) {
    const MacInput input = make_random_input(message);
    EXPECT_EQ(compute_hex_tag(GetParam(), input), compute_hex_tag(kOpenSslMacBackend, input))
        << "message_size=" << message.size();
  }

 private:
  std::mt19937 random_;
};

// From NIST's GCM validation vectors: empty plaintext, 128 bits of associated data.
TEST_P(MacBackendTest, MatchesPublishedVector) {
  MacInput input;
  parse_hex("77be63708971c4e240d1cb79e8d77feb", input.secret);
  std::array<std::uint8_t, kMacPayloadOffset> message{};
  parse_hex("7a43ec1d9c0a5a78a0b16533a6213cab", std::span(message).first(kMacHeaderSize));
  parse_hex("e0e00f19fed7ba0136a797f3", std::span(message).subspan(kMacHeaderSize, kMacNonceSize));
  input.message = message;
  EXPECT_EQ(compute_hex_tag(GetParam(), input), "209fcc8d3675ed938e9c7166");
}

TEST_P(MacBackendTest, MatchesOpenSslAtEverySize) {
  for (std::size_t message_size = kMacPayloadOffset; message_size <= 3200 && !HasFailure();
       ++message_size) {
    Bytes message(message_size);
    expect_openssl_tag(message);
  }
}

TEST_P(MacBackendTest, MatchesOpenSslOnLargestDatagram) {
  Bytes message(65'535);
  expect_openssl_tag(message);
}

// AddressSanitizer does not check masked loads, so inaccessible pages surround the input.
TEST_P(MacBackendTest, ReadsNothingOutsideInput) {
  const std::size_t page_size = getpagesize();
  void* mapping = mmap(nullptr, 3 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const std::span page(static_cast<std::uint8_t*>(mapping) + page_size, page_size);
  ASSERT_EQ(mprotect(page.data(), page_size, PROT_READ | PROT_WRITE), 0);
  for (std::size_t message_size = kMacPayloadOffset; message_size <= 200 && !HasFailure();
       ++message_size) {
    expect_openssl_tag(page.first(message_size));
    expect_openssl_tag(page.last(message_size));
  }
  munmap(mapping, 3 * page_size);
}

TEST_P(MacBackendTest, CopiesPayloadIntoItsOwnCacheLines) {
  constexpr std::uint8_t kUnwritten = 0xa5;
  for (std::size_t payload_size = 0; payload_size <= 3200 && !HasFailure(); ++payload_size) {
    SCOPED_TRACE(payload_size);
    Bytes message(kMacPayloadOffset + payload_size);
    const MacInput input = make_random_input(message);
    const MacKey key = GetParam().prepare_key(input.secret);
    alignas(kCacheLineSize) std::array<std::uint8_t, 4096> copy;
    copy.fill(kUnwritten);
    MacTag tag{};
    GetParam().compute_tags(std::array{MacJob{&key, message, tag.data(), copy.data()}}, {});
    EXPECT_EQ(format_hex(tag), compute_hex_tag(kOpenSslMacBackend, input));
    EXPECT_TRUE(
        std::equal(message.begin() + kMacPayloadOffset, message.end(), &copy[MacJob::kCopyOffset]));
    const std::size_t end =
        (MacJob::kCopyOffset + payload_size + kCacheLineSize - 1) & -kCacheLineSize;
    EXPECT_EQ(std::count(copy.begin() + end, copy.end(), kUnwritten), copy.size() - end);
  }
}

TEST_P(MacBackendTest, ComputesEachJobOfBatchWithItsOwnKey) {
  constexpr std::size_t kJobCount = 9;
  std::array<Bytes, kJobCount> messages;
  std::array<MacInput, kJobCount> inputs;
  std::array<MacKey, kJobCount> keys;
  std::array<MacTag, kJobCount> tags{};
  std::vector<MacJob> jobs;
  // In descending order, a write past one tag would damage a tag that is already complete.
  for (std::size_t index = kJobCount; index-- > 0;) {
    messages[index].resize(kMacPayloadOffset + index * 150);
    inputs[index] = make_random_input(messages[index]);
    keys[index] = GetParam().prepare_key(inputs[index].secret);
    jobs.push_back({.key = &keys[index], .message = messages[index], .tag = tags[index].data()});
  }
  GetParam().compute_tags(jobs, {});
  for (std::size_t index = 0; index < kJobCount; ++index) {
    EXPECT_EQ(format_hex(tags[index]), compute_hex_tag(kOpenSslMacBackend, inputs[index])) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Supported, MacBackendTest, testing::ValuesIn(list_mac_backends()),
                         [](const auto& entry) { return entry.param.name; });

TEST(MacTest, TagComparisonDetectsEveryFlippedBit) {
  const MacTag tag{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  EXPECT_TRUE(are_tags_equal(tag.data(), MacTag(tag).data()));
  for (std::size_t bit = 0; bit < 8 * kMacTagSize; ++bit) {
    MacTag modified_tag = tag;
    modified_tag[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(are_tags_equal(tag.data(), modified_tag.data())) << "bit=" << bit;
  }
}

}  // namespace
}  // namespace zanmere
