// The command `prefix sync`.

#include <systemd/sd-daemon.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/registry_group.h"
#include "cli/repeated_command.h"
#include "cli/sync_runner.h"
#include "platform/clock.h"
#include "platform/event_loop.h"

namespace zanmere {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

struct SyncArguments {
  Path file;
  bool is_once = false;
};

void run_until_signal(SyncRunner& runner) {
  EventLoop loop;
  for (const int signal_number : {SIGTERM, SIGINT})
    loop.handle_signal(signal_number, [&] { loop.stop(); });
  std::function<void()> poll_runner = [&] {
    std::ignore = runner.poll();
    loop.call_after(kPollInterval, poll_runner);
  };
  loop.post(poll_runner);
  sd_notify(/*unset_environment=*/0, "READY=1");
  loop.run();
}

/// The timeout starts again with each saved request.
SyncRunner::Progress run_until_idle(const RegistrySession& session, SyncRunner& runner) {
  SyncRunner::Progress progress;
  BootTime deadline = read_clocks().boot + session.get_timeout();
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::uint64_t saved_count = progress.saved_count;
    progress = runner.poll();
    const BootTime now = read_clocks().boot;
    if (progress.saved_count != saved_count) deadline = now + session.get_timeout();
    if (progress.wait_reason.empty() || now >= deadline) return progress;
  }
}

void synchronize_prefixes(const RegistrySession& session, const SyncArguments& arguments) {
  SyncRunner runner(session, read_sync_config(arguments.file));
  if (!arguments.is_once) return run_until_signal(runner);
  const auto [wait_reason, refusal, revision, saved_count] = run_until_idle(session, runner);
  // Without a revision, the sync has never had both the cache and the registry.
  if (saved_count == 0 && (!refusal.empty() || revision == 0))
    throw InputError("{}", refusal.empty() ? wait_reason : refusal);
  if (!refusal.empty())
    throw CommandError(ExitStatus::kIncomplete, "other changes are saved, but " + refusal);
  if (!wait_reason.empty()) throw_timeout(wait_reason);
  if (saved_count == 0) return print_unchanged({}, revision, session.uses_json());
  if (session.uses_json()) return print_json({{"status", "complete"}, {"revision", revision}});
  fmt::print("complete at revision {}\n", revision);
}

}  // namespace

void add_sync_command(const RegistryGroup& group) {
  auto [command, arguments] = group.add_query<SyncArguments>(
      "sync", "Follow an RPKI cache: register new ROAs on trial, and enforce them later",
      synchronize_prefixes);
  command.add_option("FILE", arguments.file, "TOML with the cache and the participants' ASes")
      ->required();
  command.add_flag("--once", arguments.is_once, "Exit once nothing more is due");
}

}  // namespace zanmere
