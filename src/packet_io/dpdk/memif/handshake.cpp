#include "packet_io/dpdk/memif/handshake.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "packet_io/dpdk/device.h"
#include "platform/huge_pages.h"

namespace zanmere {
namespace {

using namespace memif_message;

constexpr unsigned kMaxRingSizeExponent = 14;
constexpr unsigned kAcknowledgementRingSizeExponent =
    std::countr_zero(kAcknowledgementDescriptorCount);
constexpr std::uint16_t kMaxIndex = 255;

Text<32> make_program_name(std::size_t class_count) {
  return encode_text<32>(fmt::format("zanmere classes={}", class_count));
}

std::size_t parse_class_count(const Text<32>& program_name) {
  std::size_t count = kQueueClassCount;
  while (count > 1 && program_name != make_program_name(count)) --count;
  return count;
}

/// The mapping is aligned for huge pages.
std::span<std::uint8_t> map_region(int file, std::size_t size, MemifMemory& memory) {
  std::size_t space = size + kHugePageSize;
  void* address = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot reserve memory for a region");
  memory.mappings.emplace_back(address, [space](void* start) { munmap(start, space); });
  address = mmap(std::align(kHugePageSize, size, address, space), size, PROT_READ | PROT_WRITE,
                 MAP_SHARED | MAP_FIXED, file, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map a region");
  return memory.regions.emplace_back(static_cast<std::uint8_t*>(address), size);
}

/// Maps every page, because each fault would stall a worker.
void populate_region(std::span<std::uint8_t> region) {
  madvise(region.data(), region.size(), MADV_POPULATE_WRITE);
  request_huge_pages(region.data(), region.size());
}

std::size_t measure_ring(unsigned size_exponent) {
  const std::size_t size = sizeof(MemifRingHeader) + (sizeof(MemifDescriptor) << size_exponent);
  return size + -size % kCacheLineSize;
}

/// Requires that the ring lies in its region.
MemifRing& add_ring(const AddRing& message, FileDescriptor event_file, MemifMemory& memory) {
  auto* header =
      reinterpret_cast<MemifRingHeader*>(&memory.regions[message.region_index][message.offset]);
  const std::span descriptors(reinterpret_cast<MemifDescriptor*>(header + 1),
                              std::size_t{1} << message.size_exponent);
  return ((message.flags & 1) != 0 ? memory.client_rings : memory.server_rings)
      .emplace_back(MemifRing{header, descriptors, std::move(event_file)});
}

void receive_region(const AddRegion& message, const FileDescriptor& file, MemifMemory& memory) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "a region has no file");
  if (message.index != memory.regions.size() || message.index > kMaxIndex ||
      message.size > static_cast<std::uint64_t>(status.st_size)) {
    throw InputError("region {} of {} bytes is out of order or exceeds its file of {} bytes",
                     message.index.value(), message.size.value(), status.st_size);
  }
  map_region(file.get(), message.size, memory);
}

void receive_ring(const AddRing& message, FileDescriptor event_file, MemifMemory& memory) {
  const auto& rings = (message.flags & 1) != 0 ? memory.client_rings : memory.server_rings;
  if (message.index != rings.size() || message.index > kMaxIndex ||
      message.size_exponent > kMaxRingSizeExponent || message.private_header_size != 0 ||
      message.region_index >= memory.regions.size() || message.offset % kCacheLineSize != 0 ||
      message.offset + measure_ring(message.size_exponent) >
          memory.regions[message.region_index].size()) {
    throw InputError("ring {} with 2^{} slots at offset {} of region {} is invalid",
                     message.index.value(), message.size_exponent, message.offset.value(),
                     message.region_index.value());
  }
  // A file that blocks would let the client stop a worker.
  check_system_call(fcntl(event_file.get(), F_SETFL, O_NONBLOCK), "a ring has no event file");
  if (add_ring(message, std::move(event_file), memory).header->cookie != MemifRingHeader::kCookie)
    throw InputError("ring {} has a wrong cookie", message.index.value());
}

/// Returns the messages for all rings, and adds the bytes that the rings need to `region_size`.
std::vector<AddRing> plan_rings(const MemifClientOptions& options, unsigned size_exponent,
                                std::size_t class_count, std::size_t& region_size) {
  std::vector<AddRing> rings;
  for (const std::uint16_t flags : {1, 0}) {
    for (std::size_t index = 0; index < class_count * options.queue_count; ++index) {
      const bool is_small =
          QueueClass(index / options.queue_count) == QueueClass::kAcknowledgement ||
          index >= count_class_queues(options.queue_count);
      const std::uint8_t exponent =
          is_small ? std::min(size_exponent, kAcknowledgementRingSizeExponent) : size_exponent;
      rings.push_back({flags, static_cast<std::uint16_t>(index), 0,
                       static_cast<std::uint32_t>(region_size), exponent, 0});
      region_size += measure_ring(exponent);
    }
  }
  return rings;
}

}  // namespace

