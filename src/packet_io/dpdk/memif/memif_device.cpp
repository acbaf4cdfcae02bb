#include "packet_io/dpdk/memif/memif_device.h"

#include <rte_ether.h>
#include <rte_kvargs.h>
#include <rte_memory.h>

#include <charconv>
#include <future>
#include <list>
#include <map>
#include <mutex>

#include "base/error.h"
#include "packet_io/dpdk/config.h"
#include "packet_io/dpdk/environment.h"
#include "packet_io/dpdk/grace_period.h"
#include "packet_io/dpdk/memif/handshake.h"
#include "packet_io/dpdk/memif/queue.h"
#include "platform/log.h"

namespace zanmere {
namespace {

/// Between two routers, a link separates acknowledgements. No stranger can send on it.
constexpr std::size_t kLinkClassCount = 2;
constexpr std::size_t kMaxHandshakeCount = 2 * kMaxDpdkDeviceCount;

struct MemifArguments {
  MemifAddress address;
  bool is_server = false;
  bool is_zero_copy = false;
  std::optional<MacAddress> mac_address;
  MemifClientOptions options;
};

MemifArguments parse_arguments(const std::string& specification) {
  constexpr std::array<const char*, 10> kKeys{
      "id", "role", "bsize", "rsize", "socket", "socket-abstract", "mac", "secret", "zero-copy"};
  const std::string name = get_device_name(specification);
  const std::string text = specification.substr(std::min(name.size() + 1, specification.size()));
  const std::unique_ptr<rte_kvargs, decltype(&rte_kvargs_free)> list(
      rte_kvargs_parse(text.c_str(), kKeys.data()), rte_kvargs_free);
  if (list == nullptr)
    throw InputError("DPDK device {} has an unknown argument in {}", name, quote_text(text));
  const auto get_text = [&](const char* key, const char* default_value) -> std::string {
    const char* value = rte_kvargs_get(list.get(), key);
    return value != nullptr ? value : default_value;
  };
  const auto get_choice = [&](const char* key, const char* default_value, const char* other) {
    const std::string value = get_text(key, default_value);
    if (value == default_value || value == other) return value;
    throw InputError("DPDK device {}: {}={} must be {} or {}", name, key, value, default_value,
                     other);
  };
  const auto get_number = [&](const char* key, const char* default_value, std::uint32_t min_value,
                              std::uint32_t max_value) {
    const std::string value = get_text(key, default_value);
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(value.data(), value.data() + value.size(), number);
    if (error == std::errc() && *end == 0 && number >= min_value && number <= max_value)
      return number;
    throw InputError("DPDK device {}: {}={} must be a number from {} to {}", name, key, value,
                     min_value, max_value);
  };
  MemifArguments arguments{.address = {get_text("socket", "/run/memif.sock"),
                                       get_choice("socket-abstract", "yes", "no") == "yes"},
                           .is_server = get_choice("role", "client", "server") == "server",
                           .is_zero_copy = get_choice("zero-copy", "no", "yes") == "yes",
                           .options = {.interface_id = get_number("id", "0", 0, UINT32_MAX),
                                       .secret = get_text("secret", "").substr(0, 23),
                                       .ring_size_exponent = get_number("rsize", "10", 1, 14),
                                       .buffer_size = get_number("bsize", "2048", 1, UINT16_MAX)}};
  if (const std::string mac = get_text("mac", ""); !mac.empty())
    arguments.mac_address = parse_mac_address(mac);
  if (arguments.is_server && arguments.is_zero_copy)
    throw InputError("DPDK device {}: zero-copy=yes requires role=client", name);
  return arguments;
}

/// Returns the part of a file that holds all buffers of `pool`.
MemifBufferMemory locate_buffer_memory(const BufferPool& pool) {
  std::optional<MemifBufferMemory> result;
  const rte_mempool_memhdr* chunk = nullptr;
  STAILQ_FOREACH(chunk, &pool.get_handle()->mem_list, next) {
    std::uint8_t* last_byte = static_cast<std::uint8_t*>(chunk->addr) + chunk->len - 1;
    const rte_memseg* segment = rte_mem_virt2memseg(last_byte, nullptr);
    const int file = rte_memseg_get_fd(segment);
    std::size_t offset = 0;
    const bool has_file = file >= 0 && rte_memseg_get_fd_offset(segment, &offset) == 0;
    const std::span bytes(static_cast<std::uint8_t*>(segment->addr) - offset, last_byte + 1);
    if (!has_file || (result && result->file != file) || chunk->addr < bytes.data() ||
        bytes.size() > UINT32_MAX) {
      throw InputError("zero-copy=yes requires --single-file-segments, and under 4 GiB of buffers");
    }
    if (!result || bytes.size() > result->bytes.size()) result = {file, bytes};
  }
  return *result;
}

/// A handshake that runs on a thread of its own, because the other process may be stalled.
struct Handshake {
  Handshake(MemifSocket open_socket, const auto& run)
      : socket(std::move(open_socket)), result(std::async(std::launch::async, [this, run] {
          try {
            return run(socket);
          } catch (const std::runtime_error& error) {
            socket.send_refusal(error.what());
            throw;
          }
        })) {}
  ~Handshake() { socket.shut_down(); }

