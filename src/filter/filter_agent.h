#pragma once

#include "filter/filter_table.h"
#include "filter/member_filters.h"

namespace zanmere {

/// A router applies another's rule for at most this time after its last update. The owner's routers
/// start an update every second, and each hop passes it on at once, so all leases end together.
constexpr Duration kRuleLeaseDuration = std::chrono::seconds(3);
/// The rules that a router accepts from one member, and from one other participant.
constexpr std::size_t kMaxRulesPerMember = 256;
constexpr std::size_t kMaxRulesPerAlliance = 8192;

/// Holds a router's rules, and moves them towards the sources of their packets (docs/filters.md).
///
/// A router that drops a tagged packet sends the rule to that packet's sender, which becomes a
/// *subscriber*. The subscriber applies the rule if the requesting participant owns its
/// destinations, and so moves it one more hop. A lost or refused rule therefore only leaves the
/// drop nearer to the owner.
class FilterAgent final : public SignalHandler {
 public:
  /// Returns once no worker uses an earlier table. The table is null without rules.
  using TablePublisher = std::function<void(std::shared_ptr<const FilterTable>)>;

  struct DropCounts {
    std::uint64_t local_count = 0;
    /// As the subscribers have reported it.
    std::uint64_t remote_count = 0;
  };

  /// Adds itself to `router`, which must outlive it.
  FilterAgent(SignalRouter& router, std::size_t worker_count, TablePublisher publish_table);

  /// A change takes effect at the next `poll`.
  [[nodiscard]] MemberFilters& get_member_filters() noexcept { return member_filters_; }
  [[nodiscard]] const MemberFilters& get_member_filters() const noexcept { return member_filters_; }
  /// Returns the drops since this router has installed the rules of the own `filter`.
  [[nodiscard]] DropCounts count_drops(const SignalContext& context,
                                       const MemberFilter& filter) const;
  /// These are about the rules that peers have requested. The list is valid until the next signal.
  [[nodiscard]] std::size_t count_peer_rules() const;
  [[nodiscard]] std::vector<const InstalledRule*> list_peer_rules(std::size_t max_count) const;

  void handle_signal(const SignalContext& context, const Peer& sender,
                     const Signal& signal) override;
  [[nodiscard]] BootTime poll(const SignalContext& context) override;

 private:
  /// The participant that owns a rule's destinations.
  using Requester = std::pair<Side, ParticipantId>;

  struct Subscription {
    BootTime end_time;
    BootTime last_update_time;
  };

  struct Entry {
    std::shared_ptr<InstalledRule> installed;
    /// Absent for a rule of the own member.
    std::optional<Requester> requester;
    /// The last update came from a sibling border, for which this one relays packets.
    bool is_from_sibling = false;
    std::map<PeerKey, Subscription> subscribers;
    /// The end of the latest lease that a subscriber has been given.
    BootTime lease_end_time;
    std::uint64_t remote_count = 0;
    /// The part of all drops that has been reported, and when that has last grown.
    std::uint64_t reported_count = 0;
    BootTime last_drop_time;
  };
  using Entries = std::map<FilterRule, Entry>;

  struct RepeatedWithdrawal {
    PeerKey receiver;
    FilterRule rule;
  };

  void handle_update(const SignalContext& context, const Peer& sender, const RuleNotice& notice);
  void handle_report(const SignalContext& context, const Peer& sender, const RuleNotice& notice);
  void handle_match(const SignalContext& context, const MatchQueues::Match& match);
  /// Makes the own member's entries follow its filters, and renews their leases.
  void update_own_rules(const SignalContext& context);
  /// Removes the peers' rules that have expired, or whose requester has lost an address.
  void check_peer_rules(const SignalContext& context);

  Entry& add_entry(const SignalContext& context, const FilterRule& rule,
                   const std::optional<Requester>& requester);
  Entries::iterator remove_entry(const SignalContext& context, Entries::iterator position);
  void add_update(const SignalContext& context, Entry& entry, const PeerKey& receiver,
                  Subscription& subscription);
  void renew_subscriptions(const SignalContext& context, Entry& entry);
  void publish_table(BootTime now);
  void send_notices(const SignalContext& context);

  SignalQueue& received_signals_;
  std::size_t worker_count_;
  TablePublisher publish_table_;
  MemberFilters member_filters_;
  Entries entries_;
  std::map<std::uint64_t, Entry*> entries_by_id_;
  std::map<Requester, std::size_t> rule_counts_;
  std::uint64_t next_rule_id_ = 0;
  /// Null until the first rule.
  std::shared_ptr<MatchQueues> match_queues_;
  /// The notices of one poll share their signals.
  std::map<std::pair<PeerKey, SignalKind>, std::vector<RuleNotice>> unsent_notices_;
  std::multimap<BootTime, RepeatedWithdrawal> repeated_withdrawals_;
  /// The serial number of the forwarding table, and the member's change count, at the last check.
  std::pair<std::uint64_t, std::uint64_t> checked_versions_;
  BootTime next_check_time_;
  bool has_unpublished_rules_ = false;
  BootTime next_publication_time_;
};

}  // namespace zanmere
