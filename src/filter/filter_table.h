#pragma once

#include <deque>

#include "filter/filter_rule.h"
#include "signaling/signal_queues.h"

namespace zanmere {

/// Identifies a peer across forwarding tables.
using PeerKey = std::pair<Side, RouterId>;

/// A rule in force at one router. The workers and the control thread share it.
struct InstalledRule {
  const FilterRule rule;
  /// No other rule of the process has it.
  const std::uint64_t id;
  /// The rule matches nothing from then on, even if the control thread is late in removing it.
  std::atomic<BootTime> deadline;
  alignas(kCacheLineSize) std::atomic<std::uint64_t> dropped_count;
};

/// Tells the control thread which peers send packets that match a rule.
class MatchQueues {
 public:
  struct Match {
    std::uint64_t rule_id = 0;
    PeerKey sender;
  };

  /// The control thread is woken through `signals`, which must outlive the queues.
  MatchQueues(std::size_t worker_count, SignalQueue& signals)
      : queues_(worker_count), signals_(signals) {}

  /// For the worker with `worker_index`. A match is lost if its queue is full.
  void push_match(std::size_t worker_index, const Match& match) {
    if (queues_[worker_index].push(match)) signals_.wake_consumer();
  }
  /// For the control thread. Calls `visit(match)` for each, and removes it.
  template <typename Visitor>
  void take_matches(const Visitor& visit) {
    for (auto& queue : queues_) queue.consume_all(visit);
  }

 private:
  std::deque<boost::lockfree::spsc_queue<Match, boost::lockfree::capacity<1024>>> queues_;
  SignalQueue& signals_;
};

/// The rules of one router, by destination. Immutable, so lookups are thread-safe.
class FilterTable {
 public:
  /// At most `kMaxFiltersPerMember` of `rules` apply to one address.
  FilterTable(std::vector<std::shared_ptr<InstalledRule>> rules,
              std::shared_ptr<MatchQueues> match_queues);

  /// Returns the rules whose range contains `destination`.
  [[nodiscard]] std::span<InstalledRule* const> find_candidates(
      const Address& destination) const noexcept;
  /// Returns the first of `candidates` that drops `flow` at `now`, or null.
  [[nodiscard]] static InstalledRule* find_match(std::span<InstalledRule* const> candidates,
                                                 const FlowFields& flow, BootTime now) noexcept;

  [[nodiscard]] MatchQueues& get_match_queues() const noexcept { return *match_queues_; }

 private:
  /// The addresses of one family, divided into intervals with equal candidates.
  struct Intervals {
    /// Ascending, from 0.
    std::vector<Uint128> starts;
    /// Where each interval's part of `candidates_` starts, and then where the last one ends.
    std::vector<std::uint32_t> offsets;
  };

  void add_intervals(Family family);

  std::vector<std::shared_ptr<InstalledRule>> rules_;
  std::shared_ptr<MatchQueues> match_queues_;
  /// By `Family`.
  std::array<Intervals, 2> intervals_;
  std::vector<InstalledRule*> candidates_;
};

}  // namespace zanmere
