"""Runs the commands of docs/enrolment.md, with one Unix user and one shell per organisation."""

import json
import os
import re
import select
import signal
import subprocess

from support.program import REPOSITORY_ROOT
from support.sockets import bind_receiver
from support.waiting import wait_until

MANUAL_DIRECTORY = REPOSITORY_ROOT / "docs"
NUMBERS = {"alpha": 1, "beta": 2, "gamma": 3, "hub": 4}
FIRST_USER_ID = 61000
DELIVER_PORT = 7102
END_MARKER = "end of commands\n"
SILENCE_DURATION_S = 1


class Shell:
    """A Bash process under its own user. It exits when a command fails."""

    def __init__(self, root, name):
        number = NUMBERS[name]
        user_id = FIRST_USER_ID + number
        home = root / name
        home.mkdir(mode=0o700)
        os.chown(home, user_id, user_id)
        environment = {"USER": name, "HOME": home, "PATH": f"{root}:/usr/bin", "N": str(number),
                       "ADDRESS": f"127.0.0.{number}", "PUBLIC": root / "public"}
        self._process = subprocess.Popen(
            ["bash", "-euo", "pipefail"], cwd=home, env=environment, user=user_id, group=user_id,
            extra_groups=[], start_new_session=True, text=True, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def run_commands(self, commands):
        print(f"{commands}\necho {END_MARKER}", file=self._process.stdin, flush=True)
        output = ""
        while not output.endswith(END_MARKER):
            line = self._process.stdout.readline()
            assert line, f"a command failed:\n{commands}\n{output}"
            output += line
        return output.removesuffix(END_MARKER)

    def close(self):
        os.killpg(self._process.pid, signal.SIGKILL)
        self._process.communicate()


def read_guide(name, manual_directory=MANUAL_DIRECTORY):
    return (manual_directory / f"{name}.md").read_text()


def read_section(page, title):
    return read_guide(page).split(f"\n## {title}")[1].split("\n## ")[0]


def read_commands(page, title):
    """Returns the Bash blocks of the section whose title starts with `title`."""
    blocks = re.findall("(?s)```bash\n(.*?)```", read_section(page, title))
    assert blocks, f"section {title=} has no commands"
    return "".join(blocks)


def parse_blocks(text):
    """Returns (user names, commands) for each code block."""
    blocks = re.findall(r"```bash\n# As ([^\n]+)\n(.*?)```", text, re.DOTALL)
    assert 2 * len(blocks) == text.count("```"), "a code block names no user"
    return [(names.split(", "), commands) for names, commands in blocks]


def run_blocks(shells, blocks):
    for names, commands in blocks:
        for name in names:
            print(shells[name].run_commands(commands))


def assert_senders(receiver, *names):
    """Checks that exactly one packet arrives from the address space of each of `names`."""
    sources = sorted(tuple(receiver.recv(100)[12:16]) for _ in names)
    assert sources == [(10, NUMBERS[name], 0, 1) for name in names]
    assert not select.select([receiver], [], [], SILENCE_DURATION_S)[0]


def is_enforced(shell):
    document = json.loads(shell.run_commands("zanmere router list --json"))
    return all(item["enforced_revision"] == document["revision"] for item in document["routers"])


def assert_guide_works(shells, redefinitions="", manual_directory=MANUAL_DIRECTORY):
    """Runs the guide, with the commands `redefinitions` after its first block."""
    guide = read_guide("enrolment", manual_directory)
    enrolment_blocks, removal_blocks = map(parse_blocks, guide.split("## Expel a member"))
    enrolment_blocks.insert(1, (NUMBERS, redefinitions))
    with (bind_receiver(("127.0.0.1", DELIVER_PORT)) as alpha,
          bind_receiver(("127.0.0.4", DELIVER_PORT)) as hub):
        run_blocks(shells, enrolment_blocks)
        assert_senders(alpha, "beta", "gamma")
        assert_senders(hub, "beta", "gamma")

        run_blocks(shells, removal_blocks)
        wait_until(lambda: is_enforced(shells["alpha"]), "every router enforces the removal")
        run_blocks(shells, enrolment_blocks[-1:])
        assert_senders(alpha, "beta")
        assert_senders(hub, "beta")

    assert "access denied" in shells["gamma"].run_commands("! zanmere member list")
    assert shells["hub"].run_commands('! grep -r PRIVATE "$PUBLIC"') == ""
