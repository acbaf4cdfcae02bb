#include "path/delivery/reassembler.h"

#include <algorithm>
#include <utility>

#include "net/traffic_class.h"

namespace zanmere {
namespace {

/// Leaves space for the current entry.
constexpr std::size_t kMaxStoredSize = (std::size_t{16} << 20) - (std::size_t{256} << 10);
/// An entry stays for 2 to 3 s, which exceeds `kTimestampTolerance`.
constexpr std::uint8_t kMaxAge = 2;

}  // namespace

std::optional<Reassembler::Result> Reassembler::add_fragment(ByteView datagram,
                                                             std::uint8_t traffic_class) {
  FragmentHeader fragment;
  if (datagram.size() <= kTagHeaderSize + sizeof fragment) return std::nullopt;
  std::memcpy(&fragment, &datagram[kTagHeaderSize], sizeof fragment);
  const ByteView part = datagram.subspan(kTagHeaderSize + sizeof fragment);
  if (fragment.index >= fragment.count || part.size() != fragment.get_size()) return std::nullopt;

  const TagHeader header = load_tag_header(datagram);
  const std::uint64_t peer_key = std::uint64_t{header.flags} << 32 | header.sender_id;
  const Key key{peer_key, header.stream_id, header.sequence - fragment.index, fragment.total_size,
                fragment.count};
  if (current_.key != key) select_entry(key);
  Entry& entry = current_;
  std::memcpy(&entry.bytes[fragment.get_offset(fragment.index)], part.data(), part.size());
  // ECT(0) and ECT(1) must not add up to CE.
  if (has_ecn_signal(traffic_class)) entry.traffic_class |= traffic_class;
  if (entry.received_indexes.set(fragment.index).count() < key.count) return Result{};
  entry.key = {};
  return Result{entry.bytes, key.sequence, entry.traffic_class};
}

void Reassembler::select_entry(const Key& key) {
  if (current_.key.count != 0) store_entry(std::exchange(current_, {}));
  if (const auto peer = peers_.find(key.peer_key); peer != peers_.end()) {
    if (const auto stored = peer->second.index.find(key); stored != peer->second.index.end()) {
      current_ = take_entry(peer->second, stored->second);
      return;
    }
  }
  current_.key = key;
  current_.received_indexes.reset();
  current_.traffic_class = 0;
  current_.bytes.resize(key.total_size);
}

void Reassembler::store_entry(Entry entry) {
  entry.age = 0;
  entry.bytes.shrink_to_fit();
  const Key key = entry.key;
  PeerEntries& peer = peers_[key.peer_key];
  peer.memory_size += entry.get_memory_size();
  memory_size_ += entry.get_memory_size();
  peer.index[key] = peer.entries.insert(peer.entries.end(), std::move(entry));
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
  for (auto& [peer_key, peer] : peers_) {
    while (!peer.entries.empty() && peer.entries.front().age == kMaxAge)
      take_entry(peer, peer.entries.begin());
    for (Entry& entry : peer.entries) ++entry.age;
  }
  std::erase_if(peers_, [](const auto& item) { return item.second.entries.empty(); });
}

}  // namespace zanmere
