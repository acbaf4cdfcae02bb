"""Genuine and non-member traffic, as a client without keys sees it."""

import ipaddress
import time

import pytest

from support.flows import Flow, build_template
from support.promises import PERIOD_S
from support.traffic import Traffic
from support.verdicts import reload_member_settings
from support.waiting import wait_until

NON_MEMBER_ADDRESSES = [ipaddress.ip_address("192.0.2.1"), ipaddress.ip_address("3fff::1")]


@pytest.mark.parametrize("shape", ["3x2x5", pytest.param("2x1x2", marks=pytest.mark.asan)])
def test_mesh_loses_nothing_across_three_rotations_with_skew(lab, shape):
    lab.up("--shape", shape, "--skew-ms", 800)

    with Traffic(lab.list_nodes("member"), packet_rate=2000) as traffic:
        time.sleep(3 * PERIOD_S)

    traffic.report.assert_delivered()


@pytest.mark.asan
def test_members_exchange_bare_packets_with_non_members(lab):
    lab.up("--shape", "1x1x2")
    member, neighbour = lab.list_nodes("member")
    flows = []
    for outsider in NON_MEMBER_ADDRESSES:
        own, other = member.get_address(outsider.version), neighbour.get_address(outsider.version)
        flows += [
            Flow("outbound", member.inside, build_template(own, outsider), f"{member}.upstream"),
            Flow("inbound", member.outside, build_template(outsider, own), member.name),
            Flow("foreign source outbound", member.inside, build_template(other, outsider), None),
            Flow("outside source to member", member.inside, build_template(outsider, other), None),
            Flow("outside source outbound", member.inside,
                 build_template(outsider, outsider + 1), None),
            Flow("transit to member", member.outside, build_template(outsider, other), None),
            Flow("transit", member.outside, build_template(outsider, outsider + 1), None),
        ]

    with Traffic([member, neighbour], flows) as traffic:
        time.sleep(2)

    traffic.report.assert_delivered()


@pytest.mark.parametrize("command, is_delivered", [
    ("member remove", True), ("member remove", False), ("router revoke", False)])
def test_unregistered_router_delivers_bare_only_if_configured(lab, command, is_delivered):
    lab.up("--shape", "1x1x2")
    member, _ = lab.list_nodes("member")
    reload_member_settings(lab, member, deliver_bare_without_lease=is_delivered)
    lab.administer(member.alliance, *command.split(), member.name)
    wait_until(lambda: not member.is_ready(), "the router learns that it is not registered")
    template = build_template(NON_MEMBER_ADDRESSES[0], member.get_address())
    flows = [Flow("inbound", member.outside, template, member.name if is_delivered else None),
             Flow("outbound", member.inside,
                  build_template(member.get_address(), NON_MEMBER_ADDRESSES[0]),
                  f"{member}.upstream")]

    with Traffic([member], flows) as traffic:
        time.sleep(1)

    traffic.report.assert_delivered()
