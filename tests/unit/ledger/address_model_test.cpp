// Runs the manual's procedures on real ledgers, and compares every address with the model.

#include "unit/ledger/address_model.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "ledger/addresses/departures.h"
#include "ledger/addresses/transfer_restrictions.h"
#include "unit/ledger/test_federation.h"

namespace zanmere::model {
namespace {

using Topology = std::vector<std::pair<std::string, std::string>>;

const std::array<std::string, 2> kRegions{"north", "east"};
const std::array<Topology, 3> kTopologies{
    Topology{{"north", "root"}, {"east", "root"}},
    Topology{{"europe", "root"}, {"north", "europe"}, {"east", "europe"}},
    Topology{{"europe", "root"}, {"asia", "root"}, {"north", "europe"}, {"east", "asia"}}};
/// A provider with a customer in its own region, one with a customer in the other, and neighbours.
const std::array<std::map<Mask, Member>, 3> kRegistrations{
    std::map<Mask, Member>{{0b1111, 'a'}, {0b0010, 'b'}},
    {{0b1111, 'a'}, {0b0010, 'c'}},
    {{0b0011, 'a'}, {0b1100, 'b'}}};

class Mismatch : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

Address make_address(unsigned index) { return {Family::kIpv4, (10U << 24) + index}; }

Prefix convert_prefix(Mask prefix) {
  return make_prefix(make_address(std::countr_zero(prefix)),
                     32 - std::countr_zero(static_cast<unsigned>(std::popcount(prefix))));
}

std::vector<Operation> list_operations(const AddressModel& model) {
  std::vector<Operation> operations;
  for (int index = 0; index <= static_cast<int>(Action::kLeave); ++index) {
    const auto action = static_cast<Action>(index);
    for (const Member member : kMembers) {
      for (const Mask prefix :
           std::span(kPrefixes).first(action < Action::kInclude ? kPrefixes.size() : 1)) {
        if (!model.is_defined({action, member, prefix})) continue;
        AddressModel next = model;
        next.apply_operation({action, member, prefix});
        if (!next.has_interleaved_blocks()) operations.push_back({action, member, prefix});
      }
    }
  }
  return operations;
}

bool can_apply(const AddressModel& model, const Operation& operation) {
  return model.is_defined(operation) && !model.is_refused(operation);
}

/// The commands of one operation, each with its alliance.
using Procedure = std::deque<std::pair<std::string, Change>>;

/// The administrators of all alliances. Each method throws `Mismatch`.
class Scenario {
 public:
  Scenario(const Topology& topology, const std::map<Mask, Member>& registrations,
           ProtocolVersion version)
      : federation_(topology, version), ancestor_(topology.size() == 3 ? "europe" : "root") {
    model_.blocks[kPrefixes[0]] = 0;
    if (ancestor_ != "root") update_prefix("root", ancestor_, PrefixAction::kAdd, kPrefixes[0]);
    for (const auto& [prefix, member] : registrations) {
      if (get_region(member) != 0) model_.blocks[prefix] = get_region(member);
    }
    for (const auto& [prefix, region] : model_.blocks)
      update_levels(region, PrefixAction::kAdd, prefix);
    for (const Member member : kMembers) add_member(member);
    for (const auto& [prefix, member] : registrations) {
      run_procedure({Action::kAssign, member, prefix});
      model_.apply_operation({Action::kAssign, member, prefix});
    }
  }

  [[nodiscard]] const AddressModel& get_model() const { return model_; }

  void activate_version(const std::string& alliance) {
    run_command(alliance, ActivateVersion{.version = kProtocolVersion4});
    for (unsigned index = 0; index < kAddressCount; ++index) compare_address(index);
  }

