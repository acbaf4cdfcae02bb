#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

namespace zanmere {

/// The samples of one scrape. Nothing is kept between scrapes, so metrics cost an idle node
/// nothing.
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  /// Adds a sample of a counter if `name` ends in "_total", and otherwise of a gauge.
  void add_sample(std::string_view name, std::string_view help, double value, Labels labels = {});

  /// Returns the Prometheus text format, version 0.0.4.
  [[nodiscard]] std::string format_text() const;
  /// Returns a JSON array with the `name`, `labels` and `value` of each sample.
  [[nodiscard]] std::string format_json() const;

 private:
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace zanmere
