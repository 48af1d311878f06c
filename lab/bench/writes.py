#!/usr/bin/env python3
"""Runs a workload on twelve new nodes, and says how many bytes and syncs a commit costs their disk, by kind of file.

It counts by the kernel's trace points, so it sees any build alike. It needs root, perf, and an ext4 folder.
Only the nodes are traced. What the kernel writes back by itself shows in the device's total alone, as does any other work there.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from cluster import new_cluster

EVENTS = "ext4:ext4_writepages,ext4:ext4_sync_file_enter,block:block_bio_queue"
FILE_EVENT = re.compile(r"\s*(\d+)\s+ext4:(\w+): dev \S+ ino (\d+) (?:parent (\d+))?")
WRITE_EVENT = re.compile(r"\s*(\d+)\s+block:\w+: \S+ (F?W\w*) \d+ \+ (\d+)")
SECTOR_BYTES = 512


def device_bytes(folder: Path) -> int:
    """Gives what has been written to the folder's device since the machine started."""
    device = folder.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[6]) * SECTOR_BYTES


def kinds_of_folders(cluster: Path) -> dict[int, str]:
    """Names each folder's inode by the first two steps of its path within a node."""
    kinds = {}
    for folder, _, _ in os.walk(cluster):
        steps = [step for step in Path(folder).relative_to(cluster).parts[1:3] if not re.search(r"\d\d|^\d|^[0-9a-f]{2}$", step)]
        kinds[Path(folder).stat().st_ino] = "/".join(steps) or "."
    return kinds


def count(trace: Path, kinds: dict[int, str]) -> tuple[Counter[str], Counter[str]]:
    """Gives bytes and syncs by kind. A write belongs to the file that its thread last began to write back."""
    written: Counter[str] = Counter()
    syncs: Counter[str] = Counter()
    file_of_thread: dict[str, str] = {}
    unsynced: Counter[str] = Counter()
    kind_of_file: dict[str, str] = {}
    command = ["perf", "script", "-i", str(trace), "-F", "trace:tid,event,trace"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as script:
        for line in script.stdout or ():
            write, event = WRITE_EVENT.match(line), FILE_EVENT.match(line)
            if write:
                thread, flags, sectors = write.groups()
                file = file_of_thread.get(thread, "")
                if "M" in flags:
                    written["inodes and bitmaps"] += int(sectors) * SECTOR_BYTES
                else:
                    unsynced[file] += int(sectors) * SECTOR_BYTES
            elif event:
                thread, _, file, parent = event.groups()
                file_of_thread[thread] = file
                if parent:
                    # Only a sync names the folder, and inodes are used again. So bytes are booked at their file's next sync.
                    kind_of_file[file] = kinds.get(int(file)) or kinds.get(int(parent), "other")
                    syncs[kind_of_file[file]] += 1
                    written[kind_of_file[file]] += unsynced.pop(file, 0)
    for file, rest in unsynced.items():
        written[kind_of_file.get(file, "other")] += rest
    return written, syncs


def main() -> None:
    """Preloads, lets upkeep come to rest, and traces the timed part."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("workload")
    parser.add_argument("--program", type=Path, default=Path("bin/varve"))
    parser.add_argument("--generator", default="bin/varve-lab")
    parser.add_argument("--port", type=int, default=9400)
    parser.add_argument("--load", default="1")
    parser.add_argument("--data", default="1")
    parser.add_argument("--duration", default="45s")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.folder) as work, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        cluster, trace = Path(work) / "cluster", Path(memory) / "trace"
        with new_cluster(args.program, cluster, args.port, 0) as config:
            load = [args.generator, "load", args.workload, "--config", str(config), "--json"]
            load += ["--data", args.data, "--keep", "k", "--read-back", "3000"]
            subprocess.run([*load, "--load", "0.01", "--duration", "1s"], check=True, stdout=subprocess.DEVNULL)
            time.sleep(5)
            os.sync()
            nodes = ",".join(str(node["pid"]) for node in json.loads(config.read_text())["nodes"])
            record = ["perf", "record", "-q", "-N", "-B", "-m", "1024", "-o", str(trace), "-e", EVENTS, "-p", nodes]
            with subprocess.Popen(record) as perf:
                try:
                    before = device_bytes(cluster)
                    done = subprocess.run(
                        [*load, "--load", args.load, "--duration", args.duration], check=True, stdout=subprocess.PIPE
                    )
                    device = device_bytes(cluster) - before
                finally:
                    perf.send_signal(signal.SIGINT)
            kinds = kinds_of_folders(cluster)
        written, syncs = count(trace, kinds)
    report = json.loads(done.stdout)
    commits = report["commits_per_s"] * report["duration_s"]
    for kind, size in written.most_common():
        if size / commits >= 20 or syncs[kind] / commits >= 0.001:
            print(f"{kind}: {size / commits / 1e3:.2f} KB, {syncs[kind] / commits:.3f} syncs")
    for name, group in report["groups"].items():
        print(f"{name}: p50 {group['p50_ms']:.1f}, p99 {group['p99_ms']:.1f} ms")
    cost = report["per_commit"]
    means = {name: stage["mean_ms"] for name, stage in report.get("stages", {}).items() if name.startswith(("write", "sync"))}
    print(f"{report['commits_per_s']:.0f} commits/s, holds {report['holds']}, wrong {report['wrong']}")
    print("means, ms:", *(f"{name} {mean:.1f}" for name, mean in means.items()))
    print(f"a commit: {cost['cpu_us']:.0f} us of CPU, {cost['messages']:.2f} messages, {syncs.total() / commits:.3f} syncs")
    print(f"re-coded {report['recoded_bytes'] / commits / 1e3:.2f} KB")
    print(f"{device / commits / 1e3:.1f} KB on the device, {written.total() / commits / 1e3:.1f} traced")


if __name__ == "__main__":
    main()
