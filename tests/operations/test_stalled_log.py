"""A log file whose file system takes no writes blocks no node."""

import subprocess

from support.waiting import wait_until


def fetch_revision(router):
    return next(value for series, value in router.fetch_metrics().items()
                if series.startswith("zanmere_state_revision{"))


def test_router_installs_revisions_while_its_log_file_is_blocked(lab):
    lab.up("--shape", "1x1x2")
    member = lab.list_nodes("member")[0]
    log_path = lab.get_config_path(member).with_name("node.log")
    line_count = log_path.read_text().count("installed revision")
    command = ["strace", "--follow-forks", "--output=/dev/null", f"--attach={member.pid}",
               f"--trace-path={log_path}", "--trace=write", "--inject=write:delay_enter=300s"]

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            for _ in range(2):
                revision = fetch_revision(member)
                lab.administer(member.alliance, "seed", "rotate", member.name)
                wait_until(lambda: fetch_revision(member) > revision,
                           "the router has the next revision")
            assert log_path.read_text().count("installed revision") == line_count
        finally:
            tracer.kill()

    wait_until(lambda: log_path.read_text().count("installed revision") >= line_count + 2,
               "the router has written the waiting lines")
