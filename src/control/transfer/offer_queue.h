#pragma once

#include <vector>

#include "control/messages.h"
#include "control/transfer/chunk_download.h"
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

/// Answers `StateOffer`s. It fetches one large update at a time, because concurrent copies would
/// share the node's link and all arrive late.
///
/// The chunks of an update come from the peer that has offered it. If they take longer than
/// `kSingleSourceTime`, the other servers share the remaining ones. On a long path with random
/// loss, each connection then adds its own congestion window.
class OfferQueue {
 public:
  /// An update whose chunks have all arrived. It is not verified yet.
  struct Download {
    /// That of the peer that has offered it.
    ConnectionId connection;
    ChunkDownload chunks;
  };

  explicit OfferQueue(Transport& transport) : transport_(transport) {}

  /// The offer must be certified. It replaces one of the same key and kind. Throws `InputError`.
  void insert_offer(const StateSource& source, const StateOffer& offer, BootTime now);
  /// Throws `InputError` for a wrong chunk, or if the peer refuses the update that it has offered.
  void handle_chunk(ConnectionId connection, const ChunkReply& reply, BootTime now);
  /// Call it when a `StateUpdate` has arrived on `connection`.
  void finish_offer(ConnectionId connection);
  /// Call it when `connection` has closed.
  void remove_source(ConnectionId connection);
  /// Call it before `poll`. The caller tries to adopt the update, and then acknowledges its offers.
  [[nodiscard]] std::optional<Download> take_complete_download();
  void acknowledge_offers(const Digest& update_id, const StateCertificate& current);
  /// `current` is the node's state, and `servers` are its connections to replicas and witness
  /// servers. Returns the time of the next timeout.
  BootTime poll(const StateCertificate& current, std::span<const StateSource> servers,
                BootTime now);
  [[nodiscard]] bool is_idle() const { return offers_.empty() && transfers_.empty(); }

 private:
  struct Offer {
    StateSource source;
    StateOffer message;
    /// Present if `message` has a manifest.
    std::optional<Digest> update_id;
    BootTime arrival_time;

    /// Returns false if `current` is as new as the offer, or is not the base of its chunks.
    [[nodiscard]] bool is_applicable(const StateCertificate& current) const;
    /// A transfer delays no offer that outranks its own.
    [[nodiscard]] bool outranks(const Offer& other) const;
  };

  struct Transfer {
    Offer offer;
    BootTime start_time;
    BootTime progress_time;
    /// Absent if the update arrives as one message, of which `received_size` bytes have arrived.
    std::optional<ChunkDownload> download;
    std::size_t received_size = 0;
  };

  [[nodiscard]] Transfer* find_download(const Digest& update_id);
  void answer_inapplicable_offers(const StateCertificate& current);
  void remove_ended_transfers(const StateCertificate& current, BootTime now);
  /// Returns false if the offer's source may yet contribute to a present download.
  [[nodiscard]] bool needs_own_transfer(const Offer& offer) const;
  /// Returns when `offer` is to be accepted, if no further input arrives.
  [[nodiscard]] BootTime get_request_time(const Offer& offer,
                                          std::span<const StateSource> servers) const;
  BootTime start_transfer(const StateCertificate& current, std::span<const StateSource> servers,
                          BootTime now);
  void add_sources(Transfer& transfer, std::span<const StateSource> servers);
  void send_request(const Offer& offer, const StateCertificate& current);
  void send_acknowledgement(const Offer& offer, const StateCertificate& current);

  Transport& transport_;
  /// The unanswered offers, oldest first.
  std::vector<Offer> offers_;
  /// At most two, oldest first.
  std::vector<Transfer> transfers_;
};

}  // namespace zanmere
