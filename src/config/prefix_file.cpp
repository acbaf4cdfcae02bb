#include "config/prefix_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>
#include <ctime>

#include "base/decimal.h"
#include "base/error.h"
#include "config/csv_table.h"
#include "config/json_members.h"
#include "config/line_reader.h"

namespace zanmere {
namespace {

namespace json = boost::json;
using std::chrono::sys_seconds;

constexpr std::string_view kWhiteSpace = " \t\r\n";

/// Parses seconds since 1970, or an ISO 8601 time, which is in UTC unless it has an offset.
sys_seconds parse_time(const std::string& text) {
  if (const auto seconds = parse_decimal<std::int64_t>(text))
    return sys_seconds(std::chrono::seconds(std::clamp<std::int64_t>(*seconds, 0, UINT32_MAX)));
  for (const char* format : {"%FT%T%z", "%FT%T", "%F %T%z", "%F %T", "%F %R"}) {
    std::tm fields{};
    const char* end = strptime(text.c_str(), format, &fields);
    if (end != text.data() + text.size() || fields.tm_year < 0) continue;
    const std::chrono::seconds utc_offset(fields.tm_gmtoff);
    return sys_seconds(std::chrono::seconds(timegm(&fields))) - utc_offset;
  }
  throw InputError("{} is not a time such as 1700000000 or 2023-11-14T22:13:20Z", quote_text(text));
}

/// Returns the member `key` of `object`, or null if it is absent or null, or `object` is no object.
const json::value* find_member(const json::value& object, std::string_view key) {
  const json::value* member = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return member != nullptr && !member->is_null() ? member : nullptr;
}

std::string get_text(const json::value& value) {
  if (value.is_int64()) return fmt::format_int(value.get_int64()).str();
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

/// Returns `lifetime` after the time that `object` has under `key`, or the maximum if it has none.
sys_seconds get_expiry_time(const json::value& object, std::string_view key,
                            std::chrono::hours lifetime = {}) {
  const json::value* time = find_member(object, key);
  return time != nullptr ? parse_time(get_text(*time)) + lifetime : sys_seconds::max();
}

/// Routinator's extended format lists the ROAs behind a row, which lasts as long as any of them.
sys_seconds get_source_expiry_time(const json::value& roa) {
  const json::value* sources = find_member(roa, "source");
  if (sources == nullptr || !sources->is_array() || sources->get_array().empty())
    return sys_seconds::max();
  sys_seconds time = sys_seconds::min();
  for (const json::value& source : sources->get_array()) {
    const auto get_end_time = [&](std::string_view key) {
      const json::value* validity = find_member(source, key);
      return validity != nullptr ? get_expiry_time(*validity, "notAfter") : sys_seconds::max();
    };
    time = std::max(time, std::min(get_end_time("validity"), get_end_time("chainValidity")));
  }
  return time;
}

RouteOrigin parse_roa(const json::value& roa) {
  const json::value* asn = find_member(roa, "asn");
  const json::value* prefix = find_member(roa, "prefix");
  if (asn == nullptr || prefix == nullptr)
    throw InputError(R"(an element of "roas" lacks "asn" or "prefix")");
  return {parse_asn(get_text(*asn)), parse_prefix(get_text(*prefix)),
          std::min(get_expiry_time(roa, "expires"), get_source_expiry_time(roa))};
}

sys_seconds get_export_expiry_time(const json::value& metadata) {
  return std::min({get_expiry_time(metadata, "valid"),
                   get_expiry_time(metadata, "buildtime", kMaxExportAge),
                   get_expiry_time(metadata, "generated", kMaxExportAge),
                   get_expiry_time(metadata, "generatedTime", kMaxExportAge)});
}

/// Parses the object at `offset` of `text`, like `visit_json_members`.
PrefixFile parse_json_document(std::string_view text, std::size_t& offset) {
  PrefixFile rpki_export{PrefixFileFormat::kRpkiExport};
  PrefixFile list{PrefixFileFormat::kBgpq4};
  bool is_export = false;
  bool is_list = true;
  const auto visit_member = [&](std::string_view key, const json::value& value) {
    if (key == "metadata") rpki_export.expiry_time = get_export_expiry_time(value);
    is_list = false;
  };
  const auto visit_array = [&](std::string_view key) { is_export |= key == "roas"; };
  const auto visit_element = [&](std::string_view key, const json::value& element) {
    if (key == "roas") return rpki_export.origins.push_back(parse_roa(element));
    const json::value* prefix = find_member(element, "prefix");
    is_list &= prefix != nullptr && find_member(element, "exact") != nullptr;
    if (is_list) list.origins.push_back({.prefix = parse_prefix(get_text(*prefix))});
  };
  visit_json_members(text, offset, {visit_member, visit_array, visit_element});
  if (is_export) return rpki_export;
  if (is_list) return list;
  throw InputError(R"(expected an array "roas", or arrays of objects with "prefix" and "exact")");
}

PrefixFile parse_json_file(const Path& path, std::string_view text, std::size_t offset) try {
  if (text.find_first_not_of(kWhiteSpace) != offset)
    throw InputError("remove the text that precedes this JSON object");
  PrefixFile file = parse_json_document(text, offset);
  while (offset < text.size()) {
    const PrefixFile next = parse_json_document(text, offset);
    if (file.format != PrefixFileFormat::kBgpq4 || next.format != file.format)
      throw InputError("an RPKI export must be the only JSON object in its file");
    std::ranges::copy(next.origins, std::back_inserter(file.origins));
  }
  return file;
} catch (const InputError& error) {
  const auto line = std::ranges::count(text.substr(0, offset), '\n') + 1;
  throw InputError("{}:{}: {:.200}", path.string(), line, error.what());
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

/// Returns the offset of the first `{` in `text` if it starts a line, and `npos` otherwise.
std::size_t find_json_object(std::string_view text) {
  const std::size_t offset = text.find('{');
  if (offset == std::string_view::npos) return offset;
  const std::size_t previous = text.substr(0, offset).find_last_not_of(" \t");
  const bool starts_line =
      previous == std::string_view::npos || text[previous] == '\n' || text[previous] == '\r';
  return starts_line ? offset : std::string_view::npos;
}

}  // namespace

std::uint32_t parse_asn(std::string_view text) {
  const std::string_view digits = boost::istarts_with(text, "AS") ? text.substr(2) : text;
  if (const auto asn = parse_decimal(digits)) return *asn;
  throw InputError("{} is not an AS number from 0 to {}, such as 64500 or AS64500",
                   quote_text(text), UINT32_MAX);
}

PrefixFile read_prefix_file(const Path& path) {
  const std::string text = read_text_file(path);
  if (const std::size_t offset = find_json_object(text); offset != std::string_view::npos)
    return parse_json_file(path, text, offset);
  return has_csv_header(path, text, list_export_columns()) ? parse_csv_export(path, text)
                                                           : parse_plain_list(path, text);
}

}  // namespace zanmere
