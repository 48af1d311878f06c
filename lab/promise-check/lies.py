"""The self-test: tells one lie at a time in a true record, and sees that the right check then fails."""
import collections
import itertools

from judge import ANSWER_WITHIN, MEMORY, REFUSE_WITHIN, REVOKED_WITHIN, judge
from model import NEVER

LATE = {"t0": NEVER - 1, "t1": NEVER}
NOTHING = dict.fromkeys("reads layouts sightings revoked observed probes ends stalls".split(), [])


def last(rows, test=bool):
    return next((row for row in reversed(rows) if test(row)), None)


def about_the_cluster(rec):
    """Yields (promise, the parts of the record that the lie needs, the row that it changes, the change)."""
    for seen in {(s["promise"], s["what"]): s for s in rec["observed"] if s["got"] in s["allowed"]}.values():
        yield seen["promise"], {"observed": [seen]}, seen, {"got": "a lie"}
    for probe in {p["promise"]: p for p in rec["probes"] if p["ok"]}.values():
        yield probe["promise"], {"probes": [probe]}, probe, {"ok": False}
    yield "P34", {}, last(rec["outages"]), {"probes": [["unavailable", REFUSE_WITHIN + 1]] * 99}
    yield "P34", {}, last(rec["outages"]), {"probes": [["lost", 1]] * 99}
    yield "P35", {"ends": [end := last(rec["ends"], lambda e: e["how"] == "asked")]}, end, {"how": "by itself"}
    for lie in [{"status": -11}, {"status": 2, "may_end": True, "log": "goroutine 1"}, {"how": "removed", "may_end": True, "status": -9}]:
        yield "P35", {"ends": [end]}, end, lie
    yield "P44", {}, rec["totals"], {"digest_mismatches": 1}
    yield "P53", {}, rec["peaks"], {"staged_share": 1.01}
    yield "P54", {}, rec["peaks"], {"varve_log_bytes": 17 * rec["max_log"]}
    yield "P54", {}, rec["peaks"], {"process_resident_memory_bytes": MEMORY + 1}
    if block := last(rec["layouts"], lambda b: b.get("at_rest") and b["ns"] == "stripe"):
        crowded = sorted(rec["zones"], key=rec["zones"].get)[:9]
        for promise, lie in [("P9", {"nodes": block["nodes"][:1] * 9}), ("P10", {"nodes": block["nodes"][:3], "protection": "3x"}),
                             ("P10", {"nodes": crowded[:3] * 3})]:
            yield promise, {"layouts": [block]}, block, lie
        yield "P49", {"layouts": [block, later := block | LATE]}, later, {"protection": "3x"}
        yield "P46", {"layouts": [block], "emptied": [empty := {"node": "", "t0": 0, "t1": NEVER}]}, empty, {"node": block["nodes"][0]}
    if denial := last(rec["revoked"], lambda c: c["code"] == "denied"):
        named = denial | {"since": denial["t0"] - 2 * REVOKED_WITHIN, "unheard_by": [denial["node"]], "reaches_root": False}
        yield "P61", {"revoked": [late := dict(named)], "faults": []}, late, {"code": "ok"}
        cut = {"kind": "cut", "t0": named["since"], "t1": NEVER, "lost": [denial["node"]]}
        # These two begin as a call that is excused, so they fail too if that one raises an alarm.
        for lie in ({"reaches_root": True}, {"unheard_by": []}):
            yield "P61", {"revoked": [late := named | {"code": "ok"}], "faults": [cut]}, late, lie
        yield "P101", {"revoked": [late := denial | LATE | {"unheard_by": []}], "faults": []}, late, {"code": "ok"}
        yield "P61", {"revoked": [denial, late := denial | LATE | {"since": NEVER}], "faults": []}, late, {"code": "ok"}
    life = last(rec["lives"], lambda x: x.get("version") and not x["stray"] and [c["code"] for c in x["delete"]] == ["ok"])
    if life:
        yield "P29", {}, life, {"create": [life["create"][-1] | {"code": "conflict"}]}
        yield "P21", {}, life, {"create": [life["create"][-1] | {"code": "invalid"}]}
        yield "P29", {}, life, {"version": None}
        yield "P29", {"lives": [life, later := life | {"origin": life["version"] + 1, "version": life["version"] + 2}]}, later, {"origin": life["version"], "version": life["version"] + 1}
        seen = {"ns": life["ns"], "ref": "", "version": None, "code": "lost", "t0": life["write"][-1]["t1"] + 1e-9, "t1": life["write"][-1]["t1"] + 2e-9}
        yield "P29", {"sightings": [seen]}, seen, {"code": "not_found"}
    for ref in ("", "@vN"):
        gone = last(rec["sightings"], lambda s: s["code"] == "ok" and s["ref"] == ref and life and s["t1"] < life["delete"][0]["t0"])
        yield "P29", {"sightings": [gone]}, gone, {"got": "0" * 16}


