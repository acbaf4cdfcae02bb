#include "cli/registry_session.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/repeated_command.h"
#include "config/identity.h"
#include "config/public_files.h"
#include "platform/clock.h"
#include "registry/client/query.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};
constexpr std::chrono::seconds kMinReportInterval{1};

const Path& require_path(const Path& path, std::string_view option, std::string_view variable) {
  if (!path.empty()) return path;
  throw CommandError(
      ExitStatus::kUsageError,
      fmt::format("{} or the environment variable {} is required", option, variable));
}

std::string_view get_outcome_name(ChangeOutcome outcome) {
  constexpr std::array kNames{"complete", "refused", "saved", "unknown"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

/// Returns what the same command sends before `kProtocolVersion4`, if that differs.
std::optional<Change> find_earlier_form(const std::vector<Change>& changes) {
  if (changes.size() != 1) return std::nullopt;
  if (const auto* departure = std::get_if<StartDeparture>(&changes.front()))
    return list_departure_steps(departure->name).back();
  const auto* update = std::get_if<UpdatePrefixes>(&changes.front());
  if (update == nullptr || update->action != PrefixAction::kExclude ||
      !update->options.refuses_disconnection)
    return std::nullopt;
  return UpdatePrefixes{update->participant, update->action, update->prefixes};
}

void require_completion(const ChangeResult& result, std::string_view idempotency_key) {
  if (result.outcome == ChangeOutcome::kComplete) return;
  if (result.outcome == ChangeOutcome::kRefused) throw InputError("{}", describe_result(result));
  throw CommandError(
      ExitStatus::kIncomplete,
      fmt::format("unconfirmed: {}\nTo retry safely, repeat the command with --idempotency-key {}",
                  describe_result(result), idempotency_key));
}

}  // namespace

void throw_timeout(std::string_view wait_reason) {
  throw CommandError(
      ExitStatus::kIncomplete,
      fmt::format("timed out: {}\nTo retry safely, repeat the command", wait_reason));
}

std::string describe_result(const ChangeResult& result) {
  switch (result.outcome) {
    case ChangeOutcome::kComplete:
      return fmt::format("complete at revision {}", result.revision);
    case ChangeOutcome::kRefused:
      return "refused: " + result.detail;
    case ChangeOutcome::kSaved:
      return fmt::format("saved as revision {}, waiting for {}", result.revision, result.detail);
    default:
      return "the outcome of the change is unknown: " + result.detail;
  }
}

RegistrySession::RegistrySession(const RegistryOptions& options)
    : options_(options),
      descriptor_(read_alliance_file(
          require_path(options.descriptor_file, "--descriptor", "ZANMERE_DESCRIPTOR"))),
      signing_key_(read_signing_key(
          require_path(options.identity_directory, "--identity", "ZANMERE_IDENTITY"))),
      client_(descriptor_, signing_key_),
      deadline_(read_clocks().boot + options.get_timeout()),
      may_be_repetition_(!options.idempotency_key.empty()) {
  if (options_.idempotency_key.empty()) options_.idempotency_key = generate_idempotency_key();
}

Duration RegistrySession::get_remaining_time() const {
  return std::max(deadline_ - read_clocks().boot, Duration::zero());
}

RegistrySession RegistrySession::renew_timeout() const {
  RegistrySession session = *this;
  session.deadline_ = read_clocks().boot + get_timeout();
  return session;
}

LedgerReply RegistrySession::read_ledger(const LedgerRequest& request) const {
  return client_.read_ledger(request, get_remaining_time());
}

LedgerReply RegistrySession::read_ledger_for_dry_run(const LedgerRequest& request) const try {
  return read_ledger(request);
} catch (const RegistryUnavailableError& error) {
  throw InputError("{}", error.what());
}

Ledger RegistrySession::read_ledger_for_update(bool is_dry_run) const {
  return (is_dry_run ? read_ledger_for_dry_run() : read_before_update({})).ledger;
}

LedgerReply RegistrySession::read_before_update(LedgerRequest request) const {
  if (may_be_repetition_) request.idempotency_key = options_.idempotency_key;
  LedgerReply reply = read_ledger(request);
  saved_revision_ = reply.saved_revision;
  return reply;
}

void RegistrySession::run_update(const std::function<void()>& run) const try {
  run();
} catch (const RegistryUnavailableError& error) {
  report_result({}, {.detail = error.what()});
} catch (const InputError& error) {
  if (!is_request_saved()) throw;
  report_result({}, {ChangeOutcome::kSaved, saved_revision_,
                     fmt::format("an administrator to run the command with a new idempotency key, "
                                 "because it would now do something else ({})",
                                 error.what())});
}

std::vector<std::optional<Message>> RegistrySession::query_replicas(
    const ReplicaSet& replicas) const {
  return query_servers(
      replicas, signing_key_, LedgerRequest{.address_scope = RangeSet()},
      [](const Message&) { return true; }, kQueryTimeout);
}

AuditReader RegistrySession::open_audit_chain(const AuditHead& head,
                                              std::uint64_t first_index) const {
  return {head, first_index, [this](std::uint64_t index) {
            const LedgerRequest request{.address_scope = RangeSet(), .audit_index = index};
            return client_.read_ledger(request, options_.get_timeout()).audit_records;
          }};
}

ChangeResult RegistrySession::submit_request(const ChangeRequest& request) const {
  BootTime next_report_time = BootTime::min();
  ChangeResult result =
      client_.submit_change(request, get_remaining_time(), [&](const ChangeResult& progress) {
        if (const BootTime now = read_clocks().boot; now >= next_report_time) {
          report_progress(describe_result(progress));
          next_report_time = now + kMinReportInterval;
        }
        return true;
      });
  // The key is in use, so the earlier form can only return the saved outcome or the same refusal.
  if (const auto earlier_form = find_earlier_form(request.changes);
      earlier_form && result.outcome == ChangeOutcome::kRefused &&
      result.detail ==
          describe_key_conflict(request.idempotency_key, describe_changes(request.changes)))
    return submit_request({request.idempotency_key, {*earlier_form}});
  if (result.is_denied && may_be_repetition_ && may_revoke_own_key(request)) {
    return {.detail = result.detail +
                      "; an earlier run may have revoked it, so ask another administrator"};
  }
  return result;
}

void RegistrySession::submit_changes(std::vector<Change> changes) const {
  const ChangeRequest request{options_.idempotency_key, std::move(changes)};
  if (const auto revision = find_unchanged_revision(*this, request))
    return print_unchanged(describe_changes(request.changes), *revision, uses_json());
  report_result(request, submit_request(request));
}

void RegistrySession::report_result(const ChangeRequest& request,
                                    const ChangeResult& result) const {
  const std::string& key = options_.idempotency_key;
  if (uses_json()) {
    print_json({{"status", get_outcome_name(result.outcome)},
                {"revision", result.revision == 0 ? Json() : Json(result.revision)},
                {"idempotency_key", key},
                {"detail", result.detail}});
  } else if (result.outcome == ChangeOutcome::kComplete) {
    fmt::print("{}: {}\n", describe_changes(request.changes), describe_result(result));
  }
  require_completion(result, key);
}

void RegistrySession::wait_for_ledger(const LedgerCondition& condition) const try {
  wait_until_met([&] { return condition(read_ledger().ledger); });
} catch (const RegistryUnavailableError& error) {
  throw_timeout(error.what());
}

void RegistrySession::wait_until_met(const std::function<std::string()>& find_wait_reason) const {
  for (std::string previous_wait_reason;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string wait_reason = find_wait_reason();
    if (wait_reason.empty()) return;
    if (get_remaining_time() < 2 * kPollInterval) throw_timeout(wait_reason);
    if (std::exchange(previous_wait_reason, wait_reason) != wait_reason)
      report_progress(wait_reason);
  }
}

}  // namespace zanmere
