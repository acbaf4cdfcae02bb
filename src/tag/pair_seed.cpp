#include "tag/pair_seed.h"

// The replacement of `SHA256_CTX` allocates memory for each copy, and takes four times as long.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

namespace zanmere {
namespace {

using boost::endian::big_uint32_t;
using boost::endian::big_uint64_t;

ByteView view_integer(const auto& big_endian) { return {big_endian.data(), sizeof big_endian}; }

/// HMAC-SHA256 that digests the padded key once for all messages (RFC 2104, section 4).
/// HKDF-Extract, and HKDF-Expand of one block, are each one HMAC (RFC 5869).
class HmacKey {
 public:
  /// `key` has at most `SHA256_CBLOCK` bytes.
  explicit HmacKey(ByteView key) : inner_(digest_key(key, 0x36)), outer_(digest_key(key, 0x5c)) {}

  [[nodiscard]] Secret compute_hmac(std::initializer_list<ByteView> message_parts) const {
    return finish_digest(outer_, {finish_digest(inner_, message_parts)});
  }

 private:
  static SHA256_CTX digest_key(ByteView key, std::uint8_t padding) {
    std::array<std::uint8_t, SHA256_CBLOCK> block{};
    std::ranges::copy(key, block.begin());
    for (std::uint8_t& byte : block) byte ^= padding;
    SHA256_CTX context;
    SHA256_Init(&context);
    SHA256_Update(&context, block.data(), block.size());
    return context;
  }

  static Secret finish_digest(SHA256_CTX context, std::initializer_list<ByteView> parts) {
    for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
    Secret digest;
    SHA256_Final(digest.data(), &context);
    return digest;
  }

  SHA256_CTX inner_;
  SHA256_CTX outer_;
};

}  // namespace

Secret derive_pair_seed(const Secret& shared_secret, ByteView alliance_id, SeedContribution first,
                        SeedContribution second) {
  if (second.router_id < first.router_id) std::swap(first, second);
  return HmacKey(HmacKey(alliance_id).compute_hmac({shared_secret}))
      .compute_hmac({as_bytes("zanmere pair seed 1"), view_integer(big_uint32_t(first.router_id)),
                     view_integer(big_uint32_t(second.router_id)), first.salt, second.salt,
                     as_bytes("\1")});
}

void derive_epoch_keys(const Secret& pair_seed, std::uint32_t sender_id, Epoch first_epoch,
                       std::span<EpochKey> keys) {
  const HmacKey hmac_key(pair_seed);
  for (big_uint64_t epoch = static_cast<std::uint64_t>(first_epoch); EpochKey & key : keys) {
    const Secret block =
        hmac_key.compute_hmac({as_bytes("zanmere epoch key 1"),
                               view_integer(big_uint32_t(sender_id)), view_integer(epoch)});
    std::copy_n(block.begin(), key.size(), key.begin());
    ++epoch;
  }
}

EpochKey derive_data_key(const Secret& pair_seed, std::uint32_t sender_id, Epoch epoch,
                         std::uint64_t nonce) noexcept {
  const Secret block = HmacKey(pair_seed).compute_hmac(
      {as_bytes("zanmere data key 1"), view_integer(big_uint32_t(sender_id)),
       view_integer(big_uint64_t(static_cast<std::uint64_t>(epoch))),
       view_integer(big_uint64_t(nonce))});
  EpochKey key;
  std::copy_n(block.begin(), key.size(), key.begin());
  return key;
}

EpochKey derive_epoch_key(const Secret& pair_seed, std::uint32_t sender_id, Epoch epoch) {
  EpochKey key;
  derive_epoch_keys(pair_seed, sender_id, epoch, {&key, 1});
  return key;
}

}  // namespace zanmere
