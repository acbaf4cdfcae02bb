#include "base/error.h"

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>

namespace zanmere {

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxLength = 80;
  return fmt::format("{:?}{}", text.substr(0, kMaxLength), text.size() > kMaxLength ? "..." : "");
}

void check_invariant(bool condition, const char* description) noexcept {
  if (condition) return;
  std::fprintf(stderr, "invariant violated: %s\n", description);
  std::abort();
}

}  // namespace zanmere
