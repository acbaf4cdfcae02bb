#pragma once

#include <cstdlib>
#include <string>

#include "base/error.h"

namespace zanmere {

/// The environment variable that limits the width of the vector instructions for tags and lookups.
/// With it, one processor can test and measure the code for all older ones.
constexpr const char* kVectorLimitVariable = "ZANMERE_MAX_VECTOR_BITS";

/// Returns that limit in bits. Throws `InputError` if the variable has an invalid value.
[[nodiscard]] inline unsigned read_vector_limit() {
  const char* text = std::getenv(kVectorLimitVariable);
  for (const unsigned bit_count : {512, 256, 128, 0}) {
    if (text == nullptr || text == std::to_string(bit_count)) return bit_count;
  }
  throw InputError("{}={} must be 512, 256, 128 or 0", kVectorLimitVariable, quote_text(text));
}

}  // namespace zanmere
