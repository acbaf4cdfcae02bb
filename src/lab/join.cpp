#include "lab/join.h"

#include "base/error.h"
#include "base/search.h"
#include "lab/delegation.h"
#include "lab/placement.h"
#include "lab/processes.h"
#include "lab/provisioning.h"
#include "lab/status.h"
#include "ledger/addresses/additions.h"

namespace zanmere {
namespace {

/// Avoids the prefixes of removed members, and those of joins that `state` predates.
std::vector<Prefix> select_free_prefixes(const Manifest& manifest, const std::string& alliance,
                                         const AllianceState& state) {
  std::vector<RangeSet> protected_sets{state.protected_ranges};
  std::vector<RangeSet> used_sets{state.orphaned};
  for (const Participant& participant : state.participants)
    used_sets.emplace_back(participant.prefixes);
  for (const LabNode& node : manifest.reserved_nodes) used_sets.emplace_back(node.prefixes);
  for (const LabNode& node : manifest.nodes) {
    (node.alliance == alliance ? used_sets : protected_sets).emplace_back(node.prefixes);
  }
  return allocate_prefixes(state.delegation ? state.delegation->ranges : RangeSet(),
                           merge_sets(protected_sets), merge_sets(used_sets));
}

/// Returns whether no address of `state` waits for the end of the root's quarantine.
bool has_left_quarantine(const AllianceState& state) {
  return !state.delegation || state.delegation->pending.empty();
}

/// One join. It holds the lock of its staging directory throughout, but that of the lab only while
/// it edits the manifest, so a join that waits for a registry delays no other.
class Join {
 public:
  Join(const Path& directory, const MemberRecord& member, bool is_trial, Duration timeout)
      : lab_(locate_lab(directory)),
        registries_(lab_, timeout),
        options_{.is_trial = is_trial, .refuses_short_prefix = true},
        node_{member.name, NodeKind::kMember, member.alliance, member.prefixes} {
    lab_.require_alliance(node_.alliance);
    const FileDescriptor lock = lock_lab(lab_);
    staging_ = locate_staging(lab_.directory, lab_.manifest.settings, node_.name);
    create_directory(staging_.directory);
    staging_lock_ = lock_directory(staging_.directory, LockWait::kRefuse);
  }

  LabNode run() {
    if (!adopt_trial() && !adopt_enforcement()) {
      save_member();
      const RangeSet scope(node_.prefixes);
      const AllianceState state = registries_.read_state(node_.alliance, scope);
      const bool is_enforced =
          !options_.is_trial && state.protected_ranges == scope && state.stages.unenforced.empty();
      const bool is_complete = is_enforced && has_left_quarantine(state);
      install_node(/*keeps_reservation=*/!options_.is_trial && !is_complete);
      if (is_complete) return node_;
      if (is_enforced) {
        // The router's start and the settlement of its seed overlap this wait.
        registries_.wait_for_state(node_.alliance, scope, has_left_quarantine,
                                   "gets the prefixes once every alliance protects them");
        cancel_reservation();
        return node_;
      }
    }
    await_stage();
    if (!options_.is_trial) cancel_reservation();
    return node_;
  }

 private:
  void save_member() {
    const bool is_retry = adopt_reservation();
    bool may_be_saved = is_retry;
    try {
      if (!is_retry) reserve_node();
      if (!is_retry || !is_saved()) {
        obtain_delegation();
        may_be_saved = true;
        add_member(is_retry);
      }
    } catch (const InputError&) {
      cancel_reservation();
      throw;
    } catch (const std::exception&) {
      if (!may_be_saved) cancel_reservation();
      throw;
    }
  }

  /// Returns whether an earlier attempt has started the router, and then timed out while it waited
  /// for the enforcement of the prefixes.
  bool adopt_enforcement() {
    const LabNode* existing = find_by(lab_.manifest.nodes, &LabNode::name, node_.name);
    const LabNode* reserved = find_by(lab_.manifest.reserved_nodes, &LabNode::name, node_.name);
    if (existing == nullptr || reserved == nullptr ||
        exists(staging_.get_identity_directory(*reserved)))
      return false;
    if (registries_.read_state(reserved->alliance, RangeSet()).find_participant(node_.name)) {
      if (options_.is_trial) require_free_name();
      return adopt_reservation();
    }
    const FileDescriptor lock = lock_lab(lab_);
    erase_node(lab_.manifest.reserved_nodes);
    write_manifest(lab_);
    return false;
  }

