#include "filter/filter_agent.h"

#include "base/error.h"
#include "signaling/ownership.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalInterval = 1s;
/// A subscriber that still sends matching packets gets the rule again at this interval.
constexpr Duration kMinUpdateInterval = 100ms;
/// A subscription lasts this long after its last packet or report.
constexpr Duration kSubscriptionDuration = 5s;
/// A router keeps a rule this long after its last drop, so that a pulsed flood does not pass.
constexpr Duration kIdleTimeout = 60s;
constexpr std::array<Duration, 2> kWithdrawalRepetitionDelays{50ms, 200ms};
/// For each rule. It keeps a peer that changes its rules from occupying the control thread.
constexpr Duration kPublicationIntervalPerRule = 10us;

PeerKey get_key(const Peer& peer) { return {peer.side, peer.link.peer_id}; }

/// Returns the participant that may request a rule through `sender`. A sibling border has checked
/// its own requester, which is the participant that gets the packets.
std::optional<Owner> find_requester(const SignalContext& context, const Peer& sender,
                                    const FilterRule& rule) {
  if (!sender.is_sibling()) return Owner{sender.side, sender.location.participant};
  const AddressTable& addresses = context.snapshot.table->get_addresses();
  const AddressClass& destination = addresses.find_class(rule.first_destination);
  const OwnerIndex owner = destination.get_users(destination.owner_side).receiver;
  if (!addresses.is_border() || owner == kNoOwner) return std::nullopt;
  return addresses.get_owners()[owner];
}

bool owns_destinations(const SignalContext& context, Side side, ParticipantId id,
                       const FilterRule& rule) {
  const ForwardingTable& table = *context.snapshot.table;
  return std::ranges::any_of(table.get_addresses().get_owners(), [&](const Owner& owner) {
    return owner.side == side && owner.participant->id == id &&
           is_sole_owner(table.get_states().at(side)->state, *owner.participant,
                         rule.get_destinations());
  });
}

}  // namespace

FilterAgent::FilterAgent(SignalRouter& router, std::size_t worker_count,
                         TablePublisher publish_table)
    : received_signals_(router.get_queues().received),
      worker_count_(worker_count),
      publish_table_(std::move(publish_table)) {
  router.add_handler(member_filters_, {SignalKind::kMemberFilters});
  router.add_handler(*this, {SignalKind::kFilterUpdate, SignalKind::kFilterReport});
}

FilterAgent::DropCounts FilterAgent::count_drops(const SignalContext& context,
                                                 const MemberFilter& filter) const {
  DropCounts counts;
  for (const FilterRule& rule : MemberFilters::list_rules(context, filter)) {
    const auto position = entries_.find(rule);
    if (position == entries_.end()) continue;
    counts.local_count += position->second.installed->dropped_count;
    counts.remote_count += position->second.remote_count;
  }
  return counts;
}

std::size_t FilterAgent::count_peer_rules() const {
  std::size_t sum = 0;
  for (const auto& [requester, count] : rule_counts_) sum += count;
  return sum;
}

std::vector<const InstalledRule*> FilterAgent::list_peer_rules(std::size_t max_count) const {
  std::vector<const InstalledRule*> rules;
  for (const auto& [rule, entry] : entries_) {
    if (rules.size() == max_count) break;
    if (entry.requester) rules.push_back(entry.installed.get());
  }
  return rules;
}

void FilterAgent::handle_signal(const SignalContext& context, const Peer& sender,
                                const Signal& signal) {
  // The other notices of the signal apply although one is refused, and the signal counts once.
  std::exception_ptr refusal;
  for (const RuleNotice& notice : decode_notices(signal.body)) {
    try {
      signal.kind == SignalKind::kFilterUpdate ? handle_update(context, sender, notice)
                                               : handle_report(context, sender, notice);
    } catch (const InputError&) {
      refusal = std::current_exception();
    }
  }
  if (refusal) std::rethrow_exception(refusal);
}

