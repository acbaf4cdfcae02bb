#pragma once

#include <future>

#include "platform/files.h"
#include "tag/receiver_nonce.h"

namespace zanmere {

/// Shows a router's nonce to the tools on its host that tag packets as a peer, such as
/// `lab load --flood`. They get no acknowledgement, because that goes to the real peer. No router
/// reads the file. The nonce is no metric, because a host that is not on the path must not learn
/// it.
class NonceFile {
 public:
  explicit NonceFile(const Path& data_directory) : path_(data_directory / "nonce") {}

  /// Does not wait for the disk, and ignores a failure.
  void store_nonce(ReceiverNonce nonce);
  /// Returns `kNoNonce` if the file is missing or damaged.
  [[nodiscard]] ReceiverNonce read_nonce() const;

 private:
  Path path_;
  ReceiverNonce stored_nonce_ = kNoNonce;
  std::future<void> write_result_;
};

}  // namespace zanmere