  [[nodiscard]] bool has_ended() const {
    return result.wait_for(Duration()) == std::future_status::ready;
  }

  MemifSocket socket;
  std::future<MemifMemory> result;
};

class MemifDevice;

/// The server devices with one socket address.
struct Listener {
  FileDescriptor socket;
  /// By interface identifier.
  std::map<std::uint32_t, MemifDevice*> devices;
  std::list<Handshake> handshakes;
  TransitionLog log;
};

/// Guards all listeners, and the control state of all memif devices.
std::mutex control_mutex;
std::map<MemifAddress, Listener> listeners;

class MemifDevice final : public Device {
 public:
  MemifDevice(const DeviceConfig& config, const BufferPool& pool)
      : Device(config), arguments_(parse_arguments(config.specification)), pool_(pool) {
    rte_eth_random_addr(mac_address_.data());
    mac_address_ = arguments_.mac_address.value_or(mac_address_);
    arguments_.options.queue_count = queue_count_;
    if (arguments_.is_zero_copy) arguments_.options.buffer_memory = locate_buffer_memory(pool);
    if (!arguments_.is_server) return;
    const std::scoped_lock lock(control_mutex);
    if (!listeners.contains(arguments_.address))
      listeners[arguments_.address].socket = MemifSocket::open_listener(arguments_.address);
    if (!listeners[arguments_.address].devices.emplace(get_interface_id(), this).second)
      throw InputError("DPDK device {}: id={} is used twice on its socket", name_,
                       get_interface_id());
  }

  ~MemifDevice() override {
    if (!arguments_.is_server) return;
    const std::scoped_lock lock(control_mutex);
    auto& devices = listeners[arguments_.address].devices;
    devices.erase(get_interface_id());
    if (!devices.empty()) return;
    listeners.erase(arguments_.address);
    if (!arguments_.address.is_abstract) unlink(arguments_.address.path.c_str());
  }

  bool poll_link(BootTime /*now*/) override {
    const std::scoped_lock lock(control_mutex);
    release_closed_connection();
    if (arguments_.is_server) {
      poll_listener(listeners[arguments_.address]);
    } else if (connection_ == nullptr) {
      poll_server();
    }
    publish_classes();
    return connection_ != nullptr;
  }

  void set_queue_secrets(QueueSecrets secrets) override {
    // `poll_link` publishes them, because it can hold the mutex for as long as a worker is hung.
    queue_secrets_ = secrets.encode_word();
  }

 private:
  struct Connection {
    MemifSocket socket;
    MemifMemory memory;
    /// By ring index.
    std::vector<std::unique_ptr<MemifReceiver>> receivers;
    std::vector<std::unique_ptr<MemifSender>> senders;
  };

  [[nodiscard]] std::uint32_t get_interface_id() const { return arguments_.options.interface_id; }

  [[nodiscard]] MemifReceiver* find_receiver(std::size_t queue_index,
                                             QueueClass queue_class) const noexcept {
    const Connection* connection = active_connection_.load(std::memory_order_acquire);
    const std::size_t index = locate_queue(queue_index, queue_class);
    if (connection == nullptr || index >= connection->receivers.size()) return nullptr;
    return connection->receivers[index].get();
  }

  std::size_t receive_burst(std::size_t queue_index, QueueClass queue_class,
                            std::span<rte_mbuf*> buffers) noexcept override {
    MemifReceiver* receiver = find_receiver(queue_index, queue_class);
    return receiver != nullptr ? receiver->receive_frames(buffers) : 0;
  }

  [[nodiscard]] std::optional<bool> query_half_full(
      std::size_t queue_index, QueueClass queue_class) const noexcept override {
    const MemifReceiver* receiver = find_receiver(queue_index, queue_class);
    return receiver != nullptr && receiver->is_half_full();
  }

  std::size_t transmit_burst(std::size_t queue_index, QueueClass queue_class,
                             std::span<rte_mbuf*> buffers) noexcept override {
    const Connection* connection = active_connection_.load(std::memory_order_acquire);
    if (connection == nullptr) return 0;
    const bool is_link = connection->memory.class_count == kLinkClassCount;
    return connection->senders[is_link ? locate_queue(queue_index, queue_class) : queue_index]
        ->send_frames(buffers);
  }

  void release_closed_connection() {
    if (connection_ == nullptr || connection_->socket.is_open()) return;
    active_connection_ = nullptr;
    // A worker may still be inside a burst.
    wait_for_grace_period();
    connection_.reset();
  }

