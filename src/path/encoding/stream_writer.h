#pragma once

#include "path/forwarder_context.h"
#include "path/neighbor_table.h"

namespace zanmere {

/// Adds datagrams to the streams of channels. It writes their headers, records them and retains
/// their payloads. Each datagram leaves with a `MacJob`, which completes its tag and its copy.
class StreamWriter {
 public:
  /// `neighbors` must outlive the writer.
  StreamWriter(std::uint32_t worker_index, NeighborTable& neighbors)
      : worker_index_(worker_index), neighbors_(neighbors), pool_(neighbors.get_retention_pool()) {}

  /// Must follow each change of the table, the epoch, or a neighbor's worker count.
  void invalidate_header_templates() noexcept {
    ++template_version_;
    neighbors_.revoke_frame_quotas();
  }

  /// Makes the packets for `neighbor` use the nonce that any worker has last received from it.
  void update_nonce(Neighbor& neighbor) noexcept {
    const ReceiverNonce nonce = neighbor.get_peer().state->nonce.load(std::memory_order_relaxed);
    if (std::exchange(neighbor.nonce, nonce) != nonce) invalidate_header_templates();
  }

  /// Makes the channel's template current, and starts its timeout and its MTU search, for a
  /// datagram of `size`. Returns how many calls of `add_datagram` may follow before the channel's
  /// next poll.
  std::uint32_t prepare_channel(const BatchContext& context, Channel& channel, std::size_t size);

  /// Writes the header of `datagram`, and fills `job`. Returns the datagram's record.
  static SentDatagram& add_datagram(const BatchContext& context, Channel& channel,
                                    DatagramType type, std::uint8_t path_index,
                                    std::uint8_t traffic_class, std::uint16_t packet_count,
                                    std::span<std::uint8_t> datagram, MacJob& job) noexcept {
    write_channel_header(context, channel, type, channel.outgoing.get_next_position(),
                         traffic_class, datagram, job);
    if (type == DatagramType::kProbe) use_epoch_key(context, channel.neighbor, datagram, job);
    return add_record(context, channel, path_index, datagram.size(), packet_count);
  }
  /// Takes the channel's next position for a datagram of `size`, or for a packet that is split into
  /// datagrams of up to that size.
  static SentDatagram& add_record(const BatchContext& context, Channel& channel,
                                  std::uint8_t path_index, std::uint16_t size,
                                  std::uint16_t packet_count) noexcept {
    *channel.header_template.unacknowledged_count += packet_count;
    SentDatagram& record = channel.outgoing.add_datagram(context.now.boot, size, path_index);
    record.packet_count = packet_count;
    return record;
  }
  /// Gives `datagram` the header of the channel's previous fragment, which must be in the same
  /// batch. Both have one nonce, so their payloads and `traffic_class` must be equal.
  static void repeat_fragment(const BatchContext& context, const Channel& channel,
                              std::uint8_t traffic_class, std::span<std::uint8_t> datagram,
                              MacJob& job) noexcept {
    write_channel_header(context, channel, DatagramType::kFragment,
                         channel.outgoing.get_next_position() - 1, traffic_class, datagram, job);
  }
  /// Makes `job` copy the payload for `record`. The pool must have reserved the datagram's `size`.
  void retain_payload(std::size_t size, MacJob& job, SentDatagram& record) noexcept {
    assign_copy(pool_.allocate_reserved_bytes(size - kTagHeaderSize + MacJob::kCopyOffset),
                size - kTagHeaderSize, job, record);
  }
  /// Like `retain_payload`, without a reservation. It retains nothing if the pool is exhausted.
  /// The payload starts with `parts_size` bytes of split packets, which have records of their own.
  void retain_bundle(const Channel& channel, BootTime now, const OutgoingDatagram& datagram,
                     std::size_t parts_size, MacJob& job, SentDatagram& record) noexcept {
    const PooledBytes copy =
        allocate_copy(channel, now, datagram.size - kTagHeaderSize + MacJob::kCopyOffset);
    if (copy.data == nullptr) return;
    // `job` also copies the parts and the padding, which the record omits.
    assign_copy(copy.data,
                datagram.packet_byte_count - parts_size + datagram.packet_count * kStampSize, job,
                record);
    record.packet_data += parts_size;
  }
  /// Returns memory for packets that `channel` retains, or no allocation.
  [[nodiscard]] PooledBytes allocate_copy(const Channel& channel, BootTime now,
                                          std::uint32_t size) noexcept {
    return is_stalled(channel, now) ? pool_.allocate_long_lived_bytes(size)
                                    : pool_.allocate_bytes(size);
  }
  /// Returns whether the acknowledgements of `channel` are overdue. Its packets may then stay for
  /// up to 1.5 s, far longer than those of other channels.
  [[nodiscard]] static bool is_stalled(const Channel& channel, BootTime now) noexcept {
    return channel.outgoing.is_silent() &&
           now - channel.outgoing.get_oldest_send_time().value_or(now) >
               channel.neighbor.quality.get_min_rtt() + 2 * kMaxAcknowledgementDelay;
  }
  [[nodiscard]] BlockPool& get_pool() const noexcept { return pool_; }

  /// Like `add_datagram`, for the neighbor's stream of acknowledgements, which has no records.
  void add_acknowledgement(const BatchContext& context, const Channel& channel,
                           std::span<std::uint8_t> datagram, MacJob& job) const;

 private:
  static void assign_copy(std::uint8_t* copy, std::size_t packet_data_size, MacJob& job,
                          SentDatagram& record) noexcept {
    job.copy = copy;
    record.packet_data = copy + MacJob::kCopyOffset;
    record.packet_data_size = packet_data_size;
  }
  [[nodiscard]] HeaderTemplate make_header_template(const BatchContext& context,
                                                    const Channel& channel,
                                                    std::uint64_t stream_number,
                                                    StreamPosition position,
                                                    ReceiverNonce nonce) const;
  /// A probe must pass at a process whose nonce is unknown, because its answer has that nonce.
  static void use_epoch_key(const BatchContext& context, Neighbor& neighbor,
                            std::span<std::uint8_t> datagram, MacJob& job);
  static void write_channel_header(const BatchContext& context, const Channel& channel,
                                   DatagramType type, StreamPosition position,
                                   std::uint8_t traffic_class, std::span<std::uint8_t> datagram,
                                   MacJob& job) noexcept {
    write_header(context, channel.header_template, type, position, datagram, job);
    if (traffic_class != 0) {
      auto& header = *reinterpret_cast<TagHeader*>(datagram.data());
      header.stream_id = channel.neighbor.class_streams.get_stream_id(
          header.stream_id, traffic_class, context.now.boot);
    }
  }
  static void write_header(const BatchContext& context, const HeaderTemplate& source,
                           DatagramType type, StreamPosition position,
                           std::span<std::uint8_t> datagram, MacJob& job) noexcept {
    auto& header = *reinterpret_cast<TagHeader*>(datagram.data());
    job = make_mac_job(*source.key, datagram, header.tag.data());
    std::memcpy(datagram.data(), source.header_start.data(), source.header_start.size());
    header.type = type;
    header.timestamp_ns = source.timestamp_marker.mark_timestamp(context.now.wall);
    header.stream_id = source.stream_id;
    header.sequence = position;
  }

  std::uint32_t worker_index_;
  std::uint32_t template_version_ = 1;
  NeighborTable& neighbors_;
  BlockPool& pool_;
};

}  // namespace zanmere
