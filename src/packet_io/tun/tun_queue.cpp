#include "packet_io/tun/tun_queue.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#include <future>
#include <sstream>

namespace zanmere {
namespace {

constexpr std::size_t kMaxBatchPacketCount = 256;
constexpr std::size_t kBatchBufferSize = 2 * kMaxOffloadedPacketSize;
constexpr itimerspec kReattachDelay{.it_value = {.tv_nsec = 20'000'000}};

/// `virtio_net_hdr`, which precedes each packet. Linux's own header does not compile as C++.
struct VirtioHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  enum class SegmentType : std::uint8_t { kNone = 0, kTcpOverIpv4 = 1, kTcpOverIpv6 = 4 };

  std::uint8_t flags;
  SegmentType segment_type;
  std::uint16_t header_size;
  std::uint16_t segment_size;
  std::uint16_t transport_offset;
  std::uint16_t checksum_offset;
};

VirtioHeader make_virtio_header(const CoalescedPacket& packet) {
  using enum VirtioHeader::SegmentType;
  if (packet.packet_count == 1) return {};
  return {.flags = VirtioHeader::kNeedsChecksum,
          .segment_type = packet.header[0] >> 4 == 4 ? kTcpOverIpv4 : kTcpOverIpv6,
          .header_size = static_cast<std::uint16_t>(packet.header_size),
          .segment_size = packet.offload.segment_size,
          .transport_offset = packet.offload.transport_offset,
          .checksum_offset = packet.offload.checksum_offset};
}

void enter_namespace(const std::string& name) {
  if (name.empty()) return;
  const Path path = get_namespace_file(name);
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str()));
  check_system_call(setns(file.get(), CLONE_NEWNET), path.c_str());
}

/// Leaves the calling thread in the namespace of `device`.
FileDescriptor attach_queue(const TunDevice& device, bool use_offload) {
  enter_namespace(device.network_namespace);
  const std::string context = "cannot attach to multi-queue TUN device " + device.name;
  // TUNSETIFF would create a missing device, which would vanish with the process.
  if (if_nametoindex(device.name.c_str()) == 0)
    throw std::system_error(errno, std::generic_category(), context);
  constexpr const char* kCloneDevice = "/dev/net/tun";
  FileDescriptor queue(
      check_system_call(open(kCloneDevice, O_RDWR | O_NONBLOCK | O_CLOEXEC), kCloneDevice));
  ifreq request{};
  device.name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  check_system_call(ioctl(queue.get(), TUNSETIFF, &request), context.c_str());
  const unsigned long offloads = use_offload ? TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 : 0;
  check_system_call(ioctl(queue.get(), TUNSETOFFLOAD, offloads), context.c_str());
  return queue;
}

std::ifstream open_device_table(const TunDevice& device) {
  enter_namespace(device.network_namespace);
  return std::ifstream("/proc/thread-self/net/dev");
}

}  // namespace

Path get_namespace_file(const std::string& name) { return Path("/run/netns") / name; }

TunStatistics::TunStatistics(const TunDevice& device)
    : device_name_(device.name),
      table_(std::async(std::launch::async, open_device_table, device).get()) {}

std::uint64_t TunStatistics::read_drop_count() const {
  // Eight counters of reception precede the transmitted bytes, packets, errors and drops.
  std::array<std::uint64_t, 12> counters{};
  table_.clear();
  table_.seekg(0);
  for (std::string name, values;
       std::getline(table_ >> std::ws, name, ':') && std::getline(table_, values);) {
    if (name != device_name_) continue;
    std::istringstream fields(values);
    for (std::uint64_t& counter : counters) fields >> counter;
  }
  return counters.back();
}

TunQueue::TunQueue(const TunDevice& device, bool use_offload)
    : device_(device),
      use_offload_(use_offload),
      descriptor_(open_queue()),
      offloaded_packet_(std::make_unique_for_overwrite<std::uint8_t[]>(kMaxOffloadedPacketSize)),
      batch_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kBatchBufferSize)) {
  batch_.reserve(kMaxBatchPacketCount);
}

FileDescriptor TunQueue::open_queue() const {
  return std::async(std::launch::async, attach_queue, device_, use_offload_).get();
}

void TunQueue::reattach_queue() {
  FileDescriptor replacement;
  try {
    replacement = open_queue();
    is_attached_ = true;
  } catch (const std::system_error&) {
    replacement = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
    timerfd_settime(replacement.get(), 0, &kReattachDelay, nullptr);
    is_attached_ = false;
  }
  dup3(replacement.get(), descriptor_.get(), O_CLOEXEC);
}

std::span<const ByteView> TunQueue::receive_packets() {
  batch_.clear();
  std::size_t used_size = 0;
  while (batch_.size() < kMaxBatchPacketCount &&
         used_size + kMaxOffloadedPacketSize <= kBatchBufferSize &&
         (segmenter_.has_next_packet() || read_offloaded_packet())) {
    batch_.push_back(segmenter_.write_next_packet(&batch_buffer_[used_size]));
    used_size += batch_.back().size();
  }
  return batch_;
}

bool TunQueue::read_offloaded_packet() {
  VirtioHeader header{};
  const std::array parts{iovec{&header, sizeof header},
                         iovec{offloaded_packet_.get(), kMaxOffloadedPacketSize}};
  const int size = readv(descriptor_.get(), parts.data(), parts.size());
  if (size < 0 && errno != EBADFD) return false;
  if (size < 0 || !is_attached_) {
    reattach_queue();
    return false;
  }
  segmenter_ = PacketSegmenter({offloaded_packet_.get(), size - sizeof header},
                               {.transport_offset = header.transport_offset,
                                .checksum_offset = header.checksum_offset,
                                .segment_size = header.segment_size});
  return true;
}

std::size_t TunQueue::send_packets(std::span<const ByteView> packets) noexcept {
  std::size_t sent_count = 0;
  while (!packets.empty()) {
    CoalescedPacket coalesced = coalesce_packets(packets);
    VirtioHeader header = make_virtio_header(coalesced);
    std::array<iovec, 2 + kMaxCoalescedPacketCount> parts;
    std::size_t part_count = 0;
    parts[part_count++] = {&header, sizeof header};
    parts[part_count++] = {coalesced.header.data(), coalesced.header_size};
    for (const ByteView packet : packets.first(coalesced.packet_count)) {
      const ByteView payload = packet.subspan(coalesced.header_size);
      parts[part_count++] = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
    }
    if (writev(descriptor_.get(), parts.data(), part_count) > 0)
      sent_count += coalesced.packet_count;
    packets = packets.subspan(coalesced.packet_count);
  }
  return sent_count;
}

}  // namespace zanmere
