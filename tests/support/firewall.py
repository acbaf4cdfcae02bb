"""Partitions a lab with nftables. Use it only in a private network namespace."""

import subprocess

FIRST_GROUP_ID = 61000
MAX_TRACKED_COUNT = 64
TABLE = "inet zanmere_test"


def run_nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def format_set(values):
    return "{" + ", ".join(map(str, values)) + "}"


class Firewall:
    """Silently drops the packets of chosen control connections, in both directions.

    All nodes share the loopback address, so the only mark of a connection's client is the group
    that owns its socket. `track` gives a node a group of its own.
    """

    def __init__(self, lab):
        self._lab = lab
        self._control_endpoints = {}

    def __enter__(self):
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + MAX_TRACKED_COUNT)
        marks = format_set(f"{group_id}: {group_id}" for group_id in group_ids)
        run_nft(f"""
            table {TABLE} {{
                chain exempt {{
                    type filter hook output priority raw; meta l4proto udp notrack
                }}
                chain identify {{
                    type filter hook output priority mangle
                    meta l4proto tcp ct state new ct mark set meta skgid map {marks}
                }}
                chain partition {{ type filter hook input priority filter; }}
            }}""")
        return self

    def __exit__(self, *_):
        run_nft(f"delete table {TABLE}")

    def track(self, *nodes):
        """Restarts `nodes` so that they can be partitioned, and waits until the lab is ready."""
        for node in nodes:
            if node.kind != "member":
                self._control_endpoints[node] = self._lab.get_node(node).find_control_endpoint()
            self._lab.group_ids[node.name] = FIRST_GROUP_ID + len(self._lab.group_ids)
        assert len(self._lab.group_ids) <= MAX_TRACKED_COUNT
        self._lab.kill(*nodes)
        self._lab.start(*nodes)
        self._lab.wait_until_ready()

    def partition(self, first_nodes, second_nodes):
        """Cuts the control connections between two groups of tracked nodes."""
        for clients, servers in (first_nodes, second_nodes), (second_nodes, first_nodes):
            if server_match := self._match_servers(servers):
                self._drop_packets(f"{self._match_clients(clients)} {server_match}")

    def isolate(self, *nodes):
        """Cuts every control connection of tracked nodes. Datagrams and metrics still pass."""
        self._drop_packets(self._match_clients(nodes))
        if server_match := self._match_servers(nodes):
            self._drop_packets(server_match)

    def remove_rules(self):
        run_nft(f"flush chain {TABLE} partition")

    def _match_clients(self, nodes):
        return f"ct mark {format_set(self._lab.group_ids[node.name] for node in nodes)}"

    def _match_servers(self, nodes):
        endpoints = ["{} . {}".format(*self._control_endpoints[node])
                     for node in nodes if node in self._control_endpoints]
        return endpoints and f"ct original ip daddr . ct original proto-dst {format_set(endpoints)}"

    def _drop_packets(self, match):
        run_nft(f"add rule {TABLE} partition meta l4proto tcp {match} drop")
