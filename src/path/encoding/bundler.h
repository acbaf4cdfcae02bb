#pragma once

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <utility>
#include <vector>

#include "base/batch_array.h"
#include "net/port.h"
#include "net/traffic_class.h"
#include "path/stream/block_pool.h"
#include "path/stream/mtu_search.h"
#include "rules/address_table.h"
#include "tag/header.h"
#include "tag/stamp.h"

namespace zanmere {

/// A packet on its way to another router.
struct StampedPacket {
  ByteView bytes;
  Stamp stamp;
  std::uint32_t flow_hash = 0;
  FrameIndex frame_index = kNoFrame;
  /// The participant from which it has just arrived. It is `kOwnParticipant` for a sibling and for
  /// the inside, and `kNoOwner` for a packet that was retained.
  OwnerIndex sender = kNoOwner;

  /// Returns the size of a datagram with only this packet.
  [[nodiscard]] std::size_t measure_datagram() const noexcept {
    return kTagHeaderSize + kStampSize + bytes.size();
  }
  /// Returns the bits of the hash that select one of the paths of a channel.
  [[nodiscard]] unsigned get_path_slot() const noexcept { return (flow_hash >> 8) % kMaxPathCount; }
  [[nodiscard]] BarePacket remove_stamp() const noexcept {
    return {bytes.data(), static_cast<std::uint32_t>(bytes.size()), frame_index};
  }
};

/// Writes `kStampSize + packet.bytes.size()` bytes to `output`.
inline void write_stamped_packet(const StampedPacket& packet, std::uint8_t* output) noexcept {
  boost::endian::store_big_u64(output, packet.stamp.bits);
  std::memcpy(output + kStampSize, packet.bytes.data(), packet.bytes.size());
}

/// Returns the stamp and the bytes of `packet`, or no allocation if `pool` is exhausted.
[[nodiscard]] inline PooledBytes copy_stamped_packet(const StampedPacket& packet, BlockPool& pool) {
  const PooledBytes copy = pool.allocate_bytes(kStampSize + packet.bytes.size());
  if (copy.data != nullptr) write_stamped_packet(packet, copy.data);
  return copy;
}

/// One destination and source port. Only `Bundler` uses the private fields.
class BundlePath {
 public:
  const Endpoint* destination = nullptr;
  std::uint8_t source_port_index = 0;

 private:
  friend class Bundler;
  static constexpr std::uint16_t kNoDatagram = UINT16_MAX;

  std::uint16_t path_index_ = 0;
  std::uint16_t newest_index_ = kNoDatagram;
  /// The earlier datagram with the most free space.
  std::uint16_t gap_index_ = kNoDatagram;
  /// By hash, the flows that have a packet in a later datagram than that one.
  std::uint64_t later_flows_ = 0;
  /// The other fields are stale unless this is the bundler's current value.
  std::uint64_t batch_number_ = 0;
};

/// Plans the datagrams of one batch in a single pass. Packets share a datagram if they have one
/// path and traffic class. A packet may fill a gap in an earlier datagram, but never overtakes a
/// packet of its flow. It holds views of the packets, and allocates only for its largest batch so
/// far.
class Bundler {
 public:
  /// With a `header_size` of 0, packets get no stamps either.
  Bundler(std::size_t header_size, bool is_enabled)
      : header_size_(header_size),
        stamp_size_(header_size == 0 ? 0 : kStampSize),
        is_enabled_(is_enabled) {}

  /// Returns whether the batch must be sent before more is added. One more packet always fits, even
  /// in fragments.
  [[nodiscard]] bool is_full() const noexcept { return datagrams_.size() >= kMaxDatagramCount; }

  /// Returns the index of the packet's datagram. Requires that it fits one of `max_size` bytes.
  std::size_t add_packet(BundlePath& path, std::uint16_t max_size, const StampedPacket& packet) {
    return add_packet(path, max_size, packet, get_traffic_class(packet.bytes));
  }
  /// `traffic_class` is that of the datagram.
  std::size_t add_packet(BundlePath& path, std::uint16_t max_size, const StampedPacket& packet,
                         std::uint8_t traffic_class) {
    open_path(path);
    const std::size_t record_size = stamp_size_ + packet.bytes.size();
    const std::uint64_t flow_bit = get_flow_bit(packet);
    const auto can_append = [&](std::uint16_t index) {
      return get_free_size(index) >= record_size &&
             datagrams_[index].traffic_class == traffic_class;
    };
    const std::uint32_t packet_index = packets_.size();
    packets_.append_item() = {packet.bytes.data(), packet.stamp,
                              static_cast<std::uint32_t>(packet.bytes.size())};

    const bool fills_gap = can_append(path.gap_index_) && (path.later_flows_ & flow_bit) == 0;
    std::size_t index = fills_gap ? path.gap_index_ : path.newest_index_;
    if (fills_gap || can_append(index)) {
      packets_[std::exchange(packet_lists_[index].last, packet_index)].next_index = packet_index;
    } else {
      index = open_bundle(path, is_enabled_ ? max_size : header_size_ + record_size, traffic_class);
      packet_lists_[index] = {packet_index, packet_index};
    }
    if (!fills_gap) path.later_flows_ |= flow_bit;
    OutgoingDatagram& datagram = datagrams_[index];
    datagram.size += record_size;
    datagram.packet_byte_count += packet.bytes.size();
    ++datagram.packet_count;
    return index;
  }

