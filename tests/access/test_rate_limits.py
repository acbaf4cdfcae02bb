"""A participant with valid keys can neither flush the audit log nor keep a server busy."""

import contextlib
import itertools
import time

import pytest

from support.administration import Alliance
from support.control import ControlConnection, Message, encode_public_key, sign_report
from support.waiting import wait_until

REGION = "/t0/r0"
BURST_COUNT = 64
MAX_CONNECTION_COUNT = 8
MAX_ADMINISTRATOR_CONNECTION_COUNT = 2048
READS_PER_SECOND = 2
CONNECTIONS_PER_SECOND = 10
REPORT_BURST_COUNT = 1024
REPORTS_PER_SECOND = 50


@pytest.fixture
def members(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    return lab.list_nodes("member")


def assert_rate_limit(attempt, rate):
    """Repeats `attempt` until it fails, which must happen right after the burst."""
    start_time = time.monotonic()
    success_count = 0
    while attempt():
        success_count += 1
        assert success_count <= BURST_COUNT + rate * (time.monotonic() - start_time)
    # The member's router uses the same key.
    assert success_count >= BURST_COUNT // 2


def list_servers(lab):
    return [lab.wait_for_leader(REGION), *lab.list_nodes("border", REGION)]


def test_changes_beyond_the_limit_are_not_saved_and_affect_no_other_client(lab, members):
    region = Alliance(lab, REGION)

    def rotate_own_seed(member, **options):
        return region.run("seed", "rotate", member,
                          "--identity", region.get_identity_directory(member), **options)

    for _ in range(BURST_COUNT):
        rotate_own_seed(members[0])
    audit_log = region.read_audit_log()

    assert "limit of 64 changes" in rotate_own_seed(members[0], expected_status=3).stderr
    assert region.read_audit_log() == audit_log
    rotate_own_seed(members[1])
    region.run("seed", "rotate", members[0])


def test_reads_and_connections_are_limited_per_key(lab, members):
    key = lab.read_key(members[0])
    alliance_id = lab.read_alliance_id(REGION)
    endpoints = [server.find_control_endpoint() for server in list_servers(lab)]

    def read_ledger(link):
        link.send(Message.LEDGER_REQUEST, False)
        return link.receive_reply(Message.LEDGER_REPLY, Message.REDIRECT)[0] == Message.LEDGER_REPLY

    def fetch_state(endpoint, client_key):
        with ControlConnection(endpoint, client_key) as link:
            link.send_watch(alliance_id)
            return link.receive_reply(Message.STATE_UPDATE)[0] == Message.STATE_UPDATE

    with ControlConnection(endpoints[0], key) as link:
        assert_rate_limit(lambda: read_ledger(link), READS_PER_SECOND)
    region = Alliance(lab, REGION)
    region.run("member", "list", "--identity", region.get_identity_directory(members[0]))
    for endpoint in endpoints:
        assert_rate_limit(lambda: fetch_state(endpoint, key), CONNECTIONS_PER_SECOND)
        assert fetch_state(endpoint, lab.read_key(members[1]))


def test_probes_for_the_leader_are_limited_per_key(lab, members):
    def send_probe():
        link.send(Message.LEDGER_REQUEST, False, None, False, None, [], True)
        return link.receive_reply(Message.LEDGER_REPLY, Message.REDIRECT)[0] == Message.LEDGER_REPLY

    endpoint = lab.wait_for_leader(REGION).find_control_endpoint()
    with ControlConnection(endpoint, lab.read_key(members[0])) as link:
        assert_rate_limit(send_probe, READS_PER_SECOND)


def test_reports_of_a_child_are_limited_and_the_last_is_recorded(lab, members):
    leader = lab.wait_for_leader("/t0")
    endpoint = leader.find_control_endpoint()
    replicas = lab.list_nodes("replica", REGION)
    keys = list(map(lab.read_key, replicas))
    public_keys = list(map(encode_public_key, keys))
    parent_id = lab.read_alliance_id("/t0")
    lab.kill(*replicas)
    last_revision = 4 * REPORT_BURST_COUNT

    def fetch_commit_index():
        return leader.fetch_metrics()['zanmere_replica_commit_index{alliance="/t0"}']

    def is_last_report_recorded():
        with ControlConnection(endpoint, lab.read_administrator_key()) as link:
            link.send(Message.LEDGER_REQUEST, False)
            _, ((_, _, _, _, _, _, children, *_), *_) = link.receive_reply(Message.LEDGER_REPLY)
        [(_, (_, settled_grant))] = children
        return settled_grant == last_revision

    start_time, start_index = time.monotonic(), fetch_commit_index()
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(ControlConnection(endpoint, key)) for key in keys]
        for link in links:
            link.send_watch(parent_id)
        for revision, (link, key) in itertools.product(range(1, last_revision + 1),
                                                       zip(links[:2], keys)):
            link.send(Message.CHILD_REPORT,
                      *sign_report(key, parent_id, [1, revision], public_keys))
            # The reply shows that the leader has handled the report before the next supersedes it.
            link.send(Message.LEASE_REQUEST, revision)
            assert link.receive_reply(Message.LEASE_REPLY)[0] == Message.LEASE_REPLY
    wait_until(is_last_report_recorded, "the parent records the last report")

    entry_count = fetch_commit_index() - start_index
    max_count = REPORT_BURST_COUNT + REPORTS_PER_SECOND * (time.monotonic() - start_time)
    assert REPORT_BURST_COUNT <= entry_count <= max_count


def test_excess_connection_ends_the_oldest_of_its_key(lab, members):
    endpoint = lab.wait_for_leader(REGION).find_control_endpoint()
    alliance_id = lab.read_alliance_id(REGION)
    lab.kill(members[0])

    def is_served(link):
        link.send_watch(alliance_id)
        link.send(Message.LEASE_REQUEST, 1)
        return link.receive_reply(Message.LEASE_REPLY)[0] == Message.LEASE_REPLY

    for key, max_count in ((lab.read_key(members[0]), MAX_CONNECTION_COUNT),
                           (lab.read_administrator_key(), MAX_ADMINISTRATOR_CONNECTION_COUNT)):
        with contextlib.ExitStack() as stack:
            links = []
            for _ in range(MAX_CONNECTION_COUNT + 1):
                links.append(stack.enter_context(ControlConnection(endpoint, key)))
                assert is_served(links[-1])
            assert list(filter(is_served, links)) == links[-max_count:]


def test_connection_gets_each_whole_state_once(lab, members):
    for server in list_servers(lab):
        with ControlConnection(server.find_control_endpoint(), lab.read_key(members[0])) as link:
            link.send_watch(lab.read_alliance_id(REGION))
            assert link.receive_reply(Message.STATE_UPDATE)[0] == Message.STATE_UPDATE
            for nonce in range(2):
                link.send(Message.ACKNOWLEDGEMENT, [0, 0], 0)
                link.send(Message.LEASE_REQUEST, nonce)
                reply_type, _ = link.receive_reply(Message.STATE_UPDATE, Message.LEASE_REPLY)
                assert reply_type == Message.LEASE_REPLY