  /// Interleaves the commands, grants and reports of both `operations`, and applies the remedies of
  /// a blocked transfer. The result must be that of one of their orders, without an operation that
  /// has a refused command or is a cancelled transfer.
  void run_concurrent_operations(const std::array<Operation, 2>& operations, std::mt19937& random) {
    std::array<Administrator, 2> administrators;
    for (std::size_t index = 0; index < operations.size(); ++index) {
      Scenario copy = *this;
      copy.run_operation(operations[index]);
      administrators[index] = {operations[index], copy.procedure_};
      // The command names the rights that exist now, and not those of the other operation.
      if (Operation& operation = administrators[index].operation;
          operation.action == Action::kUnshare)
        operation.prefix = model_.select_shared(operation.member);
    }
    history_ += "  concurrently:\n";
    const AddressModel initial_model = model_;
    std::vector<Operation> applied;
    // The second transfer can get an obstacle from the first.
    for (std::size_t round = 0; round <= administrators.size(); ++round) {
      interleave_procedures(administrators, random);
      for (Administrator& administrator : administrators) {
        if (!administrator.procedure.empty() || std::exchange(administrator.has_ended, true) ||
            administrator.is_refused)
          continue;
        if (!can_apply(model_, administrator.operation)) return;
        model_.apply_operation(administrator.operation);
        applied.push_back(administrator.operation);
      }
      if (model_.has_interleaved_blocks()) return;
      for (const Administrator& administrator : administrators) {
        if (!administrator.has_ended && can_apply(model_, administrator.operation))
          remove_obstacles(administrator.operation.prefix);
      }
    }
    if (model_.prepared) remove_obstacles(model_.prepared->prefix);
    for (const Administrator& administrator : administrators) {
      const Operation& operation = administrator.operation;
      const bool is_transfer =
          operation.action == Action::kPrepare || operation.action == Action::kTransfer;
      const bool is_cancelled = std::ranges::any_of(applied, [&](const Operation& other) {
        return (other.action >= Action::kRemove && other.member == operation.member) ||
               (other.action == Action::kTransfer && other.prefix == operation.prefix);
      });
      require_condition(administrator.has_ended ||
                            (is_transfer && (is_cancelled || !can_apply(model_, operation))),
                        "a command does not complete");
    }

    const auto describe_addresses = [](const auto& describe_address) {
      std::string text;
      for (unsigned index = 0; index < kAddressCount; ++index)
        text += describe_address(index) + "; ";
      return text;
    };
    std::set<std::string> expected;
    for (int order = 0; order < 2; ++order, std::ranges::reverse(applied)) {
      AddressModel model = initial_model;
      for (const Operation& operation : applied) {
        if (!can_apply(model, operation)) return;
        model.apply_operation(operation);
      }
      if (model.has_interleaved_blocks()) return;
      expected.insert(
          describe_addresses([&](unsigned index) { return model.describe_address(index); }));
    }
    const std::string actual = describe_addresses(
        [&](unsigned index) { return federation_.describe_address(make_address(index)); });
    require_condition(
        expected.contains(actual),
        fmt::format("the addresses are\n'{}', not\n'{}'", actual, fmt::join(expected, "' or\n'")));
  }

  void run_operation(const Operation& operation) {
    procedure_.clear();
    if (model_.is_refused(operation)) {
      const std::string& region = kRegions[get_region(operation.member)];
      const AllianceState before = federation_.get_state(region);
      const std::string name{operation.member};
      run_command(region,
                  operation.action == Action::kLeave ? Change(StartDeparture{.name = name})
                                                     : SetStage{name},
                  {1});
      require_condition(federation_.get_state(region) == before, "a refusal has changed the state");
      return;
    }
    run_procedure(operation);
    model_.apply_operation(operation);
    if (model_.prepared) remove_obstacles(model_.prepared->prefix);
    for (unsigned index = 0; index < kAddressCount; ++index) compare_address(index);
  }

 private:
  struct Administrator {
    Operation operation;
    Procedure procedure;
    /// Of the first command of `procedure`, once it is saved.
    std::optional<RequestOutcome> outcome;
    bool is_refused = false;
    bool has_ended = false;
  };

  void interleave_procedures(std::array<Administrator, 2>& administrators, std::mt19937& random) {
    for (int step = 0; step < 600; ++step) {
      if (std::ranges::all_of(administrators, &Procedure::empty, &Administrator::procedure)) break;
      if (random() % 2 == 0) advance_procedure(administrators[random() % administrators.size()]);
      const auto& alliances = federation_.alliances;
      if (random() % 2 == 0)
        federation_.advance_alliance(
            std::next(alliances.begin(), random() % alliances.size())->first);
    }
    federation_.settle_changes();
  }

