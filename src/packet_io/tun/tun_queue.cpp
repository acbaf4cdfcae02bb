#include "packet_io/tun/tun_queue.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#include <cstring>
#include <future>
#include <sstream>

#include "net/ip_packet.h"
#include "packet_io/tun/gateway_devices.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr std::size_t kMaxBatchPacketCount = 256;
constexpr std::size_t kBatchBufferSize = 2 * kMaxOffloadedPacketSize;
constexpr itimerspec kReopenDelay{.it_value = {.tv_nsec = 20'000'000}};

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

constexpr std::size_t kMaxFrameSize = sizeof(VirtioHeader) + kMaxOffloadedPacketSize;
/// Up to this size, a copy and `write` cost less than `writev`.
constexpr std::size_t kMaxCopiedPacketSize = 1500;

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
FileDescriptor open_device_queue(const TunDevice& device, bool use_offload) {
  enter_namespace(device.network_namespace);
  const std::string context = "cannot open multi-queue TUN device " + device.name;
  // TUNSETIFF would create a missing device, which would be deleted with the process.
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

FileDescriptor start_reopen_timer() {
  FileDescriptor timer(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
  timerfd_settime(timer.get(), 0, &kReopenDelay, nullptr);
  return timer;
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
      offloaded_packet_(std::make_unique_for_overwrite<std::uint8_t[]>(kMaxFrameSize)),
      batch_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kBatchBufferSize)) {
  batch_.reserve(kMaxBatchPacketCount);
  // The router of a gateway may start first, and is not ready until its devices exist.
  is_open_ = !device.network_namespace.empty() || !gateway::is_device_name(device.name);
  descriptor_ = is_open_ ? open_queue() : start_reopen_timer();
  if (!is_open_) reopen_queue();
}

FileDescriptor TunQueue::open_queue() const {
  return std::async(std::launch::async, open_device_queue, device_, use_offload_).get();
}

void TunQueue::reopen_queue() {
  FileDescriptor replacement;
  try {
    replacement = open_queue();
    is_open_ = true;
    open_log_.report_state("opened " + device_.name);
  } catch (const std::system_error& error) {
    open_log_.report_state(error.what(), /*is_healthy=*/false);
    replacement = start_reopen_timer();
    is_open_ = false;
  }
  dup3(replacement.get(), descriptor_.get(), O_CLOEXEC);
}

std::span<const ByteView> TunQueue::receive_packets() {
  batch_.clear();
  used_size_ = 0;
  while (!is_batch_full() && (segmenter_.has_next_packet() || read_offloaded_packet())) {
    batch_.push_back(segmenter_.write_next_packet(&batch_buffer_[used_size_]));
    used_size_ += batch_.back().size();
  }
  return batch_;
}

bool TunQueue::is_batch_full() const noexcept {
  return batch_.size() == kMaxBatchPacketCount ||
         used_size_ + kMaxOffloadedPacketSize > kBatchBufferSize;
}

bool TunQueue::read_offloaded_packet() {
  const int size = read(descriptor_.get(), offloaded_packet_.get(), kMaxFrameSize);
  if (size < 0 && errno != EBADFD) return false;
  if (size < 0 || !is_open_) {
    reopen_queue();
    return false;
  }
  VirtioHeader header{};
  std::memcpy(&header, offloaded_packet_.get(), sizeof header);
  std::span packet(&offloaded_packet_[sizeof header], size - sizeof header);
  // A packet that comes straight from a link still has the padding of a short Ethernet frame.
  if (const std::size_t packet_size = measure_packet(packet)) packet = packet.first(packet_size);
  segmenter_ = PacketSegmenter(packet, {.transport_offset = header.transport_offset,
                                        .checksum_offset = header.checksum_offset,
                                        .segment_size = header.segment_size});
  return true;
}

std::size_t TunQueue::send_packets(std::span<const ByteView> packets, BootTime deadline) noexcept {
  std::size_t sent_count = 0;
  while (!packets.empty()) {
    CoalescedPacket coalesced = coalesce_packets(packets);
    if (read_boot_clock() > deadline) break;
    const bool is_sent = coalesced.packet_count == 1 && packets[0].size() <= kMaxCopiedPacketSize
                             ? write_copy(packets[0])
                             : write_parts(coalesced, packets);
    if (is_sent) sent_count += coalesced.packet_count;
    packets = packets.subspan(coalesced.packet_count);
  }
  return sent_count;
}

bool TunQueue::write_copy(ByteView packet) noexcept {
  std::array<std::uint8_t, sizeof(VirtioHeader) + kMaxCopiedPacketSize> frame;
  std::memset(frame.data(), 0, sizeof(VirtioHeader));
  const std::span copy(&frame[sizeof(VirtioHeader)], packet.size());
  std::copy(packet.begin(), packet.end(), copy.data());
  return write(descriptor_.get(), frame.data(), sizeof(VirtioHeader) + copy.size()) > 0;
}

bool TunQueue::write_parts(CoalescedPacket& coalesced, std::span<const ByteView> packets) noexcept {
  VirtioHeader header = make_virtio_header(coalesced);
  if (coalesced.packet_count == 1) {
    coalesced.header_size = kMaxCoalescedHeaderSize;
    std::copy_n(packets[0].begin(), coalesced.header_size, coalesced.header.data());
  }
  std::array<iovec, 2 + kMaxCoalescedPacketCount> parts;
  std::size_t part_count = 0;
  parts[part_count++] = {&header, sizeof header};
  parts[part_count++] = {coalesced.header.data(), coalesced.header_size};
  for (const ByteView packet : packets.first(coalesced.packet_count)) {
    const ByteView payload = packet.subspan(coalesced.header_size);
    parts[part_count++] = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
  }
  return writev(descriptor_.get(), parts.data(), part_count) > 0;
}

}  // namespace zanmere
