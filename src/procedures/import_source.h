#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "config/prefix_file.h"
#include "net/range_set.h"

// What the input of an import says about one participant, whatever the registry's state is.

namespace zanmere {

struct ImportOptions {
  /// The participant's autonomous systems. Used for an RPKI export only.
  std::vector<std::uint32_t> asns;
  /// Rows with one of these prefixes count as absent.
  std::vector<Prefix> ignored_prefixes;
  /// Withdraws the prefixes that the file lacks, and ends the exclusions whose cause it lacks.
  bool allows_withdrawals = false;
  /// Accepts a stale export and uses its expired rows.
  bool allows_stale = false;
  /// Disregards the more-specific ROAs of other autonomous systems.
  bool keeps_nested = false;
  /// Disregards the ROAs of other autonomous systems for the participant's own prefixes.
  bool keeps_multi_origin = false;
  /// Registers a prefix although it takes addresses from another participant.
  bool allows_takeover = false;
};

/// Why an import does not protect a prefix, or does not withdraw one.
enum class ImportReason : std::uint8_t {
  kExpired,
  kNestedRoa,
  kSecondOrigin,
  kSpecialPurpose,
  kOtherParticipant,
  kOtherAlliance,
  kExcluded,
  kStillRegistered,
};

/// Returns the name in JSON output, such as "second_origin".
[[nodiscard]] std::string_view to_string(ImportReason reason);

struct ImportNote {
  Prefix prefix;
  ImportReason reason{};
  /// One line for the operator, which names `prefix`.
  std::string text;
};

/// A prefix that other networks may use, within the participant's addresses.
struct PrefixConflict {
  /// `kNestedRoa`, `kSecondOrigin` or `kSpecialPurpose`.
  ImportReason reason{};
  /// A clause such as "AS64501 has a ROA for it too".
  std::string cause;
  /// The file also lists the prefix for the participant, whose subscribers may use it.
  bool may_be_in_use = false;

  bool operator==(const PrefixConflict&) const = default;
};

struct ImportSource {
  PrefixFileFormat format = PrefixFileFormat::kRpkiExport;
  /// The participant's prefixes, including those with a conflict.
  PrefixList prefixes;
  std::map<Prefix, PrefixConflict> conflicts;
  std::vector<ImportNote> notes;
};

/// Throws `InputError` if `file` is stale or has no prefix for the participant, so that an empty
/// file withdraws nothing.
[[nodiscard]] ImportSource select_import_source(const PrefixFile& file,
                                                const ImportOptions& options,
                                                std::chrono::sys_seconds now);

}  // namespace zanmere
