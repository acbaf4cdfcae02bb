#pragma once

#include <vector>

#include "alliance/certificate.h"
#include "control/transport.h"

namespace zanmere {

/// A peer that can send states.
struct StateSource {
  /// In the order of preference.
  enum class Kind : std::uint8_t { kReplica, kWitnessServer, kClient };

  ConnectionId connection;
  PublicKey key;
  Kind kind;
};

/// Answers `StateOffer`s. It requests a large update from one peer at a time, because concurrent
/// copies would share the node's link and all arrive late.
class OfferQueue {
 public:
  explicit OfferQueue(Transport& transport) : transport_(transport) {}

  /// `version` must be certified. The offer replaces one of the same key and kind.
  void insert_offer(const StateSource& source, Version version);
  /// Call it when an update has arrived on `connection`, or when that has closed.
  void remove_source(ConnectionId connection);
  /// `current` is the node's state. Returns the time of the next timeout.
  BootTime poll(const StateCertificate& current, BootTime now);

 private:
  struct Offer {
    StateSource source;
    Version version;
  };

  struct Transfer {
    Offer offer;
    BootTime start_time;
    BootTime progress_time;
    std::size_t received_size = 0;
  };

  /// Returns when an offer of `kind` is to be accepted, if no further input arrives.
  [[nodiscard]] BootTime get_request_time(StateSource::Kind kind) const;

  Transport& transport_;
  /// The unanswered offers, oldest first.
  std::vector<Offer> offers_;
  /// The requested updates that make progress.
  std::vector<Transfer> transfers_;
};

}  // namespace zanmere
