"""A wrong clock on the host of one replica and one border stops no router on another host."""

import asyncio
import contextlib
import socket
import time

import pytest

from support.firewall import run_nft
from support.flows import create_mesh_flows
from support.traffic import BackgroundTask, Traffic

REGION = "/t0/r0"
PROXY_MARK = 7
RENEWAL_INTERVAL_S = 3
ROUTER_OFFSET_MS = -250
STEP_MS = 1400

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("require_namespaces")]


class ReplyDelayProxy(BackgroundTask):
    """Delays what the TCP server at `target` sends by `delay_s`. Its clients reconnect once."""

    def __init__(self, target, delay_s):
        self._target, self._delay_s = target, delay_s

    def _run(self):
        asyncio.run(self._serve_clients())

    async def _serve_clients(self):
        address, port = self._target
        server = await asyncio.start_server(self._relay_connection, address, 0)
        proxy_port = server.sockets[0].getsockname()[1]
        table = f"inet zanmere_reply_delay_{port}"
        run_nft(f"table {table} {{ chain output {{ type filter hook output priority raw; "
                f"tcp dport {port} meta mark != {PROXY_MARK} tcp dport set {proxy_port}; "
                f"tcp sport {proxy_port} tcp sport set {port}; }}; }}")
        try:
            await asyncio.to_thread(self._stop_event.wait)
        finally:
            run_nft(f"delete table {table}")
            server.close()

    async def _relay_connection(self, client_reader, client_writer):
        upstream = socket.socket()
        upstream.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
        upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        upstream.connect(self._target)
        with contextlib.suppress(asyncio.CancelledError):
            reader, writer = await asyncio.open_connection(sock=upstream)
            await asyncio.gather(copy_stream(client_reader, writer, 0),
                                 copy_stream(reader, client_writer, self._delay_s))


async def copy_stream(reader, writer, delay_s):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            await asyncio.sleep(delay_s)
            writer.write(data)


@pytest.mark.parametrize("border_count, is_third_host_down", [(1, False), (3, True), (3, False)])
def test_clock_step_of_the_nearest_host_loses_no_packet(lab, border_count, is_third_host_down):
    lab.up("--shape", "1x1x4", "--borders", border_count)
    members = lab.list_nodes("member")
    replicas, borders = lab.list_nodes("replica", REGION), lab.list_nodes("border", REGION)
    hosts = [[replica, *borders[index:index + 1]] for index, replica in enumerate(replicas)]
    for member in members[::2]:
        lab.set_clock_offset(member, ROUTER_OFFSET_MS)
    if is_third_host_down:
        lab.kill(*hosts.pop())

    with contextlib.ExitStack() as stack:
        for nodes, delay_s in zip(hosts[1:], (0.01, 0.03)):
            for index, node in enumerate(nodes):
                stack.enter_context(
                    ReplyDelayProxy(node.find_control_endpoint(), delay_s + index / 1000))
        time.sleep(3 * RENEWAL_INTERVAL_S)
        lab.wait_until_ready()
        with Traffic(members, create_mesh_flows(members), 2400) as traffic:
            for node in reversed(hosts[0]):
                lab.set_clock_offset(node, STEP_MS)
            time.sleep(4 * RENEWAL_INTERVAL_S)

    traffic.report.assert_delivered()
