#pragma once

#include <map>
#include <set>

#include "filter/filter_messages.h"
#include "signaling/signal_router.h"

namespace zanmere {

constexpr Duration kMaxFilterDuration = std::chrono::days(7);

/// The filters of this router's own member. All of its routers hold all of them, so a filter
/// outlasts the router on which it was added. Each sends its list to its siblings every second.
class MemberFilters final : public SignalHandler {
 public:
  /// Adds a filter, or gives an equal one the new duration. Throws `InputError` if the member does
  /// not own `destination`, or for a limit.
  void add_filter(const SignalContext& context, const Prefix& destination,
                  const FilterConditions& conditions, Duration duration);
  /// Removes the filters for exactly `destination` that have each condition in `selection`. Returns
  /// their number.
  std::size_t remove_filters(const SignalContext& context, const Prefix& destination,
                             const FilterConditions& selection);

  /// Returns the filters that have not ended.
  [[nodiscard]] std::vector<MemberFilter> list_filters(const SignalContext& context) const;
  /// Returns the rules for the addresses of `filter` that the member owns now, outside a transfer.
  [[nodiscard]] static std::vector<FilterRule> list_rules(const SignalContext& context,
                                                          const MemberFilter& filter);
  /// Returns the names of the siblings that may be running, and may lack a change.
  [[nodiscard]] std::vector<std::string> list_unconfirmed_siblings(
      const SignalContext& context) const;
  /// It changes with each addition and removal, here or at a sibling.
  [[nodiscard]] std::uint64_t get_change_count() const noexcept { return change_count_; }

  /// The contents of a file from which the next process continues, or nothing without filters.
  [[nodiscard]] Bytes encode_file() const;
  /// Throws `InputError`.
  void decode_file(ByteView bytes);

  void handle_signal(const SignalContext& context, const Peer& sender,
                     const Signal& signal) override;
  [[nodiscard]] BootTime poll(const SignalContext& context) override;

 private:
  struct Entry {
    MemberFilter filter;
    /// The siblings whose latest list had this version.
    std::set<RouterId> confirming_siblings;
  };

  /// Returns the filter's entry, which has the later of the two versions.
  Entry& merge_filter(const MemberFilter& filter);
  void change_filter(const SignalContext& context, MemberFilter filter);
  void remove_old_entries(WallTime now);
  [[nodiscard]] std::vector<MemberFilter> list_all_versions() const;

  /// Includes removed filters until their `retention_end_time`.
  std::map<std::pair<Prefix, FilterConditions>, Entry> entries_;
  std::uint64_t change_count_ = 0;
  BootTime next_send_time_;
};

/// Returns the alliance's time, on which the routers of a member agree.
[[nodiscard]] inline WallTime get_alliance_time(const SignalContext& context) {
  return context.snapshot.authorization.correct_clock(context.now).wall;
}

}  // namespace zanmere
