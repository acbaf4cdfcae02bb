#include "lab/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"

namespace zanmere {

FileDescriptor lock_directory(const Path& directory, LockWait wait) {
  FileDescriptor lock(check_system_call(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                                        directory.c_str()));
  const int result = flock(lock.get(), wait == LockWait::kBlock ? LOCK_EX : LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) {
    throw InputError("another command is using {}", directory.string());
  }
  check_system_call(result, "flock");
  return lock;
}

FileDescriptor lock_lab(Lab& lab) {
  FileDescriptor lock = lock_directory(lab.directory);
  lab = read_lab(lab.directory);
  return lock;
}

}  // namespace zanmere
