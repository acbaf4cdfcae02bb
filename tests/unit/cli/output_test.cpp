#include "cli/output.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace zanmere {
namespace {

TEST(OutputTest, AlignsRecordsAndEscapesControlCharacters) {
  const Json records = Json::parse(R"([{"name": "a\nb", "ready": true, "revision": 12},
                                       {"name": "as64500", "ready": false, "revision": null}])");
  testing::internal::CaptureStdout();
  print_table(tabulate_records(records));
  EXPECT_EQ(testing::internal::GetCapturedStdout(),
            "NAME     READY  REVISION\n"
            "\"a\\nb\"   yes    12\n"
            "as64500  no     -\n");
}

TEST(OutputTest, TextFromAnotherNetworkCannotControlATerminal) {
  EXPECT_EQ(format_cell("Z\u00fcrich"), "Z\u00fcrich");
  for (const char* text : {"a\u009b2J", "a\2332J", "a\u2028b"}) {
    const std::string cell = format_cell(text);
    EXPECT_TRUE(std::ranges::all_of(cell, [](unsigned char byte) { return std::isprint(byte); }))
        << cell;
  }
}

}  // namespace
}  // namespace zanmere
