"""Holds a record against the promises, by their numbers in lab/promise-check/promise-list.md."""
import bisect
import collections
import itertools
import re
import signal
from pathlib import Path

from model import NEVER, SPACES, TXN_LIFE, Model, expected
from wire import DOUBT, NO_ANSWER, REFUSALS, is_pending

PROMISES = sorted(re.findall(r"^\| (P\d+) \|", Path(__file__).with_name("promise-list.md").read_text(), re.M), key=lambda p: int(p[1:]))
REFUSE_WITHIN, ANSWER_WITHIN, MEMORY = 20, 75, 1536 << 20
OLD_DISK_BREACHES = {"P1", "P12", "P13", "P15", "P33"}
POWER_BREACHES = {"P1", "P2", "P3", "P6", "P13", "P16"}
LEAVE_DEAD = ("power_cut_leaves_dead", "restart_beside_dead", "restart_without_zone")
# Checks that stand for a later, narrower promise too.
SHOWS_TOO = {
    "a commit names no bytes that have rotted": "P104",
    "a commit names no bytes that have rotted, behind 64 MiB of sound ones": "P104",
    "an upload whose stores lost a block is refused or reads, and harms no other file": "P104",
    "an old version ID does not read the name's successor": "P105",
    "a pinned address does not read the name's successor": "P105",
    "a repeated S3 write is applied once, and undoes no other": "P113",
}
REVOKED_WITHIN = 10
# Under these every gateway that runs can reach the root, but for an election.
CONNECTED = {"kill_one", "drain", "destroy", "flip_bits", "hot", "stalled_uploads"}
RESTARTED_ALONE = "a snapshot reads at the one replica that is left, though that has restarted"
# Known issues by their exact symptoms, each with its name and the fault that must show it. They excuse nothing else.
KNOWN_BUGS: dict[tuple[str, str], tuple[str, str]] = {}


class Verdict:
    """Counts each check that is made, and keeps the evidence of those that fail."""

    def __init__(self, rec):
        self.rec, self.checked, self.breaches = rec, collections.Counter(), collections.defaultdict(list)
        self.kinds, self.old_disks = set(), [f for f in rec["faults"] if f.get("lost")]
        self.deaths = [f for f in rec["faults"] if f["kind"].startswith(LEAVE_DEAD)]
        self.power_losses = [f for f in rec["faults"] if f["kind"] in ("power_loss", "torn_writes") or f["kind"].startswith("power_cut")]

    def fault_at(self, t):
        return next((f for f in reversed(self.rec["faults"]) if f["t0"] <= t), {})

    def check(self, promise, holds, what, t, *evidence, via=None):
        """A check also counts for the promise of the door that its call came by (`via`), and for that of the fault around it."""
        self.kinds.add((promise, what))
        promises = {promise, via or promise, SHOWS_TOO.get(what, promise)}
        if promise in OLD_DISK_BREACHES and any(f["t0"] <= t <= f.get("healed", NEVER) for f in self.old_disks):
            promises |= {"P11", "P94"}
        if promise in POWER_BREACHES and any(f["t0"] - 5 <= t <= f.get("healed", NEVER) for f in self.power_losses):
            promises.add("P4")
        if promise in OLD_DISK_BREACHES | POWER_BREACHES and any(f["t0"] <= t <= f.get("healed", NEVER) for f in self.deaths):
            promises.add("P127")
        self.checked.update(promises)
        if not holds:
            fault = self.fault_at(t)
            breach = {"what": what, "fault": f"{fault.get('kind')} at {fault.get('clock')}", "evidence": evidence}
            for each in promises:
                self.breaches[each].append(breach)


def judge(rec, spaces=SPACES):
    verdict = Verdict(rec)
    judge_cluster(rec, verdict.check)
    judge_layouts(rec, verdict.check)
    judge_lives(rec, verdict.check)
    judge_revoked(rec, verdict.check)
    for ns in spaces:
        if ns in rec["final"]:
            Space(rec, ns, verdict.check).judge()
    return verdict


