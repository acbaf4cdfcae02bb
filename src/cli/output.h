#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/address.h"

// Results go to standard output; progress and errors go to standard error.

namespace zanmere {

/// Keeps the members of an object in insertion order.
using Json = nlohmann::ordered_json;

/// Rows of equal length, of which the first is usually a header.
using Table = std::vector<std::vector<std::string>>;

/// Prints left-aligned columns.
void print_table(const Table& table);

void print_json(const Json& document);

/// Prints the JSON document of a failed command, unless the command has already printed one.
void print_json_failure(std::string_view status, std::string_view detail);

/// Returns a scalar as the text of a table cell: "-" for null, and with control characters escaped.
[[nodiscard]] std::string format_cell(const Json& value);

/// Converts an array of objects with equal keys and scalar values. The keys become the header.
[[nodiscard]] Table tabulate_records(const Json& records);

/// Prints `records` as a table, or as the JSON object {"revision": revision, name: records}.
void print_records(const std::string& name, Json records, std::uint64_t revision, bool use_json);

[[nodiscard]] std::vector<std::string> format_prefixes(std::span<const Prefix> prefixes);

/// Prints one line to standard error. A failed write is ignored, so it changes no exit status.
void report_progress(std::string_view message);

}  // namespace zanmere
