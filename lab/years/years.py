#!/usr/bin/env python3
"""Measures what a long history costs, on a local cluster with the default timers. README.md has the steps."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from nodes import MIB, Cluster, Node, wait_for

TABLES = "meta/tables"
# A copy's files are written in the first of these, and then moved to the second.
ARRIVING = ("meta/tables/import", "meta/tables/pieces")
SENT = "varve_backup_sent_bytes_total"


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


class Trial:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.nodes = cluster, options, list(cluster.nodes.values())

    def hot(self) -> Any:
        """Describes the workload's last namespace, which is its busy one."""
        return self.cluster.ask(
            "ns", "show", max(ns["name"] for ns in self.cluster.ask("ns", "ls") if ns["name"] != "lab-meeting")
        )

    def replicas(self) -> list[Node]:
        """The leader comes first."""
        hot = self.hot()
        return [self.cluster.nodes[name] for name in sorted(hot["replicas"], key=lambda name: (name != hot["leader"], name))]

    def problems(self) -> set[str]:
        return {problem["code"] for problem in self.cluster.ask("status")["problems"]}

    def is_whole(self) -> bool:
        return not self.problems() & {"GROUP_DEGRADED", "GROUP_WAITING", "NODE_DOWN", "NODE_SILENT"}

    def each(self, figure: Callable[[Node], float]) -> str:
        return "/".join(f"{figure(node):.0f}" for node in self.replicas())

    def memory(self) -> str:
        return f"{self.each(lambda node: node.resident_bytes() / MIB)} MiB resident"

    def tables(self) -> str:
        return f"{self.each(lambda node: node.disk_bytes(TABLES) / MIB)} MiB of tables"

    def watch(self, ended: threading.Event) -> None:
        sent, head = sum(node.metric(SENT) or 0 for node in self.nodes), self.hot()["head"]
        while not ended.wait(60):
            hot, sent_before, head_before = self.hot(), sent, head
            sent, head = sum(node.metric(SENT) or 0 for node in self.nodes), hot["head"]
            say(
                f"  {head / 1e6:.1f} million, {hot['transactions']} open; {self.memory()}, {self.tables()}; "
                f"{(sent - sent_before) / max(head - head_before, 1):.0f} bytes a commit to the backup; "
                f"machine's load {os.getloadavg()[0]:.0f}"
            )

    @contextmanager
    def load(self, seconds: float) -> Iterator[None]:
        """Enters when the timed part begins, and leaves when it has ended."""
        o, log = self.options, self.options.folder / "load.log"
        command = [o.bin / "varve-lab", "load", o.workload, "--config", self.cluster.config, "--keep", "years", "--json"]
        command += ["--duration", f"{seconds:.0f}", "--load", str(o.load)]
        report, ended = o.folder / f"report-{time.strftime('%H%M%S')}.json", threading.Event()
        with report.open("wb") as out, log.open("wb") as err, subprocess.Popen(command, stdout=out, stderr=err) as generator:
            try:
                wait_for("the load", lambda: generator.poll() is not None or "the timed part starts" in log.read_text())
                threading.Thread(target=self.watch, args=[ended], daemon=True).start()
                yield
                generator.wait()
            finally:
                ended.set()
                generator.kill()
        if generator.returncode != 0:
            raise RuntimeError(f"the load has failed: see {log} and {report}")
        describe(json.loads(report.read_text()))

    def grow(self, seconds: float) -> None:
        """Runs the load. As it ends a follower is killed, which has its longest redo log then, and is started again."""
        with self.load(seconds):
            time.sleep(seconds)
            follower = self.replicas()[-1]
            follower.stop(signal.SIGKILL)
            follower.start()
            took = wait_for("the follower to serve", follower.serves)
            say(f"restart at {self.hot()['head'] / 1e6:.1f} million: {took:.2f} s, with {follower.cpu_s():.2f} s of CPU")

    def rows(self, seconds: float) -> None:
        """Says what the nodes hold, after a rest."""
        time.sleep(seconds)
        head = self.hot()["head"]
        backups, shards = (sum(node.disk_bytes(part) for node in self.nodes) / MIB for part in ("store/backup", "store/segments"))
        say(
            f"after {head} commits: {self.tables()}, {self.each(lambda node: node.disk_bytes(TABLES) / head)} bytes a commit; "
            f"backups {backups:.0f} MiB, segments {shards:.0f} MiB"
        )

    def check(self, seconds: float) -> None:
        """Has the replicas compare their rows every ten seconds, beside a trickle of commits."""
        self.cluster.stop()
        self.cluster.start("--compare-every", "10s")
        name, follower = self.hot()["name"], self.replicas()[-1]

        def trickle() -> tuple[float, float]:
            until = time.monotonic() + seconds / 2
            while time.monotonic() < until:
                self.cluster.ask("put", "-", f"varve://{name}/trickle", given=os.urandom(64))
                time.sleep(1)
            return follower.cpu_s(), follower.metric("varve_digest_agreements_total") or 0

        (cpu_before, checks_before), (cpu, checks) = trickle(), trickle()
        say(f"a follower made {checks - checks_before:.0f} checks, with {cpu - cpu_before:.2f} s of CPU in all")
        self.cluster.ask("rm", f"varve://{name}/trickle")  # To a later load, a file that none has written is a wrong answer.
        self.cluster.stop()
        self.cluster.start()

    def wipe(self, seconds: float) -> None:
        """Runs the load, and wipes a follower ten seconds into it."""
        with self.load(seconds):
            time.sleep(10)
            self.replace(0)

    def replace(self, seconds: float) -> None:
        """Wipes a follower after a rest, and waits until its groups are whole again."""
        time.sleep(seconds)
        follower, began = self.replicas()[-1], time.monotonic()
        follower.wipe()
        follower.start()
        wait_for("the loss to show", lambda: not self.is_whole(), every_s=0.5)
        arrived: list[tuple[float, int]] = []
        with ThreadPoolExecutor(1) as thread:
            whole = thread.submit(wait_for, "the groups to be whole", self.is_whole, every_s=1)
            while not whole.done():
                arrived.append((time.monotonic(), sum(node.disk_bytes(part) for node in self.nodes for part in ARRIVING)))
                time.sleep(0.1)
            whole.result()
        say(f"a wiped replica was replaced in {time.monotonic() - began:.0f} s")
        size = max(had for _, had in arrived)
        ended = next(at for at, had in arrived if had >= size * 0.99)
        if size:
            took = ended - max(at for at, had in arrived if not had and at < ended)
            say(f"its {size / 1e6:.0f} MB of files arrived in {took:.1f} s, at {size / took / 1e6:.0f} MB/s")

    def reboot(self, seconds: float) -> None:
        """Under load, a follower is stopped for so long. The load goes on for 200 s more."""
        with self.load(seconds + 210):
            time.sleep(10)
            leader, *_, follower = self.replicas()
            follower.stop()
            time.sleep(seconds)
            log = follower.folder.with_suffix(".log")
            logged, kept = log.stat().st_size, leader.metric("varve_log_kept_bytes") or 0
            follower.start()
            took = wait_for("the groups to be whole", self.is_whole, every_s=1)
            snapshots = log.read_bytes()[logged:].count(f'snapshot has arrived" group={self.hot()["id"]} '.encode())
            say(f"back to {kept / MIB:.0f} MiB of kept log, it caught up in {took:.0f} s, with {snapshots} snapshots")
            say(f"it is still a replica: {follower in self.replicas()}")

    def put(self, mib: float) -> None:
        """Puts a large file and begins a transaction, beside those that lie abandoned."""
        hot, began = self.hot(), time.monotonic()
        self.cluster.ask("put", "-", f"varve://{hot['name']}/large", given=os.urandom(int(mib * MIB)))
        self.cluster.ask("txn", "begin", hot["name"])
        took = time.monotonic() - began
        self.cluster.ask("rm", f"varve://{hot['name']}/large")
        say(f"beside {hot['transactions']} open transactions, a put and a begin took {took:.1f} s; {self.memory()}")
        say(f"status names {self.cluster.ask('status')['open_transactions']}")

    def thin(self, seconds: float) -> None:
        """Keeps the last version of each hour. An abandoned transaction would keep its base, so those are aborted first."""
        name = self.hot()["name"]
        refs = [txn["ref"] for txn in self.cluster.ask("txn", "ls", name)]
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(lambda ref: self.cluster.call("AbortTransaction", namespace=name, transaction=ref), refs))
        say(f"{len(refs)} transactions are aborted")
        self.cluster.ask("ns", "set", name, "--yes", "--keep-for", "1s", "--keep-hourly", "7d", "--keep-daily", "365d")
        sizes = [self.hot()["historical_bytes"]]

        def has_settled() -> bool:
            hot = self.hot()
            sizes.append(hot["historical_bytes"])
            return bool(hot["oldest"] == hot["head"] and sizes[-1] == sizes[-2])

        took = wait_for("expiry", has_settled, timeout_s=7200, every_s=10)
        say(f"expiry took {took:.0f} s; old files went from {sizes[0] / MIB:.0f} to {sizes[-1] / MIB:.0f} MiB")
        self.rows(seconds)

    def verify(self, _: float) -> None:
        """Reads every file of each snapshot and retained version, so it is for a namespace that has been thinned."""
        name = self.hot()["name"]
        refs = [snapshot["name"] for snapshot in self.cluster.ask("snapshot", "ls", name)]
        for ref in refs + [f"v{commit['version']}" for commit in self.cluster.ask("log", f"varve://{name}")]:
            say(f"{ref}: {self.cluster.ask('verify', f'varve://{name}@{ref}/')}")


