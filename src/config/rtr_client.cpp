#include "config/rtr_client.h"

#include <rtrlib/rtrlib.h>

#include <mutex>

#include "base/error.h"
#include "platform/clock.h"

namespace zanmere {
namespace {

constexpr unsigned kRefreshSeconds = 1;
constexpr unsigned kRetrySeconds = 1;
/// The least that librtr accepts. A connection is replaced long before.
constexpr unsigned kExpirySeconds = 600;
constexpr unsigned kConnectTimeoutSeconds = 3;

void append_origin(const pfx_record* record, void* origins) {
  Address address{Family::kIpv4, record->prefix.u.addr4.addr};
  if (record->prefix.ver == LRTR_IPV6) {
    address = {Family::kIpv6, 0};
    for (const std::uint32_t word : record->prefix.u.addr6.addr)
      address.value = address.value << 32 | word;
  }
  if (record->min_len > get_bit_count(address.family)) return;
  static_cast<std::vector<RouteOrigin>*>(origins)->push_back(
      {record->asn, make_prefix(address, record->min_len)});
}

}  // namespace

/// One RTR session. After any error it stays failed, because librtr would keep the session
/// identifier of a cache that has restarted, and its old records.
class RtrClient::Connection {
 public:
  Connection(std::string host, std::string port) {
    const tr_tcp_config config{
        .host = host.data(), .port = port.data(), .connect_timeout = kConnectTimeoutSeconds};
    socket_.tr_socket = &transport_;
    rtr_mgr_group group{.sockets = &sockets_, .sockets_len = 1, .preference = 1};
    check_invariant(
        tr_tcp_init(&config, &transport_) == TR_SUCCESS &&
            rtr_mgr_init(&manager_, &group, 1, kRefreshSeconds, kExpirySeconds, kRetrySeconds,
                         nullptr, nullptr, nullptr, nullptr) == RTR_SUCCESS,
        "librtr has refused its configuration");
    rtr_set_interval_mode(&socket_, RTR_INTERVAL_MODE_IGNORE_ANY);
    // The manager's own callback reports only the first of the completed updates.
    socket_.connection_state_fp = [](const rtr_socket*, rtr_socket_state state, void* connection,
                                     void*) {
      static_cast<Connection*>(connection)->handle_state(state);
    };
    socket_.connection_state_fp_param_config = this;
    check_invariant(rtr_mgr_start(manager_) == RTR_SUCCESS, "librtr cannot start its thread");
  }
  Connection(const Connection&) = delete;
  ~Connection() {
    rtr_mgr_stop(manager_);
    rtr_mgr_free(manager_);
  }

  /// Returns the snapshot, and the failure or an empty string.
  [[nodiscard]] std::pair<std::optional<CacheSnapshot>, std::string_view> get_status() const {
    const std::scoped_lock lock(mutex_);
    return {snapshot_, failure_};
  }

 private:
  /// Runs on librtr's thread, which changes no record meanwhile.
  void handle_state(rtr_socket_state state) {
    if (state == RTR_ESTABLISHED) return record_update();
    const std::scoped_lock lock(mutex_);
    if (state == RTR_ERROR_NO_DATA_AVAIL) failure_ = "has no data";
    if (state == RTR_ERROR_TRANSPORT) failure_ = "is unreachable";
    if (state == RTR_ERROR_FATAL) failure_ = "has ended the session";
  }

  void record_update() {
    const std::pair position(socket_.session_id, socket_.serial_number);
    const WallTime now = read_clocks().wall;
    if (position_ != position) {
      position_ = position;
      auto origins = std::make_shared<std::vector<RouteOrigin>>();
      rtr_mgr_for_each_ipv4_record(manager_, append_origin, origins.get());
      rtr_mgr_for_each_ipv6_record(manager_, append_origin, origins.get());
      origins_ = std::move(origins);
    }
    const std::scoped_lock lock(mutex_);
    snapshot_ = {origins_, now};
  }

  tr_socket transport_{};
  rtr_socket socket_{};
  rtr_socket* sockets_ = &socket_;
  rtr_mgr_config* manager_ = nullptr;
  /// For librtr's thread only: the session and serial number of `origins_`.
  std::optional<std::pair<std::uint32_t, std::uint32_t>> position_;
  std::shared_ptr<const std::vector<RouteOrigin>> origins_;

  mutable std::mutex mutex_;
  std::optional<CacheSnapshot> snapshot_;
  std::string_view failure_;
};

RtrClient::RtrClient(std::string host, std::uint16_t port)
    : host_(std::move(host)), port_(std::to_string(port)), error_stream_(stderr) {
  // Debian's librtr prints several debug lines to `stderr` for each query, and has no switch.
  stderr = fopencookie(nullptr, "w", {});
}

RtrClient::~RtrClient() {
  connection_.reset();
  std::fclose(std::exchange(stderr, error_stream_));
}

std::optional<CacheSnapshot> RtrClient::poll(BootTime now) {
  if (!connection_) {
    if (now < next_connection_time_) return std::nullopt;
    connection_ = std::make_unique<Connection>(host_, port_);
  }
  const auto [snapshot, failure] = connection_->get_status();
  if (failure.empty()) {
    if (snapshot) failure_ = {};
    return snapshot;
  }
  failure_ = failure;
  connection_.reset();
  next_connection_time_ = now + std::chrono::seconds(kRetrySeconds);
  return std::nullopt;
}

}  // namespace zanmere
