#include "simulation/next_release.h"

#include "alliance/codec.h"
#include "ledger/addresses/ownership.h"

namespace zanmere {
namespace {

using simulation::kNextVersion;

/// The MessagePack header of a variant, with an index that the present release does not have.
constexpr std::array<std::uint8_t, 2> kNewAlternative{0x92, 100};
constexpr std::uint8_t kEmptyArray = 0x90;
constexpr std::uint8_t kNewField = 42;

bool is_next_release_selected = false;
/// Null unless the selected host is a replica of the next release.
const simulation::ReplicaHost* selected_replica = nullptr;

bool is_next_version_active() {
  return selected_replica != nullptr &&
         selected_replica->get_replica().get_ledger().state.active_version >= kNextVersion;
}

/// Returns the number of fields that the present release knows in the type of `message`.
std::size_t count_known_fields(const Message& message) {
  std::size_t count = 0;
  const auto count_field = [&]<typename Field>(const Field& /*field*/) {
    count += !codec::IsMarker<Field>::value;
  };
  std::visit([&](const auto& body) { boost::pfr::for_each_field(body, count_field); }, message);
  return count;
}

}  // namespace

// This definition replaces alliance/release.cpp at link time.
Release get_own_release() {
  return is_next_release_selected ? Release{{9, 0, 0}, kNextVersion}
                                  : Release{{8, 0, 0}, kNewestVersion};
}

// The linker's option --wrap directs the production code's calls to the second function of each
// pair.
decltype(update_ownership) update_present_ownership asm("__real_" UPDATE_OWNERSHIP_SYMBOL);
decltype(update_ownership) update_selected_ownership asm("__wrap_" UPDATE_OWNERSHIP_SYMBOL);
decltype(decode_log_entry) decode_present_entry asm("__real_" DECODE_LOG_ENTRY_SYMBOL);
decltype(decode_log_entry) decode_selected_entry asm("__wrap_" DECODE_LOG_ENTRY_SYMBOL);
void propose_present_command(Consensus* consensus,
                             Bytes command) asm("__real_" PROPOSE_COMMAND_SYMBOL);
void propose_selected_command(Consensus* consensus,
                              Bytes command) asm("__wrap_" PROPOSE_COMMAND_SYMBOL);

void update_selected_ownership(const AllianceState& previous, AllianceState& next) {
  update_present_ownership(previous, next);
  if (is_next_release_selected && next.active_version >= kNextVersion) ++next.last_identifier;
}

std::variant<Proposal, Command> decode_selected_entry(ByteView bytes,
                                                      ProtocolVersion active_version) {
  Bytes entry(bytes.begin(), bytes.end());
  if (is_next_release_selected && active_version >= kNextVersion &&
      as_text(bytes).substr(1).starts_with(as_text(kNewAlternative)))
    entry.erase(entry.begin() + 1, entry.begin() + 1 + kNewAlternative.size());
  return decode_present_entry(entry, active_version);
}

void propose_selected_command(Consensus* consensus, Bytes command) {
  if (is_next_version_active()) {
    selected_replica->scheduler.count_event("log entries of the next version");
    command.insert(command.begin() + 1, kNewAlternative.begin(), kNewAlternative.end());
  }
  propose_present_command(consensus, std::move(command));
}

namespace simulation {

void select_release(const Host& host) {
  is_next_release_selected = host.has_next_release;
  selected_replica = host.has_next_release ? dynamic_cast<const ReplicaHost*>(&host) : nullptr;
}

std::vector<Bytes> extend_message(const Host& host, Bytes message) {
  // The format version and the variant's header precede the array of the message's fields.
  constexpr std::size_t kFieldCountOffset = 3;
  Message decoded = decode_message(message);
  // A relay cannot extend an attestation, which signs the new field of its request.
  if (std::holds_alternative<Attestation>(decoded)) return {message};
  if (auto* report = std::get_if<SignedReport>(&decoded);
      report != nullptr && is_next_version_active()) {
    const std::size_t field_count = message[kFieldCountOffset + 1] - kEmptyArray;
    report->report.unknown_fields = {field_count, 1, {kNewField}};
    const AllianceState& state = selected_replica->get_replica().get_ledger().state;
    report->signature = sign_report(report->report, state.parent->id, host.key);
    message = encode_message(decoded);
  }
  // If the encoding omits trailing defaults, the new field would take the position of the first.
  if (message[kFieldCountOffset] >= kEmptyArray + count_known_fields(decoded)) {
    ++message[kFieldCountOffset];
    message.push_back(kNewField);
  }
  if (host.scheduler.draw_boolean(95)) return {message};
  return {message, {message[0], kNewAlternative[0], kNewAlternative[1], kEmptyArray}};
}

void install_release(Host& host, bool is_next_release) {
  if (std::exchange(host.has_next_release, is_next_release) == is_next_release) return;
  host.scheduler.count_event(is_next_release ? "upgrades" : "downgrades");
  host.scheduler.trace_event("{} gets the {} release", host.name,
                             is_next_release ? "next" : "present");
  if (host.is_running()) host.stop_process();
  host.start_process();
}

void RollingUpgrade::take_random_step() {
  Scheduler& scheduler = federation_.scheduler;
  std::vector<Host*> hosts = federation_.network.get_hosts();
  if (scheduler.draw_boolean(10)) return install_release(*scheduler.draw_element(hosts), false);
  if (scheduler.draw_boolean(20)) request_activation(scheduler.draw_element(federation_.alliances));
  std::erase_if(hosts, [](const Host* host) { return host->has_next_release; });
  // The last few hosts keep the present release for longer than a lease renewal takes.
  if (scheduler.draw_number(16) < hosts.size())
    install_release(*scheduler.draw_element(hosts), true);
}

void RollingUpgrade::finish_upgrade() {
  for (Host* host : federation_.network.get_hosts()) install_release(*host, true);
  std::string unfinished_name;
  for (Alliance& alliance : federation_.alliances) {
    if (alliance.is_removed || (alliance.parent != nullptr && !alliance.parent->is_federated()) ||
        alliance.get_state().active_version == kNextVersion)
      continue;
    request_activation(alliance);
    unfinished_name = alliance.descriptor.name;
  }
  require_that(unfinished_name.empty(), "{} has not activated the next version", unfinished_name);
}

void RollingUpgrade::request_activation(Alliance& alliance) {
  if (alliance.get_state().active_version == kNextVersion ||
      !pending_alliances_.insert(&alliance).second)
    return;
  Scheduler& scheduler = federation_.scheduler;
  const ActivateVersion change{kNextVersion, /*is_forced=*/scheduler.draw_boolean(50)};
  alliance.administrator.send_request(
      ChangeRequest{federation_.generate_name("activation"), {change}},
      [this, &alliance, &scheduler](const Message& message) {
        const auto& reply = std::get<ChangeReply>(message);
        scheduler.trace_event("activation in {}: revision {} {}", alliance.descriptor.name,
                              reply.revision, reply.detail);
        scheduler.count_event(reply.status == ChangeStatus::kRefused ? "activations refused"
                                                                     : "activations saved");
        pending_alliances_.erase(&alliance);
        return true;
      });
}

}  // namespace simulation
}  // namespace zanmere