  void advance_procedure(Administrator& administrator) {
    auto& [operation, procedure, outcome, is_refused, has_ended] = administrator;
    if (procedure.empty()) return;
    const auto& [alliance, change] = procedure.front();
    if (!outcome) {
      outcome = federation_.alliances.at(alliance).submit_change(change);
      history_ += fmt::format("  {}: {}: {}\n", alliance, describe_changes({change}),
                              outcome->refusal.value_or("saved"));
      if (!outcome->refusal) return;
      // The other procedure can already have cancelled a transfer or added a removed member.
      const auto* update = std::get_if<UpdatePrefixes>(&change);
      const bool is_redundant = std::holds_alternative<AddParticipant>(change) ||
                                (update != nullptr && update->action == PrefixAction::kRemove &&
                                 operation.action != Action::kWithdraw);
      is_refused = !is_redundant;
      procedure.erase(procedure.begin(), is_refused ? procedure.end() : procedure.begin() + 1);
      outcome.reset();
    } else if (federation_.is_complete(alliance, *outcome)) {
      outcome.reset();
      procedure.pop_front();
    }
  }

  void require_condition(bool condition, std::string_view message) const {
    if (!condition) throw Mismatch(fmt::format("{}, after:\n{}", message, history_));
  }

  void compare_address(unsigned index) const {
    const std::string actual = federation_.describe_address(make_address(index));
    const std::string expected = model_.describe_address(index);
    require_condition(actual == expected,
                      fmt::format("address {} is '{}', not '{}'", index, actual, expected));
    for (const Participant& child : federation_.get_state(ancestor_).participants) {
      require_condition(!child.sendable.contains(make_address(index)) ||
                            is_subset(1U << index, model_.select_delegated_rights()),
                        fmt::format("{} may send from address {}", child.name, index));
    }
  }

  void run_command(const std::string& alliance, const Change& change,
                   const std::set<int>& expected_statuses = {0}) {
    procedure_.emplace_back(alliance, change);
    const int status = federation_.run_command(alliance, change);
    history_ += fmt::format("  {}: {}: exit {}\n", alliance, describe_changes({change}), status);
    require_condition(expected_statuses.contains(status), "the last exit status is unexpected");
  }

  void update_prefix(const std::string& alliance, const std::string& name, PrefixAction action,
                     Mask prefix) {
    run_command(alliance, UpdatePrefixes{name, action, {convert_prefix(prefix)}});
  }

  /// Returns each alliance from `ancestor_` down with its child that leads to `region`.
  [[nodiscard]] Topology list_levels(int region) const {
    Topology levels;
    for (std::string name = kRegions[region]; name != ancestor_; name = levels.front().first)
      levels.emplace(levels.begin(), federation_.get_state(name).parent.value().name, name);
    return levels;
  }

  void update_levels(int region, PrefixAction action, Mask prefix) {
    for (const auto& [alliance, child] : list_levels(region))
      update_prefix(alliance, child, action, prefix);
  }

  /// Omits the levels at which a transfer has already withdrawn `prefix`.
  void withdraw_block(int region, Mask prefix) {
    for (const auto& [alliance, child] : list_levels(region)) {
      const PrefixList& listed = federation_.get_state(alliance).find_participant(child)->prefixes;
      if (alliance == ancestor_ ||
          std::ranges::count(listed.to_vector(), convert_prefix(prefix)) > 0)
        update_prefix(alliance, child, PrefixAction::kRemove, prefix);
    }
  }

  void add_member(Member member) {
    run_command(kRegions[get_region(member)], AddParticipant{{member}});
  }

  /// Applies the manual's remedies, but only if a registry reports the transfer as blocked.
  void remove_obstacles(Mask prefix) {
    if (select_blocked_ranges(federation_.get_state(ancestor_), RangeSet(convert_prefix(prefix)))
            .empty())
      return;
    const Procedure procedure = procedure_;
    const int region = model_.find_region(prefix);
    const Mask named = model_.select_named(prefix);
    for (unsigned index = 0; index < kAddressCount; ++index) {
      const Mask address = 1U << index;
      const AddressModel::Entry& entry = model_.entries[index];
      if (!is_subset(address, prefix) || model_.find_region(address) != region) continue;
      if (!is_subset(address, named)) {
        const Mask nested = entry.holder == kNoMember
                                ? address
                                : AddressModel::find_longest_match(model_.registrations, address);
        if (model_.blocks.emplace(nested, region).second)
          update_levels(region, PrefixAction::kAdd, nested);
      } else if (entry.is_shared) {
        update_levels(region, PrefixAction::kShare, address);
      }
    }
    std::erase_if(model_.blocks, [&](const auto& block) {
      const bool is_redundant = !is_subset(prefix, block.first) && (block.first & named) != 0;
      if (is_redundant) withdraw_block(region, block.first);
      return is_redundant;
    });
    procedure_ = procedure;
  }

