#!/usr/bin/env python3
"""Checks Varve's promises from outside, over its HTTP API, while nodes and links fail under load. See README.md.

Exits 0 if all held, 1 for a breach, and 2 if the run proves too little. Unless it passes, it keeps its record and the nodes' logs.
"""
import argparse
import collections
import gzip
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import newcomer
from faults import KINDS
from judge import KNOWN_BUGS, PROMISES, judge
from lies import self_test
from run import Run

WORK = ["collected_bytes", "recoded_bytes", "repaired_shards"]  # what must have run beneath the load
DOORS = {"the command line": "P32", "S3": "P67", "Python": "P77"}


def play(args):
    folder = Path(tempfile.mkdtemp(prefix=f"promise-check-{args.seed}-"))
    run = Run(args, folder)
    try:
        run.go()
    except (Exception, KeyboardInterrupt):
        run.rec["harness"].append(traceback.format_exc())
    run.close()
    if args.newcomer:
        run.loop(lambda: newcomer.follow_readme(run))
    with gzip.open(folder / "record.json.gz", "wt", compresslevel=1) as file:
        file.write(json.dumps(run.rec))
    return folder


def report(folder, args):
    with gzip.open(folder / "record.json.gz", "rt") as file:
        rec = json.load(file)
    verdict = judge(rec)
    shown = set()  # A breach that counts for several promises is shown under the first.
    for promise in [p for p in PROMISES if p in verdict.breaches]:
        groups = collections.defaultdict(list)
        for breach in verdict.breaches[promise]:
            groups[breach["what"], "" if promise == "P22" else breach["fault"]].append(breach)
        for (what, _), found in [group for group in groups.items() if id(group[1][0]) not in shown][:6]:
            shown.update(map(id, found))
            label = f"KNOWN BUG {KNOWN_BUGS[promise, what][0]}:" if (promise, what) in KNOWN_BUGS else "BREACH"
            print(f"{label} {promise} x{len(found)}, {found[0]['fault']}: not so that {what}: {json.dumps(found[0]['evidence'])[:2400 if promise == 'P35' else 900]}")
    never_failed = verdict.kinds - {(promise, breach["what"]) for promise, found in verdict.breaches.items() for breach in found}
    lies = [] if rec["harness"] or args.no_self_test else list(self_test(rec, never_failed, set(verdict.breaches)))
    doubts = rec["harness"] + rec.get("shortfalls", []) + [f"no {name}" for name in WORK if not rec["totals"].get(name)]
    doubts += [f"no call by {door} was answered" for door, promise in DOORS.items() if not verdict.checked[promise]]
    doubts += [f"{f['kind']} at {f['clock']} cut no packet" for f in rec["faults"] if f["kind"].startswith(("cut", "flap")) and not f.get("cut_packets")]
    doubts += [f"the machine stood still for {end - begin:.0f} s" for begin, end in rec.get("stalls", [])]
    doubts += [f"known bug {bug} did not show: if it is fixed, take it out of KNOWN_BUGS and the README" for (promise, what), (bug, kind) in KNOWN_BUGS.items()
               if any(f["kind"] == kind for f in rec["faults"]) and not any(b["what"] == what for b in verdict.breaches.get(promise, []))]
    doubts += [f"a lie passed: {promise}, {what}" for promise, what, caught in lies if caught is False]
    calls = [t for w in rec["writes"] for t in w["tries"]] + rec["reads"] + rec["pins"] + rec["layouts"] + rec["sightings"] + rec["revoked"]
    summary = {
        "calls": len(calls), "versions": sum(final["head"] for final in rec["final"].values()), "operator": len(rec["operator"]),
        "answers": collections.Counter(call["code"] for call in calls), "faults": collections.Counter(f["kind"] for f in rec["faults"]),
        "checked": verdict.checked, "broken": {p: len(verdict.breaches[p]) for p in PROMISES if p in verdict.breaches},
        "lies": lies, "doubts": doubts, "totals": rec["totals"], "peaks": rec["peaks"],
    }
    (folder / "verdict.json").write_text(json.dumps(summary, indent=1))
    failed = any(p not in args.known and (p, breach["what"]) not in KNOWN_BUGS for p in summary["broken"] for breach in verdict.breaches[p])
    code = 1 if failed else 2 if doubts else 0
    print(*doubts, f"answers: {dict(summary['answers'])}", f"faults: {dict(summary['faults'])}", sep="\n")
    print("held:", *[p for p in PROMISES if verdict.checked[p] and p not in verdict.breaches])
    print("broken:", *[f"{p} x{count}" for p, count in summary["broken"].items()])
    print("not covered:", *[p for p in PROMISES if not verdict.checked[p]])
    print(f"{['PASS', 'FAIL', 'INCONCLUSIVE'][code]} {folder.name}: {len(calls)} calls, {summary['versions']} versions, {len(rec['faults'])} faults, "
          f"{len(rec['operator'])} operator's acts, {sum(c is True for *_, c in lies)} of {sum(c is not None for *_, c in lies)} lies caught")
    return code


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--varve", type=os.path.abspath, help="the binary, with varve-lab beside it")
    parser.add_argument("--shiftable", type=os.path.abspath, help="the same, built by lab/processes/shiftable, for clock_jump")
    parser.add_argument("--other-build", type=os.path.abspath, help="a binary of the same data format, for two_builds (default: the shiftable one)")
    parser.add_argument("--newcomer", action=argparse.BooleanOptionalAction, help="then follow the README in a clean clone of HEAD (default: in the first part of all kinds)")
    parser.add_argument("--seed", type=int, default=1, help="fixes the draws, but not the timing")
    parser.add_argument("--minutes", type=float, help="how long new faults begin (default: until each kind has been met once)")
    parser.add_argument("--faults", nargs="+", choices=KINDS, default=KINDS, metavar="KIND", help=" ".join(KINDS))
    parser.add_argument("--without", nargs="+", choices=KINDS, default=[], metavar="KIND", help="leave these faults out")
    parser.add_argument("--part", default="1/1", metavar="I/N", help="take every Nth kind, from the Ith on, so that N runs side by side meet them all")
    parser.add_argument("--load", type=float, default=.5, help="the share of publish.json that full_batches runs")
    parser.add_argument("--serve", default="", help="more flags for every node")
    parser.add_argument("--known", nargs="+", default=[], metavar="P", help="promises whose breaches are printed, but fail nothing")
    parser.add_argument("--record", type=Path, metavar="FOLDER", help="judge a kept run again, instead of making one")
    parser.add_argument("--keep", action="store_true", help="keep the record and logs of a pass too")
    parser.add_argument("--keep-disks", action="store_true", help="and the nodes' directories")
    parser.add_argument("--no-self-test", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    part, parts = map(int, args.part.split("/"))
    if args.newcomer is None:
        args.newcomer = part == 1 and args.faults is KINDS
    args.faults = [kind for kind in args.faults if kind not in args.without][part - 1::parts]
    if args.record:
        return report(args.record, args)
    if not args.varve:
        parser.error("give --varve or --record")
    if not args.shiftable and {"clock_jump", "two_builds"} & set(args.faults):
        parser.error("give --shiftable, or --without clock_jump two_builds")
    if not args.inside:  # All ports, firewall rules and mounts are those of namespaces that end with the run.
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Nodes inherit this. The kernel hangs up on one that is paused when the shell that began the run ends.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = play(args)
    code = report(folder, args)
    print("kept:", folder) if code or args.keep or args.keep_disks else shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
