#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "platform/files.h"

namespace zanmere {

/// A handle to one table of a file that `read_toml_file` is reading. Every error is an `InputError`
/// of the form "FILE:LINE: key: cause". A getter without a default throws if the key is absent.
class TomlReader {
 public:
  struct Table;
  explicit TomlReader(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  [[nodiscard]] bool contains(std::string_view key) const;
  [[nodiscard]] std::string get_string(std::string_view key) const;
  [[nodiscard]] bool get_boolean(std::string_view key, bool default_value) const;
  [[nodiscard]] std::int64_t get_integer(std::string_view key, std::int64_t min,
                                         std::int64_t max) const;
  [[nodiscard]] std::int64_t get_integer(std::string_view key, std::int64_t min, std::int64_t max,
                                         std::int64_t default_value) const;
  /// Returns an absolute path. A relative one is resolved against the file's directory.
  [[nodiscard]] Path get_path(std::string_view key) const;
  /// The same for each element of an array; none if the key is absent.
  [[nodiscard]] std::vector<Path> get_paths(std::string_view key) const;
  [[nodiscard]] TomlReader get_table(std::string_view key) const;
  /// Returns the elements of an array of tables; none if the key is absent.
  [[nodiscard]] std::vector<TomlReader> get_tables(std::string_view key) const;

  /// Returns `parse(get_string(key))`, and adds the location to an `InputError` that it throws.
  template <typename Parser>
  [[nodiscard]] auto parse_string(std::string_view key, Parser parse) const {
    const std::string text = get_string(key);
    try {
      return parse(text);
    } catch (const InputError& error) {
      reject_value(key, error.what());
    }
  }

  /// The same for each element of an array of strings; empty if the key is absent.
  template <typename Parser>
  [[nodiscard]] auto parse_strings(std::string_view key, Parser parse) const {
    std::vector<std::invoke_result_t<Parser, const std::string&>> values;
    visit_strings(key, [&](const std::string& text) { values.push_back(parse(text)); });
    return values;
  }

  /// The same, but an element may also be an integer, which `parse` gets in decimal.
  template <typename Parser>
  [[nodiscard]] auto parse_numbers(std::string_view key, Parser parse) const {
    std::vector<std::invoke_result_t<Parser, const std::string&>> values;
    visit_strings(
        key, [&](const std::string& text) { values.push_back(parse(text)); },
        /*accepts_integers=*/true);
    return values;
  }

  /// Throws `InputError` with the line of `key`, or of the table if the key is absent.
  [[noreturn]] void reject_value(std::string_view key, std::string_view cause) const;

 private:
  [[nodiscard]] Path resolve_path(const std::string& text) const;
  void visit_strings(std::string_view key, const std::function<void(const std::string&)>& visit,
                     bool accepts_integers = false) const;

  std::shared_ptr<const Table> table_;
};

/// Parses `path`, requires its `format` key to equal `format` (such as "zanmere-alliance/1"), calls
/// `read` with the root table, and then rejects any key that `read` has not got.
void read_toml_file(const Path& path, std::string_view format,
                    const std::function<void(const TomlReader&)>& read);

/// The same for a file without that key.
void read_toml_file(const Path& path, const std::function<void(const TomlReader&)>& read);

/// Returns the `format` key of `path`.
[[nodiscard]] std::string read_toml_format(const Path& path);

/// Builds a file that `read_toml_file` accepts, with the keys in the order of the calls.
/// Keys and table names must be bare TOML keys; values may be any text.
class TomlWriter {
 public:
  TomlWriter(Path path, std::string_view format);

  void add_string(std::string_view key, std::string_view value);
  void add_strings(std::string_view key, const std::vector<std::string>& values);
  void add_boolean(std::string_view key, bool value);
  void add_integer(std::string_view key, std::int64_t value);
  /// Writes `value` relative to the file's directory, so that both can be moved together.
  void add_path(std::string_view key, const Path& value);
  void add_paths(std::string_view key, const std::vector<Path>& values);
  /// Later keys belong to the table `[name]`, or to a new element of the array `[[name]]`.
  void start_table(std::string_view name);
  void start_array_element(std::string_view name);

  void write_file(Durability durability) const;

 private:
  [[nodiscard]] std::string format_path(const Path& value) const;

  Path path_;
  std::string text_;
};

}  // namespace zanmere