  void transfer_prefix(const Operation& operation) {
    const auto [action, receiver, prefix] = operation;
    const int region = get_region(receiver);
    const bool is_prepared = model_.prepared && model_.prepared->prefix == prefix;
    if (!is_prepared) {
      cancel_transfers(kRegions[region], prefix);
      for (const auto& [alliance, child] : list_levels(region)) cancel_transfers(alliance, prefix);
    }
    if (!is_prepared && model_.find_region(prefix) != region) {
      for (const auto& [alliance, child] : list_levels(region)) {
        run_command(alliance,
                    UpdatePrefixes{child, PrefixAction::kTransfer, {convert_prefix(prefix)}},
                    {0, 3});
        remove_obstacles(prefix);
      }
    }
    update_prefix(
        kRegions[region], {receiver},
        action == Action::kPrepare ? PrefixAction::kPrepareTransfer : PrefixAction::kTransfer,
        prefix);
  }

  /// Removes the incoming prefixes that `prefix list` shows in `alliance`.
  void cancel_transfers(const std::string& alliance, Mask prefix) {
    for (const Participant& receiver : std::vector(federation_.get_state(alliance).participants)) {
      for (const Prefix& incoming :
           RangeSet(convert_prefix(prefix)).select_overlapping(receiver.incoming_prefixes))
        run_command(alliance, UpdatePrefixes{receiver.name, PrefixAction::kRemove, {incoming}});
    }
  }

  void leave_alliance(const std::string& alliance, const std::string& name) {
    const AllianceState& state = federation_.get_state(alliance);
    if (state.active_version >= kProtocolVersion4) {
      run_command(alliance, StartDeparture{.name = name});
      return;
    }
    const auto [stop_tagging, removal] = list_departure_steps(name);
    const Participant& member = *state.find_participant(name);
    if (!member.owned.empty() || !member.pending.empty()) run_command(alliance, stop_tagging);
    run_command(alliance, removal);
  }

  void replace_member(const Operation& operation) {
    const std::string name{operation.member};
    const int region = get_region(operation.member);
    if (operation.action == Action::kRemove) run_command(kRegions[region], RemoveParticipant{name});
    if (operation.action == Action::kLeave) leave_alliance(kRegions[region], name);
    if (model_.prepared && model_.prepared->member == operation.member) {
      for (const auto& [alliance, child] : list_levels(region))
        cancel_transfers(alliance, model_.prepared->prefix);
    }
    add_member(operation.member);
  }

  void run_procedure(const Operation& operation) {
    const auto [action, member, prefix] = operation;
    const std::string name{member};
    const std::string& region = kRegions[get_region(member)];
    const Participant& listed = *federation_.get_state(region).find_participant(name);
    switch (action) {
      case Action::kAssign:
        return update_prefix(region, name, PrefixAction::kAdd, prefix);
      case Action::kWithdraw:
        return update_prefix(region, name, PrefixAction::kRemove, prefix);
      case Action::kRelease:
        return run_command(region, ReleasePrefix{convert_prefix(prefix)});
      case Action::kExclude:
        return update_prefix(region, name, PrefixAction::kExclude, prefix);
      case Action::kInclude:
        return run_command(
            region, UpdatePrefixes{name, PrefixAction::kInclude, listed.exclusions.to_vector()});
      case Action::kShare:
        if (get_region(model_.find_registrant(prefix)) != get_region(member) ||
            (model_.prepared && get_region(model_.prepared->member) != get_region(member) &&
             (model_.select_named(model_.prepared->prefix) & model_.select_named(prefix)) != 0))
          update_levels(get_region(member), PrefixAction::kShare, prefix);
        return update_prefix(region, name, PrefixAction::kShare, prefix);
      case Action::kUnshare:
        return run_command(
            region, UpdatePrefixes{name, PrefixAction::kUnshare, listed.shared.to_prefixes()});
      case Action::kPrepare:
      case Action::kTransfer:
        return transfer_prefix(operation);
      case Action::kRelax:
        return run_command(region, SetStage{name, {}, Stage::kTrial});
      case Action::kEnforce:
        return run_command(region, SetStage{name});
      case Action::kRemove:
      case Action::kLeave:
        return replace_member(operation);
    }
  }

