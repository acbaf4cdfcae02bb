"""BIRD and FRR on the testbed's hosts. `make setup-test` unpacks both."""

import contextlib
import re
import subprocess

from carrier.network import VERSIONS
from support.program import REPOSITORY_ROOT
from support.waiting import wait_until

TOOLS_DIRECTORY = REPOSITORY_ROOT / "build/tools/usr"
EXAMPLES_DIRECTORY = REPOSITORY_ROOT / "packaging/examples"
# BFD would otherwise time out while other tests use all cores. The command needs a new session,
# because Linux divides the CPU time among sessions first.
HIGH_PRIORITY = ["sh", "-c", 'echo -15 > /proc/self/autogroup; exec nice -n -15 "$@"', "sh"]
MEMBER_AS, UPSTREAM_AS = 64500, 64496
DEFAULT_PREFIXES = {4: "0.0.0.0/0", 6: "::/0"}
BFD_DETECTION_TIME_S = 0.3


class RoutingDaemon(contextlib.ExitStack):
    """Runs `config` on `host` while its context is open. Its files are in `directory`."""

    def __init__(self, host, directory, config):
        super().__init__()
        self._host, self._directory = host, directory / host.namespace
        self._directory.mkdir()
        self._config_path = self._directory / self.example_name
        self._config_path.write_text(config)

    def _start_process(self, *command):
        # A daemon logs before it changes its routes, so a busy disk must not block that write.
        with (self._directory / "daemon.log").open("a") as log:
            logger = self.enter_context(subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=log))
        process = self.enter_context(subprocess.Popen(
            ["ip", "netns", "exec", self._host.namespace, *HIGH_PRIORITY, *command],
            cwd=self._directory, stdin=subprocess.DEVNULL, stdout=logger.stdin,
            stderr=subprocess.STDOUT, start_new_session=True))
        self.callback(process.kill)


class Bird(RoutingDaemon):
    example_name = "bird.conf"

    def start(self):
        self._start_process(TOOLS_DIRECTORY / "sbin/bird", "-f", "-c", self._config_path,
                            "-s", "bird.ctl")

    def count_sessions(self):
        """Returns the number of BGP sessions that are established, and whose BFD session is up."""
        return min(self._run_command("show protocols").count("Established"),
                   self._run_command("show bfd sessions").count(" Up "))

    def count_negotiated_sessions(self):
        """Returns the number of BFD sessions that are up with the configured detection time.

        A session that is up at only one end keeps its initial 3 s, and then ends its BGP session.
        """
        timeouts = re.findall(r"(?m) Up .* (\S+)$", self._run_command("show bfd sessions"))
        return list(map(float, timeouts)).count(BFD_DETECTION_TIME_S)

    def count_sessions_with_routes(self):
        return len(set(re.findall(r"unicast \[(bgp\d+)", self._run_command("show route"))))

    def _run_command(self, command):
        # The absolute path of the control socket can exceed the limit of a Unix address.
        return self._host.run("env", "-C", self._directory, TOOLS_DIRECTORY / "sbin/birdc",
                              "-s", "bird.ctl", command, check=False)


class Frr(RoutingDaemon):
    example_name = "frr.conf"

    def start(self):
        (library_directory,) = TOOLS_DIRECTORY.glob("lib/*-linux-gnu/frr")
        # FRR needs the groups and directories of its package. `ip netns exec` keeps mounts private.
        (self._directory / "group").write_text("root:x:0:\nfrrvty:x:0:root\n")
        script = 'mount --bind group /etc/group; mount --bind . /var/tmp; exec env "$@"'
        for name, *options in (["zebra", "--v6-rr-semantics"], ["staticd"],
                               ["bfdd", "--bfdctl=bfdd.ctl"], ["bgpd"]):
            self._start_process(
                "sh", "-ec", script, "sh", f"LD_LIBRARY_PATH={library_directory}",
                TOOLS_DIRECTORY / "lib/frr" / name, "--user=root", "--group=root", "--log=stdout",
                f"--config_file={self._config_path}", f"--pid_file={name}.pid",
                "--socket=/var/tmp/zebra.api", "--vty_socket=.", "--vty_port=0", *options)
            wait_until((self._directory / f"{name}.vty").exists, f"{name} has started")


def adapt_example(name, site, gateway):
    """Returns the packaged example `name` with the addresses of `gateway`."""
    replacements = {
        "192.0.2.1": gateway.uplink.peer.addresses[4],
        "2001:db8:0:1::1": gateway.uplink.peer.addresses[6],
        "198.51.100.1": gateway.downlink.addresses[4],
        "2001:db8:100::1": gateway.downlink.addresses[6],
        "198.51.100.2": gateway.downlink.peer.addresses[4],
        "2001:db8:100::2": gateway.downlink.peer.addresses[6],
        "198.51.100.0/24": site.prefixes[0], "2001:db8:100::/48": site.prefixes[1],
        "log syslog": "log stderr"}
    return re.sub("|".join(map(re.escape, replacements)), lambda match: str(replacements[match[0]]),
                  (EXAMPLES_DIRECTORY / name).read_text())


def format_neighbor_config(local_as, remote_as, prefixes, interface_pairs):
    """Returns a BIRD configuration that originates `prefixes`, one of each IP version.

    It has sessions from the first to the second interface of each pair, and prefers the first pair.
    """
    config = f"""
        router id {interface_pairs[0][0].addresses[4]};
        log stderr all;
        protocol device {{}}
        protocol bfd {{
          interface "*" {{ interval 100 ms; multiplier 3; }};
          multihop {{ interval 100 ms; multiplier 3; }};
        }}"""
    for version, prefix in zip(VERSIONS, prefixes):
        config += f"""
            protocol static {{ ipv{version}; route {prefix} unreachable {{ preference = 1; }}; }}
            protocol kernel {{ ipv{version} {{ export where source = RTS_BGP; }}; }}"""
        for index, (local, remote) in enumerate(interface_pairs):
            address = remote.addresses[version]
            if remote is not local.peer:
                config += f"""
                    protocol static {{
                      ipv{version};
                      route {remote.networks[version]} via {local.peer.addresses[version]};
                    }}"""
            config += f"""
                protocol bgp {{
                  local {local.addresses[version]} as {local_as};
                  neighbor {address} as {remote_as};
                  {"direct" if remote is local.peer else "multihop 3"};
                  bfd on; error wait time 1, 1; connect delay time 1; connect retry time 1;
                  debug {{ states }};
                  ipv{version} {{
                    preference {100 - index}; import all; export where net = {prefix};
                  }};
                }}"""
    return config
