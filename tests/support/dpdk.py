"""Virtual DPDK devices in the network namespace of a `Host`. Each function returns a device."""

import itertools

DEVICE_INDICES = itertools.count()


def prepare_veth_end(host, name):
    host.run("sysctl", f"net.ipv4.conf.{name}.rp_filter=1", f"net.ipv6.conf.{name}.disable_ipv6=1")
    host.run("ip", "link", "set", name, "up")
    return f"net_af_xdp{next(DEVICE_INDICES)},iface={name}"


def add_tap_device(host, name):
    """The interface outlives the router, and so keeps its addresses."""
    host.run("ip", "tuntap", "add", name, "mode", "tap", "multi_queue")
    host.run("ip", "link", "set", name, "up")
    return f"net_tap{next(DEVICE_INDICES)},iface={name},persist"