  void poll_server() {
    if (!handshake_) {
      MemifSocket socket = MemifSocket::connect_to_server(arguments_.address);
      if (!socket.is_open()) return;
      handshake_.emplace(std::move(socket), [options = arguments_.options](const auto& connection) {
        return run_client_handshake(connection, options);
      });
    }
    if (!handshake_->has_ended()) return;
    try {
      start_connection(handshake_->result.get(), std::move(handshake_->socket));
    } catch (const std::runtime_error& error) {
      log_.report_state(fmt::format("memif {} cannot connect: {}", name_, error.what()), false);
    }
    handshake_.reset();
  }

  static void poll_listener(Listener& listener) {
    while (listener.handshakes.size() < kMaxHandshakeCount) {
      MemifSocket socket = MemifSocket::accept_client(listener.socket);
      if (!socket.is_open()) break;
      listener.handshakes.emplace_back(std::move(socket), [](const auto& connection) {
        return run_server_handshake(connection, kLinkClassCount);
      });
    }
    listener.handshakes.remove_if([&](Handshake& handshake) {
      if (!handshake.has_ended()) return false;
      try {
        MemifMemory memory = handshake.result.get();
        const auto entry = listener.devices.find(memory.interface_id);
        if (entry == listener.devices.end())
          throw InputError("id={} is unknown", memory.interface_id);
        entry->second->accept_client(std::move(memory), handshake.socket);
      } catch (const std::runtime_error& error) {
        handshake.socket.send_refusal(error.what());
        listener.log.report_state(fmt::format("refused a memif client: {}", error.what()), false);
      }
      return true;
    });
  }

  /// Takes `socket`, or throws `std::runtime_error`.
  void accept_client(MemifMemory memory, MemifSocket& socket) {
    release_closed_connection();
    if (connection_ != nullptr) throw InputError("id={} has a client already", get_interface_id());
    const std::string& secret = arguments_.options.secret;
    if (!secret.empty() && secret != memory.secret) throw InputError("the secret is wrong");
    const std::size_t ring_count = memory.class_count * queue_count_;
    if (memory.client_rings.size() != ring_count || memory.server_rings.size() != ring_count)
      throw InputError("{} needs {} queues in each direction", name_, queue_count_);
    socket.send_message(memif_message::Connected());
    start_connection(std::move(memory), std::move(socket));
  }

  void start_connection(MemifMemory memory, MemifSocket socket) {
    connection_ = std::make_unique<Connection>(Connection{std::move(socket), std::move(memory)});
    const MemifMemory& shared = connection_->memory;
    const bool is_client = !arguments_.is_server;
    const auto make_config = [&](const MemifRing& ring) -> MemifQueueConfig {
      return {ring, shared.regions, pool_, drop_count_, is_client, arguments_.options.buffer_size};
    };
    const bool is_zero_copy = arguments_.is_zero_copy;
    for (const MemifRing& ring : is_client ? shared.server_rings : shared.client_rings) {
      connection_->receivers.push_back(
          (is_zero_copy ? make_zero_copy_receiver : make_copying_receiver)(make_config(ring)));
    }
    for (const MemifRing& ring : is_client ? shared.client_rings : shared.server_rings) {
      connection_->senders.push_back(
          (is_zero_copy ? make_zero_copy_sender : make_copying_sender)(make_config(ring)));
    }
    publish_classes();
    active_connection_ = connection_.get();
  }

  /// A server with all classes is a virtual card, which sorts frames by the queue secrets.
  void publish_classes() {
    if (connection_ == nullptr) return;
    const MemifMemory& memory = connection_->memory;
    const bool is_card = memory.class_count == kQueueClassCount;
    const std::uint64_t secrets = queue_secrets_;
    if (is_card) memory.server_rings.front().header->queue_secrets = secrets;
    class_count_ = memory.class_count;
    separates_acknowledgements_ = is_card ? secrets != 0 : memory.class_count > 1;
  }

  MemifArguments arguments_;
  const BufferPool& pool_;
  /// What the workers use: null, or `connection_`.
  std::atomic<const Connection*> active_connection_ = nullptr;
  std::unique_ptr<Connection> connection_;
  /// For a client.
  std::optional<Handshake> handshake_;
  TransitionLog log_;
  std::atomic<std::uint64_t> queue_secrets_ = 0;
};

}  // namespace

bool is_copying_memif(const std::string& specification) {
  return is_memif_device(specification) && !parse_arguments(specification).is_zero_copy;
}

std::size_t count_memif_buffers(const DeviceConfig& config) {
  const MemifArguments arguments = parse_arguments(config.specification);
  if (!arguments.is_zero_copy) return 0;
  // A worker has two large and two small rings for input, and uses one ring for output. The ring of
  // the strangers is large.
  const std::size_t ring_size = std::size_t{1} << arguments.options.ring_size_exponent;
  return config.queue_count * (3 * ring_size + 2 * kAcknowledgementDescriptorCount) + ring_size;
}

std::unique_ptr<Device> open_memif_device(const DeviceConfig& config, const BufferPool& pool) {
  return std::make_unique<MemifDevice>(config, pool);
}

}  // namespace zanmere