def describe(report: Any) -> None:
    hot, seconds = report["groups"]["hot"], [second["groups"].get("hot", {}) for second in report["seconds"]]
    minutes = [[second.get("p99_ms", 0) for second in seconds[at : at + 60]] for at in range(0, len(seconds) - 5, 60)]
    say(
        "by minute, the p99 of the median and the worst second, in ms: "
        + " ".join(f"{statistics.median(m):.0f}/{max(m):.0f}" for m in minutes)
    )
    stalled = sum(not second["commits_per_s"] for second in report["seconds"][1 : int(report["duration_s"])])
    say(
        f"{report['commits_per_s']:.0f} commits/s, p50 {hot['p50_ms']:.0f} ms, p99 {hot['p99_ms']:.0f} ms, "
        f"holds {report['holds']}, wrong {report['wrong']}, failed {hot['refused'] + hot['unknown'] + hot['errors']}, "
        f"elections {report['elections']}, seconds with no commit {stalled}"
    )


STEPS = {
    step.__name__: step
    for step in (
        Trial.grow,
        Trial.rows,
        Trial.check,
        Trial.wipe,
        Trial.replace,
        Trial.reboot,
        Trial.put,
        Trial.thin,
        Trial.verify,
    )
}


def parse_step(text: str) -> tuple[str, float]:
    name, _, amount = text.partition("=")
    if name not in STEPS:
        raise argparse.ArgumentTypeError(f"{name!r} is none of {', '.join(STEPS)}")
    return name, float(amount or 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="has the cluster, which stays there, so that a later run can go on with it")
    parser.add_argument("steps", nargs="+", type=parse_step, metavar="STEP=AMOUNT", help=", ".join(STEPS))
    parser.add_argument("--workload", type=Path, default=Path("workloads/years.json"))
    parser.add_argument("--load", type=float, default=1, help="multiplies the workload's rates")
    parser.add_argument("--bin", type=Path, default=Path("bin"), help="has varve and varve-lab")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--port", type=int, default=9400)
    parser.add_argument("--table-memory", default="1792MiB", help="of each node (default: what a machine of 4 GiB has)")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    flags = ["--table-memory", options.table_memory]
    cluster = Cluster(options.bin.resolve() / "varve", options.folder.resolve(), options.nodes, options.port, flags)
    try:
        cluster.start()
        for name, amount in options.steps:
            say(f"== {name} {amount:g}")
            STEPS[name](Trial(cluster, options), amount)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
