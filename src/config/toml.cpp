#include "config/toml.h"

#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::string_view kFormatKey = "format";
constexpr std::size_t kMaxTomlSize = std::size_t{16} << 20;
constexpr std::size_t kMaxKeyDepth = 256;

struct Document {
  Path path;
  toml::table root;
  std::set<const toml::node*> used_nodes;
};

[[noreturn]] void reject_node(const Document& document, const toml::node& node,
                              std::string_view key, std::string_view cause) {
  throw InputError("{}:{}: {}: {}", document.path.string(), node.source().begin.line, key, cause);
}

/// toml++ 3.3 limits the nesting of values, but overflows the stack on a very long dotted key.
void validate_key_depth(const Path& path, std::string_view text) {
  std::size_t line = 1;
  std::size_t depth = 0;
  for (const char character : text) {
    if (character == '\n') ++line;
    if (character == '\n' || character == ',') depth = 0;
    if (character == '.' && ++depth > kMaxKeyDepth) {
      throw InputError("{}:{}: a key has more than {} parts", path.string(), line, kMaxKeyDepth);
    }
  }
}

toml::table parse_file(const Path& path) {
  const std::string text = read_file(path, kMaxTomlSize);
  validate_key_depth(path, text);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

void reject_unused_keys(const Document& document, const toml::node& node) {
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) reject_unused_keys(document, element);
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) {
      if (!document.used_nodes.contains(&value)) {
        reject_node(document, value, quote_text(key.str()), "unknown key");
      }
      reject_unused_keys(document, value);
    }
  }
}

std::string format_string(std::string_view text) {
  const toml::value<std::string> value(text);
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

Path get_directory(const Path& file) { return weakly_canonical(absolute(file).parent_path()); }

}  // namespace

struct TomlReader::Table {
  Document& document;
  const toml::table& entries;

  template <typename Value>
  const auto& convert_node(const toml::node& node, std::string_view key,
                           std::string_view type_name) const {
    const auto* value = node.as<Value>();
    if (value == nullptr) reject_node(document, node, key, fmt::format("expected {}", type_name));
    return *value;
  }

  template <typename Value>
  const auto& get_value(std::string_view key, std::string_view type_name) const {
    const toml::node* node = entries.get(key);
    if (node == nullptr) reject_node(document, entries, key, "the key is missing");
    document.used_nodes.insert(node);
    return convert_node<Value>(*node, key, type_name);
  }

  [[nodiscard]] TomlReader make_reader() const {
    return TomlReader(std::make_shared<const Table>(*this));
  }
};

bool TomlReader::contains(std::string_view key) const { return table_->entries.contains(key); }

std::string TomlReader::get_string(std::string_view key) const {
  return *table_->get_value<std::string>(key, "a string");
}

bool TomlReader::get_boolean(std::string_view key, bool default_value) const {
  return contains(key) ? *table_->get_value<bool>(key, "true or false") : default_value;
}

std::int64_t TomlReader::get_integer(std::string_view key, std::int64_t min,
                                     std::int64_t max) const {
  const std::int64_t value = *table_->get_value<std::int64_t>(key, "an integer");
  if (value < min || value > max) {
    reject_value(key, fmt::format("{} must be between {} and {}", value, min, max));
  }
  return value;
}

std::int64_t TomlReader::get_integer(std::string_view key, std::int64_t min, std::int64_t max,
                                     std::int64_t default_value) const {
  return contains(key) ? get_integer(key, min, max) : default_value;
}

Path TomlReader::resolve_path(const std::string& text) const {
  if (text.empty()) throw InputError("the path is empty");
  return (get_directory(table_->document.path) / text).lexically_normal();
}

Path TomlReader::get_path(std::string_view key) const {
  return parse_string(key, std::bind_front(&TomlReader::resolve_path, this));
}

std::vector<Path> TomlReader::get_paths(std::string_view key) const {
  return parse_strings(key, std::bind_front(&TomlReader::resolve_path, this));
}

