#include "gateway/commands.h"

#include <fmt/format.h>
#include <pwd.h>

#include <mutex>

#include "base/decimal.h"
#include "base/error.h"
#include "gateway/host.h"
#include "gateway/watcher.h"

namespace zanmere::gateway {
namespace {

constexpr std::pair<const char*, std::set<std::string> Settings::*> kRoles[] = {
    {"inside", &Settings::inside_links},
    {"upstream", &Settings::upstream_links},
    {"interior", &Settings::interior_links},
    {"customer", &Settings::customer_links},
    {"sibling", &Settings::sibling_links}};

std::uint32_t find_user_id(const std::string& user) {
  if (const passwd* entry = getpwnam(user.c_str())) return entry->pw_uid;
  if (const auto user_id = parse_decimal(user)) return *user_id;
  throw InputError("there is no user {}; name the router's user as USER", quote_text(user));
}

void check_link(const Links& links, const std::string& name) {
  if (!links.contains(name)) throw InputError("there is no link {}", quote_text(name));
  if (name == "lo" || is_device_name(name)) {
    throw InputError("{} cannot be an inside or upstream link", name);
  }
  if (links.at(name).master_index != 0) {
    throw InputError("the link {} is a port of a bridge, bond or VRF, which receives its packets",
                     quote_text(name));
  }
  if (!is_supported_link_name(name)) {
    throw InputError("the link name {} must be ASCII without quotes, backslashes or asterisks",
                     quote_text(name));
  }
}

/// Returns whether `link` was listed.
bool erase_link(Settings& settings, const std::string& link) {
  std::size_t count = 0;
  for (const auto& [role, links] : kRoles) count += (settings.*links).erase(link);
  return count != 0;
}

bool is_set_up() { return exists(get_runtime_directory()); }

void require_set_up() {
  if (!is_set_up()) throw InputError("no gateway is set up in this network namespace");
}

/// Saves and applies the settings that `edit` produces, or returns to the previous ones.
void change_settings(const std::function<void(Settings&)>& edit) {
  const bool was_set_up = is_set_up();
  SettingsStore store;
  const std::lock_guard lock(store);
  Host host(store);
  Settings previous = store.load_settings();
  Settings settings = previous;
  edit(settings);
  try {
    host.prepare_programs(settings);
    store.save_settings(settings);
    // The watcher of another build would restore its own set-up.
    if (previous.programs.object_digest != get_object_digest() && !previous.inside_links.empty())
      store.dismiss_watcher();
  } catch (const std::exception&) {
    if (!was_set_up) store.remove_directory();
    throw;
  }
  try {
    host.apply_settings();
  } catch (const std::exception&) {
    if (was_set_up) {
      const Settings current = store.load_settings();
      previous.original_sysctls = current.original_sysctls;
      previous.programs = current.programs;
      previous.is_converted = current.is_converted;
      store.save_settings(previous);
      host.apply_settings();
    } else {
      host.undo_settings();
    }
    throw;
  }
}

}  // namespace

void add_links(const Settings& names, const std::optional<std::string>& user) {
  if (names.upstream_links.empty()) require_set_up();
  NetlinkSocket socket(NETLINK_ROUTE);
  const Links links = list_links(socket);
  for (const std::string& name : names.inside_links) check_link(links, name);
  for (const std::string& name : names.upstream_links) {
    check_link(links, name);
    if (names.inside_links.contains(name)) {
      throw InputError("{} cannot be both an inside link and an upstream link", name);
    }
  }
  for (const std::string& name : names.interior_links) {
    if (!names.upstream_links.contains(name)) {
      throw InputError("the interior link {} is not among UPSTREAM_LINKS", quote_text(name));
    }
  }
  std::optional<std::uint32_t> user_id;
  if (user || !is_set_up() || SettingsStore().load_settings().inside_links.empty()) {
    user_id = find_user_id(user.value_or("zanmere"));
  }
  change_settings([&](Settings& settings) {
    settings.user_id = user_id.value_or(settings.user_id);
    for (const std::string& name : list_transit_links(names)) erase_link(settings, name);
    for (const auto& [role, links] : kRoles) (settings.*links).merge(std::set(names.*links));
    if (settings.upstream_links.empty())
      throw InputError("the gateway would have no upstream link besides {}",
                       *names.inside_links.begin());
  });
  start_watcher();
}

void remove_link(const std::string& link) {
  require_set_up();
  change_settings([&](Settings& settings) {
    if (!erase_link(settings, link)) {
      throw InputError("{} is neither an inside link nor an upstream link", quote_text(link));
    }
    if (settings.inside_links.empty() || settings.upstream_links.empty()) {
      throw InputError("{} is the last link of its side; add another one, or use --undo", link);
    }
  });
  start_watcher();
}

void suspend_set_up() {
  require_set_up();
  SettingsStore store;
  const std::lock_guard lock(store);
  store.dismiss_watcher();
  Host(store).suspend_settings();
}

void undo_set_up() {
  NetlinkSocket socket(NETLINK_ROUTE);
  if (!is_set_up() && !list_links(socket).contains(kInsideDevice)) return;
  SettingsStore store;
  const std::lock_guard lock(store);
  Host(store).undo_settings();
}

bool print_status() {
  require_set_up();
  const Settings settings = SettingsStore().load_settings();
  const std::string fault = query_watcher().value_or(HostStatus{kNoWatcherFault}).fault;
  for (const auto& [role, links] : kRoles) {
    if (!(settings.*links).empty())
      fmt::print("{} links: {}\n", role, fmt::join(settings.*links, ", "));
  }
  fmt::print("status: {}\n", fault.empty() ? "in force" : fault);
  if (settings.routing_state == RoutingState::kWithdrawn) fmt::print("routing: withdrawn\n");
  return fault.empty();
}

}  // namespace zanmere::gateway
