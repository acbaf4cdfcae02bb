#include "path/delivery/reassembler.h"

#include <algorithm>
#include <utility>

#include "net/traffic_class.h"

namespace zanmere {
namespace {

constexpr std::size_t kMaxSpareSize = std::size_t{1} << 20;
/// Leaves 1 MiB for the open entries.
constexpr std::size_t kMaxStoredSize = (std::size_t{15} << 20) - kMaxSpareSize;
/// An entry stays for 2 to 3 s, which exceeds `kTimestampTolerance`.
constexpr std::uint8_t kMaxAge = 2;

}  // namespace

Reassembler::Result Reassembler::add_part(const TagHeader& header, const PacketPart& part,
                                          std::uint8_t traffic_class) {
  const std::uint64_t peer_key = std::uint64_t{header.flags} << 32 | header.sender_id;
  Entry& entry =
      open_entry({peer_key, header.stream_id, part.header.sequence, part.header.total_size,
                  part.header.first_size, part.header.later_size});
  // ECT(0) and ECT(1) must not add up to CE.
  if (has_ecn_signal(traffic_class)) entry.traffic_class |= traffic_class;
  if (entry.received_indexes[part.header.index]) return {};
  entry.received_indexes[part.header.index] = true;
  // GCC 12 compiles `std::ranges::copy` to a loop over the bytes here.
  std::copy_n(part.bytes.data(), part.bytes.size(),
              &entry.bytes[part.header.get_offset(part.header.index)]);
  entry.received_size += part.bytes.size();
  if (entry.received_size < entry.key.total_size) return {};
  entry.key = {};
  --open_count_;
  return {complete_packets_.emplace_back(std::exchange(entry.bytes, {})), entry.traffic_class};
}

Reassembler::Entry& Reassembler::open_entry(const Key& key) {
  for (std::size_t age = 0, checked_count = 0; checked_count < open_count_; ++age) {
    Entry& entry = open_entries_[(newest_index_ - age) % kOpenEntryCount];
    if (entry.key == key) return entry;
    checked_count += entry.key.total_size != 0;
  }
  Entry& entry = open_entries_[++newest_index_ % kOpenEntryCount];
  if (entry.key.total_size != 0) store_entry(entry);
  ++open_count_;
  if (const auto peer = peers_.find(key.peer_key); peer != peers_.end()) {
    if (const auto stored = peer->second.index.find(key); stored != peer->second.index.end())
      return entry = take_entry(peer->second, stored->second);
  }
  entry = {key};
  if (!spare_buffers_.empty()) {
    spare_size_ -= spare_buffers_.back().capacity();
    entry.bytes = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  entry.bytes.resize(key.total_size);
  return entry;
}

void Reassembler::release_packets() {
  for (Bytes& buffer : complete_packets_) {
    if (spare_size_ + buffer.capacity() > kMaxSpareSize) continue;
    spare_size_ += buffer.capacity();
    spare_buffers_.push_back(std::move(buffer));
  }
  complete_packets_.clear();
}

void Reassembler::store_entry(Entry& entry) {
  --open_count_;
  entry.age = 0;
  entry.bytes.shrink_to_fit();
  const Key key = entry.key;
  PeerEntries& peer = peers_[key.peer_key];
  peer.memory_size += entry.get_memory_size();
  memory_size_ += entry.get_memory_size();
  peer.index[key] = peer.entries.insert(peer.entries.end(), std::exchange(entry, {}));
  while (memory_size_ > kMaxStoredSize) {
    const auto get_size = [](const auto& item) { return item.second.memory_size; };
    PeerEntries& largest = std::ranges::max_element(peers_, {}, get_size)->second;
    take_entry(largest, largest.entries.begin());
  }
}

Reassembler::Entry Reassembler::take_entry(PeerEntries& peer, std::list<Entry>::iterator position) {
  Entry entry = std::move(*position);
  peer.entries.erase(position);
  peer.index.erase(entry.key);
  peer.memory_size -= entry.get_memory_size();
  memory_size_ -= entry.get_memory_size();
  return entry;
}

void Reassembler::expire_packets() {
  spare_buffers_.clear();
  spare_size_ = 0;
  for (std::size_t index = 1; index <= kOpenEntryCount; ++index) {
    Entry& entry = open_entries_[(newest_index_ + index) % kOpenEntryCount];
    if (entry.key.total_size != 0) store_entry(entry);
  }
  for (auto& [peer_key, peer] : peers_) {
    while (!peer.entries.empty() && peer.entries.front().age == kMaxAge)
      take_entry(peer, peer.entries.begin());
    for (Entry& entry : peer.entries) ++entry.age;
  }
  std::erase_if(peers_, [](const auto& item) { return item.second.entries.empty(); });
}

}  // namespace zanmere