def stalled(rec, t0, t1):
    return any(begin < t1 and t0 < end for begin, end in rec.get("stalls", []))


def ended_well(end):
    """One that is sent a signal may just have been dying of something else, and one that may refuse to run may not crash instead."""
    if end["status"] > 0:
        return end["may_end"] and any(line.startswith("varve: ") for line in end["log"].splitlines()[-2:])  # A line of advice may follow.
    if end["how"] != "asked":
        return False
    if end["sent"] == signal.SIGTERM:  # It takes the signal over before it writes its first line.
        return end["status"] == 0 or end["status"] == -signal.SIGTERM and not end["log"]
    return end["status"] == -end["sent"]


def judge_cluster(rec, check):
    for seen in rec["observed"]:
        check(seen["promise"], seen["got"] in seen["allowed"], seen["what"], seen["t0"], seen["got"], seen["detail"])
    for probe in rec["probes"]:
        check(probe["promise"], probe["ok"] or stalled(rec, probe["t0"], probe["t1"]), "a gateway serves a namespace in the promised time", probe["t0"], probe)
    for outage in [o for o in rec["outages"] if not stalled(rec, o["t0"], o["t1"])]:
        for code, took in outage["probes"]:
            check("P34", code in REFUSALS | {"unknown", "ok"} and took <= REFUSE_WITHIN, "a refusal is explicit and timely", outage["t0"], code, took)
    for end in rec["ends"]:
        check("P35", end["how"] in ("asked", "removed"), "a node ends when it is asked, and only then", end["t0"], end)
        if "sent" in end and end["how"] in ("asked", "removed"):
            check("P35", ended_well(end), "a node ends by the signal that it was sent, or refuses to run and says why", end["t0"], end)
    peaks = collections.Counter(rec["peaks"])
    check("P44", not rec["totals"].get("digest_mismatches"), "digests agree", 0)
    check("P53", peaks["staged_share"] <= 1, "staged bytes stay under their cap", 0, peaks["staged_share"])
    check("P54", peaks["varve_log_bytes"] <= 16 * rec["max_log"], "the log is bounded", 0, peaks["varve_log_bytes"])
    check("P54", peaks["process_resident_memory_bytes"] <= MEMORY, "memory is bounded", 0, peaks["process_resident_memory_bytes"])


def judge_layouts(rec, check):
    striped = {}  # when each keepsake was first seen as a stripe
    for block in sorted(rec["layouts"], key=lambda b: b["t1"]):
        nodes, t, key = block["nodes"], block["t0"], (block["ns"], block["path"])
        allowed = {"6+3": 9} | ({} if SPACES.get(block["ns"], {}).get("protection") == "erasure" else {"3x": 3, "4x": 4})  # 4x takes over from a stripe
        check("P9", len(set(nodes)) == len(nodes), "shards lie on distinct nodes", t, block)
        check("P10", allowed.get(block["protection"]) == len(nodes), "a block is as strong as was asked", t, block, via="P87" * block.get("raised", 0))
        if block.get("at_rest"):
            most = max(collections.Counter(rec["zones"][name] for name in nodes).values())
            check("P10", most <= (3 if len(nodes) == 9 else 2), "no zone has more than a block can lose", t, block)
        if block["path"].startswith("k/"):
            check("P49", block["protection"] == "6+3" or striped.get(key, NEVER) > t, "a stripe never becomes copies", t, block)
            if block["protection"] == "6+3":
                striped.setdefault(key, block["t1"])
        for empty in rec["emptied"]:
            if empty["t0"] < t and block["t1"] < empty["t1"]:
                check("P46", empty["node"] not in nodes, "a drained node holds nothing", t, empty, block)


