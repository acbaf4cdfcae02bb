#include "path/reassembler.h"

#include <utility>

#include "net/traffic_class.h"

namespace zanmere {

std::optional<Reassembler::Result> Reassembler::add_fragment(ByteView datagram,
                                                             std::uint8_t traffic_class) {
  FragmentHeader fragment;
  if (datagram.size() <= kTagHeaderSize + sizeof fragment) return std::nullopt;
  std::memcpy(&fragment, &datagram[kTagHeaderSize], sizeof fragment);
  const ByteView part = datagram.subspan(kTagHeaderSize + sizeof fragment);
  if (fragment.index >= fragment.count || part.size() != fragment.get_size()) return std::nullopt;

  is_idle_ = false;
  entries_.resize(kEntryCount);
  const TagHeader header = load_tag_header(datagram);
  const std::uint64_t peer_key = std::uint64_t{header.is_for_edge} << 32 | header.sender_id;
  const Key key{peer_key, header.stream_id, header.sequence - fragment.index, fragment.total_size,
                fragment.count};
  Entry& entry = entries_[(mix_bits(peer_key ^ key.stream_id) + key.sequence / 2) % kEntryCount];
  if (entry.key != key) {
    entry.key = key;
    entry.received_indexes.reset();
    entry.traffic_class = 0;
    entry.bytes.resize(key.total_size);
  }
  std::memcpy(&entry.bytes[fragment.get_offset(fragment.index)], part.data(), part.size());
  // ECT(0) and ECT(1) must not add up to CE.
  if (has_ecn_signal(traffic_class)) entry.traffic_class |= traffic_class;
  if (entry.received_indexes.set(fragment.index).count() < key.count) return Result{};
  entry.key = {};
  return Result{entry.bytes, key.sequence, entry.traffic_class};
}

void Reassembler::free_if_idle() {
  if (std::exchange(is_idle_, true)) entries_ = std::vector<Entry>();
}

}  // namespace zanmere
