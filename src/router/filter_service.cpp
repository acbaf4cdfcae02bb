#include "router/filter_service.h"

#include <nlohmann/json.hpp>

#include "router/request_target.h"

namespace zanmere {
namespace {

using Json = nlohmann::ordered_json;

/// A border can hold far more, and formatting them all would delay its leases.
constexpr std::size_t kMaxListedRuleCount = 1000;

Json describe_conditions(const std::string& destination, const FilterConditions& conditions) {
  const auto describe_number = [](const auto& value) { return value ? Json(*value) : Json(); };
  return {{"destination", destination},
          {"source", conditions.source ? Json(to_string(*conditions.source)) : Json()},
          {"protocol", describe_number(conditions.protocol)},
          {"source_port", describe_number(conditions.source_port)},
          {"destination_port", describe_number(conditions.destination_port)}};
}

std::string describe_destinations(const FilterRule& rule) {
  const std::vector prefixes = rule.get_destinations().to_prefixes();
  return prefixes.size() == 1
             ? to_string(prefixes.front())
             : to_string(rule.first_destination) + "-" + to_string(rule.last_destination);
}

}  // namespace

std::string FilterRequest::format_target() const { return encode_target(kFiltersTarget, *this); }

FilterService::FilterService(SignalService& signals, DataPlane& data_plane,
                             const Path& data_directory)
    : signals_(signals),
      agent_(signals.get_router(), data_plane.get_counters().size(),
             std::bind_front(&DataPlane::set_filters, &data_plane)),
      file_(data_directory / "filters") {
  file_.load_contents([&](const std::string& contents) {
    agent_.get_member_filters().decode_file(as_bytes(contents));
  });
}

HttpResponse FilterService::answer_request(std::string_view target) {
  if (target == kFiltersTarget) return {HttpStatus::kOk, format_filters(), "application/json"};
  const auto [destination, conditions, duration_s] =
      decode_target<FilterRequest>(kFiltersTarget, target);
  MemberFilters& filters = agent_.get_member_filters();
  std::size_t changed_count = 1;
  if (duration_s) {
    filters.add_filter(signals_.make_context(), destination, conditions,
                       std::chrono::seconds(*duration_s));
  } else {
    changed_count = filters.remove_filters(signals_.make_context(), destination, conditions);
  }
  signals_.poll();
  store_filters();
  if (changed_count > 0) {
    log_info(fmt::format("{} a filter for {}", duration_s ? "added" : "removed",
                         to_string(destination)));
  }
  return {.body = std::to_string(changed_count)};
}

void FilterService::store_filters() {
  file_.store_contents(std::string(as_text(agent_.get_member_filters().encode_file())));
}

std::string FilterService::format_filters() {
  const SignalContext context = signals_.make_context();
  const MemberFilters& filters = agent_.get_member_filters();
  Json document{{"filters", Json::array()},
                {"unconfirmed_routers", filters.list_unconfirmed_siblings(context)},
                {"peer_rules", Json::array()},
                {"peer_rule_count", agent_.count_peer_rules()}};
  for (const MemberFilter& filter : filters.list_filters(context)) {
    const auto [local_count, remote_count] = agent_.count_drops(context, filter);
    Json row = describe_conditions(to_string(filter.destination), filter.conditions);
    row["remaining_seconds"] =
        std::chrono::ceil<std::chrono::seconds>(filter.end_time - get_alliance_time(context))
            .count();
    row["dropped_here"] = local_count;
    row["dropped_upstream"] = remote_count;
    document["filters"].push_back(std::move(row));
  }
  for (const InstalledRule* installed : agent_.list_peer_rules(kMaxListedRuleCount)) {
    Json row =
        describe_conditions(describe_destinations(installed->rule), installed->rule.conditions);
    row["dropped_here"] = installed->dropped_count.load();
    document["peer_rules"].push_back(std::move(row));
  }
  return document.dump();
}

void FilterService::add_metrics(Metrics& metrics) const {
  constexpr std::string_view kName = "zanmere_filters";
  constexpr std::string_view kHelp = "Filters of the own member, and rules that peers have sent.";
  metrics.add_sample(kName, kHelp,
                     agent_.get_member_filters().list_filters(signals_.make_context()).size(),
                     {{"origin", "own"}});
  metrics.add_sample(kName, kHelp, agent_.count_peer_rules(), {{"origin", "peer"}});
}

}  // namespace zanmere
