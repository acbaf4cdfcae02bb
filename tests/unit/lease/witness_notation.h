#pragma once

#include <cctype>
#include <string_view>
#include <vector>

#include "alliance/state.h"

namespace zanmere {

/// Returns one witness per character of `text`, whose key begins with that character's index:
/// `E` is a border of the edge, another capital letter a primary witness of that child, a digit an
/// auxiliary witness of that child, a small letter a router of that member, and `-` no witness.
inline std::vector<Witness> parse_witnesses(std::string_view text) {
  std::vector<Witness> witnesses;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto symbol = static_cast<unsigned char>(text[index]);
    if (symbol == '-') continue;
    Witness& witness = witnesses.emplace_back(Witness{.key = {static_cast<std::uint8_t>(index)}});
    if (symbol != 'E') witness.participant = ParticipantId{symbol};
    if (std::isdigit(symbol) != 0) witness.kind = WitnessKind::kChild;
    if (std::islower(symbol) != 0) witness.kind = WitnessKind::kMember;
  }
  return witnesses;
}

}  // namespace zanmere
