#include "config/toml.h"

#include "net/address.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

constexpr std::string_view kFormat = "test/1";

class TomlTest : public testing::Test {
 protected:
  void read_text(const std::string& text) const {
    write_file(path, text, Durability::kBuffered);
    read_toml_file(path, kFormat, [](const TomlReader& root) {
      std::ignore = root.get_integer("count", 1, 9, 1);
      std::ignore = root.parse_strings("prefixes", parse_prefix);
      for (const TomlReader& table : root.get_tables("peer")) {
        std::ignore = table.parse_string("endpoint", parse_endpoint);
      }
    });
  }

  TemporaryDirectory directory;
  Path path = directory.get_path() / "test.toml";
};

TEST_F(TomlTest, ErrorsNameFileLineAndCause) {
  std::string deep_key = "a";
  while (deep_key.size() < 1'000'000) deep_key += ".a";
  const std::pair<std::string, std::string> test_cases[] = {
      {"count = ", "test.toml:2: Error while parsing"},
      {"count = 1\ncount = 2", "test.toml:3: "},
      {"count = 0", "test.toml:2: count: 0 must be between 1 and 9"},
      {"count = 10", "test.toml:2: count: 10 must be between 1 and 9"},
      {"count = '1'", "test.toml:2: count: expected an integer"},
      {"\ncuont = 1", "test.toml:3: \"cuont\": unknown key"},
      {"[other]", "test.toml:2: \"other\": unknown key"},
      {"prefixes = [\n'10.0.0.0/8',\n'10.0.0.1/8']", "test.toml:4: prefixes: "},
      {"prefixes = [1]", "test.toml:2: prefixes: expected a string"},
      {"\n[[peer]]", "test.toml:3: endpoint: the key is missing"},
      {"[[peer]]\nendpoint = 'x'", "test.toml:3: endpoint: "},
      {"[[peer]]\nendpoint = '[::1]:1'\nport = 1", "test.toml:4: \"port\": unknown key"},
      {deep_key + " = 1", "test.toml:2: a key has more than 256 parts"},
      {"prefixes = " + std::string(100'000, '['), "test.toml:2: "},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_INPUT_ERROR(read_text("format = 'test/1'\n" + test_case.first), test_case.second);
  }
}

TEST_F(TomlTest, RequiresTheFormat) {
  EXPECT_INPUT_ERROR(read_text(""), "test.toml:1: format: the key is missing");
  EXPECT_INPUT_ERROR(read_text("format = 'test/2'"), R"(expected "test/1", not "test/2")");
}

TEST_F(TomlTest, AcceptsAByteOrderMarkAndCarriageReturns) {
  EXPECT_NO_THROW(read_text("\uFEFFformat = 'test/1'\r\ncount = 9\r\n"));
}

TEST_F(TomlTest, AnyTextSurvivesWritingAndPathsMoveWithTheFile) {
  const std::string text = "a\"b'\\\n[table]\té";
  create_private_directory(directory.get_path() / "old");
  TomlWriter writer(directory.get_path() / "old/test.toml", kFormat);
  writer.add_string("text", text);
  writer.add_path("path", directory.get_path() / "old/data");
  writer.write_file(Durability::kBuffered);
  rename(directory.get_path() / "old", directory.get_path() / "new");

  read_toml_file(directory.get_path() / "new/test.toml", kFormat, [&](const TomlReader& root) {
    EXPECT_EQ(root.get_string("text"), text);
    EXPECT_EQ(root.get_path("path"), directory.get_path() / "new/data");
  });
}

}  // namespace
}  // namespace zanmere
