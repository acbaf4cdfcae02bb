#pragma once

#include <fmt/format.h>

#include <array>
#include <string>

#include "alliance/protocol_version.h"

namespace zanmere {

/// What a node reports about its program. The defaults describe 0.2.0, which reports nothing.
struct Release {
  std::array<std::uint16_t, 3> number{0, 2, 0};
  /// The program supports every protocol version up to this one.
  ProtocolVersion supported_version = kLifeCycleVersion;

  bool operator==(const Release&) const = default;
};

[[nodiscard]] Release get_own_release();

/// Returns the number, such as "0.3.0".
[[nodiscard]] inline std::string to_string(const Release& release) {
  return fmt::to_string(fmt::join(release.number, "."));
}

[[nodiscard]] inline std::string describe_unsupported_version(ProtocolVersion active_version) {
  return fmt::format(
      "the alliance has activated protocol version {}, which release {} does not support; upgrade "
      "this program",
      active_version, to_string(get_own_release()));
}

}  // namespace zanmere