void FilterAgent::handle_update(const SignalContext& context, const Peer& sender,
                                const RuleNotice& notice) {
  const std::optional owner = find_requester(context, sender, notice.rule);
  if (!owner) throw InputError("a rule has no requester");
  const Requester requester{owner->side, owner->participant->id};
  auto position = entries_.find(notice.rule);
  // Only a rule's first requester can renew or withdraw it.
  if (position != entries_.end() && position->second.requester != requester) return;
  if (notice.lifetime_ms == 0) {
    if (position != entries_.end()) remove_entry(context, position);
    return;
  }
  if (position == entries_.end()) {
    const bool is_member = owner->participant->kind == ParticipantKind::kMember;
    const auto count = rule_counts_.find(requester);
    if (count != rule_counts_.end() &&
        count->second >= (is_member ? kMaxRulesPerMember : kMaxRulesPerAlliance))
      throw InputError("a participant has too many rules");
    if (!owns_destinations(context, requester.first, requester.second, notice.rule))
      throw InputError("a participant does not own the destinations of its rule");
  }
  Entry& entry =
      position != entries_.end() ? position->second : add_entry(context, notice.rule, requester);
  const BootTime now = context.now.boot;
  const BootTime deadline =
      now + std::min<Duration>(std::chrono::milliseconds(notice.lifetime_ms), kRuleLeaseDuration);
  // Only the first copy of each renewal counts. The subscriptions at the other routers of the
  // requester thus end, and the updates follow a tree.
  const BootTime previous_deadline = entry.installed->deadline;
  if (previous_deadline > now && deadline < previous_deadline + kRenewalInterval / 2) return;
  entry.installed->deadline = deadline;
  entry.is_from_sibling = sender.is_sibling();
  renew_subscriptions(context, entry);

  const std::uint64_t total_count = entry.installed->dropped_count + entry.remote_count;
  const std::uint64_t new_count = total_count - std::exchange(entry.reported_count, total_count);
  if (new_count > 0) entry.last_drop_time = now;
  if (now < entry.last_drop_time + kIdleTimeout) {
    unsent_notices_[{get_key(sender), SignalKind::kFilterReport}].push_back(
        {.rule = notice.rule, .dropped_count = new_count});
  }
}

void FilterAgent::handle_report(const SignalContext& context, const Peer& sender,
                                const RuleNotice& notice) {
  const auto position = entries_.find(notice.rule);
  if (position == entries_.end()) return;
  Entry& entry = position->second;
  const auto subscriber = entry.subscribers.find(get_key(sender));
  if (subscriber == entry.subscribers.end()) return;
  subscriber->second.end_time = context.now.boot + kSubscriptionDuration;
  entry.remote_count += notice.dropped_count;
}

void FilterAgent::handle_match(const SignalContext& context, const MatchQueues::Match& match) {
  const auto position = entries_by_id_.find(match.rule_id);
  const Peer* sender = context.snapshot.table->find_peer(match.sender.first, match.sender.second);
  if (position == entries_by_id_.end() || sender == nullptr) return;
  Entry& entry = *position->second;
  // A member's routers share their filters already, and two borders must not renew each other's.
  if (sender->is_sibling() && (!entry.requester || entry.is_from_sibling)) return;
  Subscription& subscription = entry.subscribers[match.sender];
  subscription.end_time = context.now.boot + kSubscriptionDuration;
  if (context.now.boot >= subscription.last_update_time + kMinUpdateInterval)
    add_update(context, entry, match.sender, subscription);
}

void FilterAgent::update_own_rules(const SignalContext& context) {
  const BootTime now = context.now.boot;
  std::map<FilterRule, BootTime> deadlines;
  for (const MemberFilter& filter : member_filters_.list_filters(context)) {
    for (const FilterRule& rule : MemberFilters::list_rules(context, filter)) {
      BootTime& deadline = deadlines[rule];
      deadline = std::max(deadline, now + (filter.end_time - get_alliance_time(context)));
    }
  }
  for (auto position = entries_.begin(); position != entries_.end();) {
    const Entry& entry = position->second;
    const auto deadline = deadlines.find(position->first);
    // An update cannot shorten a lease, so a rule that ends earlier than announced starts anew.
    const bool is_obsolete =
        deadline == deadlines.end()
            ? !entry.requester
            : entry.requester || deadline->second + kMinUpdateInterval < entry.lease_end_time;
    position = is_obsolete ? remove_entry(context, position) : std::next(position);
  }
  for (const auto& [rule, deadline] : deadlines) {
    const auto position = entries_.find(rule);
    Entry& entry = position != entries_.end() ? position->second : add_entry(context, rule, {});
    entry.installed->deadline = deadline;
    if (now >= next_check_time_) renew_subscriptions(context, entry);
  }
}

void FilterAgent::check_peer_rules(const SignalContext& context) {
  const bool has_new_table = context.snapshot.table->get_serial_number() != checked_versions_.first;
  for (auto position = entries_.begin(); position != entries_.end();) {
    const auto& [rule, entry] = *position;
    const bool is_obsolete =
        entry.requester && (context.now.boot >= entry.installed->deadline.load() ||
                            (has_new_table && !owns_destinations(context, entry.requester->first,
                                                                 entry.requester->second, rule)));
    position = is_obsolete ? remove_entry(context, position) : std::next(position);
  }
}

FilterAgent::Entry& FilterAgent::add_entry(const SignalContext& context, const FilterRule& rule,
                                           const std::optional<Requester>& requester) {
  Entry& entry = entries_[rule];
  entry = {.installed = std::make_shared<InstalledRule>(rule, next_rule_id_++),
           .requester = requester,
           .last_drop_time = context.now.boot};
  entries_by_id_[entry.installed->id] = &entry;
  if (requester) ++rule_counts_[*requester];
  // The own member's rules are in force when its command returns.
  if (!requester) next_publication_time_ = {};
  has_unpublished_rules_ = true;
  return entry;
}

