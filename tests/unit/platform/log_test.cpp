#include "platform/log.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "platform/file_descriptor.h"

namespace zanmere {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;

/// Replaces standard error with a pipe.
class LogTest : public testing::Test {
 protected:
  LogTest() {
    std::array<int, 2> ends{};
    check_system_call(pipe(ends.data()), "pipe");
    reader = FileDescriptor(ends[0]);
    dup2(FileDescriptor(ends[1]).get(), STDERR_FILENO);
  }
  ~LogTest() override { dup2(original.get(), STDERR_FILENO); }

  [[nodiscard]] std::string read_output() const {
    std::string text(fcntl(reader.get(), F_GETPIPE_SZ), '\0');
    text.resize(check_system_call(read(reader.get(), text.data(), text.size()), "read"));
    return text;
  }

  FileDescriptor original{dup(STDERR_FILENO)};
  FileDescriptor reader;
};

TEST_F(LogTest, DropsAndCountsLinesWhileReaderIsStalled) {
  for (int count = 0; count < 2000; ++count) log_info(std::string(100'000, 'x'));
  EXPECT_THAT(read_output(), EndsWith("x\n"));
  log_info("resumed");
  EXPECT_THAT(read_output(), ContainsRegex("dropped [0-9]+ log lines.*info: resumed"));
}

}  // namespace
}  // namespace zanmere
