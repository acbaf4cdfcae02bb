#include "router/nonce_file.h"

#include <fmt/format.h>

#include <fstream>

namespace zanmere {

void NonceFile::store_nonce(ReceiverNonce nonce) {
  if (nonce == stored_nonce_ ||
      (write_result_.valid() && write_result_.wait_for(Duration()) != std::future_status::ready))
    return;
  stored_nonce_ = nonce;
  write_result_ = std::async(std::launch::async, write_file, path_, fmt::format("{}\n", nonce),
                             Durability::kBuffered, FileAccess::kPrivate);
}

ReceiverNonce NonceFile::read_nonce() const {
  ReceiverNonce nonce = kNoNonce;
  std::ifstream(path_) >> nonce;
  return nonce;
}

}  // namespace zanmere