FilterAgent::Entries::iterator FilterAgent::remove_entry(const SignalContext& context,
                                                         Entries::iterator position) {
  const auto& [rule, entry] = *position;
  const BootTime now = context.now.boot;
  // An expired rule has expired at the subscribers too. They may have it from another router.
  if (entry.installed->deadline.exchange({}) > now) {
    for (const auto& [receiver, subscription] : entry.subscribers) {
      unsent_notices_[{receiver, SignalKind::kFilterUpdate}].push_back({rule});
      for (const Duration delay : kWithdrawalRepetitionDelays)
        repeated_withdrawals_.insert({now + delay, {receiver, rule}});
    }
  }
  entries_by_id_.erase(entry.installed->id);
  if (entry.requester && --rule_counts_[*entry.requester] == 0)
    rule_counts_.erase(*entry.requester);
  has_unpublished_rules_ = true;
  return entries_.erase(position);
}

void FilterAgent::add_update(const SignalContext& context, Entry& entry, const PeerKey& receiver,
                             Subscription& subscription) {
  const BootTime now = context.now.boot;
  const Duration lifetime = std::min(entry.installed->deadline.load() - now, kRuleLeaseDuration);
  if (lifetime < 1ms) return;
  subscription.last_update_time = now;
  entry.lease_end_time = now + lifetime;
  unsent_notices_[{receiver, SignalKind::kFilterUpdate}].push_back(
      {entry.installed->rule, static_cast<std::uint32_t>(lifetime / 1ms)});
}

void FilterAgent::renew_subscriptions(const SignalContext& context, Entry& entry) {
  std::erase_if(entry.subscribers, [&](const auto& subscriber) {
    const auto& [side, id] = subscriber.first;
    const Peer* peer = context.snapshot.table->find_peer(side, id);
    return subscriber.second.end_time <= context.now.boot || peer == nullptr ||
           (peer->is_sibling() && entry.is_from_sibling);
  });
  for (auto& [receiver, subscription] : entry.subscribers)
    add_update(context, entry, receiver, subscription);
}

void FilterAgent::publish_table(BootTime now) {
  has_unpublished_rules_ = false;
  next_publication_time_ = now + std::ssize(entries_) * kPublicationIntervalPerRule;
  if (entries_.empty()) return publish_table_(nullptr);
  if (!match_queues_)
    match_queues_ = std::make_shared<MatchQueues>(worker_count_, received_signals_);
  std::vector<std::shared_ptr<InstalledRule>> rules;
  rules.reserve(entries_.size());
  for (const auto& [id, entry] : entries_by_id_) rules.push_back(entry->installed);
  publish_table_(std::make_shared<FilterTable>(std::move(rules), match_queues_));
}

void FilterAgent::send_notices(const SignalContext& context) {
  for (auto& withdrawals = repeated_withdrawals_;
       !withdrawals.empty() && withdrawals.begin()->first <= context.now.boot;
       withdrawals.erase(withdrawals.begin())) {
    const auto& [receiver, rule] = withdrawals.begin()->second;
    if (!entries_.contains(rule))
      unsent_notices_[{receiver, SignalKind::kFilterUpdate}].push_back({rule});
  }
  for (const auto& [key, notices] : std::exchange(unsent_notices_, {})) {
    const Peer* receiver = context.snapshot.table->find_peer(key.first.first, key.first.second);
    if (receiver == nullptr) continue;
    visit_signal_parts(notices, [&, kind = key.second](std::span<const RuleNotice> part) {
      context.router.send_to_peer(context, *receiver, {kind, encode_notices(part)});
    });
  }
}

BootTime FilterAgent::poll(const SignalContext& context) {
  const BootTime now = context.now.boot;
  const std::pair versions(context.snapshot.table->get_serial_number(),
                           member_filters_.get_change_count());
  if (versions != checked_versions_ || now >= next_check_time_) {
    check_peer_rules(context);
    if (!context.snapshot.table->is_border()) update_own_rules(context);
    checked_versions_ = versions;
    if (now >= next_check_time_) next_check_time_ = now + kRenewalInterval;
  }
  if (match_queues_)
    match_queues_->take_matches([&](const auto& match) { handle_match(context, match); });
  send_notices(context);
  if (has_unpublished_rules_ && now >= next_publication_time_) publish_table(now);
  return std::min(
      {entries_.empty() ? BootTime::max() : next_check_time_,
       has_unpublished_rules_ ? next_publication_time_ : BootTime::max(),
       repeated_withdrawals_.empty() ? BootTime::max() : repeated_withdrawals_.begin()->first});
}

}  // namespace zanmere
