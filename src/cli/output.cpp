#include "cli/output.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "base/search.h"

namespace zanmere {
namespace {

bool has_printed_json = false;

}  // namespace

void print_table(const Table& table) {
  constexpr std::size_t kColumnGap = 2;
  if (table.empty()) return;
  std::vector<std::size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row.at(column).size());
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (std::size_t column = 0; column < widths.size(); ++column) {
      line.append(row[column]).append(widths[column] - row[column].size() + kColumnGap, ' ');
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
  has_printed_json = true;
}

void print_json_failure(std::string_view status, std::string_view detail) {
  if (has_printed_json) return;
  print_json({{"status", status},
              {"revision", nullptr},
              {"idempotency_key", nullptr},
              {"detail", detail}});
}

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value ? "yes" : "no";
  if (!value.is_string()) return value.dump();
  const auto& text = value.get_ref<const std::string&>();
  const auto is_printable_ascii = [](unsigned char byte) { return std::isprint(byte) != 0; };
  if (std::ranges::all_of(text, is_printable_ascii)) return text;
  // Terminals also obey the control characters above ASCII, and those that reverse the direction.
  std::string escaped = fmt::format("{:?}", text);
  // Quotes and backslashes are harmless, although each gets an escape character.
  const std::size_t harmless_count = std::ranges::count(text, '"') + std::ranges::count(text, '\\');
  return escaped.size() == text.size() + 2 + harmless_count ? text : escaped;
}

Table tabulate_records(const Json& records) {
  if (records.empty()) return {};
  Table table(1);
  for (const auto& field : records.front().items()) {
    table.front().push_back(boost::to_upper_copy(field.key()));
  }
  for (const Json& record : records) table.push_back(transform_elements(record, format_cell));
  return table;
}

void print_records(const std::string& name, Json records, std::uint64_t revision, bool use_json) {
  if (use_json) return print_json({{"revision", revision}, {name, std::move(records)}});
  if (records.empty()) fmt::print("no {}\n", name);
  print_table(tabulate_records(records));
}

std::vector<std::string> format_prefixes(std::span<const Prefix> prefixes) {
  return transform_elements(prefixes, [](const Prefix& prefix) { return to_string(prefix); });
}

void report_progress(std::string_view message) {
  const std::string line = fmt::format("{}\n", message);
  std::fwrite(line.data(), 1, line.size(), stderr);
}

}  // namespace zanmere
