#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace zanmere {

/// Returns `result`. If it is negative, throws `std::system_error` with `errno` and `context`.
inline int check_system_call(int result, const char* context) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), context);
  return result;
}

/// Owns a file descriptor. A negative value stands for none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) noexcept : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) close(value_);
  }

  [[nodiscard]] int get() const noexcept { return value_; }

 private:
  int value_ = -1;
};

}  // namespace zanmere
