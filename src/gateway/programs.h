#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "gateway/bpf/host_maps.h"
#include "gateway/bpf/shared_table.h"
#include "gateway/table/mapped_value.h"

namespace zanmere::gateway {

/// The kernel's identifiers of loaded programs and maps. They stay valid while a link has one of
/// the programs, so no process and no BPF file system has to keep them alive.
struct ProgramIds {
  /// See `get_object_digest`.
  std::uint64_t object_digest = 0;
  std::uint32_t layout_version = 0;
  /// By name.
  std::map<std::string, std::uint32_t> programs;
  std::map<std::string, std::uint32_t> maps;

  bool operator==(const ProgramIds&) const = default;
};

/// Identifies the programs of this build.
[[nodiscard]] std::uint64_t get_object_digest();

/// The gateway's BPF programs and their maps, in the kernel.
class Programs {
 public:
  /// Uses the programs of `previous` if they exist and are those of this build. Otherwise it loads
  /// new ones, which share the maps of `previous` if those have the same layout. Attaches nothing.
  /// Throws `std::runtime_error` if the kernel refuses.
  explicit Programs(const ProgramIds& previous = {});

  [[nodiscard]] const ProgramIds& get_ids() const { return ids_; }
  [[nodiscard]] int get_program(const std::string& name) const { return programs_.at(name).get(); }
  [[nodiscard]] int get_map(const std::string& name) const { return maps_.at(name).get(); }
  [[nodiscard]] bpf::HostState& get_state() const { return *state_; }
  [[nodiscard]] bpf::SharedTable& get_table() const { return *table_; }

  /// Makes `entries` the content of the hash map or array `name`. It adds and changes entries
  /// before it deletes any. The keys and values are the bytes of the map's structures.
  void set_entries(const std::string& name,
                   const std::map<std::string, std::string>& entries) const;

 private:
  void load_object();

  ProgramIds ids_;
  std::map<std::string, FileDescriptor> programs_;
  std::map<std::string, FileDescriptor> maps_;
  std::shared_ptr<bpf::HostState> state_;
  std::shared_ptr<bpf::SharedTable> table_;
};

/// Returns the bytes of `value`, for `Programs::set_entries`.
template <typename Value>
[[nodiscard]] std::string encode_entry(const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace zanmere::gateway
