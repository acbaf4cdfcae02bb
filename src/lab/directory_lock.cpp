#include "lab/directory_lock.h"

namespace zanmere {

FileDescriptor lock_lab(Lab& lab) {
  FileDescriptor lock = lock_directory(lab.directory);
  lab = read_lab(lab.directory);
  return lock;
}

}  // namespace zanmere