def about_a_namespace(rec, ns, role):
    """The lies that are meant for the namespace `role`, told of `ns`."""
    final = rec["final"][ns]
    ledger, head = final["ledger"], final["head"]
    writes, reads = ([row for row in rec[part] if row["ns"] == ns] for part in ("writes", "reads"))
    maker = {ledger[w["id"]]: w for w in writes if w["id"] in ledger}

    def acked(test=bool):
        return last(writes, lambda w: w["tries"] and all(t["code"] == "ok" for t in w["tries"]) and ledger.get(w["id"], head) < head and test(w))

    def retold(promise, write, **lie):
        return promise, {}, write, write and {"tries": [t | lie for t in write["tries"]]}

    def misread(promise, kind, lie, test=bool):
        read = last(reads, lambda r: r["kind"] == kind and r.get("got") and test(r))
        return promise, {"reads": [read]}, read, lie

    def made_by(cause):
        return lambda r: maker.get(r["got"][0], {}).get(cause)
    damaged, not_found = {"code": "damaged", "at": None}, {"code": "not_found", "at": None}
    if role == "big":
        yield misread("P3", "get", damaged, made_by("stores_died"))
        yield misread("P7", "get", damaged, made_by("slow"))
        yield retold("P31", last(writes, lambda w: w.get("cut_short") and w["tries"]), code="ok")
        return
    if role == "bulk":
        yield misread("P23", "list", {"got": ""}, lambda r: not r["ref"])
        return
    if role == "keep":  # which has the S3 door's writes
        yield "P68", {}, acked(lambda w: "if_object" in w), {"if_object": [1, "0" * 16]}
        promise, parts, write, lie = retold("P68", acked(lambda w: "if_object" in w), code="conflict", t0=0, t1=0)
        yield promise, parts, write, write and lie | {"if_object": [0, None]}
        for promise in ("P31", "P70"):
            yield retold(promise, last(writes, lambda w: w.get("cut_short") and w["tries"]), code="ok")
        for promise in ("P57", "P58", "P59"):
            yield retold(promise, last(writes, lambda w: w.get("forbidden") == promise and w["tries"]), code="ok")
        return
    refused = last(writes, lambda w: w["tries"] and w["id"] not in ledger and w.get("conds") and w["tries"][-1]["code"] == "conflict" and not w.get("keyed"))
    txn, own = acked(lambda w: "base" in w and len(w["tries"]) == 1 and not w.get("via")), {p["ref"] for p in rec["pins"] if p["write"]}
    yield retold("P1", refused, code="ok", version=1, replayed=False)
    yield retold("P61", last(writes, lambda w: w.get("forbidden") == "P61" and w["tries"]), code="ok")
    yield misread("P1", "list", {"at": head + 1}, lambda r: not r["ref"])
    yield misread("P2", "get", damaged, lambda r: not r["ref"])
    yield misread("P5", "get", damaged, lambda r: r["ref"].startswith("v"))
    yield misread("P5", "list", not_found, lambda r: r["ref"] == f"v{head}")
    yield retold("P5", acked(lambda w: w["ops"][0][0] == "put" and not w.get("late_reference") and "base" not in w), code="not_found")
    for promise, prefix in [("P6", "s"), ("P7", "txn-")]:
        yield misread(promise, "get", damaged, lambda r: r["ref"].startswith(prefix))
        yield misread(promise, "list", not_found, lambda r: r["ref"].startswith(prefix))
    yield retold("P7", txn, code="not_found")
    yield misread("P8", "get", damaged, made_by("late_reference"))
    for promise, parts in [("P11", {"faults": [{"kind": "wipe", "lost": ["n1"], "t0": 0}]}), ("P4", {"faults": [{"kind": "power_loss", "t0": 0}]}), ("P13", {})]:
        _, needs, read, lie = misread(promise, "list", LATE, lambda r: not r["ref"] and r["at"] < head)
        yield promise, needs | parts, read, lie
    yield retold("P12", acked(), **LATE)
    yield misread("P12", "list", {"t0": 0, "t1": 1}, lambda r: not r["ref"])
    yield "P13", {}, last(rec["pins"], lambda p: p["ns"] == ns and p["version"] < head and p.get("asked") is None), LATE
    yield "P73", {}, last(rec["pins"], lambda p: p["ns"] == ns and p.get("asked") is not None), {"asked": head + 1}
    yield misread("P73", "list", {"got": ""}, lambda r: r["ref"].startswith("b"))
    yield retold("P74", last(writes, lambda w: w.get("side") and w["id"] in ledger), code="not_found")
    yield misread("P63", "log", {"committers": ["another"]})
    yield misread("P67", "get", {"got": [1, "0" * 16]}, lambda r: r.get("via") == "P67" and not r["ref"])
    yield misread("P69", "sizes", {"got": {}})
    for promise in ("P14", "P32", "P77"):
        yield misread(promise, "tree", {"got": {}}, lambda r: promise in ("P14", r["via"]))
    yield retold("P76", acked(lambda w: w.get("via") == "P76"), code="unavailable")
    yield misread("P14", "list", {"got": ""}, lambda r: not r["ref"])
    yield "P15", {}, final, {"head": head + 1}
    yield misread("P16", "get", {"got": [1, "0" * 16]})
    yield "P17", {}, (w := acked(lambda w: w.get("conds"))), w and {"conds": {path: v + 1 for path, v in w["conds"].items()}}
    yield retold("P18", acked(lambda w: w.get("keyed") and len(w["tries"]) > 1), replayed=False)
    promise, parts, write, lie = retold("P18", acked(lambda w: w.get("keyed")), code="conflict", head=head)
    yield promise, parts, write, write and lie | {"conds": {"d/0": head + 1}}
    yield retold("P19", last(writes, lambda w: w.get("key_of") and w["tries"]), code="ok")
    yield retold("P20", acked(), code="unavailable")
    yield retold("P20", acked(lambda w: w.get("request_id")), code="unknown", settled=True)
    yield retold("P21", refused, head=0)
    yield retold("P21", refused, code="invalid")
    yield misread("P21", "list", not_found, lambda r: not r["ref"])
    yield misread("P21", "list", {"code": "garbled"})
    yield retold("P22", acked(lambda w: not w.get("conds") and "if_head" not in w and "base" not in w), code="conflict")
    yield misread("P24", "list", {"got": ""}, lambda r: r["ref"] in own)
    first_put = {op[1]: v for v in sorted(maker, reverse=True) for op in maker[v]["ops"] if op[0] == "put"}
    beaten = acked(lambda w: "base" in w and not w.get("side") and any(first_put.get(op[1], NEVER) < ledger[w["id"]] for op in w["ops"]))
    yield "P25", {}, beaten, {"base": 0}  # which is no lie of a transaction whose paths nobody had written
    yield retold("P25", txn, code="conflict", t1=0)
    yield "P26", {}, txn, {"aborted": True}
    yield retold("P26", txn, version=head + 1)
    yield misread("P27", "log", {"got": [[1, "another"]]})
    yield misread("P27", "diff", {"got": {}})
    outage = {"ns": ns, "t0": 0, "t1": 0, "at": list(rec["zones"]), "probes": []}
    yield "P33", {"outages": [outage], "reads": [last(reads, lambda r: not r["ref"] and r["code"] == "ok")]}, outage, {"t1": NEVER}
    yield misread("P35", "get", {"t0": -ANSWER_WITHIN})


