#pragma once

#include "config/toml.h"
#include "rules/rule_options.h"

namespace zanmere {

/// Read and write the keys of `[member]` that set `RuleOptions`.
[[nodiscard]] RuleOptions read_rule_options(const TomlReader& table);
void write_rule_options(TomlWriter& writer, const RuleOptions& options);

}  // namespace zanmere
