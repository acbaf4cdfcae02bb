#include "config/sync_config.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

struct SyncConfigTest : testing::Test {
  SyncConfig parse_text(const std::string& text) const {
    write_file(path, text, Durability::kBuffered);
    return read_sync_config(path);
  }

  TemporaryDirectory directory;
  Path path = directory.get_path() / "sync.toml";
};

TEST_F(SyncConfigTest, HasDefaultsAndTakesAsNumbersInEachForm) {
  const SyncConfig config = parse_text(
      "rtr = '[2001:db8::1]:323'\n[[participant]]\nname = 'a'\nasns = [1, '2', 'AS4294967295']");

  EXPECT_EQ(config.rtr_host, "2001:db8::1");
  EXPECT_EQ(config.rtr_port, 323);
  EXPECT_EQ(config.enforcement_delay, 24h);
  EXPECT_EQ(config.withdrawal_delay, std::nullopt);
  EXPECT_EQ(config.state_file, directory.get_path() / "sync.toml.state");
  EXPECT_THAT(config.participants.at(0).asns, testing::ElementsAre(1, 2, UINT32_MAX));
}

TEST_F(SyncConfigTest, NamesTheLineAndTheCauseOfAnError) {
  const std::string cache = "rtr = 'rpki.example.net:323'\n";
  const std::string start = cache + "[[participant]]\nname = 'a'\n";
  const std::pair<std::string, const char*> test_cases[] = {
      {"rtr = 'rpki.example.net'", ":1: rtr: \"rpki.example.net\" is not HOST:PORT"},
      {"rtr = 'host:0'", "is not HOST:PORT"},
      {cache, "expected at least one table"},
      {cache + "withdraw_after_seconds = -1", ":2: withdraw_after_seconds: -1 must be between"},
      {start + "asns = []", ":4: asns: expected at least one AS number"},
      {start + "asns = [0]", ":4: asns: AS0"},
      {start + "asns = [4294967296]", ":4: asns: "},
      {start + "asns = [1]\nwithdraw_after_seconds = 1", ":5: \"withdraw_after_seconds\": unknown"},
      {start + "asns = [1]\n[[participant]]\nname = 'a'\nasns = [2]",
       ":6: name: a is listed twice"},
      {start + "asns = [1]\n[[participant]]\nname = 'b'\nasns = [1]", "AS1 is also listed for a"}};
  for (const auto& test_case : test_cases) {
    EXPECT_THAT([&] { parse_text(test_case.first); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace zanmere
