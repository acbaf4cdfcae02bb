#include "service/clock_file.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct ClockFileTest : testing::Test {
  void store_reference(WallTime repeated_time_end = {}) const {
    ClockFile(directory.get_path(), "first", {})
        .store_reference(100h, repeated_time_end, BootTime(1h));
  }
  [[nodiscard]] WallTime read_previous_time(const std::string& boot_id) const {
    return ClockFile(directory.get_path(), boot_id, BootTime(1h + 5s)).get_previous_time();
  }

  TemporaryDirectory directory;
};

TEST_F(ClockFileTest, PreviousTimeIsExactInOneBootAndAnUpperBoundAfterAReboot) {
  store_reference();
  EXPECT_EQ(read_previous_time("first"), WallTime(101h + 5s));
  EXPECT_EQ(read_previous_time("second"), WallTime(101h + ClockFile::kLookahead));
}

TEST_F(ClockFileTest, KeepsTheEndOfARepeatedTime) {
  store_reference(WallTime(200h));
  EXPECT_EQ(read_previous_time("first"), WallTime(200h));
  EXPECT_EQ(read_previous_time("second"), WallTime(200h));
}

TEST_F(ClockFileTest, IgnoresADamagedFile) {
  for (const char* contents :
       {"", "1 first 5 5", "2 first 5 5 5", "1 first 9223372036854775807 5 5"}) {
    write_file(directory.get_path() / "clock", contents, Durability::kBuffered);
    EXPECT_EQ(read_previous_time("first"), WallTime()) << contents;
  }
}

}  // namespace
}  // namespace zanmere