  TestFederation federation_;
  /// The lowest alliance that contains both regions.
  std::string ancestor_;
  AddressModel model_;
  std::string history_;
  /// Of the last operation, without remedies.
  Procedure procedure_;
};

void run_all_sequences(const Scenario& scenario, int length) {
  if (length == 0) return;
  for (const Operation& operation : list_operations(scenario.get_model())) {
    Scenario next = scenario;
    next.run_operation(operation);
    run_all_sequences(next, length - 1);
  }
}

/// Each action is equally likely, whatever the number of its arguments.
Operation select_operation(const AddressModel& model, std::mt19937& random) {
  std::map<Action, std::vector<Operation>> choices;
  for (const Operation& operation : list_operations(model))
    choices[operation.action].push_back(operation);
  const auto& operations = std::next(choices.begin(), random() % choices.size())->second;
  return operations[random() % operations.size()];
}

Scenario make_random_scenario(std::mt19937& random) {
  const Topology& topology = kTopologies[random() % kTopologies.size()];
  return {topology, kRegistrations[random() % kRegistrations.size()], kNewestVersion};
}

void run_random_operations(Scenario& scenario, unsigned count, std::mt19937& random) {
  while (count-- > 0) scenario.run_operation(select_operation(scenario.get_model(), random));
}

/// `--gtest_random_seed=N` selects other sequences.
void expect_agreement(unsigned sequence_count, const auto& run_sequence) {
  for (unsigned index = 0; index < sequence_count; ++index) {
    const unsigned random_seed = GTEST_FLAG_GET(random_seed) * sequence_count + index;
    std::mt19937 random(random_seed);
    EXPECT_NO_THROW(run_sequence(random)) << "random_seed=" << random_seed;
  }
}

TEST(AddressModelTest, EveryPairOfProceduresAgrees) {
  for (const auto& registrations : kRegistrations)
    EXPECT_NO_THROW(run_all_sequences(Scenario(kTopologies[0], registrations, kNewestVersion), 2));
}

// Takes several minutes.
TEST(AddressModelTest, DISABLED_EveryTripleOfProceduresAgrees) {
  for (const auto& registrations : kRegistrations)
    EXPECT_NO_THROW(run_all_sequences(Scenario(kTopologies[0], registrations, kNewestVersion), 3));
}

TEST(AddressModelTest, RandomSequencesAgree) {
  expect_agreement(300, [](std::mt19937& random) {
    Scenario scenario = make_random_scenario(random);
    run_random_operations(scenario, 24, random);
  });
}

void run_concurrent_pairs(std::mt19937& random) {
  Scenario scenario = make_random_scenario(random);
  run_random_operations(scenario, random() % 4, random);
  for (int index = 0; index < 20; ++index) {
    const AddressModel& model = scenario.get_model();
    Scenario(scenario).run_concurrent_operations(
        {select_operation(model, random), select_operation(model, random)}, random);
  }
}

TEST(AddressModelTest, ConcurrentProceduresAgreeWithOneOrder) {
  expect_agreement(200, run_concurrent_pairs);
}

TEST(AddressModelTest, ConcurrentProceduresOfEarlierBugsAgree) {
  // 712 has crossing transfers with an exclusion, 2114 a release during a change of stage, 4374 a
  // share during a change of owner, and 6876 a share during an unshare.
  for (const unsigned random_seed : {712, 2114, 4374, 6876}) {
    std::mt19937 random(random_seed);
    EXPECT_NO_THROW(run_concurrent_pairs(random)) << "random_seed=" << random_seed;
  }
}

TEST(AddressModelTest, SequencesOfEarlierBugsAgree) {
  // 9580 has a leave after a cancelled transfer, and 15387 an exclusion that two prefixes share.
  for (const unsigned random_seed : {9580, 15387}) {
    std::mt19937 random(random_seed);
    Scenario scenario = make_random_scenario(random);
    EXPECT_NO_THROW(run_random_operations(scenario, 24, random)) << "random_seed=" << random_seed;
  }
}

TEST(AddressModelTest, SequencesAgreeBeforeAndAfterTheRootActivates) {
  expect_agreement(200, [](std::mt19937& random) {
    Scenario scenario(kTopologies[1], kRegistrations[random() % kRegistrations.size()],
                      kRollingUpgradeVersion);
    for (const char* alliance : {"north", "east", "europe"}) scenario.activate_version(alliance);
    run_random_operations(scenario, random() % 16, random);
    scenario.activate_version("root");
    run_random_operations(scenario, 8, random);
  });
}

TEST(AddressModelTest, RulesOfVersion3Disagree) {
  EXPECT_THROW(
      run_all_sequences(Scenario(kTopologies[0], kRegistrations[0], kRollingUpgradeVersion), 2),
      Mismatch);
}

}  // namespace
}  // namespace zanmere::model
