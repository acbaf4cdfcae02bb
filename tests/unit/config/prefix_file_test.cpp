#include "config/prefix_file.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kJsonExport = R"({
  "metadata": {"roas": 2, "talfiles": ["a"]},
  "roas": [{"asn": 64500, "prefix": "192.0.2.0/24", "source": [{"asn": 1, "validity": {}}]},
           {"asn": "AS4200000000", "prefix": "2001:DB8::/32", "maxLength": 48}],
  "bgpsec_keys": [{"asn": 1, "prefix": "10.0.0.0/8"}]})";

PrefixFile read_text(std::string_view text) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "export";
  write_file(path, text, Durability::kBuffered);
  return read_prefix_file(path);
}

std::vector<RouteOrigin> read_origins(std::string_view text) { return read_text(text).origins; }

TEST(PrefixFileTest, ReadsTheSameOriginsFromEveryFormat) {
  const std::vector<RouteOrigin> expected{{64'500, parse_prefix("192.0.2.0/24")},
                                          {4'200'000'000, parse_prefix("2001:db8::/32")}};
  EXPECT_EQ(read_origins(kJsonExport), expected);
  EXPECT_EQ(read_origins("\uFEFF\n" + std::string(kJsonExport)), expected);
  EXPECT_EQ(read_origins("URI,ASN,IP Prefix,Max Length\n"
                         "x,AS64500,192.0.2.0/24,24\nx,as4200000000,2001:db8::/32,48\n"),
            expected);
  EXPECT_EQ(read_origins("\"asn\";\"ip_prefix\"\n\"64500\";\"192.0.2.0/24\"\n"
                         "4200000000;2001:db8::/32"),
            expected);
  EXPECT_EQ(read_origins("ASN,Prefix,Max prefix length\n"
                         "AS64500,192.0.2.0/24,24\nAS4200000000,2001:db8::/32,48\n"),
            expected);
}

TEST(PrefixFileTest, ReadsTheSamePrefixesFromEveryList) {
  const std::vector<RouteOrigin> expected{{0, parse_prefix("192.0.2.0/24")},
                                          {0, parse_prefix("2001:db8::/32")}};
  for (const char* text : {
           "192.0.2.0/24\n2001:db8::/32",
           "\uFEFF# Our blocks\r\n\r\n  192.0.2.0/24\t# office\r\n2001:DB8::/32;;\r\n",
           "Prefixes of AS64500, 2024-01-31\rprefix\r\"192.0.2.0/24\", \"2001:db8::/32\"\r",
           R"({ "NN": [ { "prefix": "192.0.2.0\/24", "exact": true } ] }
         { "v6": [ { "prefix": "2001:db8::\/32", "exact": false, "less-equal": 48 } ] } )",
       }) {
    EXPECT_EQ(read_origins(text), expected) << text;
  }
}

TEST(PrefixFileTest, ReadsTheSameExpiryTimeFromEveryFormat) {
  const std::chrono::sys_seconds expected{std::chrono::seconds(1'700'000'000)};
  const std::string row = R"({"roas": [{"asn": 1, "prefix": "192.0.2.0/24", )";
  for (const std::string& text : std::vector<std::string>{
           "ASN,IP Prefix,Expires\nAS1,192.0.2.0/24,1700000000\n",
           "ASN,IP Prefix,Not After\nAS1,192.0.2.0/24,2023-11-14 22:13:20\n",
           row + R"("expires": 1700000000}]})",
           row + R"("source": [{"validity": {"notAfter": "2020-01-01T00:00:00Z"}},
                          {"validity": {"notAfter": "9999-12-31T23:59:59Z"},
                           "chainValidity": {"notAfter": "2023-11-14T22:13:20Z"}}]}]})",
       }) {
    EXPECT_EQ(read_origins(text).at(0).expiry_time, expected) << text;
  }
  for (const std::string metadata :
       {R"("generated": 1699913600)", R"("generated": 1699999000, "valid": 1700000000)",
        R"("buildtime": "2023-11-13T22:13:20Z")", R"("buildtime": "2023-11-13 22:13:20Z")",
        R"("generatedTime": "2023-11-14T00:13:20+02:00")"}) {
    EXPECT_EQ(read_text(R"({"roas": [], "metadata": {)" + metadata + "}}").expiry_time, expected)
        << metadata;
  }
}

TEST(PrefixFileTest, RefusesEveryTruncationOfJson) {
  for (std::size_t size = 0; size < kJsonExport.size(); ++size) {
    EXPECT_THROW(read_origins(kJsonExport.substr(0, size)), InputError) << "size=" << size;
  }
}

TEST(PrefixFileTest, ReportsFileLineAndCause) {
  const std::string header = "ASN,IP Prefix,Max Length\n";
  const std::string start = "{\"roas\": [\n";
  const std::pair<std::string, std::string> texts_and_errors[] = {
      // The start of 192.0.0.0/24 is a valid, much larger prefix.
      {header + "AS1,192.0.0.0/2", ":2: the file is truncated"},
      {header + "AS4294967296,192.0.2.0/24,24\n", ":2: \"AS4294967296\" is not an AS number"},
      {start + R"({"asn": -1, "prefix": "192.0.2.0/24"}]})", ":2: \"-1\" is not an AS number"},
      {start + R"({"asn": 1, "prefix": "192.0.2.1/24"})" + "\n]}", ":2: prefix 192.0.2.1/24 has"},
      {start + R"({"asn": 1}]})", ":2: an element of \"roas\" lacks"},
      {start + "null]}", ":2: an element of \"roas\" lacks"},
      {R"({"vrps": [{"asn": 1, "prefix": "192.0.2.0/24"}]})", ":1: expected an array \"roas\""},
      {start + "]}\n" + start + "]}", ":4: an RPKI export must be the only"},
      {"ASN,Prefix,Expires\n1,192.0.2.0/24,01/02/2024\n", ":2: \"01/02/2024\" is not a time"},
      // Neither another table nor a mistyped first row may pass as a list with a title.
      {"Origin,Prefix\nAS1,192.0.2.0/24\n", ":2: \"AS1\" is not a prefix"},
      {"192.0.2.0\n10.0.0.0/8\n", ":1: \"192.0.2.0\" is not a prefix"},
      {"10.0.0.0/8\nend\n", ":2: \"end\" is not a prefix"},
      {"```json\n" + start + "]}\n```\n", ":2: remove the text that precedes"},
      {start + "{]}", ":2: invalid JSON"},
      {R"({"x": )" + std::string(1000, '['), ":1: nesting exceeds"},
  };
  for (const auto& test_case : texts_and_errors) {
    EXPECT_THAT([&] { read_origins(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr("export" + test_case.second)));
  }
}

}  // namespace
}  // namespace zanmere
