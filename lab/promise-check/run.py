"""One run: the cluster, its load, its faults, and the last read-back. All that is seen goes into the record."""
import collections
import functools
import itertools
import json
import os
import random
import re
import shutil
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import cluster
import wire
from cluster import together, tries
from doors import CommandJob, Locksmith, PythonJob, Tuner
from faults import HEAL_WITHIN
from habits import Crowd, Exporter, FsspecJob, Gardener, Historian, Pedant, Visitor
from limps import LimpFault
from load import Client, Job, Phoenix
from model import BUSY, FOLDERS, MIB, NEVER, SPACES, expected
from s3 import S3Job
from wire import NO_ANSWER, now

MAX_LOG, GO_ON_WITHIN = 16 * MIB, 30
PARTS = "writes reads pins layouts lives sightings revoked faults outages probes emptied observed ends stalls operator harness".split()
KEEP_ON_TIMES, KEEP_ON_WITHIN = 10, 20
SYNCS_WAITED_FOR = 4  # by a commit: the stores' and the log's, each behind one that has begun


class Run:
    KEEPSAKES = 30

    def __init__(self, args, folder):
        self.args, self.folder, self.done, self.serial = args, folder, threading.Event(), itertools.count(1)
        self.rng, self.seeds, self.everyone, self.scraped, self.cut_packets = random.Random(args.seed), random.Random(-args.seed), [], {}, 0
        self.revoked, self.ids, self.twin, self.config_file, self.founder = [], {}, None, folder / "config.json", folder / "founder"
        self.rec = {part: [] for part in PARTS} | {"final": {}, "totals": collections.Counter(), "peaks": collections.Counter(), "max_log": MAX_LOG}

    def go(self):
        self.set_up()
        threads = [threading.Thread(target=self.loop, args=job, daemon=True) for job in self.jobs()]
        for thread in threads:
            thread.start()
        until, deck, whole = now() + (self.args.minutes or NEVER) * 60, [], True
        while now() < until and whole and not self.rec["harness"] and (self.args.minutes or len(self.rec["faults"]) < len(self.args.faults)):
            deck = deck or self.rng.sample(self.args.faults, len(self.args.faults))
            whole = self.fault(deck.pop(), random.Random(self.rng.random()))
        self.done.set()
        for thread in threads:
            thread.join(100)
        together(*[functools.partial(self.loop, functools.partial(self.read_back, ns)) for ns in SPACES])
        if whole:
            together(*[functools.partial(self.loop, functools.partial(self.at_rest, ns)) for ns in SPACES])
            self.loop(Locksmith(self).at_rest)

    def set_up(self):
        flags = f"--recode-after 3s --scrub-every 12s --compare-every 15s --max-log-bytes {MAX_LOG}"
        flags += " --trash-for 1ms" * (self.args.seed % 2)  # no trash to hide an early erase
        self.config, self.nodes, self.twin = cluster.describe(self.args.varve, self.folder, 12, f"{flags} {self.args.serve}".split(), self.rec["ends"])
        self.everyone = list(self.nodes.values())
        self.net, self.admin = cluster.Network(self.everyone, self.twin), Client(self, timeout=20)
        self.rec["zones"] = {node.name: node.zone for node in self.everyone}
        self.grow()
        self.net.prove()
        self.admin.expect("P57", "a call without a key is denied", self.admin.http("POST", "/v1/ListNamespaces", b"{}", with_key=False)[0], "denied")
        for ns, settings in SPACES.items():
            client = Client(self, ns)
            if ns != "grown":
                client.insist("CreateNamespace", id=self.rng.getrandbits(62) | 1 << 40, replicas=5 if ns == "stripe" else 3, settings=settings)
            self.ids[ns] = client.insist("GetNamespace")["id"]
            if ns in BUSY:
                self.write_keepsakes(client)
            calls, made = client.until_answered("CreateSnapshot", name="cited", request_id=client.request_id())
            self.rec["pins"].append({**calls[-1], "t0": calls[0]["t0"], "ref": "cited", "version": int(made["version"]), "write": None, "dropped": NEVER})
        Client(self, "parts").insist("CreateNamespace", settings={"keep_versions": 10})
        Client(self, "retried").insist("CreateNamespace", settings={"keep_versions": 2})
        Client(self, "undone").insist("CreateNamespace")

    def write_keepsakes(self, client):
        for i in range(self.KEEPSAKES):
            write = client.plan(["put", f"k/{i:02}", f"{client.ns}{i}:40000"], keyed=True)
            assert any(client.attempt(write)["code"] == "ok" for _ in tries(30)), write

    def grow(self):
        """The cluster begins as one node with one namespace, of which an image is kept. The rest join, and the protection is raised."""
        first = self.everyone[0]
        first.start()
        assert any(self.init(first, "--force")["code"] == "ok" for _ in tries(30)), "init failed"
        self.take_first_key(first)
        client = Client(self, "grown", first)
        client.insist("CreateNamespace", id=self.rng.getrandbits(62) | 1 << 40, settings=SPACES["grown"] | {"copies": {"data": 1, "parity": 0}})
        self.write_keepsakes(client)
        first.take_image()
        first.image.rename(self.founder)
        self.heal("P50", unless="DATA_UNPROTECTED TOO_FEW_ZONES")
        client.insist("UpdateNamespace", settings={"copies": {"data": 1, "parity": 2}})
        self.heal("P87")
        for i in range(self.KEEPSAKES):
            client.stat(f"k/{i:02}", raised=True)

    def take_first_key(self, node):
        """The first key and the authority's file are of one cluster, so those that `varve dev` wrote are of no use in this."""
        file = self.folder / "first" / "config.json"
        file.parent.mkdir()
        asked = ("config", "--token-file", self.folder / "token", "--endpoint", f"127.0.0.1:{node.port}", file)
        assert any(wire.command(self.args.varve, *asked)[0]["code"] == "ok" for _ in tries(30)), "config failed"
        self.config.update({key: json.loads(file.read_text())[key] for key in ("access_key", "secret_key")})
        self.config["ca_file"] = str(file.with_suffix(".ca.pem"))
        self.config_file.write_text(json.dumps({key: self.config[key] for key in ("endpoints", "access_key", "secret_key", "ca_file")}))

    def init(self, node, *flags):
        return wire.command(self.args.varve, "init", f"127.0.0.1:{node.port}", "--token-file", self.folder / "token", "--retry-for", "2s", *flags)[0]

    def jobs(self):
        """Each job, and its pause between turns."""
        phoenix = Phoenix(self)
        jobs = [(getattr(Job(self, ns), role), .06) for ns in BUSY for role in ["writer", "writer", "writer", "reader", "reader", "pinner", "pinner"]]
        jobs += [(Job(self, "stripe", timeout=3).surveyor, .02), (Job(self, "keep", timeout=3).surveyor, .1)]
        jobs += [(Job(self, "bulk").mover, .7), (Job(self, "bulk").mover, 1.5), (Job(self, "bulk").meddler, .05), (Job(self, "bulk").meddler, .05)]
        jobs += [(Job(self, ns, timeout=2).writer, .2) for ns in BUSY]  # impatient ones, which get past a gateway that is stuck
        jobs += [(Job(self, "grown").writer, .3), (Job(self, "grown").reader, .2), (Tuner(self, "grown").turn, .5), (Locksmith(self).turn, 2)]
        jobs += [(S3Job(self, "keep").writer, .1), (S3Job(self, "parts").multipart, 5), (S3Job(self, "short").pinner, .2)]
        jobs += [(S3Job(self, "retried").repeater, .3), (S3Job(self, "retried").completer, .2), (S3Job(self, "retried").completer, .2)]
        jobs += [(S3Job(self, ns).reader, .15) for ns in BUSY]
        jobs += [(door(self, ns).turn, pause) for door, pause in [(CommandJob, 2), (PythonJob, .7)] for ns in BUSY[:2]]
        jobs += [(Crowd(self, "short").turn, 2), (Historian(self, "keep").count_back, 5), (Historian(self, "undone").revert, 2)]
        jobs += [(Exporter(self, "grown").turn, 20), (FsspecJob(self, "keep").turn, 1), (Gardener(self, "undone").turn, 5), (Visitor(self).turn, 4)]
        jobs += [(Pedant(self, "undone").turn, 2)]
        return jobs + [(phoenix.live, .5), (phoenix.watch, .01), (phoenix.watch, .01), (self.scrape, 1), (self.tick, .01)]

    def loop(self, job, pause=None):
        """Runs a job once, or with a pause until the load ends."""
        try:
            job()
            while pause and not self.done.wait(pause):
                job()
        except Exception:
            self.rec["harness"].append(traceback.format_exc())

    def observe(self, promise, what, got, allowed, detail):
        self.rec["observed"].append({"promise": promise, "what": what, "got": got, "allowed": list(allowed), "detail": detail, "t0": now()})

    def tick(self):
        """Notes when the machine itself stands still, for which no bound on time is held against Varve."""
        t0 = now()
        with open(self.folder / "tick", "wb", buffering=0) as file:
            os.fsync(file.fileno())
        time.sleep(.5)
        if now() - t0 > 8:
            self.rec["stalls"].append([t0, now()])

    def metrics(self, node):
        _, reply = wire.call(self.config, node.metrics, "GET", timeout=.5)
        rows = re.findall(r"^(varve_\w+|process_resident_memory_bytes) (\S+)$", reply[1].decode(), re.M) if reply else []
        return {name: int(float(value)) for name, value in rows}

    def scrape(self):
        for node in self.everyone:
            for name, value in self.metrics(node).items():
                if name.endswith("_total"):
                    before, self.scraped[node, name] = self.scraped.get((node, name), 0), value
                    self.rec["totals"][name[6:-6]] += value - before if value >= before else value
                else:
                    self.rec["peaks"][name] = max(self.rec["peaks"][name], value)
        for ns in ("big", "short"):
            if info := Client(self, ns, timeout=.5).rpc("GetNamespace")[1]:
                share = int(info["staged_bytes"]) / int(info["settings"]["max_staged_bytes"])
                self.rec["peaks"]["staged_share"] = max(self.rec["peaks"]["staged_share"], share)

    def probe(self, promise, node, ns, succeeds, within=GO_ON_WITHIN, times=1):
        """Tries something at one gateway until it has succeeded so many times, or the promised time is over."""
        client, t0 = Job(self, ns, node, 15), now()
        ok = times in itertools.accumulate(bool(succeeds(client)) for _ in tries(within))
        last = None if ok else next((c for c in reversed(self.rec["reads"] + [t for w in self.rec["writes"][-2000:] for t in w["tries"]])
                                     if (c["ns"], c["node"]) == (ns, node.name) and c["code"] not in ("ok", "denied") and c["t0"] > t0), None)
        self.rec["probes"].append({"promise": promise, "ns": ns, "node": node.name, "t0": t0, "t1": now(), "ok": ok, "last": last})
        return ok

    def keep_on(self, promise, node, ns, succeeds, within=GO_ON_WITHIN, sync_delay=0):
        """Once is not going on, so what has succeeded in the promised time must then keep doing so."""
        again_within = KEEP_ON_WITHIN + KEEP_ON_TIMES * SYNCS_WAITED_FOR * sync_delay
        return self.probe(promise, node, ns, succeeds, within) and self.probe(promise, node, ns, succeeds, again_within, KEEP_ON_TIMES)

    def carry_on(self, promise, gateways, spaces=BUSY, read=True, sync_delay=0):
        """Each gateway must take new bytes for each namespace, and give fresh answers."""
        def succeeds(client):
            write = client.plan(["put", "d/b", f"{client.rng.getrandbits(48):x}:3000"])
            return client.attempt(write)["code"] == "ok" and (client.get("", "d/b") if read else client.list())["code"] in ("ok", "not_found")
        together(*[functools.partial(self.keep_on, promise, node, ns, succeeds, sync_delay=sync_delay) for node in gateways for ns in spaces])

    def mend(self):
        self.cut_packets += self.net.mend()

    def fault(self, kind, rng):
        """Plays one fault, ends it, and returns whether the cluster became whole again."""
        time.sleep(1)
        needs_three = kind in ("forget_commits", "wipe_and_crash", "failed_rm", "clone_paused", "majority_unmounted", "away_and_restarted", "restart_beside_dead")  # voters
        ns = rng.choice(BUSY[:2] if needs_three else BUSY + ["bulk"] * kind.startswith(("kill", "cut", "storm", "flap")))
        reader, size = Client(self, ns), 5 if ns == "stripe" else 3
        any(len((info := reader.insist("GetNamespace"))["replicas"]) == size and info["leader"] in info["replicas"] for _ in tries(30))
        followers = [self.nodes[name] for name in info["replicas"] if name != info["leader"]]
        fault, self.cut_packets = LimpFault(self, rng, ns, self.nodes[info["leader"]], rng.sample(followers, len(followers))), 0
        self.rec["faults"].append(entry := {"kind": kind, "ns": ns, "group": f"{fault.group}", "t0": now(), "clock": time.strftime("%T"), "t1": NEVER})
        try:
            detail = getattr(fault, kind)()
        except Exception:  # The run ends, but what it has recorded is still read back and judged.
            detail = self.rec["harness"].append(traceback.format_exc())
        self.mend()
        for node in self.everyone:
            node.revive()
        entry.update(detail=detail, t1=now(), lost=[node.name for node in fault.lost], cut_packets=self.cut_packets)
        fault.undo()
        promise = "P39" if fault.lost else "P38"
        whole, _ = together(lambda: self.heal("P42" if kind in ("flip_bits", "rot_meta") else "P41", fault.lost),
                            lambda: self.carry_on(promise, [n for n in self.everyone if n not in fault.lost and not n.removed], [*BUSY, "bulk"]))
        entry["healed"] = now()
        print(f"{entry['clock']} {kind} in {ns} {fault.group} {detail or ''}: {entry['t1'] - entry['t0']:.0f} s, {self.cut_packets} packets cut, "
              f"{'whole' if whole else 'NOT WHOLE'} {now() - entry['t1']:.0f} s later", flush=True)
        return whole

    def await_clean_audits(self, promise):
        for ns in SPACES:
            clean = any((audit := Client(self, ns).rpc("Audit")[1]) and not int(audit["missing_shards"]) for _ in tries(HEAL_WITHIN, 2))
            self.observe(promise, "lost shards come back", clean, [True], audit)

    def heal(self, promise, lost=(), unless=""):
        """Waits for an ok that outlasts --down-after. A group that waits for `node rm` is a breach, after which it gets one, so that the run goes on."""
        since, patience, status = None, now() + GO_ON_WITHIN + 3, None
        for _ in tries(HEAL_WITHIN, .4):
            for node in self.everyone:
                node.revive()
            status = self.admin.rpc("Status", 5)[1] or {"health": "", "nodes_up": 0, "problems": []}
            well = status["health"] == "ok" or status["problems"] and all(p["code"] in unless.split() for p in status["problems"])
            since = (since or now()) if well and status["nodes_up"] == len(self.everyone) else None
            if whole := bool(since and now() - since > 3.5):
                break
            waits = [p["message"] for p in status["problems"] if p["code"] == "GROUP_WAITING"]
            if lost and waits and now() > patience:
                self.observe("P39", "no group waits for an operator", waits, [[]], f"{lost}")
                for node in lost:
                    node.removed = True
                    answer = Client(self, gateways=self.net.rest(lost)).rpc("RemoveNode", name=node.name)
                    self.rec["operator"].append(["node rm", node.name, answer])
                patience = now() + 20
        for node in self.everyone:
            node.removed = False
        self.observe(promise, "the cluster becomes whole", whole, [True], status["problems"])
        return whole

    def read_back(self, ns):
        """Reads the ledger, retained versions, snapshots and open transactions, and each file of them once."""
        client, fetched = Client(self, ns), set()

        def must(read):
            answer = next((a for a in (read() for _ in tries(30)) if a["code"] not in NO_ANSWER), None)
            if not answer:
                self.observe("P2", "all reads at the end", False, [True], ns)
            return answer or {}

        def version(ref, folder):
            reader = client.fork()
            listing = must(lambda: reader.list(ref, folder))
            for path, born, blocks in (line.split(" ") for line in listing.get("got", "").splitlines()):
                if blocks and (key := blocks if ns == "bulk" else (path, born, born == "0" and ref)) not in fetched:
                    fetched.add(key)
                    must(lambda: reader.get(ref, path))
            return listing
        oldest, ledger = int(client.insist("GetNamespace")["oldest"]), version("", "z/")
        order = {path[2:]: int(born) for path, born, _ in (line.split(" ") for line in ledger["got"].splitlines())}
        unmarked = {expected(ns, w["ops"][0][2]): w["id"] for w in self.rec["writes"] if w["ns"] == ns and "message" in w}
        for v in sorted(set(range(1, ledger["at"] + 1)) - set(order.values())) if unmarked else []:  # S3's commits are known by their bytes
            files = [line.split(" ") for line in must(lambda: client.list(f"v{v}")).get("got", "").splitlines()]
            order |= {unmarked[blocks]: v for _, born, blocks in files if int(born) == v and blocks in unmarked}
        self.rec["final"][ns] = {"head": ledger["at"], "ledger": order}
        versions = range(oldest, ledger["at"] + 1)
        refs = [f"v{v}" for v in [*client.rng.sample(versions, min(len(versions), 6 if ns == "bulk" else 1500)), ledger["at"]]]
        refs += [pin["ref"] for pin in self.rec["pins"] if pin["ns"] == ns and pin["dropped"] == NEVER]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda job: version(*job), [("", "k/"), *itertools.product(refs, FOLDERS if ns == "bulk" else ["d/"])]))

    def at_rest(self, ns):
        """With no load and a whole cluster: nothing is lost or crowded, the audit is clean, and the garbage goes."""
        client = Client(self, ns)
        for txn in client.insist("ListTransactions")["transactions"]:
            if int(txn["ttl_ms"]) > 60_000 and not txn["author"].startswith("varve"):
                client.until_answered("AbortTransaction", transaction=txn["ref"])
        for branch in client.insist("ListTransactions", branches=True)["transactions"]:
            client.until_answered("AbortTransaction", transaction=branch["ref"])
        client.insist("BeginTransaction", ttl_ms=1000)  # to be abandoned
        for _ in tries(75, 2):
            info, audit = client.insist("GetNamespace"), client.insist("Audit")
            left = {key: int(value) for key in ("staged_bytes", "transactions", "garbage_shards") if int(value := (audit | info)[key])}
            recoded = ns != "keep" or int(info["raw_bytes"]) <= 1.6 * int(info["stored_bytes"])
            if not left and recoded:
                break
        self.observe("P48", "no garbage is left", left, [{}], ns)
        self.observe("P49", "small files are re-coded", recoded, [True], [info["raw_bytes"], info["stored_bytes"]])
        self.observe("P43", "the audit is clean", audit["faults"], [[]], ns)
        self.observe("P45", "nothing is listed as lost", client.insist("ListLost")["files"], [[]], ns)
        for i in range(self.KEEPSAKES if ns in [*BUSY, "grown"] else 0):
            client.stat(f"k/{i:02}", at_rest=True)

    def close(self):
        self.done.set()
        nodes = [node for node in [*self.everyone, self.twin] if node and node.log.exists()]
        together(*[node.stop for node in nodes])
        secrets = [key["secret_key"].encode() for key in [self.config, *(key for key, _ in self.revoked[-3:])]] if nodes else []
        for node in nodes:
            crashes = re.findall(r"^.*(?:panic|fatal error|DATA RACE).*$", node.log.read_text(errors="replace"), re.M)
            self.observe("P35", "no log tells of a panic", crashes[:3], [[]], node.name)
            files = [file for file in [node.log, node.dir / "map", *(node.dir / "meta").rglob("*")] if file.is_file()]
            telling = [str(file) for file in files for held in [file.read_bytes()] if any(secret in held for secret in secrets)]
            self.observe("P64", "no log or table holds a secret", telling, [[]], node.name)
        for node in self.everyone:
            node.disk.unmount()
        for path in [] if self.args.keep_disks else list(self.folder.iterdir()):
            if path.is_dir():
                shutil.rmtree(path, ignore_errors=True)
            elif path.suffix == ".ext4":
                path.unlink()
