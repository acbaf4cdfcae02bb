#include "gateway/sysctls.h"

#include <fmt/core.h>
#include <linux/if_link.h>

#include <fstream>

namespace zanmere::gateway {
namespace {

constexpr const char* kIpv4Forwarding = "ipv4/ip_forward";
constexpr const char* kIpv6Forwarding = "ipv6/conf/all/forwarding";

Path get_path(const std::string& name) { return Path("/proc/sys/net") / name; }

std::string make_name(int version, const std::string& link, std::string_view key) {
  return fmt::format("ipv{}/conf/{}/{}", version, link, key);
}

/// Throws unless the sysctl can be opened or is absent. A lack of file descriptors must not look
/// like a kernel without IPv6.
std::ifstream open_sysctl(const std::string& name) {
  std::ifstream file(get_path(name));
  if (const int error = errno; !file && error != ENOENT)
    throw std::system_error(error, std::generic_category(),
                            "cannot read " + get_path(name).string());
  return file;
}

/// A sysctl is absent if its link or its IP version is.
std::optional<int> read_sysctl(const std::string& name) {
  int value = 0;
  if (open_sysctl(name) >> value) return value;
  return std::nullopt;
}

/// Does nothing if the sysctl is absent or has `value`, because some writes have side effects.
void write_sysctl(const std::string& name, int value) {
  if (read_sysctl(name).value_or(value) == value) return;
  if (!(std::ofstream(get_path(name)) << value << std::flush)) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot write " + get_path(name).string());
  }
}

}  // namespace

std::vector<Family> list_kernel_families() {
  if (!read_sysctl(kIpv6Forwarding)) return {Family::kIpv4};
  return {Family::kIpv4, Family::kIpv6};
}

bool has_ipv6(const std::string& link) {
  return read_sysctl(make_name(6, link, "disable_ipv6")) == 0;
}

void disable_link_local_address(const std::string& device) {
  write_sysctl(make_name(6, device, "addr_gen_mode"), IN6_ADDR_GEN_MODE_NONE);
}

SysctlEditor::SysctlEditor(const Links& links, Settings& settings, SettingsStore& store,
                           Changes& changes)
    : settings_(settings), store_(store), changes_(changes) {
  for (const auto& [name, link] : links) {
    if (!is_device_name(name)) host_links_.push_back(name);
  }
  std::erase_if(settings.original_sysctls, [&](const auto& entry) {
    const std::string link = Path(entry.first).parent_path().filename();
    return !links.contains(link) && !read_sysctl(entry.first);
  });
}

void SysctlEditor::relax_reverse_path_filter(const std::string& delivery_link) {
  if (settings_.upstream_links.size() == 1 && !settings_.router.has_customers) return;
  const std::string name = make_name(4, delivery_link, "rp_filter");
  // The kernel applies the higher of the two values.
  if (std::max(read_sysctl(name), read_sysctl(make_name(4, "all", "rp_filter"))) == 1)
    set_value(name, 2);
}

void SysctlEditor::restore_previous_values() {
  std::erase_if(settings_.original_sysctls, [](const auto& entry) {
    const std::string key = Path(entry.first).filename();
    const bool is_obsolete = key == "rp_filter" || key == "src_valid_mark" ||
                             key == "fwmark_reflect" || key == "disable_policy";
    if (is_obsolete) write_sysctl(entry.first, entry.second);
    return is_obsolete;
  });
}

void SysctlEditor::keep_router_advertisements() {
  const SysctlValues& originals = settings_.original_sysctls;
  const bool was_off = originals.contains(kIpv6Forwarding) && originals.at(kIpv6Forwarding) == 0;
  if (!was_off && read_sysctl(kIpv6Forwarding) != 0) return;
  SysctlValues values;
  for (const std::string& link : host_links_) {
    const std::string name = make_name(6, link, "accept_ra");
    if (settings_.inside_links.contains(link)) {
      if (originals.contains(name) && read_sysctl(name) == 2) values[name] = 1;
    } else if (link != "default" && read_sysctl(name) == 1) {
      values[name] = 2;
    }
  }
  set_values(std::move(values));
}

void SysctlEditor::configure_links() {
  SysctlValues values{{make_name(4, kInsideDevice, "rp_filter"), 0},
                      {make_name(6, kInsideDevice, "disable_ipv6"), 0}};
  for (const std::string& link : settings_.upstream_links) {
    values[make_name(4, link, "arp_evict_nocarrier")] = 0;
    values[make_name(6, link, "ndisc_evict_nocarrier")] = 0;
  }
  set_values(std::move(values));
}

void SysctlEditor::enable_forwarding() {
  for (const auto& [version, name] : {std::pair(4, kIpv4Forwarding), {6, kIpv6Forwarding}}) {
    if (read_sysctl(name) != 0) continue;
    // The kernel overwrites these whenever the global value changes.
    if (version == 4) record_original_value(make_name(4, "all", "accept_redirects"));
    for (const std::string& link : host_links_) {
      const std::string link_name = make_name(version, link, "forwarding");
      if (read_sysctl(link_name) == 1) record_original_value(link_name);
    }
    store_.save_or_retain_settings(settings_);
    set_value(name, 1);
  }
  for (const std::string& link : list_transit_links(settings_)) {
    set_value(make_name(4, link, "forwarding"), 1);
  }
}

bool SysctlEditor::record_original_value(const std::string& name) {
  const std::optional<int> value = read_sysctl(name);
  return value && settings_.original_sysctls.emplace(name, *value).second;
}

void SysctlEditor::set_values(SysctlValues values) {
  std::erase_if(values, [](const auto& entry) {
    return read_sysctl(entry.first).value_or(entry.second) == entry.second;
  });
  bool has_new_original = false;
  for (const auto& [name, value] : values) has_new_original |= record_original_value(name);
  if (has_new_original) store_.save_or_retain_settings(settings_);
  for (const auto& [name, value] : values) {
    write_sysctl(name, value);
    changes_.insert("sysctl net/" + name);
  }
}

bool is_forwarding_enabled() {
  return read_sysctl(kIpv4Forwarding) > 0 || read_sysctl(kIpv6Forwarding) > 0;
}

void restore_forwarding(const SysctlValues& original_values) {
  for (const auto& [name, value] : original_values) {
    if (name == kIpv4Forwarding || name == kIpv6Forwarding) write_sysctl(name, value);
  }
}

void restore_sysctls(const SysctlValues& original_values) {
  for (const auto& [name, value] : original_values) write_sysctl(name, value);
}

}  // namespace zanmere::gateway
