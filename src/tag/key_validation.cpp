#include "tag/key_validation.h"

#include <sodium.h>

namespace zanmere {

bool has_small_order(const PublicKey& signing_key) {
  constexpr int kCofactor = 8;
  constexpr PublicKey kIdentityPoint{1};
  PublicKey point = signing_key;
  for (int multiple = 1; multiple < kCofactor; multiple *= 2) {
    if (crypto_core_ed25519_add(point.data(), point.data(), point.data()) != 0) return false;
  }
  return point == kIdentityPoint;
}

}  // namespace zanmere
