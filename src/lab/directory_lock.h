#pragma once

#include "lab/manifest.h"
#include "platform/file_descriptor.h"

namespace zanmere {

enum class LockWait : std::uint8_t {
  kBlock,
  kRefuse,  ///< Throws `InputError` if another command has the lock.
};

/// Takes an exclusive lock on `directory`, which lasts until the result is destroyed.
[[nodiscard]] FileDescriptor lock_directory(const Path& directory,
                                            LockWait wait = LockWait::kBlock);

/// Takes the lock under which commands change the manifest or start and stop processes, and
/// refreshes `lab.manifest`.
[[nodiscard]] FileDescriptor lock_lab(Lab& lab);

}  // namespace zanmere
