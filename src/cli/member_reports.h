#pragma once

#include "control/messages.h"

// The output of `member list`, `prefix list` and `router list`.

namespace zanmere {

/// Throws `InputError` if `state` has no participant `name`.
[[nodiscard]] const Participant& get_participant(const AllianceState& state,
                                                 const std::string& name);

/// Unless `is_verbose`, long lists of prefixes are abbreviated.
void print_members_table(const Ledger& ledger, bool is_verbose);

/// `is_verbose` adds every public fact from which tags are derived and verified.
void print_members_json(const Ledger& ledger, bool is_verbose);

/// Prints the prefixes of `participant` or, if it is null, all prefixes including withdrawn ones.
void print_prefixes(const AllianceState& state, const Participant* participant, bool use_json);

void print_routers(const LedgerReply& reply, bool use_json);

}  // namespace zanmere
