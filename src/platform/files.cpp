#include "platform/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>
#include <system_error>
#include <vector>

#include "base/error.h"

namespace zanmere {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

void check_write(bool has_succeeded, const Path& path) {
  if (has_succeeded) return;
  const int error = errno;
  throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

File open_for_reading(const Path& path) { return {std::fopen(path.c_str(), "re"), std::fclose}; }

void sync_directory(const Path& path) {
  const File directory = open_for_reading(path);
  check_write(directory && fsync(fileno(directory.get())) == 0, path);
}

void write_and_rename(const Path& path, const ContentWriter& write_contents, Durability durability,
                      FileAccess access, unsigned rename_flags) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  check_write(descriptor >= 0, path);
  const File file(fdopen(descriptor, "w"), std::fclose);
  try {
    write_contents([&](std::string_view part) {
      check_write(std::fwrite(part.data(), 1, part.size(), file.get()) == part.size(), path);
    });
    check_write(std::fflush(file.get()) == 0, path);
    if (access == FileAccess::kPublic) check_write(fchmod(descriptor, 0644) == 0, path);
    if (durability == Durability::kDurable) check_write(fsync(descriptor) == 0, path);
    check_write(
        renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), rename_flags) == 0,
        path);
  } catch (const std::exception&) {
    unlink(temporary_path.c_str());
    throw;
  }
  if (durability == Durability::kDurable) sync_directory(absolute(path).parent_path());
}

}  // namespace

std::string read_file(const Path& path, std::uintmax_t max_size) {
  const File file = open_for_reading(path);
  if (!file) throw InputError("{}: {}", path.string(), std::strerror(errno));
  std::string contents;
  // A pipe has no size. Growing the string would copy a large file several times.
  std::error_code size_error;
  if (const std::uintmax_t size = file_size(path, size_error); !size_error && size <= max_size)
    contents.reserve(size);
  std::array<char, BUFSIZ> buffer;
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    if (contents.size() + size > max_size) {
      throw InputError("{}: the file exceeds the limit of {} bytes", path.string(), max_size);
    }
    contents.append(buffer.data(), size);
  }
  if (std::ferror(file.get()) != 0) throw InputError("{}: {}", path.string(), std::strerror(errno));
  return contents;
}

std::string read_text_file(const Path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text = read_file(path);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

void write_file(const Path& path, std::string_view contents, Durability durability,
                FileAccess access) {
  write_file_in_parts(
      path, [&](const FileAppender& append) { append(contents); }, durability, access);
}

void write_file_in_parts(const Path& path, const ContentWriter& write_contents,
                         Durability durability, FileAccess access) {
  // Renaming would replace a device or pipe, such as /dev/stdout, instead of writing to it.
  if (is_other(path)) {
    throw std::system_error(std::make_error_code(std::errc::not_supported),
                            path.string() + " is not a regular file");
  }
  write_and_rename(is_symlink(path) ? weakly_canonical(path) : path, write_contents, durability,
                   access, 0);
}

void create_file(const Path& path, std::string_view contents, Durability durability,
                 FileAccess access) {
  write_and_rename(
      path, [&](const FileAppender& append) { append(contents); }, durability, access,
      RENAME_NOREPLACE);
}

void require_replaceable(const Path& path, std::string_view kind,
                         const std::function<bool()>& is_expected_kind) {
  if (!is_regular_file(path) || is_empty(path)) return;
  const auto is_replaceable = [&] {
    try {
      return is_expected_kind();
    } catch (const InputError&) {
      return false;
    }
  };
  if (!is_replaceable())
    throw InputError("{} exists and is not {}, so it is not replaced", path.string(), kind);
}

FileDescriptor lock_directory(const Path& directory, LockWait wait) {
  FileDescriptor lock(check_system_call(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                        directory.c_str()));
  const int result = flock(lock.get(), wait == LockWait::kBlock ? LOCK_EX : LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) {
    throw InputError("another process is using the directory {}", directory.string());
  }
  check_system_call(result, "flock");
  return lock;
}

void create_private_directory(const Path& path, Durability durability) {
  std::vector<Path> new_directories;
  for (Path directory = absolute(path); !exists(directory); directory = directory.parent_path()) {
    new_directories.push_back(directory);
  }
  if (!create_directories(path)) return;
  permissions(path, std::filesystem::perms::owner_all);
  if (durability == Durability::kBuffered) return;
  for (const Path& directory : new_directories) sync_directory(directory.parent_path());
}

void sync_file_system(const Path& path) {
  const File file = open_for_reading(path);
  check_write(file && syncfs(fileno(file.get())) == 0, path);
}

void raise_open_file_limit() noexcept {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace zanmere
