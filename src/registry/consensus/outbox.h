#pragma once

#include <deque>

#include "registry/consensus/buffered_log.h"
#include "registry/consensus/consensus.h"
#include "registry/consensus/election_timing.h"

namespace zanmere::consensus {

/// Sends a replica's messages. A vote or an acknowledgement is a promise about the replica's disk,
/// so it waits for the write that makes it true.
class Outbox {
 public:
  Outbox(BufferedLog& log, const ElectionTiming& timing, ConsensusHost& host)
      : log_(log), timing_(timing), host_(host) {}

  /// For a message that promises nothing about the disk.
  void send_immediately(std::size_t slot, PeerMessage message);
  /// Sends `message` as soon as the part of the log on which it depends is durable.
  void send_when_durable(std::size_t slot, PeerMessage message);
  /// Sends the messages whose writes have completed.
  void release_messages();

  /// Returns the best log position that a peer can have learnt from this replica, and that this
  /// replica still has.
  [[nodiscard]] LogPosition get_disclosed_position() const;

 private:
  struct DeferredMessage {
    std::uint64_t required_write = 0;
    std::size_t slot = 0;
    PeerMessage message;
  };

  [[nodiscard]] bool is_independent_of_writes(const PeerMessage& message) const;

  BufferedLog& log_;
  const ElectionTiming& timing_;
  ConsensusHost& host_;
  std::deque<DeferredMessage> deferred_messages_;
  /// The end of the log when this replica last sent entries as a leader.
  LogPosition replicated_position_;
  BootTime last_reply_time_;
};

}  // namespace zanmere::consensus
