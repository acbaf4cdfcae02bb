#include "gateway/table/kernel_table.h"

#include <atomic>

namespace zanmere::gateway {
namespace {

constexpr Duration kPollTimeout = std::chrono::seconds(1);

__u64 to_nanoseconds(BootTime time) {
  return std::max<std::int64_t>(0, time.time_since_epoch().count());
}

__u64 load_word(__u64& word) { return std::atomic_ref(word).load(); }
void store_word(__u64& word, __u64 value) { std::atomic_ref(word).store(value); }

bpf::SharedTable::Source describe_source(const AddressTable& addresses,
                                         const Authorization& authorization) {
  bpf::SharedTable::Source source{.has_missed_ranges = authorization.missed_ranges != nullptr};
  if (!addresses.has_states()) return source;
  const AllianceState& state = addresses.get_states().at(Side::kUpper)->state;
  std::ranges::copy(state.id, source.alliance_id);
  source.incarnation = state.version.incarnation;
  source.revision = state.version.revision;
  return source;
}

}  // namespace

KernelTable::KernelTable(int map_descriptor)
    : table_(map_value<bpf::SharedTable>(map_descriptor)),
      inherited_deadline_(Duration(load_word(table_->lease_deadline_ns))) {}

bool KernelTable::keeps_inherited_table(const AddressTable& addresses,
                                        const Authorization& authorization, Instant now) {
  if (authorization.has_lease(now) || authorization.is_removed || authorization.is_revoked) {
    inherited_deadline_ = {};
    return false;
  }
  if (matrix_ || load_word(table_->generation) == 0) return false;
  const bpf::SharedTable::Source& old = table_->source;
  // Without a state, the router cannot tell which of the host's addresses need validation.
  if (!addresses.has_states())
    return now.boot < inherited_deadline_ ||
           !Rules(addresses, authorization, now).passes_natively();
  const bpf::SharedTable::Source own = describe_source(addresses, authorization);
  const bool is_same_alliance = std::ranges::equal(own.alliance_id, old.alliance_id);
  if (is_same_alliance && now.boot < inherited_deadline_ &&
      std::pair(own.incarnation, own.revision) <= std::pair(old.incarnation, old.revision))
    return true;
  if (!is_same_alliance || old.has_missed_ranges) inherited_deadline_ = {};
  return false;
}

void KernelTable::publish_rules(const AddressTable& addresses, bool has_new_addresses,
                                const Authorization& authorization, Instant now) {
  if (keeps_inherited_table(addresses, authorization, now)) return;
  // An empty table leaves everything to the router, as one without a state would.
  if (!addresses.has_states() && !matrix_ &&
      !Rules(addresses, authorization, now).passes_natively())
    return;
  if (load_word(table_->generation) != generation_) {
    matrix_.reset();
    ipv4_writer_ = {};
    ipv6_writer_ = {};
    divided_writer_ = {};
  }
  if (has_new_addresses || !matrix_) matrix_.emplace(addresses);
  const __u64 deadline_ns =
      authorization.is_removed
          ? 0
          : to_nanoseconds(std::max(authorization.lease_deadline, inherited_deadline_));
  store_word(table_->lease_deadline_ns,
             std::min(deadline_ns, load_word(table_->lease_deadline_ns)));

  // The pages of the previous generation are free after the first attempt.
  if (!publish_generation(addresses.get_labels(), authorization, now))
    publish_generation(addresses.get_labels(), authorization, now);
  table_->source = describe_source(addresses, authorization);
  was_clock_valid_ = authorization.is_clock_valid(now);
  // A lease may be extended only once the state that it covers is in force.
  store_word(table_->lease_deadline_ns, deadline_ns);
  store_word(table_->process_deadline_ns, to_nanoseconds(now.boot + kLeaseDuration));
}

bool KernelTable::publish_generation(const RangeTable& labels, const Authorization& authorization,
                                     Instant now) {
  generation_ = load_word(table_->generation) + 1;
  matrix_->write_bank(authorization, now, table_->banks[generation_ % 2]);
  bool is_complete = ipv4_writer_.write_map(labels.get_ipv4_labels(), generation_, table_->ipv4);
  is_complete &= ipv6_writer_.write_map(labels.get_ipv6_labels(), generation_, table_->ipv6);
  is_complete &=
      divided_writer_.write_map(labels.get_divided_labels(), generation_, table_->divided);
  // The exchange also keeps the writes of the next generation behind it.
  std::atomic_ref(table_->generation).exchange(generation_);
  return is_complete;
}

bool KernelTable::poll(const Authorization& authorization, bool are_siblings_ready, Instant now) {
  const BootTime sibling_deadline = std::min(now.boot + kPollTimeout, authorization.lease_deadline);
  store_word(table_->sibling_deadline_ns,
             are_siblings_ready ? to_nanoseconds(sibling_deadline) : 0);
  if (!matrix_ || load_word(table_->generation) != generation_) return true;
  store_word(table_->process_deadline_ns, to_nanoseconds(now.boot + kLeaseDuration));
  return authorization.is_clock_valid(now) != was_clock_valid_;
}

}  // namespace zanmere::gateway
