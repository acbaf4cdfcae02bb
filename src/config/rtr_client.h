#pragma once

#include <cstdio>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/prefix_file.h"

namespace zanmere {

/// The validated ROA payloads of an RPKI cache.
struct CacheSnapshot {
  /// The pointer changes only with the cache's serial number, or with a new connection.
  std::shared_ptr<const std::vector<RouteOrigin>> origins;
  /// When the cache last confirmed that `origins` are current.
  WallTime confirmation_time;
};

/// Follows one RPKI cache over RTR (RFC 8210) on TCP, with librtr. It asks the cache every second.
/// While it exists, the C stream `stderr` discards its output. The log is not affected.
class RtrClient {
 public:
  /// `host` is a name or an address.
  RtrClient(std::string host, std::uint16_t port);
  ~RtrClient();

  /// Returns the newest complete snapshot of the present connection, if there is one. It also
  /// connects, and replaces a failed connection at most once a second.
  [[nodiscard]] std::optional<CacheSnapshot> poll(BootTime now);
  /// Returns why the last `poll` had no snapshot, as a clause such as "has no data".
  [[nodiscard]] std::string_view get_failure() const {
    return has_failed() ? failure_ : "has not sent its data yet";
  }
  /// Returns whether a connection has failed since the last snapshot.
  [[nodiscard]] bool has_failed() const { return !failure_.empty(); }

 private:
  class Connection;

  std::string host_;
  std::string port_;
  std::FILE* error_stream_;
  std::unique_ptr<Connection> connection_;
  BootTime next_connection_time_ = BootTime::min();
  std::string_view failure_;
};

}  // namespace zanmere
