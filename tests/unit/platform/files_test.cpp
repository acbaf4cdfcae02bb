#include "platform/files.h"

#include <sys/stat.h>

#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using std::filesystem::directory_iterator;
using std::filesystem::perms;

class FilesTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  Path path = directory.get_path() / "file";
};

TEST_F(FilesTest, WriteReplacesContentsAndMode) {
  write_file(path, "public");
  EXPECT_EQ(status(path).permissions(), perms(0644));

  const std::string contents(100'000, '\0');
  write_file(path, contents, Durability::kBuffered, FileAccess::kPrivate);

  EXPECT_EQ(read_file(path), contents);
  EXPECT_EQ(status(path).permissions(), perms(0600));
}

TEST_F(FilesTest, FailedCreationKeepsTheOldFileAndLeavesNoOther) {
  write_file(path, "old");

  EXPECT_THROW(create_file(path, "new", Durability::kDurable, FileAccess::kPublic),
               std::system_error);

  EXPECT_EQ(read_file(path), "old");
  EXPECT_EQ(std::distance(directory_iterator(directory.get_path()), {}), 1);
}

TEST_F(FilesTest, WriteReplacesNeitherASymbolicLinkNorAPipe) {
  const Path link = directory.get_path() / "link";
  const Path pipe = directory.get_path() / "pipe";
  write_file(path, "old");
  create_symlink(path, link);
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);

  write_file(link, "new");

  EXPECT_EQ(read_file(path), "new");
  EXPECT_THROW(write_file(pipe, "new"), std::system_error);
}

TEST_F(FilesTest, ReadNamesThePathAndTheCause) {
  EXPECT_INPUT_ERROR(read_file(path), path.string() + ": No such file");
  EXPECT_INPUT_ERROR(read_file(directory.get_path()), "Is a directory");
  write_file(path, "12345");
  EXPECT_EQ(read_file(path, 5), "12345");
  EXPECT_INPUT_ERROR(read_file(path, 4), "exceeds the limit of 4 bytes");
}

}  // namespace
}  // namespace zanmere
