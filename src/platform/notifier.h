#pragma once

#include <sys/eventfd.h>

#include "platform/file_descriptor.h"

namespace zanmere {

/// A descriptor that any thread can make readable, to wake a thread that polls it.
class Notifier {
 public:
  [[nodiscard]] int get_descriptor() const noexcept { return descriptor_.get(); }
  void notify() const noexcept { eventfd_write(descriptor_.get(), 1); }
  void reset() const noexcept {
    eventfd_t count = 0;
    eventfd_read(descriptor_.get(), &count);
  }

 private:
  FileDescriptor descriptor_{check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
};

}  // namespace zanmere
