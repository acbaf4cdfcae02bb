"""A router that does not receive at its registered endpoint must not report that it is ready."""

import time

from support.waiting import wait_until


def test_router_with_another_outside_is_not_ready(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    member = lab.get_node("t0-r0-m0")
    path, port = lab.get_config_path(member), member.outside[1]
    lab.kill(member)
    path.write_text(path.read_text().replace(f':{port}"', f':{port + 1000}"'))

    lab.start(member)

    def read_unready_reason():
        status, reason = lab.get_node(member).fetch_page("/readyz")
        assert status != 200
        return reason

    wait_until(lambda: f":{port}," in read_unready_reason(),
               "/readyz names the registered endpoint", timeout_s=30)
    for _ in range(20):
        assert not lab.get_node(member).is_ready()
        time.sleep(0.4)