  /// Returns whether an earlier attempt has saved this join on trial, and started the router.
  bool adopt_trial() {
    const LabNode* existing = find_by(lab_.manifest.nodes, &LabNode::name, node_.name);
    if (!options_.is_trial || existing == nullptr || existing->alliance != node_.alliance ||
        (!node_.prefixes.empty() && node_.prefixes != existing->prefixes) ||
        find_by(lab_.manifest.reserved_nodes, &LabNode::name, node_.name) != nullptr) {
      return false;
    }
    const AllianceState state =
        registries_.read_state(node_.alliance, RangeSet(existing->prefixes));
    if (state.find_participant(node_.name) == nullptr || state.stages.unenforced.empty())
      return false;
    node_ = *existing;
    cancel_reservation();
    return true;
  }

  /// A trial starts only once the router runs, so this waits for what `add_member` has requested.
  void await_stage() const {
    registries_.submit_changes(
        node_.alliance, {UpdatePrefixes{node_.name, PrefixAction::kAdd, node_.prefixes, options_}},
        ChangeOutcome::kComplete);
    wait_until_ready(lab_, {node_}, registries_.get_remaining_time(), [](std::string_view) {});
  }

  /// Returns whether an earlier attempt has left a reservation.
  bool adopt_reservation() {
    const LabNode* reserved = find_by(lab_.manifest.reserved_nodes, &LabNode::name, node_.name);
    if (reserved == nullptr) return false;
    if (reserved->alliance != node_.alliance ||
        (!node_.prefixes.empty() && node_.prefixes != reserved->prefixes)) {
      throw InputError("a join of {} to alliance {} with other arguments is unfinished; repeat it",
                       node_.name, reserved->alliance);
    }
    node_ = *reserved;
    return true;
  }

  void require_free_name() const {
    const LabNode* existing = find_by(lab_.manifest.nodes, &LabNode::name, node_.name);
    if (existing == nullptr) return;
    if (existing->kind != NodeKind::kMember ||
        registries_.read_state(existing->alliance, RangeSet()).find_participant(node_.name) !=
            nullptr) {
      throw InputError("{} {} already exists in alliance {}", to_string(existing->kind), node_.name,
                       existing->alliance);
    }
  }

  void reserve_node() {
    require_free_name();
    const AllianceState state = registries_.read_state(node_.alliance);
    if (state.find_participant(node_.name) != nullptr) {
      throw InputError("alliance {} already has a participant {}", node_.alliance, node_.name);
    }
    validate_new_name(state, node_.name);
    const FileDescriptor lock = lock_lab(lab_);
    if (node_.prefixes.empty())
      node_.prefixes = select_free_prefixes(lab_.manifest, node_.alliance, state);
    for (const LabNode& other : lab_.manifest.reserved_nodes) {
      if (!(RangeSet(other.prefixes) & RangeSet(node_.prefixes)).empty()) {
        throw InputError("the prefixes overlap those of {}, whose join is unfinished", other.name);
      }
    }
    assign_hosts({&node_, 1}, {lab_.manifest.local_host});
    assign_ports({&node_, 1}, lab_.manifest);
    remove_all(staging_.get_node_directory(node_));
    provision_node(staging_, node_, Durability::kDurable);
    lab_.manifest.reserved_nodes.push_back(node_);
    write_manifest(lab_);
  }

