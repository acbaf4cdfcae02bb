#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include "net/address.h"
#include "platform/files.h"

// The input of `prefix import`.

namespace zanmere {

/// An RPKI export is stale this long after it was generated.
constexpr std::chrono::hours kMaxExportAge{24};

enum class PrefixFileFormat : std::uint8_t {
  /// CSV with the columns `ASN` and `IP Prefix` or `Prefix`, or JSON with the array `roas`.
  kRpkiExport,
  /// The output of one or more runs of `bgpq4 -j`, each of which covers one address family.
  kBgpq4,
  /// Prefixes separated by white space, commas or semicolons. `#` starts a comment.
  kPlainList,
};

/// A prefix and, in an RPKI export, the autonomous system that may originate it. The maximum length
/// is left out, because more-specific routes add no address.
struct RouteOrigin {
  std::uint32_t asn = 0;
  Prefix prefix;
  std::chrono::sys_seconds expiry_time = std::chrono::sys_seconds::max();

  bool operator==(const RouteOrigin&) const = default;
};

struct PrefixFile {
  PrefixFileFormat format = PrefixFileFormat::kRpkiExport;
  std::vector<RouteOrigin> origins;
  /// When the file becomes stale according to its metadata.
  std::chrono::sys_seconds expiry_time = std::chrono::sys_seconds::max();
};

/// Parses an autonomous system number such as "64500" or "AS64500". Throws `InputError`.
[[nodiscard]] std::uint32_t parse_asn(std::string_view text);

/// Tells the format from the contents. Throws `InputError` with `FILE:LINE` and the cause. A CSV
/// export or a plain list that is truncated after a complete row cannot be told from a complete
/// one.
[[nodiscard]] PrefixFile read_prefix_file(const Path& path);

}  // namespace zanmere
