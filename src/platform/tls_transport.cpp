#include "platform/tls_transport.h"

#include <csignal>
#include <map>

#include "base/error.h"
#include "platform/admission_queue.h"
#include "platform/clock.h"
#include "platform/node_endpoints.h"
#include "platform/tls_connection.h"

namespace zanmere {
namespace {

/// Asio's timers stop during a suspension and the node's clock does not, so this bounds the delay.
constexpr std::chrono::seconds kMaxPollInterval{5};
/// The connections that one iteration of the event loop takes from the kernel's queue. That queue
/// is first in, first out, so a flood must not accumulate there.
constexpr int kPendingAcceptCount = 64;
constexpr Duration kMaxHandshakeTimeSlice = std::chrono::milliseconds(20);

struct Entry {
  std::shared_ptr<TlsConnection> connection;
  /// The key that a server must prove, or that a client has proved.
  std::optional<PublicKey> key;
  /// The source network of a client. Absent on an outgoing connection.
  std::optional<Address> source;
  bool is_admitted = false;
  /// Whether the node knows the connection and has not closed it.
  bool has_events = false;
};

void count_message(TrafficCount& count, ByteView message) {
  ++count.message_count;
  count.byte_count += message.size();
}

class AsioTransport final : public TlsTransport, private TlsConnection::Observer {
 public:
  AsioTransport(EventLoop& loop, const SigningKey& key, const TransportLimits& limits)
      : loop_(loop),
        limits_(limits),
        context_(make_tls_context(key)),
        poll_timer_(loop.get_context()) {}

  ~AsioTransport() override {
    for (auto& [id, entry] : entries_) entry.connection->abort();
  }

  void listen(const Endpoint& endpoint) override {
    listener_.emplace(loop_, endpoint);
    announcement_ = announce_tcp_endpoint(endpoint);
    for (int count = 0; count < kPendingAcceptCount; ++count) accept_connections();
  }

  void start(ControlNode& node, EventLoop::Handler after_poll) override {
    node_ = &node;
    after_poll_ = std::move(after_poll);
    schedule_poll();
  }

  void request_poll() override {
    loop_.post([this] { schedule_poll(); });
  }

  [[nodiscard]] TransportStatistics get_statistics() const override {
    TransportStatistics statistics = statistics_;
    for (const auto& [id, entry] : entries_) {
      ++(entry.is_admitted ? statistics.admitted_count : statistics.unadmitted_count);
    }
    return statistics;
  }

  ConnectionId connect(const ServerAddress& server) override {
    auto& [id, entry] = add_entry(StreamSocket(loop_.get_context()),
                                  {.key = server.key, .is_admitted = true, .has_events = true});
    entry.connection->start_client(server.endpoint, limits_.first_source_port,
                                   limits_.handshake_timeout);
    return id;
  }

  void send(ConnectionId id, Bytes message) override {
    Entry* entry = find_active_entry(id);
    if (entry == nullptr) return;
    if (!is_within_buffer_limit(*entry, message.size())) return entry->connection->abort();
    count_message(statistics_.sent, message);
    entry->connection->send(message);
  }

  void admit(ConnectionId id, const KeyLimits& limits) override {
    Entry* entry = find_active_entry(id);
    if (entry == nullptr || entry->is_admitted || !entry->connection->is_open()) return;
    if (!admissions_.take_token(*entry->key, limits.connection_rate, read_clocks().boot))
      return entry->connection->abort();
    limit_admitted_connections(*entry->key, limits.max_connection_count);
    entry->is_admitted = true;
    unadmitted_.record_admission(id, *entry->key);
    entry->connection->set_time_slice(limits.time_slice);
    entry->connection->cancel_timeout();
  }

  void discard_input(ConnectionId id) override {
    if (const Entry* entry = find_active_entry(id)) entry->connection->discard_input();
  }

  void close(ConnectionId id) override {
    Entry* entry = find_active_entry(id);
    if (entry == nullptr) return;
    entry->has_events = false;
    entry->connection->set_timeout(limits_.close_timeout);
    entry->connection->shut_down();
  }

  [[nodiscard]] std::size_t get_pending_output_size(ConnectionId id) const override {
    const auto match = entries_.find(id);
    return match == entries_.end() ? 0 : match->second.connection->get_pending_output_size();
  }

  [[nodiscard]] std::size_t get_pending_input_size(ConnectionId id) const override {
    const auto match = entries_.find(id);
    return match == entries_.end() ? 0 : match->second.connection->get_pending_input_size();
  }

  [[nodiscard]] std::string describe_failure() const override {
    return Transport::describe_failure() + (abort_cause_.empty() ? "" : ": " + abort_cause_);
  }

 private:
  using Entries = std::map<ConnectionId, Entry>;

  Entries::value_type& add_entry(StreamSocket socket, Entry entry) {
    const ConnectionId id{++connection_count_};
    TlsConnection::Observer& observer = *this;
    entry.connection = std::make_shared<TlsConnection>(id, std::move(socket), *context_, observer);
    return *entries_.emplace(id, std::move(entry)).first;
  }

  Entry* find_active_entry(ConnectionId id) {
    const auto match = entries_.find(id);
    return match != entries_.end() && match->second.has_events ? &match->second : nullptr;
  }

  void accept_connections() {
    listener_->accept_connection([this](StreamSocket socket, const Address& source) {
      auto& [id, entry] = add_entry(std::move(socket), {.source = get_source_network(source)});
      unadmitted_.add_connection(id, *entry.source);
      entry.connection->set_timeout(limits_.admission_timeout);
      entry.connection->set_time_slice(kClientKeyLimits.time_slice);
      entry.connection->start_server();
      limit_unadmitted_connections();
      accept_connections();
    });
  }

