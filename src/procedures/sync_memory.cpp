#include "procedures/sync_memory.h"

#include "alliance/codec.h"
#include "ledger/addresses/imports.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

}  // namespace

void update_timers(std::vector<PrefixTimer>& timers, PrefixList prefixes, WallTime now) {
  for (PrefixTimer& timer : timers) {
    timer.prefixes = select_common(timer.prefixes, prefixes);
    prefixes = prefixes.subtract_elements(timer.prefixes);
  }
  timers.push_back({now, std::move(prefixes)});
  std::erase_if(timers, [](const PrefixTimer& timer) { return timer.prefixes.empty(); });
}

PrefixList select_started(const std::vector<PrefixTimer>& timers, WallTime time) {
  PrefixList started;
  for (const auto& [start_time, prefixes] : timers) {
    if (start_time <= time) started = started.add_elements(prefixes);
  }
  return started;
}

SyncMemory read_sync_memory(const Path& path, const AllianceId& alliance) try {
  if (!exists(path)) return {alliance};
  const std::string text = read_file(path);
  auto memory = decode_value<SyncMemory>(kFormatVersion, Bytes(text.begin(), text.end()),
                                         {.memory_per_input_byte = kLedgerMemoryPerInputByte});
  if (memory.alliance != alliance) throw InputError("it belongs to another alliance");
  return memory;
} catch (const InputError& error) {
  throw InputError("cannot use {} as the state of the sync: {}; delete it, or set state_file",
                   path.string(), error.what());
}

void write_sync_memory(const Path& path, const SyncMemory& memory) {
  const Bytes bytes = encode_value(kFormatVersion, memory);
  write_file(path, std::string(bytes.begin(), bytes.end()));
}

}  // namespace zanmere