  /// Returns how many bytes the newest datagram of `path` can take with `traffic_class`.
  [[nodiscard]] std::size_t get_free_size(BundlePath& path, std::uint8_t traffic_class) noexcept {
    open_path(path);
    const std::size_t size = get_free_size(path.newest_index_);
    return size > 0 && datagrams_[path.newest_index_].traffic_class == traffic_class ? size : 0;
  }
  /// Reserves `size` bytes for a part of `packet`, which the caller writes. They are in the newest
  /// datagram of `path` or, if `is_in_new_datagram`, in a new one of up to `max_size` bytes.
  /// Returns the index of that datagram. Requires `get_free_size` before, and that the bytes fit.
  std::size_t add_part(BundlePath& path, std::uint16_t max_size, const StampedPacket& packet,
                       std::size_t size, bool is_in_new_datagram) {
    if (is_in_new_datagram) {
      const std::size_t index = open_bundle(path, max_size, get_traffic_class(packet.bytes));
      // An entry without a packet starts the list, so that `add_packet` needs no special case.
      const std::uint32_t packet_index = packets_.size();
      packets_.append_item() = {};
      packet_lists_[index] = {packet_index, packet_index};
    }
    path.later_flows_ |= get_flow_bit(packet);
    datagrams_[path.newest_index_].size += size;
    datagrams_[path.newest_index_].packet_byte_count += size;
    return path.newest_index_;
  }

  /// Adds a datagram whose payload the caller writes. No later packet of `path` overtakes it.
  void add_datagram(BundlePath& path, std::uint16_t size, std::uint8_t traffic_class) {
    open_path(path);
    path.newest_index_ = path.gap_index_ = BundlePath::kNoDatagram;
    append_datagram(path, size, size, traffic_class);
  }

  [[nodiscard]] std::span<OutgoingDatagram> get_datagrams() noexcept {
    return datagrams_.get_items();
  }

  /// Writes the packets of a datagram that a port has allocated, after `offset` bytes of its
  /// payload. Returns the written bytes.
  ByteView write_packets(std::size_t index, std::size_t offset = 0) const noexcept {
    const OutgoingDatagram& datagram = datagrams_[index];
    std::uint8_t* const start = datagram.data + header_size_ + offset;
    std::uint8_t* output = start;
    std::uint32_t packet_index = packet_lists_[index].first;
    if (packets_[packet_index].data == nullptr) packet_index = packets_[packet_index].next_index;
    for (std::size_t count = datagram.packet_count; count > 0; --count) {
      const Packet& packet = packets_[packet_index];
      if (stamp_size_ != 0) boost::endian::store_big_u64(output, packet.stamp.bits);
      output += stamp_size_;
      std::memcpy(output, packet.data, packet.size);
      output += packet.size;
      packet_index = packet.next_index;
    }
    return {start, output};
  }

  void clear() noexcept {
    datagrams_.clear();
    packets_.clear();
    path_count_ = 0;
    ++batch_number_;
  }

 private:
  static constexpr std::size_t kMaxDatagramCount = PacketPort::kMaxDatagramCount / 2;

  struct Packet {
    const std::uint8_t* data;
    Stamp stamp;
    std::uint32_t size;
    std::uint32_t next_index;
  };

  struct PacketList {
    std::uint32_t first;
    std::uint32_t last;
  };

  [[nodiscard]] static std::uint64_t get_flow_bit(const StampedPacket& packet) noexcept {
    return std::uint64_t{1} << (packet.flow_hash >> 12) % 64;
  }

  void open_path(BundlePath& path) noexcept {
    if (path.batch_number_ == batch_number_) return;
    path.batch_number_ = batch_number_;
    path.path_index_ = path_count_++;
    path.newest_index_ = path.gap_index_ = BundlePath::kNoDatagram;
  }

  [[nodiscard]] std::size_t get_free_size(std::uint16_t index) const noexcept {
    return index == BundlePath::kNoDatagram ? 0
                                            : datagrams_[index].max_size - datagrams_[index].size;
  }

  std::size_t open_bundle(BundlePath& path, std::uint16_t max_size, std::uint8_t traffic_class) {
    if (get_free_size(path.newest_index_) >= get_free_size(path.gap_index_)) {
      path.gap_index_ = path.newest_index_;
      path.later_flows_ = 0;
    }
    return path.newest_index_ = append_datagram(path, header_size_, max_size, traffic_class);
  }

  std::size_t append_datagram(const BundlePath& path, std::uint16_t size, std::uint16_t max_size,
                              std::uint8_t traffic_class) {
    datagrams_.append_item() = {.destination = path.destination,
                                .size = size,
                                .max_size = max_size,
                                .path_index = path.path_index_,
                                .source_port_index = path.source_port_index,
                                .traffic_class = traffic_class};
    if (packet_lists_.size() < datagrams_.size()) packet_lists_.resize(2 * datagrams_.size());
    return datagrams_.size() - 1;
  }

  std::size_t header_size_;
  std::size_t stamp_size_;
  bool is_enabled_;
  std::uint16_t path_count_ = 0;
  std::uint64_t batch_number_ = 1;
  BatchArray<OutgoingDatagram> datagrams_;
  /// By datagram index.
  std::vector<PacketList> packet_lists_;
  BatchArray<Packet> packets_;
};

}  // namespace zanmere
