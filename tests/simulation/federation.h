#pragma once

#include "simulation/router_host.h"

namespace zanmere::simulation {

/// Every prefix of a schedule lies in 10.0.0.0/18 and consists of /24 blocks, so that random
/// prefixes often nest and collide.
constexpr unsigned kBlockCount = 64;

/// Returns the aligned prefix of `block_count` blocks, a power of two, that contains `block`.
[[nodiscard]] Prefix make_block_prefix(unsigned block, unsigned block_count = 1);

/// A federation of random shape. Its hosts start disabled.
class Federation {
 public:
  /// It has two or three levels, or only a root with members if it `is_flat`.
  explicit Federation(Scheduler& federation_scheduler, unsigned min_border_count = 1,
                      bool is_flat = false);

  /// Both return a router that is neither registered nor started.
  RouterHost& create_member_router(Alliance& alliance, const std::string& member);
  RouterHost& create_border(Alliance& alliance);
  /// Returns the change that adds `child` to its parent, with new borders and no prefix.
  AddParticipant create_borders(Alliance& child);
  /// `changes` need not add the borders or the administrator. `parent` may be null.
  void create_registry(Alliance& alliance, std::vector<Change> changes, const Alliance* parent);
  [[nodiscard]] std::string generate_name(std::string_view kind);
  [[nodiscard]] RouterHost& get_router(const Endpoint& endpoint) const;
  /// Returns the limit on the borders with which an alliance is created.
  [[nodiscard]] unsigned get_max_border_count() const { return std::max(min_border_count_, 3U); }

  Scheduler& scheduler;
  Network network;
  /// Parents precede their children.
  std::deque<Alliance> alliances;
  std::deque<RouterHost> routers;

 private:
  /// Creates the registry of `alliance` and all that is below it. The participants get the first
  /// and third quarter of `block_count` blocks from `first_block`.
  void populate_alliance(Alliance& alliance, unsigned first_block, unsigned block_count);
  RouterHost& create_router(const std::string& participant, Alliance& upper, Alliance* lower);

  unsigned min_border_count_;
  unsigned name_count_ = 0;
};

}  // namespace zanmere::simulation