def judge_revoked(rec, check):
    denied = {}  # when each gateway last denied each key
    for call in sorted((c for c in rec["revoked"] if c["code"] not in NO_ANSWER), key=lambda c: c["t1"]):
        t, who = call["t0"], (call["node"], call["key"])
        apart = any(f["t0"] < call["t1"] and t - REVOKED_WITHIN < f["t1"] for f in rec["faults"] if f["kind"] not in CONNECTED)
        # A cut excuses only a gateway that the revocation has named. Any other had heard, and must catch up if its disk has gone back.
        excused = apart and call["node"] in call.get("unheard_by", ()) and not call.get("reaches_root")
        if t > call["since"] + REVOKED_WITHIN and not excused and not stalled(rec, t - REVOKED_WITHIN, t):
            check("P61", call["code"] == "denied", "a revoked key stops within 10 s", t, call)
        told = call["node"] not in call.get("unheard_by", [call["node"]]) and call["since"] < t
        if told and not any(call["node"] in f.get("lost", ()) and f["t0"] < call["t1"] and call["since"] < f["t1"] for f in rec["faults"]):
            check("P101", call["code"] == "denied", "a gateway that a revocation did not name denies the key, under any fault", t, call)
        since = denied.get(who, NEVER)
        if since < t and not any(call["node"] in f.get("lost", ()) and f["t0"] < call["t1"] and since < f["t1"] for f in rec["faults"]):
            check("P61", call["code"] == "denied", "a gateway that has denied a key never takes it again", t, call)
        if call["code"] == "denied":
            denied[who] = call["t1"]


def judge_lives(rec, check):
    """The namespaces that are deleted and created again. Each life has one file, with bytes of its own."""
    def acked(calls, pending=False):
        return min((c["t1"] for c in calls if c["code"] == "ok" or pending and is_pending(c)), default=NEVER)

    def sent(calls):
        return min((c["t0"] for c in calls if c["code"] in DOUBT | {"ok"}), default=NEVER)
    lives, strays, highest = collections.defaultdict(dict), collections.Counter(), collections.Counter()
    for life in rec["lives"]:
        t, created = life["create"][0]["t0"], life["create"][-1]
        check("P21", created["code"] != "invalid", "a good creation is not invalid", t, life)
        check("P29", created["code"] in NO_ANSWER | {"ok", "invalid"}, "a name is free after a deletion", t, life)
        if life["write"] and life["write"][-1]["code"] not in NO_ANSWER:
            first = life["version"] == life["origin"] + 1 or life["version"] and strays[life["ns"]]
            check("P29", first, "a new namespace takes a write, as its first version", t, life)
            check("P29", not highest[life["ns"]] or life["origin"] > highest[life["ns"]], "a successor's versions are above its predecessor's", t, life)
            highest[life["ns"]] = life["version"] or 0
        life["stray"] = any(c["code"] in DOUBT for c in life["write"])  # such a write may yet land in a later life
        strays[life["ns"]] += life["stray"]
        lives[life["ns"]][expected("keep", life["token"])] = life
    for seen in rec["sightings"]:
        if seen["code"] == "ok":
            life = lives[seen["ns"]].get(seen["got"])
            there = life and (life["stray"] or seen["t0"] < acked(life["delete"], pending=not seen["ref"]) and seen["version"] in (None, life["version"]))
            check("P29", there, "a deleted namespace is gone" + seen["ref"], seen["t0"], seen, life)
        elif seen["code"] not in NO_ANSWER:
            living = [life for life in lives[seen["ns"]].values() if acked(life["write"]) < seen["t0"] and seen["t1"] < sent(life["delete"])
                      and seen["version"] in (None, life["version"])]
            check("P29", seen["code"] == "not_found" and not living, "a namespace that was created is there", seen["t0"], seen, living)


