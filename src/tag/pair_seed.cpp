#include "tag/pair_seed.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <string>

#include "base/error.h"

namespace zanmere {
namespace {

template <typename BigEndian>
void append_integer(std::string& output, BigEndian value) {
  output += as_text({value.data(), sizeof value});
}

/// HKDF-Extract, and HKDF-Expand of one block, are each one HMAC (RFC 5869).
Secret compute_hmac(ByteView key, ByteView message) {
  Secret result{};
  check_invariant(HMAC(EVP_sha256(), key.data(), key.size(), message.data(), message.size(),
                       result.data(), nullptr) != nullptr,
                  "HMAC succeeds");
  return result;
}

}  // namespace

Secret derive_pair_seed(const Secret& shared_secret, ByteView alliance_id, SeedContribution first,
                        SeedContribution second) {
  if (second.router_id < first.router_id) std::swap(first, second);
  std::string info = "zanmere pair seed 1";
  append_integer<boost::endian::big_uint32_t>(info, first.router_id);
  append_integer<boost::endian::big_uint32_t>(info, second.router_id);
  info.append(as_text(first.salt)).append(as_text(second.salt));
  return compute_hmac(compute_hmac(alliance_id, shared_secret), as_bytes(info + '\1'));
}

EpochKey derive_epoch_key(const Secret& pair_seed, std::uint32_t sender_id, Epoch epoch) {
  std::string info = "zanmere epoch key 1";
  append_integer<boost::endian::big_uint32_t>(info, sender_id);
  append_integer<boost::endian::big_uint64_t>(info, static_cast<std::uint64_t>(epoch));
  const Secret block = compute_hmac(pair_seed, as_bytes(info));
  EpochKey key;
  std::copy_n(block.begin(), key.size(), key.begin());
  return key;
}

}  // namespace zanmere
