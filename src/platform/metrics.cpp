#include "platform/metrics.h"

#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>

#include "base/search.h"

namespace zanmere {

void Metrics::add_sample(std::string_view name, std::string_view help, double value,
                         Labels labels) {
  using prometheus::MetricFamily;
  using prometheus::MetricType;
  const bool is_counter = name.ends_with("_total");
  MetricFamily* family = find_by(families_, &MetricFamily::name, name);
  if (family == nullptr) {
    family =
        &families_.emplace_back(MetricFamily{std::string(name), std::string(help),
                                             is_counter ? MetricType::Counter : MetricType::Gauge});
  }
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  sample.label = std::move(labels);
  (is_counter ? sample.counter.value : sample.gauge.value) = value;
}

std::string Metrics::format_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

std::string Metrics::format_json() const {
  auto samples = nlohmann::json::array();
  for (const prometheus::MetricFamily& family : families_) {
    const bool is_counter = family.type == prometheus::MetricType::Counter;
    for (const prometheus::ClientMetric& sample : family.metric) {
      auto labels = nlohmann::json::object();
      for (const auto& [name, value] : sample.label) labels[name] = value;
      samples.push_back({{"name", family.name},
                         {"labels", std::move(labels)},
                         {"value", is_counter ? sample.counter.value : sample.gauge.value}});
    }
  }
  return samples.dump();
}

}  // namespace zanmere