class Space:
    """One namespace. Its ledger gives the order of the commits; the model is run in that order, and every answer is held against it."""

    def __init__(self, rec, ns, check):
        self.ns, self.report, self.via, self.model, self.keep = ns, check, None, Model(ns), SPACES[ns].get("keep_versions", NEVER)
        self.writes, self.reads, pins, self.outages = ([x for x in rec[part] if x["ns"] == ns] for part in ("writes", "reads", "pins", "outages"))
        self.ledger, self.head, self.pins = rec["final"][ns]["ledger"], rec["final"][ns]["head"], {pin["ref"]: pin for pin in pins}
        self.rec, self.by_id = rec, {w["id"]: w for w in self.writes}
        self.maker = {version: self.by_id[name] for name, version in self.ledger.items() if name in self.by_id}

    def check(self, *args):
        self.report(*args, via=self.via)

    def judge(self):
        odd = sorted(set(range(1, self.head + 1)) ^ set(self.maker))
        self.check("P15", not odd and len(self.ledger) == self.head, "each version was made by one commit", NEVER, self.ns, odd[:9])
        if odd:
            return
        answers = [*(t for w in self.writes for t in w["tries"]), *self.pins.values(), *self.reads]
        facts = sorted((a["t1"], a.get("version") or a.get("at") or 0) for a in answers if a["code"] == "ok")
        self.times, self.highs = [t for t, _ in facts], [0, *itertools.accumulate((v for _, v in facts), max)]
        self.sent = list(itertools.accumulate((self.began(self.maker[v]) for v in range(1, self.head + 1)), max))
        ended = {id(t): w["body_ended"] for w in self.writes if "body_ended" in w for t in w["tries"]}  # The client took its time.
        for call in answers:
            timely = call.get("pages") or call["t1"] - ended.get(id(call), call["t0"]) <= ANSWER_WITHIN or stalled(self.rec, call["t0"], call["t1"])
            self.check("P35", timely, "a call ends within 75 s", call["t1"], call)
        for version in range(1, self.head + 1):
            self.via = self.maker[version].get("via")
            self.judge_commit(version, self.maker[version])
        for write in self.writes:
            self.via = write.get("via")
            self.judge_write(write)
        self.via = None
        for pin in self.pins.values():
            if pin.get("asked") is None:
                self.check("P13", self.floor(pin["t0"]) <= pin["version"] <= self.ceiling(pin["t1"]), "a pin is of the head", pin["t0"], pin)
            else:
                self.check("P73", pin["version"] == pin["asked"], "a branch begins where it was asked to", pin["t0"], pin)
        for read in self.reads:
            self.via = "P73" if read["ref"].startswith("b") else read.get("via")
            self.judge_read(read)

    def floor(self, t):
        """The newest version that anyone had seen by then."""
        return self.highs[bisect.bisect_left(self.times, t)]

    def ceiling(self, t):
        """The newest version that can have existed by then."""
        return bisect.bisect_right(self.sent, t)

    @staticmethod
    def began(write):
        return min((t["t0"] for t in write["tries"] if t["code"] in DOUBT | {"ok"} and not t.get("settling")), default=0)

    def judge_outages(self, calls, t0, t1, what):
        for outage in self.outages:
            if outage["t0"] < t0 and t1 < outage["t1"] and all(call["node"] in outage["at"] for call in calls):
                self.check("P33", all(call["code"] != "ok" for call in calls), what, t0, outage["at"], calls)

    def judge_commit(self, version, write):
        t = self.began(write)
        self.check("P20", t, "a version has an attempt behind it that was not refused", min([a["t0"] for a in write["tries"]], default=0), version, write)
        self.check("P12", not t or version > self.floor(t), "a commit is newer than all that was seen before it", t, version, self.floor(t), write)
        if write.get("conds") or "if_head" in write:
            self.check("P17", self.model.holds(write, version - 1), "a commit's condition held", t, version, write)
        if "if_object" in write:
            path, want = write["ops"][0][1], write["if_object"][1]
            self.check("P68", self.model.contents("d/", version - 1).get(path) == want, "the object was as its ETag said", t, version, write)
        if "base" in write and not write.get("side"):
            self.check("P25", not self.model.beaten(write, version - 1), "the first committer wins", t, version, write)
        self.model.apply(write, version)

    def judge_write(self, write):
        version, tries = self.ledger.get(write["id"]), write["tries"]
        acks, t = [a for a in tries if a["code"] == "ok"], min([a["t0"] for a in tries], default=0)
        if write.get("key_of"):
            return self.check("P19", not acks and not version, "a key with other contents is an error", t, write)
        if write.get("forbidden"):
            return self.check(write["forbidden"], not acks and not version, "a write that is not allowed changes nothing", t, write)
        if write.get("aborted"):
            return self.check("P26", not acks and not version, "an aborted transaction never appears", t, write)
        if write.get("cut_short"):
            return self.check("P31", not acks and not version, "a body that is cut short publishes nothing", t, write)
        if acks:
            self.check("P1", version, "an acknowledged commit is in the history", t, write)
            originals = sum(not a["replayed"] for a in acks) if write.get("keyed") else 0
            same = not version or all(a["version"] == version for a in acks)
            self.check("P26" if "base" in write else "P18", same and originals < 2, "all answers name the one version that was made", t, version, write)
        if any(a.get("settled") for a in tries) and write.get("request_id"):
            self.check("P20", not version, "a request that was settled as failed is never applied", t, version, write)
        if tries:
            self.judge_outages(tries, t, max(a["t1"] for a in tries), "no write is taken without a majority")
        for attempt in tries:
            if attempt["code"] not in NO_ANSWER | {"ok"}:
                self.judge_error(write, version, attempt, t)
        if acks and write.get("side"):
            self.check("P74", True, "a transaction that lost stays open, and may choose a side", t)
        if acks and "if_object" not in write and not write.get("conds") and "if_head" not in write and "base" not in write:
            self.check("P22", True, "a write without a condition does not conflict", t)

    def judge_error(self, write, version, attempt, first):
        code, t, high = attempt["code"], attempt["t0"], self.ceiling(attempt["t1"])
        since = first if write.get("request_id") else t  # a request's outcome is that of its first attempt to arrive
        if attempt.get("side"):
            self.check("P74", False, "a transaction that lost stays open, and may choose a side", t, attempt, write)
        elif code in ("conflict", "not_found") and "if_object" in write:  # S3 names no head
            seen = {(self.model.file(write["ops"][0][1], v) or [0])[0] for v in range(self.floor(t), high + 1)}
            borne_out = seen - {write["if_object"][0]} if code == "conflict" else 0 in seen and write["if_object"][0]
            self.check("P68", borne_out, "a failed precondition is borne out", t, attempt, write)
        elif code == "conflict" and "base" in write:
            self.check("P25", self.model.beaten(write, high), "a transaction loses only to a commit on its paths", t, attempt, write)
        elif code == "conflict" and not write.get("conds") and "if_head" not in write:
            self.check("P22", False, "a write without a condition does not conflict", t, write["ops"][0], attempt)
        elif code == "conflict":
            at = int(attempt.get("head", 0))
            self.check("P21", self.floor(since) <= at <= high and not self.model.holds(write, at), "a conflict is borne out", t, attempt, write)
            self.check("P18", not (version and version <= at), "a retry does not conflict with its own success", t, attempt, write)
        elif code == "not_found" and "base" in write:
            self.check("P7", False, "a transaction is there until it ends", t, attempt, write)
        elif code == "not_found":
            sources = [op[-1] for op in write["ops"] if op[0] in ("copy", "cp", "restore") and op[-1] is not None]
            self.check("P5", any(high - source >= self.keep for source in sources), "only an expired source is not found", t, attempt, write)
        else:
            self.check("P21", code == "send_bytes" and write.get("known"), "a good write gets no such error", t, attempt, write)

    def judge_read(self, read):
        pin, t, low, high = self.pins.get(read["ref"]), read["t0"], self.floor(read["t0"]), self.ceiling(read["t1"])
        named = pin["version"] if pin else int(read["ref"][1:]) if read["ref"] else None
        own = self.model.effect(self.by_id[pin["write"]], named) if pin and pin["write"] else {}
        kept = "P2" if named is None else "P5" if not pin else "P7" if read["ref"].startswith(("txn-", "b")) else "P6"

        def file(path, at):
            return own[path] and (0, own[path]) if path in own else self.model.file(path, at)
        if named is None or read["ref"].startswith("b"):
            self.judge_outages([read], t, read["t1"], "no fresh read is answered without a majority")
        if read["code"] in NO_ANSWER:
            return
        if read["code"] == "not_found":
            absent = read["kind"] == "get" and any(not file(read["path"], v) for v in (range(low, high + 1) if named is None else [named]))
            if read["kind"] == "tree":  # A command that cannot hold its version in time goes ahead without.
                absent = any(not self.model.tree("d/", v) for v in range(low, high + 1)) or high - low >= self.keep and read["t1"] - t > 3
            ended = read["t1"] >= min(pin["dropped"], pin["t0"] + TXN_LIFE) if pin else named is not None and high - named >= self.keep
            return self.check("P21" if named is None else kept, absent or ended, "only what is absent or has expired is not found", t, [low, high], read)
        self.check(kept if read["code"] in ("ok", "damaged") else "P21", read["code"] == "ok", "what is kept can be read", t, read)
        if read["kind"] == "get" and (found := file(read["path"], read["at"] or named or low)) and (maker := self.maker.get(found[0])):
            for promise, cause in (("P3", "stores_died"), ("P8", "late_reference"), ("P7", "slow")):
                if maker.get(cause):
                    self.check(promise, read["code"] == "ok", "what was acknowledged can be read", t, maker, read)
        if read["code"] == "ok":
            at = read["at"] if named is None else named
            if named is None:
                self.check("P13", at >= low, "a fresh read is not older than what was seen before it", t, low, read)
            self.check("P12" if at <= self.head else "P1", at <= high, "a version that is read had been sent, and stays", t, high, read)
            if at <= self.head:
                self.judge_contents(read, at, own, file)

    def judge_contents(self, read, at, own, file):
        t = read["t0"]
        if read["kind"] == "list":
            paths = sorted({*self.model.folders[read["folder"]], *(path for path in own if path.startswith(read["folder"]))})
            want = [f"{path} {f[0]} {expected(self.ns, f[1])}" for path in paths if (f := file(path, at))]
            same = "\n".join(want) == read["got"]
            evidence = [] if same else [at, sorted(set(want) - set(read["got"].split("\n")))[:5], sorted(set(read["got"].split("\n")) - set(want))[:5]]
            for promise in ["P24"] if own else ["P14", "P23"] if self.ns == "bulk" else ["P14"]:
                self.check(promise, same, "a listing is the model's (version, missing, extra)", t, *evidence, {**read, "got": None})
        elif read["kind"] == "sizes":
            want = {path: int(token.split(":")[1]) for path, (_, token) in self.model.tree("d/", at).items()}
            self.check("P69", read["got"] == want and read["last_at"] == at, "all pages are the model's, at one version", t, want, read)
        elif read["kind"] == "tree":
            self.check("P14", read["got"] == (want := self.model.contents("d/", at)), "a download is the model's", t, want, read)
        elif read["kind"] == "get":
            found = file(read["path"], at)
            self.check("P16", found and read["got"] == [found[0], expected(self.ns, found[1], *read["span"])], "a file has its bytes", t, found, read)
        elif read["kind"] == "log":
            makers = [(v, self.maker[v]) for v in range(at, max(at - len(read["got"]), 0), -1)]
            want = [[v, write.get("message", write["id"])] for v, write in makers]
            self.check("P63", read["committers"] == [write.get("committer", "admin") for _, write in makers], "a commit names its key", t, read)
            self.check("P27", read["got"] == want, "the log is the model's", t, want, read)
        elif read["kind"] == "diff":
            old, new = self.model.contents("d/", at), self.model.contents("d/", read["at"])
            want = {p: "added" if p not in old else "deleted" if p not in new else "modified" for p in old | new if old.get(p) != new.get(p)}
            self.check("P27", read["got"] == want, "a diff is the model's", t, want, read)