def self_test(rec, checks, broken):
    """Yields (promise, what, caught) for each lie, with None where this record has nothing to tell it about.

    A check may have been made only in another namespace than its lie is meant for, so those that are left are tried in each.
    Then, as not caught, each of the `checks` that the run made and that no lie set off.
    For a promise that is `broken` anyway, a lie must add a breach.
    """
    fired, roles = set(), ("short", "keep", "bulk", "big")

    def tell(spaces, promise, parts, row, lie):
        def failures():
            return collections.Counter(b["what"] for b in judge(rec | NOTHING | parts, spaces).breaches[promise])
        before, truth = failures() if promise in broken or not spaces else collections.Counter(), dict(row)
        row.update(lie)
        new = failures() - before
        row.clear()
        row.update(truth)
        fired.update((promise, what) for what in new)
        return promise, "; ".join(new) or f"{lie}"[:80], bool(new)
    lies = [((), lie) for lie in about_the_cluster(rec)]
    lies += [((ns,), lie) for ns in roles if ns in rec["final"] for lie in about_a_namespace(rec, ns, ns)]
    for spaces, (promise, parts, row, lie) in lies:
        yield tell(spaces, promise, parts, row, lie) if row else (promise, "", None)
    for ns, role in itertools.product(rec["final"], roles):
        for promise, parts, row, lie in about_a_namespace(rec, ns, role) if ns != role and checks - fired else []:
            # Under another namespace's settings it may be no lie at all, so only a catch counts.
            if row and promise in {p for p, _ in checks - fired} and (told := tell((ns,), promise, parts, row, lie))[2]:
                yield told
    for promise, what in sorted(checks - fired):
        yield promise, f"no lie sets off the check that {what}", False
