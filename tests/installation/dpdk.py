"""The packaged DPDK unit forwards on emulated PCI cards, after the steps of docs/dpdk.md.

dpdk.sh describes the cards. The unit is the router of the member beta in a carrier testbed.
"""

import contextlib
import re
from pathlib import Path

import pytest

from carrier.back_ends import DpdkGateway, add_host_device
from carrier.gateways import TunGateway
from carrier.host_traffic import check_flows, check_tcp, create_two_way_flows
from carrier.nodes import NodeProcess, format_toml
from carrier.testbed import CarrierTestbed
from installation.machine import read_property, run_shell
from support.guide import read_guide
from support.waiting import wait_until

UNIT = "zanmere-dpdk@member"
CONFIG_DIRECTORY = Path("/etc/zanmere/member")
# The slots of each model's outside and inside card.
SLOTS = {"virtio": (0x10, 0x11), "e1000e": (0x12, 0x13), "vmxnet3": (0x14, 0x15)}
KERNEL_SLOT_OFFSET = 8
JUMBO_MTU = 9000
RATE_PER_FLOW = 10


class UnitRouter(NodeProcess):
    """A router that systemd runs, in the network namespace of its host."""

    def start(self):
        run_shell(f"""
            rm -rf {CONFIG_DIRECTORY} /var/lib/zanmere/member
            mkdir -p {CONFIG_DIRECTORY} /run/systemd/system/{UNIT}.service.d
            cp -r {self.settings["identity_directory"]} {self.settings["alliance_file"]} \
                {CONFIG_DIRECTORY}
            chown -R zanmere {CONFIG_DIRECTORY}
            printf '%s\\n' [Service] NetworkNamespacePath=/run/netns/{self.host.namespace} \
                > /run/systemd/system/{UNIT}.service.d/namespace.conf""")
        (CONFIG_DIRECTORY / "config.toml").write_text(format_toml(self.settings | {
            "identity_directory": "identity", "alliance_file": "alliance.toml",
            "data_directory": "/var/lib/zanmere/member"}))
        run_shell(f"systemctl daemon-reload; systemctl start {UNIT}")

    def __exit__(self, *_):
        restart_count = read_property(UNIT, "NRestarts")
        run_shell(f"systemctl stop {UNIT}")
        assert (restart_count, read_property(UNIT, "Result")) == ("0", "success")


class CardGateway(DpdkGateway):
    """The router's host passes the frames of each side to a card that is wired to the router's."""

    def connect_cards(self, model):
        wire = self.router.host
        for side, slot in zip(("outside", "inside"), SLOTS[model]):
            self.link[f"{side}_device"] = f"00:{slot:x}.0"
            card = f"enp0s{slot + KERNEL_SLOT_OFFSET}"
            # The previous testbed's namespace returns the card when it has been deleted.
            wait_until(Path("/sys/class/net", card).exists, f"{card} exists")
            run_shell(f"ip link set {card} netns {wire.namespace}")
            for name, opposite in (side, card), (card, side):
                wire.run("ip", "link", "set", name, "mtu", JUMBO_MTU, "promisc", "on", "up")
                wire.run("nft", f"add table netdev cards; add chain netdev cards {name} {{ type "
                         f"filter hook ingress device {name} priority 1; fwd to {opposite}; }}")
        self.router.settings["dpdk"] = {"link": [self.link], "worker_cpus": "2-3"}
        self.router.settings["worker_count"] = 2


class CardTestbed(CarrierTestbed):
    def __init__(self, directory, outer_version):
        super().__init__(directory, self._create_gateway, outer_version)

    @staticmethod
    def _create_gateway(router, *arguments):
        return (CardGateway if isinstance(router, UnitRouter) else TunGateway)(router, *arguments)

    def get_node_class(self, name):
        return UnitRouter if name == "beta-1" else NodeProcess


@contextlib.contextmanager
def build_pair(directory, model, outer_version, mtu):
    with CardTestbed(directory, outer_version) as testbed:
        pair = testbed.prepare_pair(path_mtu=mtu)
        pair.beta.gateway.connect_cards(model)
        pair.beta.gateway.link["mtu"] = mtu
        testbed.west.core.set_mtu(mtu)
        for gateway in pair.alpha.gateway, pair.beta.gateway:
            gateway.uplink.set_mtu(mtu)
            gateway.downlink.set_mtu(mtu)
        pair.enrol()
        yield pair


def check_traffic(pair, mtu):
    """Tagged and native packets of up to `mtu` bytes pass, and spoofed ones do not."""
    alpha, beta = pair.alpha.host, pair.beta.host
    check_flows(pair.create_flows() + create_two_way_flows(alpha, beta, mtu - 200),
                duration_s=5, rate_per_flow=RATE_PER_FLOW)
    check_tcp(alpha, beta)
    beta.ping(pair.beta.gateway.uplink.peer.addresses[4], "-M", "do", "-s", mtu - 28)


def test_cards_are_bound_as_the_guide_says():
    run_shell("apt-get install -qq $(find /opt -name 'zanmere-dpdk_*.deb')")
    (commands,) = re.findall("(?s)```bash\n(.*?)```", read_guide("dpdk"))
    cards = " ".join(f"0000:00:{slot:x}.0" for slots in SLOTS.values() for slot in slots)

    run_shell(commands.replace("0000:03:00.0 0000:03:00.1", cards))

    assert run_shell("cd /sys/bus/pci/drivers/vfio-pci; echo 0000:*") == cards


@pytest.mark.parametrize("model", SLOTS)
def test_unit_forwards_jumbo_frames_over_ipv6(tmp_path, model):
    with build_pair(tmp_path, model, 6, JUMBO_MTU) as pair:
        check_traffic(pair, JUMBO_MTU)


def test_unit_forwards_and_reopens_its_cards_after_reboot(tmp_path):
    with build_pair(tmp_path, "e1000e", 4, 1500) as pair:
        router, uplink = pair.beta.gateway.router, pair.beta.gateway.uplink
        check_traffic(pair, 1500)

        router.host.run("ip", "link", "delete", "zm-host")
        add_host_device(router.host, router.host.addresses, uplink.networks, uplink.peer.addresses)
        wait_until(lambda: "restarting" in run_shell(f"journalctl --boot --unit {UNIT}"),
                   "the router restarts")
        router.wait_until_ready()

        check_traffic(pair, 1500)
