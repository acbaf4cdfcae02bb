#include "path/rate/class_losses.h"

#include <gtest/gtest.h>

namespace zanmere {
namespace {

TEST(ClassLossesTest, OnlyBestEffortCanBeUnaffected) {
  constexpr std::uint8_t kExpeditedForwarding = 46 << 2;
  for (const std::uint8_t lossy_class : {std::uint8_t{0}, kExpeditedForwarding}) {
    ClassLosses losses;
    for (int count = 0; count < 100; ++count) {
      losses.record_transmission(0);
      losses.record_transmission(kExpeditedForwarding);
      losses.record_loss(lossy_class);
    }
    losses.compare_classes();
    EXPECT_EQ(losses.is_unaffected(0), lossy_class != 0);
    EXPECT_FALSE(losses.is_unaffected(kExpeditedForwarding));
  }
}

}  // namespace
}  // namespace zanmere
