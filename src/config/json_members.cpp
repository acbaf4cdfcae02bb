#include "config/json_members.h"

#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <optional>

#include "base/error.h"

namespace zanmere {
namespace {

namespace json = boost::json;

/// RPKI exports nest 5 levels deep.
constexpr std::size_t kMaxDepth = 64;

/// The handler of `json::basic_parser`, which prescribes the public names.
class MemberHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr std::size_t max_object_size = json::object::max_size();
  static constexpr std::size_t max_array_size = json::array::max_size();
  static constexpr std::size_t max_key_size = json::string::max_size();
  static constexpr std::size_t max_string_size = json::string::max_size();
  // NOLINTEND(readability-identifier-naming)

  explicit MemberHandler(const JsonMemberVisitor& visitor) : visitor_(visitor) {
    stack_.reset(&memory_);
  }

  /// Returns the message of the visitor's exception, if it has ended the parsing.
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

  static bool on_document_begin(json::error_code& /*code*/) { return true; }
  static bool on_document_end(json::error_code& /*code*/) { return true; }
  static bool on_number_part(json::string_view /*text*/, json::error_code& /*code*/) {
    return true;
  }
  static bool on_comment_part(json::string_view /*text*/, json::error_code& /*code*/) {
    return true;
  }
  static bool on_comment(json::string_view /*text*/, json::error_code& /*code*/) { return true; }

  bool on_object_begin(json::error_code& /*code*/) {
    ++depth_;
    return true;
  }
  bool on_object_end(std::size_t size, json::error_code& code) {
    if (--depth_ == 0) return true;
    stack_.push_object(size);
    return end_value(code);
  }
  bool on_array_begin(json::error_code& /*code*/) {
    if (depth_++ != 1) return true;
    is_in_array_ = true;
    visitor_.visit_array(key_);
    return true;
  }
  bool on_array_end(std::size_t size, json::error_code& code) {
    if (--depth_ == 1) {
      is_in_array_ = false;
      key_.clear();
      return true;
    }
    stack_.push_array(size);
    return end_value(code);
  }
  bool on_key_part(json::string_view text, std::size_t /*size*/, json::error_code& /*code*/) {
    if (depth_ == 1) {
      key_.append(text);
    } else {
      stack_.push_chars(text);
    }
    return true;
  }
  bool on_key(json::string_view text, std::size_t size, json::error_code& code) {
    if (depth_ == 1) return on_key_part(text, size, code);
    stack_.push_key(text);
    return true;
  }
  bool on_string_part(json::string_view text, std::size_t /*size*/, json::error_code& /*code*/) {
    stack_.push_chars(text);
    return true;
  }
  bool on_string(json::string_view text, std::size_t /*size*/, json::error_code& code) {
    stack_.push_string(text);
    return end_value(code);
  }
  bool on_int64(std::int64_t value, json::string_view /*text*/, json::error_code& code) {
    stack_.push_int64(value);
    return end_value(code);
  }
  bool on_uint64(std::uint64_t value, json::string_view /*text*/, json::error_code& code) {
    stack_.push_uint64(value);
    return end_value(code);
  }
  bool on_double(double value, json::string_view /*text*/, json::error_code& code) {
    stack_.push_double(value);
    return end_value(code);
  }
  bool on_bool(bool value, json::error_code& code) {
    stack_.push_bool(value);
    return end_value(code);
  }
  bool on_null(json::error_code& code) {
    stack_.push_null();
    return end_value(code);
  }

 private:
  /// The parser reports its position only if a handler returns an error, and not if it throws.
  bool end_value(json::error_code& code) try {
    if (depth_ != (is_in_array_ ? 2 : 1)) return true;
    (is_in_array_ ? visitor_.visit_element : visitor_.visit_member)(key_, stack_.release());
    if (!is_in_array_) key_.clear();
    memory_.release();
    stack_.reset(&memory_);
    return true;
  } catch (const InputError& error) {
    error_ = error.what();
    code = json::error::exception;
    return false;
  }

  const JsonMemberVisitor& visitor_;
  /// A usual element needs no allocation.
  std::array<unsigned char, 4096> buffer_{};
  json::monotonic_resource memory_{buffer_.data(), buffer_.size()};
  json::value_stack stack_;
  std::size_t depth_ = 0;
  /// The key of the current member, and whether its value is an array.
  std::string key_;
  bool is_in_array_ = false;
  std::optional<std::string> error_;
};

}  // namespace

void visit_json_members(std::string_view text, std::size_t& offset,
                        const JsonMemberVisitor& visitor) {
  if (!text.substr(offset).starts_with('{'))
    throw InputError("unexpected text follows the JSON object");
  json::parse_options options;
  options.max_depth = kMaxDepth;
  options.allow_comments = options.allow_trailing_commas = true;
  json::basic_parser<MemberHandler> parser(options, visitor);
  json::error_code code;
  offset += parser.write_some(/*more=*/false, text.data() + offset, text.size() - offset, code);
  if (const auto& error = parser.handler().get_error()) throw InputError("{}", *error);
  if (code == json::error::too_deep) throw InputError("nesting exceeds {} levels", kMaxDepth);
  if (code == json::error::incomplete) throw InputError("the file is truncated");
  if (code) throw InputError("invalid JSON: {}", code.message());
}

}  // namespace zanmere