  void limit_unadmitted_connections() {
    if (unadmitted_.get_connection_count() <= limits_.max_unadmitted_count) return;
    const ConnectionId id = unadmitted_.select_excess_connection(read_boot_clock());
    unadmitted_.remove_connection(id);
    entries_.at(id).connection->abort();
  }

  void limit_admitted_connections(const PublicKey& key, std::size_t max_count) {
    std::vector<TlsConnection*> connections;
    for (const auto& [id, entry] : entries_) {
      if (entry.source && entry.is_admitted && entry.key == key && entry.connection->is_open()) {
        connections.push_back(entry.connection.get());
      }
    }
    if (connections.size() >= max_count) connections.front()->abort();
  }

  [[nodiscard]] bool is_within_buffer_limit(const Entry& entry, std::size_t added_size) const {
    // Small buffers are bounded by the connection counts, which spares the usual message a search.
    constexpr std::size_t kUnaccountedSize = 64 << 10;
    if (entry.connection->get_buffered_size() + added_size <= kUnaccountedSize) return true;
    std::size_t total_size = added_size;
    for (const auto& [id, other] : entries_) {
      if (other.key == entry.key) total_size += other.connection->get_buffered_size();
    }
    return entry.is_admitted && total_size <= limits_.max_buffered_size_per_key;
  }

  void defer_handshake_step(ConnectionId id, EventLoop::Handler step) override {
    unadmitted_.push_step(id, std::move(step));
    if (!std::exchange(are_handshakes_scheduled_, true)) schedule_handshake_steps();
  }

  /// Handshakes get as much time as all other work has taken while they waited, up to a limit.
  void schedule_handshake_steps() {
    loop_.post([this, schedule_time = read_boot_clock()] {
      const BootTime now = read_boot_clock();
      run_handshake_steps(now + std::min(now - schedule_time, kMaxHandshakeTimeSlice));
    });
  }

  void run_handshake_steps(BootTime deadline) {
    while (const EventLoop::Handler step = unadmitted_.pop_step(read_boot_clock())) {
      step();
      if (read_boot_clock() >= deadline) return schedule_handshake_steps();
    }
    are_handshakes_scheduled_ = false;
  }

  void handle_handshake(ConnectionId id, const PublicKey& peer_key) override {
    Entry& entry = entries_.at(id);
    if (entry.source) {
      entry.key = peer_key;
      entry.has_events = true;
      node_->handle_accept(id, peer_key, read_clocks());
      schedule_poll();
    } else if (peer_key != entry.key) {
      entry.connection->abort("the server has another key");
    } else if (entry.has_events) {
      entry.connection->cancel_timeout();
    }
  }

  bool may_receive(ConnectionId id, std::size_t message_size) override {
    const Entry& entry = entries_.at(id);
    return message_size <= (entry.is_admitted ? kMaxMessageSize : kMaxUnadmittedMessageSize) &&
           is_within_buffer_limit(entry, 0);
  }

  void handle_message(ConnectionId id, ByteView message) override {
    count_message(statistics_.received, message);
    try {
      node_->handle_message(id, message, read_clocks());
    } catch (const InputError&) {
      entries_.at(id).connection->abort();
    }
    schedule_poll();
  }

  void handle_end(ConnectionId id) override {
    const Entry entry = std::move(entries_.extract(id).mapped());
    unadmitted_.remove_connection(id);
    if (!entry.is_admitted) ++statistics_.refused_count;
    if (!entry.has_events) return;
    abort_cause_ = entry.connection->get_abort_cause();
    node_->handle_close(id, read_clocks());
    schedule_poll();
  }

  void schedule_poll() {
    if (!std::exchange(is_poll_scheduled_, true)) loop_.post([this] { poll_node(); });
  }

  void poll_node() {
    is_poll_scheduled_ = false;
    const BootTime deadline = node_->poll(read_clocks());
    if (after_poll_) after_poll_();
    if (std::exchange(timer_deadline_, deadline) == deadline) return;
    const BootTime now = read_clocks().boot;
    poll_timer_.expires_after(std::clamp<BootTime>(deadline, now, now + kMaxPollInterval) - now);
    poll_timer_.async_wait([this](SocketError error) {
      if (error) return;
      timer_deadline_.reset();
      schedule_poll();
    });
  }

  EventLoop& loop_;
  TransportLimits limits_;
  TlsContext context_;
  ControlNode* node_ = nullptr;
  EventLoop::Handler after_poll_;
  TransportStatistics statistics_;
  std::optional<StreamListener> listener_;
  FileDescriptor announcement_;
  /// Identifiers increase, so the oldest connection is first.
  Entries entries_;
  RateLimiter<PublicKey> admissions_;
  std::uint64_t connection_count_ = 0;
  AdmissionQueue unadmitted_;
  bool are_handshakes_scheduled_ = false;
  boost::asio::steady_timer poll_timer_;
  /// The deadline for which `poll_timer_` runs. Most messages leave it unchanged.
  std::optional<BootTime> timer_deadline_;
  bool is_poll_scheduled_ = false;
  /// Of the connection that has ended last.
  std::string abort_cause_;
};

}  // namespace

Address get_source_network(const Address& source) {
  const Uint128 network = source.value >> 64 << 64;
  return network == 0 ? source : Address{Family::kIpv6, network};
}

std::unique_ptr<TlsTransport> make_tls_transport(EventLoop& loop, const SigningKey& key,
                                                 const TransportLimits& limits) {
  std::signal(SIGPIPE, SIG_IGN);
  return std::make_unique<AsioTransport>(loop, key, limits);
}

}  // namespace zanmere
