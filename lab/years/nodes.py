"""A local cluster with the default timers, whose nodes can be killed, wiped and measured one by one."""

import base64
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

# `varve dev` shortens these.
TIMERS = {
    "--down-after",
    "--lease-life",
    "--txn-ttl",
    "--trash-for",
    "--repair-after",
    "--replace-after",
    "--recode-after",
    "--scrub-every",
    "--compare-every",
}
MIB = 1 << 20


def wait_for(what: str, reached: Callable[[], object], timeout_s: float = 900, every_s: float = 0.05) -> float:
    """Returns how many seconds that took."""
    began = time.monotonic()
    while not reached():
        if time.monotonic() - began > timeout_s:
            raise TimeoutError(f"waited {timeout_s:.0f} s for {what}")
        time.sleep(every_s)
    return time.monotonic() - began


class Node:
    def __init__(self, listed: dict[str, Any], program: Path, flags: Sequence[str]) -> None:
        self.name: str = listed["name"]
        self.folder = Path(listed["dir"])
        self.url: str = listed["metrics"].removesuffix("/metrics")
        pairs = zip(listed["command"][2::2], listed["command"][3::2], strict=True)
        self.command = [str(program), "serve", *(word for pair in pairs if pair[0] not in TIMERS for word in pair), *flags]
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, *flags: str) -> None:
        with self.folder.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen([*self.command, *flags], stdout=log, stderr=log)

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        if self.process:
            self.process.send_signal(how)
            self.process.wait()
        self.process = None

    def wipe(self) -> None:
        self.stop(signal.SIGKILL)
        shutil.rmtree(self.folder)

    def page(self, path: str) -> str | None:
        with suppress(OSError), urllib.request.urlopen(self.url + path, timeout=10) as response:
            return str(response.read().decode())
        return None

    def metric(self, name: str) -> float | None:
        lines = (self.page("/metrics") or "").splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(name + " ")), None)

    def serves(self) -> bool:
        return self.page("/readyz") is not None and self.metric("varve_replicas_recovering") == 0

    def _stat(self) -> list[str]:
        return Path(f"/proc/{self.process.pid}/stat").read_text().split() if self.process else ["0"] * 24

    def cpu_s(self) -> float:
        return sum(map(int, self._stat()[13:15])) / os.sysconf("SC_CLK_TCK")

    def resident_bytes(self) -> int:
        return int(self._stat()[23]) * os.sysconf("SC_PAGE_SIZE")

    def disk_bytes(self, part: str) -> int:
        total = 0
        for folder, _, names in os.walk(self.folder / part):
            for name in names:
                with suppress(FileNotFoundError):  # A compaction has removed it.
                    total += Path(folder, name).stat().st_blocks * 512
        return total


class Cluster:
    """Founds one in a folder, unless that has one already."""

    def __init__(self, program: Path, folder: Path, size: int, port: int, flags: Sequence[str]) -> None:
        self.program, self.config = program, folder / "config.json"
        if not self.config.exists():
            self._found(folder, size, port)
        settings = json.loads(self.config.read_text())
        self.nodes = {listed["name"]: Node(listed, program, flags) for listed in settings["nodes"]}
        self.authorization = "Basic " + base64.b64encode(f"{settings['access_key']}:{settings['secret_key']}".encode()).decode()

    def _found(self, folder: Path, size: int, port: int) -> None:
        made = folder / "cluster.json"
        command = [str(self.program), "dev", "--dir", str(folder), "--nodes", str(size), "--port", str(port)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as dev:
            try:
                wait_for("a new cluster", made.exists, 120)
                shutil.copy(made, self.config)
            finally:
                dev.terminate()

    def start(self, *flags: str) -> None:
        for node in self.nodes.values():
            node.start(*flags)
        wait_for("the nodes to serve", lambda: all(node.serves() for node in self.nodes.values()))

    def stop(self) -> None:
        for node in self.nodes.values():
            if node.process:
                node.process.terminate()
        for node in self.nodes.values():
            if node.process:
                node.process.wait()
            node.process = None

    def ask(self, *arguments: str, given: bytes = b"") -> Any:
        """Runs a command of `varve`, and returns its JSON."""
        command = [str(self.program), "--config", str(self.config), "--json", "--retry-for", "2m", *arguments]
        done = subprocess.run(command, input=given, capture_output=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"varve {' '.join(arguments)}: {done.stdout.decode()}{done.stderr.decode()}")
        return json.loads(done.stdout)

    def call(self, method: str, **request: str) -> None:
        url = f"{next(iter(self.nodes.values())).url}/v1/{method}"
        sent = urllib.request.Request(url, json.dumps(request).encode(), {"Authorization": self.authorization})
        urllib.request.urlopen(sent, timeout=60).close()
