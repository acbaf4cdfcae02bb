#include "ledger/core/seed_lifecycle.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::ptrdiff_t kMaxRetiringCount = 3;
constexpr std::ptrdiff_t kMaxPendingCount = kMaxSeedCount - kMaxRetiringCount - 1;

}  // namespace

void add_seed(Router& router, Revision revision, const Secret& entropy) {
  auto& seeds = router.seeds;
  Seed seed{.exchange_key = router.descriptor.exchange_key,
            .revision = revision,
            .creation_revision = revision};
  if (!seeds.empty()) seed.selector = seeds.back().selector;
  while (find_by(seeds, &Seed::selector, seed.selector) != nullptr) {
    seed.selector = (seed.selector + 1) % kSeedSelectorCount;
  }
  const Digest digest = compute_digest(as_bytes(fmt::format(
      "{} {} {}", format_hex(entropy), static_cast<std::uint32_t>(router.id), revision)));
  std::copy_n(digest.begin(), seed.salt.size(), seed.salt.begin());

  // No router sends with the newest pending seed. The older ones stay, so that one of them settles
  // even if changes never pause.
  if (std::ranges::count(seeds, SeedPhase::kPending, &Seed::phase) == kMaxPendingCount)
    seeds.pop_back();
  seeds.push_back(seed);
}

const Seed* find_settled_seed(const Router& router, Revision settled_revision) {
  if (std::ranges::count(router.seeds, SeedPhase::kRetiring, &Seed::phase) == kMaxRetiringCount) {
    return nullptr;
  }
  const Seed* newest = nullptr;
  for (const Seed& seed : router.seeds) {
    if (seed.phase == SeedPhase::kPending && seed.revision <= settled_revision) newest = &seed;
  }
  return newest;
}

void activate_settled_seed(Router& router, Revision settled_revision, Revision revision) {
  const Seed* settled_seed = find_settled_seed(router, settled_revision);
  if (settled_seed == nullptr) return;
  std::vector<Seed> seeds;
  for (const Seed& seed : router.seeds) {
    if (&seed == settled_seed || &seed == &router.get_sending_seed()) {
      seeds.push_back(seed);
      seeds.back().phase = &seed == settled_seed ? SeedPhase::kActive : SeedPhase::kRetiring;
      seeds.back().revision = revision;
    } else if (seed.phase == SeedPhase::kRetiring || &seed > settled_seed) {
      seeds.push_back(seed);
    }
  }
  router.seeds = std::move(seeds);
}

}  // namespace zanmere
