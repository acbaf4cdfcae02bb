#include "router/state_cache.h"

#include <gtest/gtest.h>

#include "support/loopback.h"
#include "support/signing.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

constexpr AllianceId kAlliance{1};

SignedStatePointer make_state(Revision revision) {
  const Participant edge{ParticipantId{1}, std::string(kEdgeName), ParticipantKind::kEdge};
  std::vector<Ipv4Range> ranges;
  for (std::uint32_t address = revision << 12; ranges.size() < 2'000; address += 2)
    ranges.push_back({address, address});
  return sign_state({.id = kAlliance,
                     .version = {1, revision},
                     .participants = {edge},
                     .protected_ranges = {ranges, {}}},
                    {make_signing_key({})});
}

class StateCacheTest : public testing::Test {
 protected:
  /// Returns 0 if no state is stored.
  [[nodiscard]] Revision read_revision() const {
    const SignedStatePointer state = StateCache(path).read_state(kAlliance);
    return state ? state->state.version.revision : 0;
  }

  TemporaryDirectory directory;
  Path path = directory.get_path() / "data" / "upper.state";
};

TEST_F(StateCacheTest, WritesTheFirstStateAtOnceAndTheNewestAtExit) {
  {
    StateCache cache(path, 1h);
    cache.store_state(make_state(1));
    ASSERT_TRUE(wait_until([&] { return read_revision() == 1; }));
    cache.store_state(make_state(2));
    cache.store_state(make_state(3));
    EXPECT_EQ(read_revision(), 1);
  }
  EXPECT_EQ(read_revision(), 3);
}

TEST_F(StateCacheTest, AppendsChangesAndReplacesAFileThatIsTooLargeOrDeleted) {
  StateCache cache(path, 1ms);
  std::set<std::uintmax_t> sizes;
  for (Revision revision = 1; revision <= 30; ++revision) {
    if (revision == 3) remove(path);
    cache.store_state(make_state(revision));
    ASSERT_TRUE(wait_until([&] { return read_revision() == revision; }));
    sizes.insert(file_size(path));
  }
  EXPECT_GT(sizes.size(), 5);
  EXPECT_LE(*sizes.rbegin(), *sizes.begin() + kMinStateFileSlack);
}

TEST_F(StateCacheTest, RepeatsAFailedWrite) {
  write_file(path.parent_path(), "a file instead of the data directory");
  StateCache cache(path, 1ms);
  cache.store_state(make_state(1));
  ASSERT_TRUE(wait_until([&] { return cache.has_write_failed(); }));

  remove(path.parent_path());

  EXPECT_TRUE(wait_until([&] { return !cache.has_write_failed(); }));
  EXPECT_EQ(read_revision(), 1);
}

TEST_F(StateCacheTest, IgnoresMissingForeignAndDamagedFiles) {
  EXPECT_EQ(read_revision(), 0);
  StateCache(path).store_state(make_state(1));
  ASSERT_EQ(read_revision(), 1);
  EXPECT_EQ(StateCache(path).read_state({2}), nullptr);

  const std::string intact = read_file(path);
  std::string flipped = intact;
  flipped.back() ^= 1;
  for (const std::string& damaged : {flipped, intact.substr(0, 50), std::string()}) {
    write_file(path, damaged, Durability::kBuffered);
    EXPECT_EQ(read_revision(), 0);
  }
}

}  // namespace
}  // namespace zanmere
