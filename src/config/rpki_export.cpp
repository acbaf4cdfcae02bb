#include "config/rpki_export.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/decimal.h"
#include "base/error.h"
#include "config/csv_table.h"

namespace zanmere {
namespace {

using nlohmann::json;

/// Exports nest 5 levels deep.
constexpr int kMaxJsonDepth = 64;

RouteOrigin parse_roa(const json& roa) {
  if (!roa.contains("asn") || !roa.contains("prefix")) {
    throw InputError(R"(an element of "roas" lacks "asn" or "prefix")");
  }
  const auto get_text = [](const json& value) {
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  return {parse_asn(get_text(roa["asn"])), parse_prefix(get_text(roa["prefix"]))};
}

/// Converts and discards each element of `roas` as it is parsed. That bounds the memory, and leaves
/// `input` at the end of an invalid element.
std::vector<RouteOrigin> parse_roas(std::istream& input) {
  using Event = json::parse_event_t;
  std::vector<RouteOrigin> origins;
  bool is_in_roas = false;
  const json document = json::parse(input, [&](int depth, Event event, const json& value) {
    if (depth > kMaxJsonDepth) throw InputError("nesting exceeds {} levels", kMaxJsonDepth);
    if (depth == 1 && event == Event::key) is_in_roas = value == "roas";
    if (depth != 2 || !is_in_roas || event == Event::object_start) return true;
    origins.push_back(parse_roa(value));
    return false;
  });
  if (!document.value("roas", json()).is_array()) throw InputError(R"(expected an array "roas")");
  return origins;
}

std::vector<RouteOrigin> parse_json_export(const Path& path, std::string text) {
  std::istringstream input(std::move(text));
  try {
    return parse_roas(input);
  } catch (const std::exception& error) {
    const auto line = std::ranges::count(input.view().substr(0, input.tellg()), '\n') + 1;
    throw InputError("{}:{}: {:.200}", path.string(), line, error.what());
  }
}

std::vector<RouteOrigin> parse_csv_export(const Path& path, std::string_view text) {
  std::vector<RouteOrigin> origins;
  parse_csv_table(path, text, {"ASN", "IP Prefix"}, [&](auto values, std::size_t /*line*/) {
    origins.push_back({parse_asn(values[0]), parse_prefix(values[1])});
  });
  return origins;
}

bool is_json_object(std::string_view text) {
  const std::size_t start = text.find_first_not_of(" \t\r\n");
  return start != std::string_view::npos && text[start] == '{';
}

}  // namespace

std::uint32_t parse_asn(std::string_view text) {
  const std::string_view digits = boost::istarts_with(text, "AS") ? text.substr(2) : text;
  if (const auto asn = parse_decimal(digits)) return *asn;
  throw InputError("{} is not an AS number from 0 to {}, such as 64500 or AS64500",
                   quote_text(text), UINT32_MAX);
}

std::vector<RouteOrigin> read_rpki_export(const Path& path) {
  std::string text = read_text_file(path);
  return is_json_object(text) ? parse_json_export(path, std::move(text))
                              : parse_csv_export(path, text);
}

}  // namespace zanmere
