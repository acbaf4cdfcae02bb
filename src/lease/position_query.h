#pragma once

#include <deque>
#include <vector>

#include "alliance/state.h"
#include "base/error.h"
#include "base/search.h"
#include "base/time.h"

// How the leader learns the revision of a router that reaches only the witnesses.

namespace zanmere {

/// From this version, borders forward the offers of direct peers, and settlement waits for them.
constexpr ProtocolVersion kPeeringVersion = 5;

/// Keeps a query below `kMaxUnadmittedMessageSize`.
constexpr std::size_t kMaxQueriedRouterCount = 64;

/// Leader to witness, which passes it to the listed witness servers. A witness server passes it to
/// its listed clients.
struct PositionQuery {
  Since<kProtocolVersion4> since_version_4;
  /// Unpredictable, so that a relay cannot obtain the answers in advance.
  Digest challenge{};
  /// The signing keys of the routers that are to answer.
  std::vector<PublicKey> routers;
};

/// Answers `PositionQuery` on the reverse path: the router uses nothing older than `version`.
struct PositionReport {
  Since<kProtocolVersion4> since_version_4;
  Digest challenge{};
  PublicKey router{};
  /// Differs between the processes of one router.
  std::uint64_t process_id = 0;
  Version version;
  Digest digest{};
  Signature signature{};
  Since<kPeeringVersion> since_version_5;
  /// See `OfferDeadlines::get_max_settled_revision`.
  std::optional<Revision> max_settled_revision;
};

/// Returns `report` with the `router` and the `signature` of `key`.
[[nodiscard]] PositionReport sign_position(PositionReport report, const AllianceId& alliance,
                                           const SigningKey& key);
/// Throws `InputError` unless `report.router` has signed `report` for `alliance`.
void verify_position(const PositionReport& report, const AllianceId& alliance);

/// The queries that a node has recently sent or passed on, each with a `Context`.
template <typename Context>
class PendingPositionQueries {
 public:
  void insert_query(PositionQuery query, Context context, BootTime now) {
    if (query.routers.size() > kMaxQueriedRouterCount) {
      throw InputError("a position query lists {} routers, and the limit is {}",
                       query.routers.size(), kMaxQueriedRouterCount);
    }
    while (!entries_.empty() && entries_.front().time + kTimeout < now) entries_.pop_front();
    append_bounded(entries_, {std::move(query), context, now}, kMaxEntryCount);
  }

  /// Returns the contexts of the queries to which `report` is the first answer of its router.
  /// Throws `InputError` if there is such a query and the signature is invalid.
  std::vector<Context> match_report(const PositionReport& report, const AllianceId& alliance) {
    std::vector<Context> contexts;
    for (auto& [query, context, time] : entries_) {
      if (query.challenge != report.challenge ||
          std::ranges::count(query.routers, report.router) == 0)
        continue;
      if (contexts.empty()) verify_position(report, alliance);
      std::erase(query.routers, report.router);
      contexts.push_back(context);
    }
    return contexts;
  }

 private:
  static constexpr std::chrono::seconds kTimeout{3};
  static constexpr std::size_t kMaxEntryCount = 1'024;

  struct Entry {
    /// Lists only the routers that have not answered.
    PositionQuery query;
    Context context;
    BootTime time;
  };
  std::deque<Entry> entries_;
};

}  // namespace zanmere