TomlReader TomlReader::get_table(std::string_view key) const {
  return Table{table_->document, table_->get_value<toml::table>(key, "a table")}.make_reader();
}

std::vector<TomlReader> TomlReader::get_tables(std::string_view key) const {
  std::vector<TomlReader> readers;
  if (!contains(key)) return readers;
  for (const toml::node& element : table_->get_value<toml::array>(key, "an array of tables")) {
    const auto& entries = table_->convert_node<toml::table>(element, key, "a table");
    readers.push_back(Table{table_->document, entries}.make_reader());
  }
  return readers;
}

void TomlReader::visit_strings(std::string_view key,
                               const std::function<void(const std::string&)>& visit,
                               bool accepts_integers) const {
  if (!contains(key)) return;
  for (const toml::node& element : table_->get_value<toml::array>(
           key, accepts_integers ? "an array of numbers" : "an array of strings")) {
    const std::string text =
        accepts_integers && !element.is_string()
            ? std::to_string(*table_->convert_node<std::int64_t>(element, key, "an integer"))
            : *table_->convert_node<std::string>(element, key, "a string");
    try {
      visit(text);
    } catch (const InputError& error) {
      reject_node(table_->document, element, key, error.what());
    }
  }
}

void TomlReader::reject_value(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->entries.get(key);
  reject_node(table_->document, node != nullptr ? *node : table_->entries, key, cause);
}

void read_toml_file(const Path& path, const std::function<void(const TomlReader&)>& read) {
  Document document{path, parse_file(path)};
  read(TomlReader::Table{document, document.root}.make_reader());
  reject_unused_keys(document, document.root);
}

void read_toml_file(const Path& path, std::string_view format,
                    const std::function<void(const TomlReader&)>& read) {
  read_toml_file(path, [&](const TomlReader& root) {
    if (!root.contains(kFormatKey)) {
      root.reject_value(kFormatKey, fmt::format("the key is missing; expected \"{}\"", format));
    }
    if (const std::string actual = root.get_string(kFormatKey); actual != format) {
      root.reject_value(kFormatKey,
                        fmt::format("expected \"{}\", not {}", format, quote_text(actual)));
    }
    read(root);
  });
}

std::string read_toml_format(const Path& path) {
  Document document{path, parse_file(path)};
  return TomlReader::Table{document, document.root}.make_reader().get_string(kFormatKey);
}

TomlWriter::TomlWriter(Path path, std::string_view format) : path_(std::move(path)) {
  add_string(kFormatKey, format);
}

void TomlWriter::add_string(std::string_view key, std::string_view value) {
  text_ += fmt::format("{} = {}\n", key, format_string(value));
}

void TomlWriter::add_strings(std::string_view key, const std::vector<std::string>& values) {
  text_ += fmt::format("{} = [{}", key, values.empty() ? "" : "\n");
  for (const std::string& value : values) text_ += fmt::format("  {},\n", format_string(value));
  text_ += "]\n";
}

void TomlWriter::add_boolean(std::string_view key, bool value) {
  text_ += fmt::format("{} = {}\n", key, value);
}

void TomlWriter::add_integer(std::string_view key, std::int64_t value) {
  text_ += fmt::format("{} = {}\n", key, value);
}

void TomlWriter::add_path(std::string_view key, const Path& value) {
  add_string(key, format_path(value));
}

void TomlWriter::add_paths(std::string_view key, const std::vector<Path>& values) {
  add_strings(key, transform_elements(values, std::bind_front(&TomlWriter::format_path, this)));
}

std::string TomlWriter::format_path(const Path& value) const {
  return relative(absolute(value), get_directory(path_)).string();
}

void TomlWriter::start_table(std::string_view name) { text_ += fmt::format("\n[{}]\n", name); }

void TomlWriter::start_array_element(std::string_view name) {
  text_ += fmt::format("\n[[{}]]\n", name);
}

void TomlWriter::write_file(Durability durability) const {
  zanmere::write_file(path_, text_, durability);
}

}  // namespace zanmere
