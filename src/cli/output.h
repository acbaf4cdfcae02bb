#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

// Results go to standard output; progress and errors go to standard error.

namespace zanmere {

/// Keeps the members of an object in insertion order.
using Json = nlohmann::ordered_json;

/// Rows of equal length, of which the first is usually a header.
using Table = std::vector<std::vector<std::string>>;

/// Prints left-aligned columns.
void print_table(const Table& table);

void print_json(const Json& document);

/// Prints one line to standard error.
void report_progress(std::string_view message);

}  // namespace zanmere
