#include "config/members_file.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "base/error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<MemberRecord> read_text(const std::string& text) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "members.csv";
  write_file(path, text, Durability::kBuffered);
  return read_members_file(path);
}

TEST(MembersFileTest, GroupsRowsByMemberWithSortedDistinctPrefixes) {
  const std::vector<MemberRecord> expected{
      {"/t0/r1", "b", {parse_prefix("10.0.0.0/8"), parse_prefix("2001:db8::/32")}, 2},
      {"/", "a", {parse_prefix("10.1.0.0/16")}, 3}};
  EXPECT_EQ(read_text("alliance,member,prefix\n/t0/r1,b,2001:DB8::/32\n/,a,10.1.0.0/16\n"
                      "t0/r1/,b,10.0.0.0/8\n/t0/r1,b,2001:db8::/32\n"),
            expected);
}

TEST(MembersFileTest, ReadsFilesAsSpreadsheetsAndPeopleSaveThem) {
  const std::pair<std::string, std::size_t> texts_and_lines[] = {
      {"alliance,member,prefix\n/t,a,10.0.0.0/8", 2},
      {"\uFEFF\"alliance\",member,prefix\r\n/t,a,10.0.0.0/8\r\n", 2},
      {"alliance,member,prefix\r/t,a,10.0.0.0/8\r", 2},
      {"sep=;\nAlliance;MEMBER;Prefix;note\n/t;a;10.0.0.0/8;x,y\n", 3},
      {"prefix\tnote\tmember\talliance\n10.0.0.0/8\t\ta\t/t\n", 2},
      {" alliance | member | prefix \n /t | \" a \" | 10.0.0.0/8 \n", 2},
      {"Our \"members\",,\n,,\nalliance,member,prefix\n\n,,\n \n/t,a,10.0.0.0/8,,\n,,\n", 7},
      {"alliance,member,prefix\n# 19\" rack\nalliance,member,prefix\n/t,a,10.0.0.0/8\n", 4},
      {"alliance,note,member,prefix\n/t,\"one\n\n# two, \"\"three\"\"\",a,10.0.0.0/8\n", 2},
      {"ticket,alliance,member,prefix\n#1,/t,a,10.0.0.0/8\n", 2},
      {"alliance,member,prefix,note\n/t,a,10.0.0.0/8\n", 2},
  };
  for (const auto& [text, line] : texts_and_lines) {
    const std::vector<MemberRecord> expected{{"/t", "a", {parse_prefix("10.0.0.0/8")}, line}};
    EXPECT_EQ(read_text(text), expected) << text;
  }
}

TEST(MembersFileTest, ReportsFileLineAndCause) {
  const std::string header = "alliance,member,prefix\n";
  const std::string table = header + "/t,a,10.0.0.0/8\n";
  const std::pair<std::string, std::string> texts_and_errors[] = {
      {"", ":1: the file is empty"},
      {header, ":1: the table has a header but no rows"},
      {"alliance,name,prefix\n/t,a,10.0.0.0/8\n", ":1: expected a header"},
      {"alliance,member,prefix,Prefix\n", ":1: the header has more than one column \"prefix\""},
      {"\xFF\xFEm\0e\0"s, ":1: the file is not UTF-8 text"},
      {table + "/t,b,10.0.0.1/8\n", ":3: prefix 10.0.0.1/8 has host bits set"},
      {table + "\n/t,,11.0.0.0/8\n", ":4: column \"member\" has no value"},
      {table + "/t,b\n", ":3: column \"prefix\" has no value"},
      {table + "/t,b", ":3: the file is truncated"},
      {table + "/t,b,11.0.0.0/8,12.0.0.0/8\n", ":3: \"12.0.0.0/8\" is in column 4"},
      {table + "/t,\"b,11.0.0.0/8\n/t,c,12.0.0.0/8\n", ":3: a quotation mark"},
      {table + "/t,b c,11.0.0.0/8\n", ":3: "},
      {table + "/t/../u,b,11.0.0.0/8\n", ":3: "},
      {table + "/u,a,11.0.0.0/8\n", ":3: member a is in alliance /u here, but in /t on line 2"},
      {table + "/t,A,11.0.0.0/8\n", ":3: A differs only in letter case from a on line 2"},
      {table + "/T,b,11.0.0.0/8\n", ":3: /T differs only in letter case from /t on line 2"},
      {table + "/u,b,10.0.0.0/8\n", ":3: prefix 10.0.0.0/8 of b already belongs to a on line 2"},
      {table + std::string(2 << 20, ','), ":3: the line exceeds"},
  };
  for (const auto& test_case : texts_and_errors) {
    EXPECT_THAT([&] { read_text(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr("members.csv" + test_case.second)));
  }
}

RC_GTEST_PROP(MembersFileTest, NoQuotedNoteHidesTheNextRow, ()) {
  std::string text = "alliance,member,prefix,note\n/t,a,10.0.0.0/8,\"";
  for (const char byte : *rc::gen::container<std::string>(rc::gen::elementOf("\",;#\r\n\t a"s))) {
    text.append(byte == '"' ? 2 : 1, byte);
  }
  RC_ASSERT(read_text(text + "\"\n/t,b,11.0.0.0/8,\n").size() == 2U);
}

}  // namespace
}  // namespace zanmere
