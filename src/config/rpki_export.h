#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "net/address.h"
#include "platform/files.h"

namespace zanmere {

/// A validated ROA payload: the autonomous system `asn` may originate `prefix`. The maximum length
/// is left out, because more-specific routes add no address.
struct RouteOrigin {
  std::uint32_t asn = 0;
  Prefix prefix;

  bool operator==(const RouteOrigin&) const = default;
};

/// Parses an autonomous system number such as "64500" or "AS64500". Throws `InputError`.
[[nodiscard]] std::uint32_t parse_asn(std::string_view text);

/// Reads an RPKI validator's export: CSV with the columns `ASN` and `IP Prefix`, or JSON with the
/// array `roas`. Throws `InputError` with `FILE:LINE` and the cause. A CSV export that is truncated
/// after a complete row cannot be told from a complete one.
[[nodiscard]] std::vector<RouteOrigin> read_rpki_export(const Path& path);

}  // namespace zanmere
