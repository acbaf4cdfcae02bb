#include "config/prefix_file.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <ctime>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/decimal.h"
#include "base/error.h"
#include "config/csv_table.h"
#include "config/line_reader.h"

namespace zanmere {
namespace {

using nlohmann::json;
using std::chrono::sys_seconds;

/// Exports nest 5 levels deep.
constexpr int kMaxJsonDepth = 64;

/// Parses seconds since 1970, or an ISO 8601 time, which is in UTC unless it has an offset.
sys_seconds parse_time(const std::string& text) {
  if (const auto seconds = parse_decimal<std::int64_t>(text))
    return sys_seconds(std::chrono::seconds(std::clamp<std::int64_t>(*seconds, 0, UINT32_MAX)));
  for (const char* format : {"%FT%T%z", "%FT%T", "%F %T", "%F %R"}) {
    std::tm fields{};
    const char* end = strptime(text.c_str(), format, &fields);
    if (end != text.data() + text.size() || fields.tm_year < 0) continue;
    const std::chrono::seconds utc_offset(fields.tm_gmtoff);
    return sys_seconds(std::chrono::seconds(timegm(&fields))) - utc_offset;
  }
  throw InputError("{} is not a time such as 1700000000 or 2023-11-14T22:13:20Z", quote_text(text));
}

std::string get_text(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

/// Returns `lifetime` after the time that `object` has under `key`, or the maximum if it has none.
sys_seconds get_expiry_time(const json& object, const char* key, std::chrono::hours lifetime = {}) {
  if (!object.contains(key) || object[key].is_null()) return sys_seconds::max();
  return parse_time(get_text(object[key])) + lifetime;
}

/// Routinator's extended format lists the ROAs behind a row, which lasts as long as any of them.
sys_seconds get_source_expiry_time(const json& roa) {
  if (!roa.contains("source") || roa["source"].empty()) return sys_seconds::max();
  sys_seconds time = sys_seconds::min();
  for (const json& source : roa["source"]) {
    const auto get_end_time = [&](const char* key) {
      return source.contains(key) ? get_expiry_time(source[key], "notAfter") : sys_seconds::max();
    };
    time = std::max(time, std::min(get_end_time("validity"), get_end_time("chainValidity")));
  }
  return time;
}

RouteOrigin parse_roa(const json& roa) {
  if (!roa.contains("asn") || !roa.contains("prefix")) {
    throw InputError(R"(an element of "roas" lacks "asn" or "prefix")");
  }
  return {parse_asn(get_text(roa["asn"])), parse_prefix(get_text(roa["prefix"])),
          std::min(get_expiry_time(roa, "expires"), get_source_expiry_time(roa))};
}

sys_seconds get_export_expiry_time(const json& metadata) {
  return std::min({get_expiry_time(metadata, "valid"),
                   get_expiry_time(metadata, "buildtime", kMaxExportAge),
                   get_expiry_time(metadata, "generated", kMaxExportAge),
                   get_expiry_time(metadata, "generatedTime", kMaxExportAge)});
}

/// Parses one object, and leaves `input` behind it. Each row is converted and discarded as it is
/// parsed. That bounds the memory, and leaves `input` at the end of an invalid row.
PrefixFile parse_json_document(std::istream& input) {
  using Event = json::parse_event_t;
  PrefixFile rpki_export{PrefixFileFormat::kRpkiExport};
  PrefixFile list{PrefixFileFormat::kBgpq4};
  bool is_in_roas = false;
  std::streampos end_position;
  const json document = json::parse(input, [&](int depth, Event event, const json& value) {
    if (depth > kMaxJsonDepth) throw InputError("nesting exceeds {} levels", kMaxJsonDepth);
    if (depth == 0 && event == Event::object_end) {
      // The parser would refuse a following document.
      end_position = input.tellg();
      input.seekg(0, std::ios::end);
    }
    if (depth == 1 && event == Event::key) is_in_roas = value == "roas";
    if (depth != 2 || event == Event::object_start) return true;
    if (is_in_roas) {
      rpki_export.origins.push_back(parse_roa(value));
    } else if (value.contains("prefix") && value.contains("exact")) {
      list.origins.push_back({.prefix = parse_prefix(get_text(value["prefix"]))});
    } else {
      return true;
    }
    return false;
  });
  input.seekg(end_position);
  if (document.value("roas", json()).is_array()) {
    rpki_export.expiry_time = get_export_expiry_time(document.value("metadata", json()));
    return rpki_export;
  }
  const auto is_converted = [](const json& value) { return value.is_array() && value.empty(); };
  if (std::ranges::all_of(document, is_converted)) return list;
  throw InputError(R"(expected an array "roas", or arrays of objects with "prefix" and "exact")");
}

PrefixFile parse_json_file(const Path& path, std::string text) {
  std::istringstream input(std::move(text));
  try {
    PrefixFile file = parse_json_document(input);
    while (!(input >> std::ws).eof()) {
      if (input.peek() != '{') throw InputError("unexpected text follows the JSON object");
      const PrefixFile next = parse_json_document(input);
      if (file.format != PrefixFileFormat::kBgpq4 || next.format != file.format)
        throw InputError("an RPKI export must be the only JSON object in its file");
      std::ranges::copy(next.origins, std::back_inserter(file.origins));
    }
    return file;
  } catch (const std::exception& error) {
    const auto line = std::ranges::count(input.view().substr(0, input.tellg()), '\n') + 1;
    throw InputError("{}:{}: {:.200}", path.string(), line, error.what());
  }
}

std::vector<CsvColumn> list_export_columns() {
  return {{.name = "ASN"},
          {.name = "IP Prefix", .alias = "Prefix"},
          {.name = "Expires", .alias = "Not After", .is_optional = true}};
}

PrefixFile parse_csv_export(const Path& path, std::string_view text) {
  PrefixFile file{PrefixFileFormat::kRpkiExport};
  parse_csv_table(path, text, list_export_columns(), [&](auto values, std::size_t /*line*/) {
    file.origins.push_back({parse_asn(values[0]), parse_prefix(values[1])});
    if (!values[2].empty()) file.origins.back().expiry_time = parse_time(std::string(values[2]));
  });
  return file;
}

/// Returns whether `word` may be a prefix or an address, even a mistyped one.
bool resembles_prefix(const std::string& word) {
  const bool has_separator = word.find_first_of(".:") != std::string::npos;
  return (has_separator && boost::contains(word, "/")) || boost::contains(word, "::") ||
         std::ranges::count(word, '.') >= 3;
}

/// Skips a title or header above the first prefix. Any other text is refused, so that a table of
/// several networks' prefixes is never taken for one network's list.
PrefixFile parse_plain_list(const Path& path, std::string_view text) {
  PrefixFile file{PrefixFileFormat::kPlainList};
  std::vector<std::string> words;
  for (LineReader lines(text); !lines.is_at_end();) {
    const std::size_t line_number = lines.get_next_line_number();
    try {
      const std::string_view line = lines.read_line();
      boost::split(words, line.substr(0, line.find('#')), boost::is_any_of(" \t,;|\""));
      std::erase(words, "");
      if (file.origins.empty() && std::ranges::none_of(words, resembles_prefix)) continue;
      for (const std::string& word : words) file.origins.push_back({.prefix = parse_prefix(word)});
    } catch (const InputError& error) {
      throw InputError(R"({}:{}: {} (without a header that has "ASN" and "IP Prefix", the file is )"
                       "read as a list of prefixes)",
                       path.string(), line_number, error.what());
    }
  }
  if (file.origins.empty())
    throw InputError("{}:1: the file is empty or has no prefix", path.string());
  return file;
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

PrefixFile read_prefix_file(const Path& path) {
  std::string text = read_text_file(path);
  if (is_json_object(text)) return parse_json_file(path, std::move(text));
  return has_csv_header(path, text, list_export_columns()) ? parse_csv_export(path, text)
                                                           : parse_plain_list(path, text);
}

}  // namespace zanmere