  /// Reads after the reservation, so that it sees every earlier join with overlapping prefixes.
  void obtain_delegation() const {
    const RangeSet scope(node_.prefixes);
    std::set<Prefix> foreign_prefixes;
    for (const LabNode& other : lab_.manifest.nodes) {
      if (is_within_alliance(other.alliance, node_.alliance)) continue;
      std::ranges::copy_if(other.prefixes, std::inserter(foreign_prefixes, foreign_prefixes.end()),
                           [&](const Prefix& prefix) { return scope.contains(prefix); });
    }
    if (is_delegated(registries_.read_state(node_.alliance, scope), node_.prefixes,
                     foreign_prefixes))
      return;
    const AllianceStates states = registries_.read_concerned_states(node_.alliance, scope);
    if (!states.contains(node_.alliance)) {
      throw InputError("alliance {} is not attached to the federation", node_.alliance);
    }
    const DelegationPlan plan = plan_delegation(states, node_.alliance, node_.prefixes, options_);
    if (options_.is_trial) validate_trial_prefixes(states, node_.alliance, node_.prefixes);
    const std::string root(kRootAlliance);
    const bool enforces_new_space =
        plan.contains(root) && enforces_new_addresses(states.at(root), plan.at(root));
    // No level owns new addresses before the root's quarantine ends, so no step needs to wait. The
    // completion of a lower step could take a second lease, for a router that has stopped since.
    const bool is_all_new = enforces_new_space && !states.at(root).protected_ranges.overlaps(scope);
    const ChangeOutcome outcome =
        options_.is_trial || is_all_new ? ChangeOutcome::kSaved : ChangeOutcome::kComplete;
    const auto submit_plan = [&] {
      delegate_prefixes(registries_, plan, node_.alliance, node_.prefixes, outcome);
    };
    try {
      submit_plan();
    } catch (const InputError& refusal) {
      // The root refuses new address space while a registry is unreachable. Wait for that one.
      if (!enforces_new_space) throw;
      try {
        std::ignore = registries_.read_states(lab_.manifest.alliances, RangeSet());
      } catch (const IncompleteError& error) {
        throw InputError("{} ({})", refusal.what(), error.what());
      }
      submit_plan();
    }
  }

  [[nodiscard]] RouterDescriptor read_descriptor() const {
    return describe_node(node_, read_identity(staging_.get_identity_directory(node_)));
  }

  [[nodiscard]] bool is_saved() const {
    const PublicKey key = read_descriptor().signing_key;
    return registries_.read_state(node_.alliance, RangeSet()).find_router(key).has_value();
  }

  void add_member(bool is_retry) const try {
    registries_.submit_changes(
        node_.alliance,
        {AddParticipant{node_.name, node_.prefixes, {read_descriptor()}, {}, options_}},
        ChangeOutcome::kSaved);
  } catch (const InputError&) {
    // The request of the earlier attempt may have been saved meanwhile.
    if (!is_retry || !is_saved()) throw;
  }

  void install_node(bool keeps_reservation) {
    const FileDescriptor lock = lock_lab(lab_);
    stop_nodes(lab_, {&node_, 1});  // The router of a removed member with the same name.
    install_nodes(staging_, lab_, {&node_, 1});
    erase_node(lab_.manifest.nodes);
    lab_.manifest.nodes.push_back(node_);
    if (keeps_reservation) {
      write_manifest(lab_);
    } else {
      release_reservation();
    }
    restart_node(lab_, node_);
  }

  void cancel_reservation() {
    const FileDescriptor lock = lock_lab(lab_);
    release_reservation();
  }

  /// Requires the lock of the lab.
  void release_reservation() {
    erase_node(lab_.manifest.reserved_nodes);
    write_manifest(lab_);
    remove_all(staging_.directory);
  }

  void erase_node(std::vector<LabNode>& nodes) const {
    std::erase_if(nodes, [&](const LabNode& node) { return node.name == node_.name; });
  }

  Lab lab_;
  Registries registries_;
  AdditionOptions options_;
  LabNode node_;
  Lab staging_;
  FileDescriptor staging_lock_;
};

}  // namespace

LabNode join_member(const Path& directory, const MemberRecord& member, bool is_trial,
                    Duration timeout) {
  validate_name(member.name);
  return Join(directory, member, is_trial, timeout).run();
}

}  // namespace zanmere