MemifMemory run_client_handshake(const MemifSocket& socket, const MemifClientOptions& options) {
  const auto send_request = [&](const auto& body, int passed_file = -1) {
    socket.send_message(body, passed_file);
    socket.receive_message().check_type(Acknowledgement::kType);
  };
  const auto hello = socket.receive_message().decode_body<Hello>();
  if (hello.min_version > kVersion || hello.max_version < kVersion)
    throw InputError("the server does not support memif version 2.0");
  MemifMemory memory{.class_count = parse_class_count(hello.program_name)};
  send_request(Initialize{kVersion, options.interface_id, 0, encode_text<24>(options.secret),
                          make_program_name(memory.class_count)});

  std::size_t region_size = 0;
  const std::vector rings = plan_rings(
      options, std::min<unsigned>(options.ring_size_exponent, hello.max_ring_size_exponent),
      memory.class_count, region_size);
  // An odd number of cache lines per buffer spreads short frames over all cache sets.
  const std::size_t stride =
      options.buffer_memory
          ? 0
          : (((options.buffer_size - 1) / kCacheLineSize + 1) | 1) * kCacheLineSize;
  std::size_t buffer_offset = region_size;
  for (const AddRing& ring : rings) region_size += stride << ring.size_exponent;
  if (region_size > UINT32_MAX)
    throw InputError("the rings need {} bytes, and the limit is 4 GiB", region_size);
  const FileDescriptor file(check_system_call(
      memfd_create("memif_region_0", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_system_call(ftruncate(file.get(), region_size), "ftruncate");
  check_system_call(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), "fcntl");
  populate_region(map_region(file.get(), region_size, memory));
  send_request(AddRegion{0, region_size}, file.get());
  if (const auto& buffers = options.buffer_memory) {
    memory.regions.push_back(buffers->bytes);
    send_request(AddRegion{1, buffers->bytes.size()}, buffers->file);
  }

  for (const AddRing& message : rings) {
    const int event_file = check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
    const MemifRing& ring = add_ring(message, FileDescriptor(event_file), memory);
    ring.header->cookie = MemifRingHeader::kCookie;
    for (MemifDescriptor& descriptor : ring.descriptors) {
      descriptor = {.size = options.buffer_size,
                    .offset = static_cast<std::uint32_t>(buffer_offset)};
      buffer_offset += stride;
    }
    send_request(message, event_file);
  }
  socket.send_message(Connect());
  socket.receive_message().check_type(Connected::kType);
  for (const MemifRing& ring : memory.server_rings)
    ring.header->flags = MemifRingHeader::kNoInterruptFlag;
  return memory;
}

MemifMemory run_server_handshake(const MemifSocket& socket, std::size_t class_count) {
  socket.send_message(Hello{make_program_name(class_count), kVersion, kVersion, kMaxIndex,
                            kMaxIndex, kMaxIndex, kMaxRingSizeExponent});
  const auto request = socket.receive_message().decode_body<Initialize>();
  if (request.version != kVersion || request.mode != 0)
    throw InputError("only memif version 2.0 with Ethernet frames is supported");
  MemifMemory memory{.interface_id = request.interface_id,
                     .secret = decode_text(request.secret),
                     .class_count = std::min(class_count, parse_class_count(request.program_name))};
  while (true) {
    socket.send_message(Acknowledgement());
    FileDescriptor file;
    const MemifMessage message = socket.receive_message(&file);
    if (message.type == Connect::kType) break;
    if (message.type == AddRegion::kType) {
      receive_region(message.decode_body<AddRegion>(), file, memory);
    } else {
      receive_ring(message.decode_body<AddRing>(), std::move(file), memory);
    }
  }
  // A further region is all the memory of a client without copies, of which it may use little.
  constexpr std::size_t kMaxPopulatedSize = 384 << 20;
  for (const std::span region : memory.regions) {
    if (region.data() == memory.regions[0].data() || region.size() <= kMaxPopulatedSize)
      populate_region(region);
  }
  for (const MemifRing& ring : memory.client_rings)
    ring.header->flags = MemifRingHeader::kNoInterruptFlag;
  return memory;
}

}  // namespace zanmere
