"""The manual's commands for a downgrade remove the kernel objects that 0.3.0 does not know."""

import signal

from support.program import REPOSITORY_ROOT

INGRESS_MARK = "0x20007301"


def count_ingress_objects(host):
    """Returns the numbers of tc filters on the two devices, and of XFRM policies for their mark."""
    return [host.run("tc", "filter", "show", "dev", device, "ingress").count(" handle ")
            for device in ("zm-inside", "zm-upstream")] + [
                host.run("ip", "xfrm", "policy").count(f"mark {INGRESS_MARK}/")]


def test_documented_commands_remove_the_ingress_filters_and_policies(pair):
    gateway = pair.beta.gateway
    document = (REPOSITORY_ROOT / "docs/upgrade.md").read_text()
    section = document.split("## Go back")[1].split("##")[0]
    commands = [line for line in section.splitlines() if line.startswith("    ")]
    gateway.signal_watcher(signal.SIGKILL)
    assert count_ingress_objects(gateway.host) == [1, 1, 2]

    gateway.host.run("sh", "-ec", "\n".join(commands))

    assert count_ingress_objects(gateway.host) == [0, 0, 0]
