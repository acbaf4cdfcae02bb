#include "gateway/programs.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <memory>
#include <vector>

asm(R"(
  .pushsection .rodata
  .balign 8
zanmere_bpf_object_start:
  .incbin ")" ZANMERE_BPF_OBJECT R"("
zanmere_bpf_object_end:
  .popsection
)");
extern "C" const char zanmere_bpf_object_start[], zanmere_bpf_object_end[];

namespace zanmere::gateway {
namespace {

std::string_view get_object() { return {zanmere_bpf_object_start, zanmere_bpf_object_end}; }

/// Returns nothing unless all of `ids` exist.
std::map<std::string, FileDescriptor> open_objects(const std::map<std::string, std::uint32_t>& ids,
                                                   int (*open_object)(__u32)) {
  std::map<std::string, FileDescriptor> objects;
  for (const auto& [name, id] : ids) {
    const int descriptor = open_object(id);
    if (descriptor < 0 && errno == ENOENT) return {};
    objects[name] = FileDescriptor(check_system_call(descriptor, "cannot open a BPF object"));
  }
  return objects;
}

/// `Info` is `bpf_prog_info` or `bpf_map_info`.
template <typename Info>
Info read_info(int descriptor) {
  Info info{};
  __u32 size = sizeof info;
  check_system_call(bpf_obj_get_info_by_fd(descriptor, &info, &size), "cannot query a BPF object");
  return info;
}

FileDescriptor duplicate_descriptor(int descriptor) {
  return FileDescriptor(check_system_call(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "fcntl"));
}

}  // namespace

std::uint64_t get_object_digest() {
  static const std::uint64_t digest = std::hash<std::string_view>()(get_object());
  return digest;
}

Programs::Programs(const ProgramIds& previous) : ids_(previous) {
  if (previous.layout_version == bpf::kLayoutVersion)
    maps_ = open_objects(previous.maps, bpf_map_get_fd_by_id);
  if (!maps_.empty() && previous.object_digest == get_object_digest())
    programs_ = open_objects(previous.programs, bpf_prog_get_fd_by_id);
  if (programs_.empty()) load_object();
  state_ = map_value<bpf::HostState>(get_map(".data.host"));
  table_ = map_value<bpf::SharedTable>(get_map("shared_table"));
}

void Programs::load_object() {
  // The default also prints notes on each section that it skips.
  libbpf_set_print([](libbpf_print_level level, const char* format, va_list arguments) {
    return level == LIBBPF_WARN ? vfprintf(stderr, format, arguments) : 0;
  });
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object(
      bpf_object__open_mem(get_object().data(), get_object().size(), nullptr), bpf_object__close);
  check_system_call(object ? 0 : -1, "cannot read the BPF programs");
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, object.get()) {
    if (const auto old = maps_.find(bpf_map__name(map)); old != maps_.end())
      check_system_call(bpf_map__reuse_fd(map, old->second.get()), "cannot reuse a BPF map");
  }
  check_system_call(bpf_object__load(object.get()),
                    "the kernel refuses the gateway's BPF programs, which need Linux 6.1 or later "
                    "with CONFIG_BPF_SYSCALL, CONFIG_BPF_JIT and CONFIG_NET_CLS_BPF");
  ids_ = {get_object_digest(), bpf::kLayoutVersion};
  maps_.clear();
  bpf_object__for_each_map(map, object.get()) {
    maps_[bpf_map__name(map)] = duplicate_descriptor(bpf_map__fd(map));
    ids_.maps[bpf_map__name(map)] = read_info<bpf_map_info>(bpf_map__fd(map)).id;
  }
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, object.get()) {
    const int descriptor = bpf_program__fd(program);
    programs_[bpf_program__name(program)] = duplicate_descriptor(descriptor);
    ids_.programs[bpf_program__name(program)] = read_info<bpf_prog_info>(descriptor).id;
  }
}

void Programs::set_entries(const std::string& name,
                           const std::map<std::string, std::string>& entries) const {
  const int map = get_map(name);
  const std::string context = "cannot change the BPF map " + name;
  for (const auto& [key, value] : entries) {
    std::string old_value(value.size(), '\0');
    if (bpf_map_lookup_elem(map, key.data(), old_value.data()) != 0 || old_value != value)
      check_system_call(bpf_map_update_elem(map, key.data(), value.data(), BPF_ANY),
                        context.c_str());
  }
  std::vector<std::string> obsolete_keys;
  std::string key(read_info<bpf_map_info>(map).key_size, '\0');
  for (const char* previous = nullptr; bpf_map_get_next_key(map, previous, key.data()) == 0;
       previous = key.data()) {
    if (!entries.contains(key)) obsolete_keys.push_back(key);
  }
  for (const std::string& obsolete : obsolete_keys)
    check_system_call(bpf_map_delete_elem(map, obsolete.data()), context.c_str());
}

}  // namespace zanmere::gateway
