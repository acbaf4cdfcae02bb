#include "simulation/faults.h"

namespace zanmere::simulation {
namespace {

std::string format_names(const std::vector<Host*>& hosts) {
  std::string text;
  for (const Host* host : hosts) text += " " + host->name;
  return text;
}

}  // namespace

void FaultInjector::inject_random_fault() {
  Alliance& alliance = scheduler_.draw_element(federation_.alliances);
  ReplicaHost& replica = *scheduler_.draw_element(alliance.replicas);
  const Hosts hosts = draw_hosts(alliance);
  const std::function<void()> faults[] = {
      [&] { crash_hosts(hosts); },
      [&] { pause_hosts(hosts); },
      [&] { partition_hosts(hosts, federation_.network.get_hosts()); },
      [&] {
        partition_hosts(hosts, {alliance.replicas.begin(), alliance.replicas.end()});
      },
      [&] { step_clock(draw_colocated_nodes(alliance, *hosts.front())); },
      [&] { fill_disk(replica); },
      [&] { replica.backup = replica.store.log; },
      [&] { replace_disk(alliance, replica, replica.backup); },
      [&] { replace_disk(alliance, replica, {}); },
  };
  scheduler_.draw_element(faults)();
}

FaultInjector::Hosts FaultInjector::draw_hosts(const Alliance& alliance) {
  Hosts hosts(alliance.replicas.begin(), alliance.replicas.end());
  if (scheduler_.draw_boolean(15)) return hosts;
  for (RouterHost& router : federation_.routers) {
    if (std::ranges::count(router.get_sides(), &alliance, &RouterSide::alliance) > 0)
      hosts.push_back(&router);
  }
  const Host* chosen_host = scheduler_.draw_element(hosts);
  const unsigned percent = scheduler_.draw_boolean(60) ? 0 : 40;
  std::erase_if(hosts, [&](const Host* host) {
    return host != chosen_host && !scheduler_.draw_boolean(percent);
  });
  return hosts;
}

void FaultInjector::schedule_repair(std::function<void()> repair) {
  const Duration max_duration = scheduler_.draw_boolean(50) ? 2s : kMaxFaultDuration;
  scheduler_.call_after(scheduler_.draw_duration(0s, max_duration), std::move(repair));
}

void FaultInjector::crash_hosts(const Hosts& hosts) {
  for (Host* host : hosts) {
    scheduler_.count_event("crashes");
    host->stop_process();
    schedule_repair([host] { host->start_process(); });
  }
}

void FaultInjector::pause_hosts(const Hosts& hosts) {
  for (Host* host : hosts) {
    scheduler_.count_event("pauses");
    host->set_paused(true);
    schedule_repair([host] { host->set_paused(false); });
  }
}

void FaultInjector::partition_hosts(const Hosts& hosts, const Hosts& other_hosts) {
  constexpr std::array<std::string_view, 3> kDirections{"to", "from", "to and from"};
  const std::string_view direction = scheduler_.draw_element(kDirections);
  auto& cut_links = federation_.network.cut_links;
  std::vector<Network::Links::iterator> links;
  for (const Host* other_host : other_hosts) {
    if (std::ranges::count(hosts, other_host) > 0) continue;
    for (const Host* host : hosts) {
      if (direction != "from") links.push_back(cut_links.emplace(host, other_host));
      if (direction != "to") links.push_back(cut_links.emplace(other_host, host));
    }
  }
  const std::string description =
      fmt::format("partition of{} {}{}", format_names(hosts), direction,
                  other_hosts.size() > kReplicaCount ? " all others" : format_names(other_hosts));
  scheduler_.count_event("partitions");
  scheduler_.trace_event("{} begins", description);
  schedule_repair([=, this, &cut_links] {
    scheduler_.trace_event("{} ends", description);
    for (const auto link : links) cut_links.erase(link);
  });
}

FaultInjector::Hosts FaultInjector::draw_colocated_nodes(const Alliance& alliance, Host& node) {
  Hosts nodes{&node};
  // The replicas of one alliance run on different machines, and so do its witness servers.
  const auto add_one_node = [&](const Hosts& group) {
    if (!group.empty() && std::ranges::count(group, &node) == 0 && scheduler_.draw_boolean(70))
      nodes.push_back(scheduler_.draw_element(group));
  };
  for (const Alliance* registry : std::array<const Alliance*, 2>{&alliance, alliance.parent}) {
    if (registry != nullptr) add_one_node({registry->replicas.begin(), registry->replicas.end()});
  }
  Hosts borders;
  Hosts member_routers;
  for (RouterHost& router : federation_.routers) {
    if (std::ranges::count(router.get_sides(), &alliance, &RouterSide::alliance) > 0)
      (router.is_border() ? borders : member_routers).push_back(&router);
  }
  add_one_node(borders);
  add_one_node(member_routers);
  return nodes;
}

void FaultInjector::step_clock(const Hosts& nodes) {
  // Clocks are checked by majority, which tolerates one wrong clock at a time.
  const auto is_wrong = [](const Host* other) { return other->clock_step != 0s; };
  if (std::ranges::any_of(federation_.network.get_hosts(), is_wrong)) return;
  Duration step = scheduler_.draw_duration(5s, 60s);
  if (scheduler_.draw_boolean(50)) step *= -1;
  scheduler_.count_event("clock steps");
  scheduler_.trace_event("the clock of{} steps by {:.1f} s", format_names(nodes), step / 1.0s);
  const WallTime wrong_time = nodes.front()->read_clock().wall + step;
  for (Host* node : nodes) {
    node->clock_step = wrong_time - node->read_clock().wall;
    if (!node->is_running() || !scheduler_.draw_boolean(30)) continue;
    node->stop_process();
    node->start_process();
  }
  schedule_repair([this, nodes] {
    scheduler_.trace_event("the clock of{} is corrected", format_names(nodes));
    for (Host* node : nodes) node->clock_step = 0s;
  });
}

void FaultInjector::fill_disk(ReplicaHost& replica) {
  scheduler_.count_event("disks filled");
  scheduler_.trace_event("{} has a full disk", replica.name);
  replica.store.is_full = true;
  schedule_repair([this, &replica] {
    scheduler_.trace_event("{} has disk space", replica.name);
    replica.store.is_full = false;
  });
}

void FaultInjector::replace_disk(Alliance& alliance, ReplicaHost& replica, const DiskImage& log) {
  if (!alliance.begin_disk_fault(replica)) return;
  scheduler_.count_event("disks wiped or restored");
  scheduler_.trace_event("{} gets a disk of term {}", replica.name, log.vote.term);
  crash_hosts({&replica});
  replica.store.log = log;
}

}  // namespace zanmere::simulation
