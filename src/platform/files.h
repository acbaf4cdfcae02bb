#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "platform/file_descriptor.h"

namespace zanmere {

using Path = std::filesystem::path;

constexpr std::uintmax_t kMaxFileSize = std::uintmax_t{1} << 30;

enum class Durability : std::uint8_t {
  kDurable,   ///< The file survives a power loss once the call returns.
  kBuffered,  ///< No fsync: for caches, and for many files that one `sync_file_system` follows.
};

enum class FileAccess : std::uint8_t {
  kPublic,   ///< Mode 0644.
  kPrivate,  ///< Mode 0600, from the moment of creation.
};

/// Returns the contents of a file or pipe. Throws `InputError`, naming `path`, if it cannot be read
/// or has more than `max_size` bytes.
[[nodiscard]] std::string read_file(const Path& path, std::uintmax_t max_size = kMaxFileSize);

/// Like `read_file`, but removes a leading UTF-8 byte order mark.
[[nodiscard]] std::string read_text_file(const Path& path);

/// Creates or replaces `path` atomically: a reader sees the old or the new contents. The directory
/// must exist. Throws `std::system_error`, naming `path`.
void write_file(const Path& path, std::string_view contents,
                Durability durability = Durability::kDurable,
                FileAccess access = FileAccess::kPublic);

using FileAppender = std::function<void(std::string_view part)>;
using ContentWriter = std::function<void(const FileAppender& append)>;

/// Like `write_file`, for contents that need not fit into memory. If `write_contents` throws,
/// `path` stays as it was.
void write_file_in_parts(const Path& path, const ContentWriter& write_contents,
                         Durability durability, FileAccess access);

/// Like `write_file`, but fails if `path` exists.
void create_file(const Path& path, std::string_view contents, Durability durability,
                 FileAccess access);

/// Protects unrelated files from a mistyped output path. If `path` is a file with contents, throws
/// `InputError` unless `is_expected_kind` returns true for it without throwing `InputError` itself.
/// `kind` is for the message, such as "a backup of alliance north".
void require_replaceable(const Path& path, std::string_view kind,
                         const std::function<bool()>& is_expected_kind);

enum class LockWait : std::uint8_t {
  kBlock,
  kRefuse,  ///< Throws `InputError` if another process has the lock.
};

/// Takes an exclusive lock on `directory`, which lasts until the result is destroyed.
[[nodiscard]] FileDescriptor lock_directory(const Path& directory,
                                            LockWait wait = LockWait::kBlock);

/// Creates `path` with mode 0700, and its missing parents, unless it exists.
/// Throws `std::system_error`.
void create_private_directory(const Path& path, Durability durability = Durability::kDurable);

/// Makes every earlier write to the file system of `path` durable. Throws `std::system_error`.
void sync_file_system(const Path& path);

/// Raises the process's soft limit on open files to its hard limit.
void raise_open_file_limit() noexcept;

}  // namespace zanmere
