#pragma once

#include <rte_flow.h>

#include <map>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/queue_secrets.h"

namespace zanmere {

/// The rules by which one device selects the receive queue of a tagged datagram. The workers
/// correct the choice of a device that takes no rules, so the rules affect only the speed.
///
/// Queue `class_index * worker_count + worker_index` belongs to that `QueueClass` and worker.
class FlowRules {
 public:
  FlowRules(std::uint16_t port_id, std::string device_name, const Endpoint& outside,
            std::size_t worker_count)
      : port_id_(port_id),
        device_name_(std::move(device_name)),
        outside_(outside),
        worker_count_(worker_count) {}

  /// Selects the worker by the UDP source port, which a DPDK peer derives from the receiving
  /// worker.
  void install_source_port_rules() const;

  /// Returns whether the device accepts the kind of rule that `install_secret_rules` needs.
  [[nodiscard]] bool can_match_secrets() const;
  /// Replaces all rules by those that select the worker and the class of each datagram with one of
  /// `secrets`. The rules of a secret that stays valid stay in place. If the device has rule
  /// priorities, the remaining datagrams go to `QueueClass::kStranger`. Returns false, now and in
  /// every later call, if the device refuses a rule. The source port rules then apply again.
  bool install_secret_rules(QueueSecrets secrets);

 private:
  [[nodiscard]] bool add_secret(std::uint16_t secret);

  std::uint16_t port_id_;
  std::string device_name_;
  Endpoint outside_;
  std::size_t worker_count_;
  std::map<std::uint16_t, std::vector<rte_flow*>> rules_by_secret_;
  bool has_failed_ = false;
};

}  // namespace zanmere
