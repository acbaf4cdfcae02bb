#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace zanmere {

/// A new directory that is deleted, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "zanmere-test-XXXXXX";
    check_invariant(mkdtemp(name.data()) != nullptr, "mkdtemp succeeds");
    path_ = std::filesystem::canonical(name);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace zanmere
