#include "config/rpki_export.h"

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

std::vector<RouteOrigin> read_text(std::string_view text) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "export";
  write_file(path, text, Durability::kBuffered);
  return read_rpki_export(path);
}

TEST(RpkiExportTest, ReadsTheSameOriginsFromEveryFormat) {
  const std::vector<RouteOrigin> expected{{64'500, parse_prefix("192.0.2.0/24")},
                                          {4'200'000'000, parse_prefix("2001:db8::/32")}};
  EXPECT_EQ(read_text(kJsonExport), expected);
  EXPECT_EQ(read_text("\uFEFF\n" + std::string(kJsonExport)), expected);
  EXPECT_EQ(read_text("URI,ASN,IP Prefix,Max Length\n"
                      "x,AS64500,192.0.2.0/24,24\nx,as4200000000,2001:db8::/32,48\n"),
            expected);
  EXPECT_EQ(read_text("\"asn\";\"ip_prefix\"\n\"64500\";\"192.0.2.0/24\"\n"
                      "4200000000;2001:db8::/32"),
            expected);
}

TEST(RpkiExportTest, RefusesEveryTruncationOfJson) {
  for (std::size_t size = 0; size < kJsonExport.size(); ++size) {
    EXPECT_THROW(read_text(kJsonExport.substr(0, size)), InputError) << "size=" << size;
  }
}

TEST(RpkiExportTest, ReportsFileLineAndCause) {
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
      {R"({"vrps": []})", ":1: expected an array \"roas\""},
      {R"({"x": )" + std::string(1000, '['), ":1: nesting exceeds"},
  };
  for (const auto& test_case : texts_and_errors) {
    EXPECT_THAT([&] { read_text(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr("export" + test_case.second)));
  }
}

}  // namespace
}  // namespace zanmere
