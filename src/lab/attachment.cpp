#include "lab/attachment.h"

#include "base/error.h"
#include "base/search.h"
#include "lab/delegation.h"
#include "lab/placement.h"
#include "lab/processes.h"
#include "lab/provisioning.h"
#include "lab/resources.h"
#include "ledger/addresses/claims.h"
#include "registry/recovery/enrolment.h"

namespace zanmere {
namespace {

/// Returns the states of the federation without those of `alliance` and below, restricted to
/// `prefixes`.
AllianceStates read_other_states(const Lab& lab, const Registries& registries,
                                 const std::string& alliance, const std::vector<Prefix>& prefixes) {
  if (alliance == kRootAlliance) throw InputError("the root alliance has no parent");
  const std::string parent = get_parent_alliance(alliance);
  std::vector<std::string> others = lab.manifest.alliances;
  std::erase_if(others, [&](const auto& path) { return is_within_alliance(path, alliance); });
  AllianceStates states = registries.read_states(others, RangeSet(prefixes));
  if (!states.contains(parent)) throw InputError("the federation has no alliance {}", parent);
  const Participant* existing = states.at(parent).find_participant(get_participant_name(alliance));
  if (existing != nullptr && existing->kind == ParticipantKind::kMember) {
    throw InputError("alliance {} has a member {}", parent, existing->name);
  }
  if (existing == nullptr) validate_new_name(states.at(parent), get_participant_name(alliance));
  return states;
}

/// Puts the registrations of `plan` on trial that would otherwise enforce addresses of
/// `unenforced`. A prefix whose protected addresses `root` already enforces cannot be registered on
/// trial.
void preserve_stages(DelegationPlan& plan, const RangeSet& unenforced, const AllianceState& root) {
  const auto needs_trial = [&](const Prefix& prefix) {
    const RangeSet ranges(prefix);
    return ranges.overlaps(unenforced) &&
           (ranges.overlaps(root.stages.unenforced) || !ranges.overlaps(root.protected_ranges));
  };
  for (auto& [path, changes] : plan) {
    for (const Change& change : std::exchange(changes, {})) {
      for (const bool is_trial : {false, true}) {
        auto update = std::get<UpdatePrefixes>(change);
        update.options.is_trial = is_trial;
        std::erase_if(update.prefixes,
                      [&](const Prefix& prefix) { return needs_trial(prefix) != is_trial; });
        if (!update.prefixes.empty()) changes.emplace_back(std::move(update));
      }
    }
  }
}

/// Makes the parent of the detached `alliance` enforce exactly what its state `child` enforces.
void adopt_enforcement(const Registries& registries, const std::string& alliance,
                       const AllianceState& child) {
  const RangeSet owned = merge_field(child.participants, &Participant::owned);
  const std::string name = get_participant_name(alliance);
  const std::string parent_path = get_parent_alliance(alliance);
  const AllianceState parent = registries.read_state(parent_path, owned);
  const Participant* participant = parent.find_participant(name);
  if (participant == nullptr) return;
  const auto [relaxed, enforced] = compute_delta(parent.stages.unenforced, child.stages.unenforced);
  for (const auto& [ranges, stage] :
       {std::pair(relaxed, Stage::kTrial), std::pair(enforced, Stage::kEnforced)}) {
    const RangeSet delegated = ranges & (participant->owned | participant->pending);
    if (!delegated.empty())
      registries.submit_changes(parent_path, {SetStage{name, delegated.to_prefixes(), stage}},
                                ChangeOutcome::kComplete);
  }
}

/// A parent can only announce new addresses, so their members must start the `trials` again.
void restart_trials(const Registries& registries, const std::string& alliance,
                    const RangeSet& trials) {
  const RangeSet announced = registries.read_state(alliance, trials).stages.untagged;
  if (announced.empty()) return;
  for (const auto& [path, state] : registries.read_concerned_states(alliance, announced)) {
    for (const Participant& member : state.participants) {
      if (member.kind != ParticipantKind::kMember || member.owned.empty() ||
          !is_within_alliance(path, alliance))
        continue;
      registries.submit_changes(
          path,
          {UpdatePrefixes{
              member.name, PrefixAction::kAdd, member.prefixes.to_vector(), {.is_trial = true}}},
          ChangeOutcome::kComplete);
    }
  }
}

Topology read_subtree(const Path& members_file, const std::string& alliance) {
  Topology topology = read_topology(members_file);
  for (const MemberRecord& member : topology.members) {
    if (!is_within_alliance(member.alliance, alliance)) {
      throw InputError("{}:{}: alliance {} is neither {} nor below it", members_file.string(),
                       member.line, member.alliance, alliance);
    }
  }
  std::erase_if(topology.alliances,
                [&](const auto& entry) { return !is_within_alliance(entry.first, alliance); });
  return topology;
}

}  // namespace

void create_alliance(const Path& directory, const std::string& alliance, const Path& members_file,
                     Duration timeout) {
  Lab lab = read_lab(directory);
  const Topology topology = read_subtree(members_file, alliance);
  // Refuses conflicting prefixes before anything is written.
  const std::vector<Prefix>& prefixes = topology.alliances.at(alliance);
  std::ignore = plan_delegation(
      read_other_states(lab, Registries(lab, timeout), alliance, prefixes), alliance, prefixes);

  const FileDescriptor lock = lock_lab(lab);
  Manifest& manifest = lab.manifest;
  if (std::ranges::count(manifest.alliances, alliance) > 0) {
    throw InputError("alliance {} already exists; omit --members to attach it", alliance);
  }
  for (const MemberRecord& member : topology.members) {
    if (find_by(manifest.nodes, &LabNode::name, member.name) ||
        find_by(manifest.reserved_nodes, &LabNode::name, member.name)) {
      throw InputError("{}:{}: the lab already has a node {}", members_file.string(), member.line,
                       member.name);
    }
  }
  std::vector<LabNode> nodes = plan_nodes(topology, manifest);
  assign_hosts(nodes, {manifest.local_host});
  assign_ports(nodes, manifest);
  std::ranges::copy(nodes, std::back_inserter(manifest.nodes));
  check_resources(lab, nodes);

  const Lab staging = locate_staging(lab.directory, manifest.settings);
  remove_all(staging.directory);
  provision_alliances(staging, topology, nodes, lab);
  install_nodes(staging, lab, nodes);
  for (const auto& [path, prefixes] : topology.alliances) {
    install_alliance_file(staging, lab, path);
    manifest.alliances.push_back(path);
  }
  remove_all(staging.directory);
  sync_file_system(lab.directory);
  write_manifest(lab);
  start_nodes(lab, nodes);
}

void attach_alliance(const Path& directory, const std::string& alliance, Duration timeout) {
  const Lab lab = read_lab(directory);
  lab.require_alliance(alliance);
  const Registries registries(lab, timeout);
  const AllianceState child = registries.read_state(alliance);
  std::vector<Prefix> prefixes;
  for (const Participant& participant : child.participants) {
    std::ranges::copy(participant.prefixes, std::back_inserter(prefixes));
  }
  const AllianceStates states = read_other_states(lab, registries, alliance, prefixes);
  const AllianceState& root = states.at(std::string(kRootAlliance));
  const RangeSet unenforced =
      child.stages.unenforced & merge_field(child.participants, &Participant::owned);
  DelegationPlan plan = plan_delegation(states, alliance, prefixes);
  preserve_stages(plan, unenforced, root);

  const std::string parent = get_parent_alliance(alliance);
  const std::string name = get_participant_name(alliance);
  if (states.at(parent).find_child(child.replicas.front().key) == nullptr) {
    std::vector<RouterDescriptor> borders;
    for (const Router& border : child.participants.front().routers)
      borders.push_back(border.descriptor);
    // A removed child applies its next grant at once, so that grant must have the prefixes.
    std::vector<Change>& changes = plan[parent];
    changes.insert(changes.begin(),
                   make_child_admission(name, child.get_descriptor(), borders, {}));
  }
  delegate_prefixes(registries, plan, alliance, prefixes);
  if (!child.delegation) adopt_enforcement(registries, alliance, child);
  registries.submit_changes(alliance, {AttachParent{states.at(parent).get_descriptor()}},
                            ChangeOutcome::kComplete);
  const auto has_attached = [&](const AllianceState& state) {
    const Participant* participant = state.find_participant(name);
    return participant != nullptr && participant->admission_revision == 0;
  };
  registries.wait_for_state(parent, {}, has_attached, "waits for the child to apply its grant");
  if (!child.delegation) restart_trials(registries, alliance, unenforced - child.stages.untagged);
}

}  // namespace zanmere
