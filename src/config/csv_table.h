#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "platform/files.h"

namespace zanmere {

struct CsvColumn {
  std::string_view name;
  /// Another name, which applies if the header lacks `name`.
  std::string_view alias;
  /// The header may lack the column, and a row its value.
  bool is_optional = false;
};

/// Receives the values of the requested columns, and the row's first line, from 1. Only the value
/// of an optional column can be empty.
using CsvRowHandler =
    std::function<void(std::span<const std::string_view> values, std::size_t line)>;

/// Calls `handle_row` for each row of `text`, which is `read_text_file(path)`, below the header.
///
/// The header is the first line that names all `columns`, in any order and letter case. Its
/// delimiter (comma, semicolon, tab or vertical bar) is the table's. Other columns, lines above the
/// header, empty rows and repeated headers are skipped. If the first column is one of `columns`,
/// so are lines that start with `#`.
///
/// Throws `InputError` of the form "FILE:LINE: cause", also for one that `handle_row` throws.
void parse_csv_table(const Path& path, std::string_view text, const std::vector<CsvColumn>& columns,
                     const CsvRowHandler& handle_row);

/// Returns whether `parse_csv_table` would find a header. Throws `InputError` as it does.
[[nodiscard]] bool has_csv_header(const Path& path, std::string_view text,
                                  const std::vector<CsvColumn>& columns);

}  // namespace zanmere
