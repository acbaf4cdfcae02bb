#pragma once

#include <algorithm>
#include <string_view>

#include "base/error.h"

namespace zanmere {

/// Splits text at LF, CR or CRLF.
class LineReader {
 public:
  explicit LineReader(std::string_view text) : text_(text) {}

  [[nodiscard]] bool is_at_end() const { return text_.empty(); }
  [[nodiscard]] std::size_t get_next_line_number() const { return next_line_number_; }

  /// Throws `InputError` for a line that is too long or is no text.
  std::string_view read_line() {
    const auto end =
        std::ranges::find_if(text_, [](char byte) { return byte == '\n' || byte == '\r'; });
    const std::string_view line(text_.begin(), end);
    if (line.find('\0') != std::string_view::npos) {
      throw InputError("the file is not UTF-8 text; save it as CSV in UTF-8");
    }
    if (line.size() > kMaxLineSize) throw InputError("the line exceeds {} bytes", kMaxLineSize);
    text_.remove_prefix(line.size());
    if (!text_.empty()) text_.remove_prefix(text_.starts_with("\r\n") ? 2 : 1);
    ++next_line_number_;
    return line;
  }

 private:
  static constexpr std::size_t kMaxLineSize = std::size_t{1} << 20;

  std::string_view text_;
  std::size_t next_line_number_ = 1;
};

}  // namespace zanmere
