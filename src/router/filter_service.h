#pragma once

#include "filter/filter_agent.h"
#include "platform/http.h"
#include "router/cache_file.h"
#include "router/signal_service.h"

namespace zanmere {

/// Returns the document of `zanmere filter list`.
constexpr std::string_view kFiltersTarget = "/v1/filters";

/// What `zanmere filter add` and `zanmere filter remove` send to the router's socket.
struct FilterRequest {
  Prefix destination;
  FilterConditions conditions;
  /// Absent for a removal.
  std::optional<std::uint32_t> duration_s;

  /// The answer's body is the number of filters that have changed.
  [[nodiscard]] std::string format_target() const;
};

/// Joins a router's `FilterAgent` to its data plane, its socket and its data directory.
class FilterService {
 public:
  /// `signals` and `data_plane` must outlive the service.
  FilterService(SignalService& signals, DataPlane& data_plane, const Path& data_directory);

  /// For a `target` that starts with `kFiltersTarget`. Throws `InputError` for a refusal.
  [[nodiscard]] HttpResponse answer_request(std::string_view target);
  /// Call it every few seconds.
  void store_filters();
  void add_metrics(Metrics& metrics) const;

 private:
  [[nodiscard]] std::string format_filters();

  SignalService& signals_;
  FilterAgent agent_;
  CacheFile file_;
};

}  // namespace zanmere
