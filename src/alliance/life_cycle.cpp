#include "alliance/life_cycle.h"

namespace zanmere {

std::string_view to_string(Stage stage) {
  if (stage == Stage::kAnnounced) return "announced";
  return stage == Stage::kTrial ? "trial" : "enforced";
}

}  // namespace zanmere
