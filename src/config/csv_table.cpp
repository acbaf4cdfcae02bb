#include "config/csv_table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <optional>

#include "base/error.h"
#include "config/line_reader.h"

namespace zanmere {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::size_t kMaxHeaderLine = 100;

using Fields = std::vector<std::string>;

/// Feeds libcsv line by line, because it does not count lines itself.
class RecordParser {
 public:
  enum class Status : std::uint8_t { kComplete, kInsideQuotes, kMalformed };

  explicit RecordParser(char delimiter) {
    csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
  }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;
  ~RecordParser() { csv_free(&parser_); }

  Status parse_line(std::string_view line) {
    if (status_ == Status::kComplete) fields_.clear();
    status_ = Status::kInsideQuotes;
    if (!parse_text(line) || !parse_text("\n")) status_ = Status::kMalformed;
    return status_;
  }

  /// Returns the fields of the last complete record, without surrounding white space.
  [[nodiscard]] const Fields& get_fields() const { return fields_; }

 private:
  bool parse_text(std::string_view text) {
    return csv_parse(&parser_, text.data(), text.size(), add_field, end_record, this) ==
           text.size();
  }

  static void add_field(void* data, std::size_t size, void* self) {
    constexpr std::string_view kWhiteSpace = " \t\n";
    std::string_view field(static_cast<const char*>(data), size);
    field.remove_prefix(std::min(field.find_first_not_of(kWhiteSpace), size));
    field = field.substr(0, field.find_last_not_of(kWhiteSpace) + 1);
    static_cast<RecordParser*>(self)->fields_.emplace_back(field);
  }

  static void end_record(int /*terminator*/, void* self) {
    static_cast<RecordParser*>(self)->status_ = Status::kComplete;
  }

  csv_parser parser_{};
  Status status_ = Status::kComplete;
  Fields fields_;
};

struct Header {
  char delimiter;
  Fields fields;
  /// The index in `fields` of each requested column; `fields.size()` for one that is absent.
  std::vector<std::size_t> indexes;
};

/// Makes "IP Prefix" and "ip_prefix" equal.
std::string normalize_column_name(std::string_view name) {
  std::string result;
  for (const unsigned char byte : name) {
    if (std::isalnum(byte)) result += static_cast<char>(std::tolower(byte));
  }
  return result;
}

/// Returns the indexes of the `fields` that name the column `name`. One with punctuation, such as
/// "Member #", counts only if there is none without.
std::vector<std::size_t> find_column_indexes(const Fields& fields, std::string_view name) {
  const auto is_punctuation = [](unsigned char byte) {
    return std::ispunct(byte) && byte != '_' && byte != '-';
  };
  std::vector<std::size_t> plain_indexes;
  std::vector<std::size_t> punctuated_indexes;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (normalize_column_name(fields[index]) != normalize_column_name(name)) continue;
    (std::ranges::any_of(fields[index], is_punctuation) ? punctuated_indexes : plain_indexes)
        .push_back(index);
  }
  return plain_indexes.empty() ? punctuated_indexes : plain_indexes;
}

std::optional<Header> match_header(std::string_view line, char delimiter,
                                   const std::vector<CsvColumn>& columns) {
  RecordParser parser(delimiter);
  if (parser.parse_line(line) != RecordParser::Status::kComplete) return std::nullopt;
  Header header{delimiter, parser.get_fields()};
  for (const CsvColumn& column : columns) {
    std::vector<std::size_t> indexes = find_column_indexes(header.fields, column.name);
    if (indexes.empty() && !column.alias.empty())
      indexes = find_column_indexes(header.fields, column.alias);
    if (indexes.empty() && !column.is_optional) return std::nullopt;
    if (indexes.size() > 1)
      throw InputError("the header has more than one column \"{}\"", column.name);
    header.indexes.push_back(indexes.empty() ? header.fields.size() : indexes.front());
  }
  return header;
}

std::optional<Header> find_header(LineReader& lines, const std::vector<CsvColumn>& columns) {
  while (!lines.is_at_end() && lines.get_next_line_number() <= kMaxHeaderLine) {
    const std::string_view line = lines.read_line();
    for (const char delimiter : kDelimiters) {
      if (auto header = match_header(line, delimiter, columns)) return header;
    }
  }
  return std::nullopt;
}

Header read_header(LineReader& lines, const std::vector<CsvColumn>& columns) {
  if (lines.is_at_end()) throw InputError("the file is empty");
  if (auto header = find_header(lines, columns)) return std::move(*header);
  std::vector<std::string_view> names;
  for (const CsvColumn& column : columns) {
    if (!column.is_optional) names.push_back(column.name);
  }
  throw InputError("expected a header with the columns \"{}\" in the first {} lines",
                   fmt::join(names, "\", \""), kMaxHeaderLine);
}

/// Parses the record that starts with `first_line`. A quoted field can continue in `lines`.
const Fields& read_record(RecordParser& parser, std::string_view first_line, LineReader& lines) {
  auto status = parser.parse_line(first_line);
  while (status == RecordParser::Status::kInsideQuotes && !lines.is_at_end()) {
    status = parser.parse_line(lines.read_line());
  }
  if (status != RecordParser::Status::kComplete) {
    throw InputError("a quotation mark is misplaced or not closed");
  }
  return parser.get_fields();
}

void select_values(const Fields& fields, const Header& header,
                   const std::vector<CsvColumn>& columns, std::vector<std::string_view>& values) {
  for (std::size_t index = header.fields.size(); index < fields.size(); ++index) {
    if (fields[index].empty()) continue;
    throw InputError("{} is in column {}, but the header has {} columns", quote_text(fields[index]),
                     index + 1, header.fields.size());
  }
  values.clear();
  for (auto column = columns.begin(); const std::size_t index : header.indexes) {
    values.push_back(index < fields.size() ? fields[index] : std::string_view());
    if (!(column++)->is_optional && values.back().empty())
      throw InputError("column {} has no value", quote_text(header.fields[index]));
  }
}

}  // namespace

bool has_csv_header(const Path& path, std::string_view text,
                    const std::vector<CsvColumn>& columns) try {
  LineReader lines(text);
  return find_header(lines, columns).has_value();
} catch (const InputError& error) {
  throw InputError("{}:1: {}", path.string(), error.what());
}

void parse_csv_table(const Path& path, std::string_view text, const std::vector<CsvColumn>& columns,
                     const CsvRowHandler& handle_row) {
  const bool has_final_line_break = text.ends_with('\n') || text.ends_with('\r');
  LineReader lines(text);
  std::size_t line_number = 1;
  try {
    const Header header = read_header(lines, columns);
    // Free text in an unrequested first column could also start with '#'.
    const bool allows_comments = std::ranges::min(header.indexes) == 0;
    RecordParser parser(header.delimiter);
    std::vector<std::string_view> values;
    while (!lines.is_at_end()) {
      line_number = lines.get_next_line_number();
      const std::string_view line = lines.read_line();
      if (allows_comments && line.starts_with('#')) continue;
      const Fields& fields = read_record(parser, line, lines);
      if (std::ranges::all_of(fields, &std::string::empty) || fields == header.fields) continue;
      if (lines.is_at_end() && !has_final_line_break && fields.size() < header.fields.size()) {
        throw InputError("the file is truncated: it ends in column {} of {}", fields.size(),
                         header.fields.size());
      }
      select_values(fields, header, columns, values);
      handle_row(values, line_number);
    }
  } catch (const InputError& error) {
    throw InputError("{}:{}: {}", path.string(), line_number, error.what());
  }
}

}  // namespace zanmere
