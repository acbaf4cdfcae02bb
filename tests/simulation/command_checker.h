#pragma once

#include <map>

#include "simulation/federation.h"

namespace zanmere::simulation {

/// Checks that a request is reported as complete only once it is in force: every router with a
/// lease has its effect, and nothing happens to its addresses any more until another request names
/// them.
class CommandChecker {
 public:
  explicit CommandChecker(Federation& federation) : federation_(federation) {}

  /// `key` identifies the request, which is about to be sent.
  void begin_request(const std::string& key, const Alliance& alliance, const Change& change);
  /// Takes the request's final status.
  void end_request(const std::string& key, ChangeStatus status);
  /// Checks that no completed request has had a late effect on the protection of its addresses.
  void check_finality() const;

 private:
  struct Request {
    const Alliance* alliance;
    Change change;
    RangeSet ranges;
    /// The part of `ranges` that no concurrent request has named.
    RangeSet exclusive_ranges;
  };

  void check_effect(const std::string& key, const Request& request) const;
  void check_rights(const std::string& key, const Request& request) const;
  /// Returns the states by which routers of the federation forward now, each with its router's
  /// side.
  [[nodiscard]] std::vector<std::pair<const RouterHost*, const RouterSide*>> list_leased_sides()
      const;
  [[nodiscard]] const AllianceState& get_root() const {
    return federation_.alliances[0].get_state();
  }

  Federation& federation_;
  std::map<std::string, Request> open_requests_;
  /// The addresses of completed requests, and those of them that are protected, in each stage.
  RangeSet final_ranges_;
  std::array<RangeSet, 3> final_protection_;
};

}  // namespace zanmere::simulation
