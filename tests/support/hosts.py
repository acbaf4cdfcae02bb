"""Runs unmodified programs in named network namespaces, none of which has a route out."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

from support.namespaces import enter_network_namespace
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

DNS_NAME = "service.test"
DNS_ANSWER = "192.0.2.53"
HTTP_PORT = 8000
IFA_F_TENTATIVE = 0x40


class Host:
    """A network namespace. `addresses` maps an IP version to the address that others use."""

    def __init__(self, namespace, addresses=()):
        self.namespace = namespace
        self.addresses = dict(zip((4, 6), map(str, addresses)))

    def run(self, *command, check=True):
        """Returns the standard output and standard error of `command`.

        Each IPv6 address that `command` has added is usable on return. Even without duplicate
        address detection, it stays tentative until a kernel thread of all namespaces has seen it.
        """
        with self.start(*command) as process:
            output = process.communicate(timeout=DEFAULT_TIMEOUT_S)[0]
        assert not check or process.returncode == 0, f"{command} in {self.namespace}:\n{output}"
        wait_until(lambda: not self._has_tentative_address(),
                   f"{self.namespace} has no tentative address", interval_s=0.005)
        return output

    def _has_tentative_address(self):
        """Ignores the addresses that stay tentative: duplicates, and those without a carrier."""
        with enter_network_namespace(self.namespace):
            rows = Path("/proc/thread-self/net/if_inet6").read_text().splitlines()
            if not any(int(row.split()[4], 16) & IFA_F_TENTATIVE for row in rows):
                return False
            links = json.loads(subprocess.check_output(["ip", "-json", "-6", "address"]))
        return any("tentative" in address and "dadfailed" not in address for link in links
                   if "LOWER_UP" in link["flags"] for address in link["addr_info"])

    @contextlib.contextmanager
    def start(self, *command):
        """Runs `command` until the context ends."""
        with subprocess.Popen(["ip", "netns", "exec", self.namespace, *map(str, command)],
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def start_server(self, tcp_port, *command):
        with self.start(*command) as process:
            wait_until(lambda: self.run("ss", "-Hltn", f"sport = {tcp_port}"), f"{command} listens")
            yield process

    def start_dns_server(self):
        """The server knows only DNS_NAME and has no upstream resolver."""
        return self.start_server(53, "dnsmasq", "--no-daemon", "--conf-file=/dev/null",
                                 "--no-resolv", "--no-hosts", f"--address=/{DNS_NAME}/{DNS_ANSWER}")

    def start_http_server(self, directory):
        return self.start_server(HTTP_PORT, sys.executable, "-m", "http.server", HTTP_PORT,
                                 "--bind", "::", "--directory", directory)

    def make_download_command(self, version, path, output_path):
        """Returns the command with which another host fetches `path` from this one."""
        address = self.addresses[4] if version == 4 else f"[{self.addresses[6]}]"
        return ["curl", "-sSf", "--noproxy", "*", "-o", output_path,
                f"http://{address}:{HTTP_PORT}/{path.name}"]

    def query_dns(self, server_address):
        return self.run("dig", "+short", f"@{server_address}", DNS_NAME).strip()

    def ping(self, address, *options, check=True):
        """Sends one echo request. With `check=False` it waits only briefly for the reply."""
        return self.run("ping", "-n", "-c", 1, "-W", 20 if check else 2, *options, address,
                        check=check)

    def trace_route(self, address):
        """Returns the address of each hop."""
        output = self.run("traceroute", "-n", "-q", 1, "-N", 1, "-w", 10, "-m", 6, address)
        return [line.split()[1] for line in output.splitlines()[1:]]

    def read_counter(self, name):
        """Returns a counter of the network stack, such as UdpNoPorts."""
        return int(self.run("nstat", "-asz", name).splitlines()[1].split()[1])


@contextlib.contextmanager
def create_host(namespace, addresses=()):
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    try:
        host = Host(namespace, addresses)
        host.run("sysctl", "net.ipv6.conf.default.accept_dad=0", "net.ipv4.conf.all.rp_filter=0",
                 "net.ipv4.conf.default.rp_filter=0", "net.ipv4.icmp_ratelimit=0",
                 "net.ipv6.icmp.ratelimit=0")
        host.run("ip", "link", "set", "lo", "up")
        yield host
    finally:
        subprocess.run(["ip", "netns", "delete", namespace], check=True)


def connect_host(host, router, router_link, networks):
    """Connects the link `uplink` of `host` to its default router.

    In each of `networks`, `router` gets address 1 and `host` gets address 2.
    """
    host.run("ip", "link", "add", "uplink", "type", "veth", "peer", router_link,
             "netns", router.namespace)
    ends = (router, router_link, 1), (host, "uplink", 2)
    for end, link, _ in ends:
        end.run("ip", "link", "set", link, "up")
    for end, link, index in ends:
        for network in networks:
            end.run("ip", "address", "add", f"{network[index]}/{network.prefixlen}", "dev", link)
    for network in networks:
        host.run("ip", "route", "add", "default", "via", network[1])
        host.ping(network[1])
