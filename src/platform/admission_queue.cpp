#include "platform/admission_queue.h"

#include <algorithm>
#include <utility>

namespace zanmere {
namespace {

/// A handshake counts as in progress while its client has had less than this to answer a step.
constexpr std::chrono::seconds kMaxRoundTripTime{1};
/// A connection counts this many times unless a known key has last connected from its source.
constexpr std::size_t kUnknownSourceWeight = 2;

}  // namespace

void AdmissionQueue::add_connection(ConnectionId id, const Address& source) {
  const auto entry = sources_.try_emplace(source, Source{.turn = step_count_}).first;
  ++entry->second.connection_count;
  connections_.emplace(id, Connection{entry});
}

void AdmissionQueue::remove_connection(ConnectionId id) {
  const auto connection = connections_.extract(id);
  if (!connection) return;
  --connection.mapped().source->second.connection_count;
  erase_unused_source(connection.mapped().source);
}

void AdmissionQueue::record_admission(ConnectionId id, const PublicKey& key) {
  const Sources::iterator source = connections_.at(id).source;
  ++source->second.key_count;
  if (const auto [entry, is_new] = key_sources_.try_emplace(key, source); !is_new) {
    --entry->second->second.key_count;
    erase_unused_source(std::exchange(entry->second, source));
  }
  remove_connection(id);
}

ConnectionId AdmissionQueue::select_excess_connection(BootTime now) const {
  const auto get_rank = [&](const auto& entry) {
    const Connection& connection = entry.second;
    const Source& source = connection.source->second;
    const std::size_t weight = source.key_count > 0 ? 1 : kUnknownSourceWeight;
    const bool is_idle = !connection.step && connection.step_time < now - kMaxRoundTripTime;
    return std::pair(weight * source.connection_count, is_idle);
  };
  return std::ranges::max_element(connections_, {}, get_rank)->first;
}

void AdmissionQueue::push_step(ConnectionId id, EventLoop::Handler step) {
  connections_.at(id).step = std::move(step);
}

EventLoop::Handler AdmissionQueue::pop_step(BootTime now) {
  const auto next = std::ranges::min_element(connections_, {}, [](const auto& entry) {
    return entry.second.step ? entry.second.source->second.turn : UINT64_MAX;
  });
  if (next == connections_.end() || !next->second.step) return {};
  Connection& connection = next->second;
  connection.source->second.turn = ++step_count_;
  connection.step_time = now;
  return std::exchange(connection.step, {});
}

void AdmissionQueue::erase_unused_source(Sources::iterator source) {
  if (source->second.connection_count == 0 && source->second.key_count == 0) sources_.erase(source);
}

}  // namespace zanmere
