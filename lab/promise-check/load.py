"""The jobs. Each records all that it sends and gets, and judges nothing."""
import base64
import functools
import hashlib
import json
import random
import time

import wire
from cluster import together, tries
from model import FOLDERS, KIB, NEVER, PATHS, SPACES, TXN_LIFE, content, digest, filling
from wire import DOUBT, NO_ANSWER, field, is_pending, now, varint


def put(path, token):
    return {"path": path, "put": {"content": base64.b64encode(content(token)).decode()}}


def changes(ops, conds):
    """The API's form of the model's ops."""
    out = []
    for op, path, *args in ops:
        folder = {"path": path, "recursive": True}
        if op == "put":
            out.append(put(path, args[0]) | {"if_version": conds.get(path)})
        elif op == "fill":
            out += [put(*file) for file in filling(path, *args).items()]
        elif op in ("delete", "rm"):
            out.append(folder | {"recursive": op == "rm", "delete": {"missing_ok": True}})
        elif op == "restore":
            out.append(folder | {"restore": {"from_ref": f"v{args[0]}"}})
        else:
            ref = "" if op == "mv" or args[1] is None else f"v{args[1]}"
            out.append(folder | {"recursive": op != "copy", "copy": {"from": args[0], "from_ref": ref, "move": op == "mv", "missing_ok": True}})
    return out


class Client:
    """Makes calls in one namespace. Unless it is given a gateway, it mostly stays with one until that fails."""

    def __init__(self, run, ns=None, node=None, timeout=90, gateways=None):
        self.run, self.rec, self.ns, self.timeout, self.rng = run, run.rec, ns, timeout, random.Random(run.seeds.random())
        self.gateways = [node] if node else gateways or run.everyone
        self.node, self.seen, self.at, self.clock = self.rng.choice(self.gateways), {}, 0, None
        self.key = run.config  # or another key, or None

    def fork(self):
        return type(self)(self.run, self.ns)

    def http(self, verb, path, body=None, headers=None, timeout=None, with_key=True):
        call, reply = wire.call(self.run.config | (self.key or {}), self.node.url + path, verb, body, headers, timeout or self.timeout, with_key and self.key)
        call.update(ns=self.ns, node=self.node.name)
        if call["code"] in NO_ANSWER or self.rng.random() < .02:
            self.node = self.rng.choice([node for node in self.gateways if node is not self.node] or self.gateways)
        return call, reply

    def rpc(self, method, timeout=None, **request):
        if self.ns:
            request["name" if method.endswith("Namespace") else "namespace"] = self.ns
        if method == "DrainNode":
            request["seen_epoch"] = str(2**63)  # whatever has happened to the node
        call, reply = self.http("POST", "/v1/" + method, json.dumps(request).encode(), timeout=timeout)
        return call, reply and json.loads(reply[1])

    def until_answered(self, method, seconds=60, **request):
        """Returns every attempt, and the last one's result."""
        calls = []
        for _ in tries(seconds):
            call, result = self.rpc(method, **request)
            calls.append(call)
            if call["code"] not in NO_ANSWER:
                break
        return calls, result

    def insist(self, method, **request):
        calls, result = self.until_answered(method, **request)
        if result is None:
            raise RuntimeError(f"{method} {request}: {calls[-1]}")
        return result

    def expect(self, promise, what, call, *codes):
        """Notes that a call must end in one of these codes, if it is answered at all."""
        if call["code"] not in NO_ANSWER:
            self.run.observe(promise, what, call["code"], codes, call)

    def note(self, kind, ref, call, **more):
        self.rec["reads"].append(read := {**call, "kind": kind, "ref": ref, **more})
        return read

    def list(self, ref="", folder="d/"):
        request = {"ref": ref, "prefix": folder, "recursive": True, "blocks": True, "limit": self.rng.choice([0, 0, 5]) if folder == "d/" else 0}
        call, page = self.rpc("List", **request)
        t0, at, files = call["t0"], page and int(page["at"]), page and page["files"]
        while page and page["next"]:  # later pages are of the version that the first one named
            request.update({"from": page["next"], "ref": ref or f"v{at}"})
            call, page = self.rpc("List", **request)
            files += page["files"] if page else []
        if not page:
            return self.note("list", request["ref"], call)
        self.seen, self.at = {f["path"]: (int(f["version"]), int(f["size"])) for f in files}, at
        got = [f"{f['path']} {f['version']} {''.join(b['sha256'][:16] for b in f['blocks'])}" for f in files]
        return self.note("list", ref, call, t0=t0, pages=call["t0"] > t0, at=at, folder=folder, got="\n".join(got))

    def get(self, ref, path, size=0):
        span = sorted(self.rng.choices(range(size), k=2)) if size and self.rng.random() < .3 else []
        call, reply = self.http("GET", f"/v1/files/{self.ns}{ref and '@' + ref}/{path}", None, span and {"Range": "bytes=%d-%d" % tuple(span)})
        got = reply and [int(reply[0]["Varve-Version"]), digest(self.ns, reply[1])]
        return self.note("get", ref, call, path=path, span=span, got=got, at=reply and int(reply[0]["Varve-At"]))

    def stat(self, path, **more):
        call, found = self.rpc("Stat", path=path)
        for block in found["blocks"] if found else []:
            self.rec["layouts"].append({**call, "path": path, "protection": block["protection"], "nodes": block["nodes"], **more})

    def browse(self, ref, folder="d/"):
        """Lists a folder and reads two of its files. Returns whether all of that succeeded."""
        if self.list(ref, folder)["code"] != "ok":
            return False
        paths = self.rng.sample(sorted(self.seen), min(2, len(self.seen)))
        return all([self.get(ref or f"v{self.at}", path, self.seen[path][1])["code"] == "ok" for path in paths])

    def plan(self, *ops, mark="z:0", **more):
        """Every write also makes a file z/<id>, whose version tells in the end which commit it was."""
        name = f"w{next(self.run.serial)}"
        self.rec["writes"].append(write := {"id": name, "ns": self.ns, "ops": [*ops, ["put", "z/" + name, mark]], "tries": [], **more})
        return write

    def tried(self, write, call, outcome, **more):
        write["tries"].append({**call, "version": outcome and int(outcome["version"]), "replayed": outcome and outcome["replayed"], **more})
        return call

    def attempt(self, write, timeout=None, txn=None):
        options = {"message": write["id"], "if_head": write.get("if_head"), "request_id": write.get("request_id"),
                   "idempotency_key": write.get("key_of") or write["id"] * write.get("keyed", 0)}
        if txn:
            side = write.get("side", "")
            return self.tried(write, *self.rpc("CommitTransaction", timeout, options=options, transaction=txn, on_conflict=side), side=side)
        return self.tried(write, *self.rpc("Commit", timeout, options=options, changes=changes(write["ops"], write.get("conds", {}))))

    def upload(self, write, body, size):
        headers = {"Idempotency-Key": write["id"]} | ({"Content-Length": str(size)} if size else {})
        call, reply = self.http("PUT", f"/v1/files/{self.ns}/z/{write['id']}?message={write['id']}", body, headers)
        return self.tried(write, call, reply and json.loads(reply[1]))

    def request_id(self):
        if not self.clock or now() > self.clock[2] + 5:
            call, info = self.rpc("GetNamespace")
            self.clock = (info["id"], int(info["logged_ms"]), call["t1"]) if info else self.clock
        if self.clock:
            birth = self.clock[1] + int(1000 * (now() - self.clock[2]))
            return {"namespace_id": self.clock[0], "birth_ms": birth, "nonce": base64.b64encode(self.rng.randbytes(16)).decode()}

    def settle(self, write):
        """Sends a write under its request ID, and ends any doubt by Settle."""
        call = self.attempt(write, self.rng.choice([None, .002, .02]))
        for _ in tries(60) if call["code"] in DOUBT and write["request_id"] else []:
            call = self.tried(write, *self.rpc("Settle", request_id=write["request_id"]), settling=True)
            if call["code"] == "ok" or call.get("settled") or call.get("stale_request"):
                break
        if call.get("settled") and self.rng.random() < .5:
            self.attempt(write)  # as a late copy of the request


class Job(Client):
    """The roles. Each method is one turn of one."""

    def path(self):  # some are hot, and some live long enough to be re-coded
        return self.rng.choices(PATHS, [.55 ** i for i in range(len(PATHS))])[0]

    def token(self, duplicates=.25):
        if self.ns != "keep" and self.rng.random() < duplicates:  # each is written again about when it is collected
            return f"dup{int(now() / 20)}:{(66 + 37 * self.rng.randrange(16)) * KIB}"
        return f"{self.rng.getrandbits(48):x}:{self.rng.choice([0, 1, 300, 3000, 9000 if self.ns == 'keep' else 90000])}"

    def fresh(self):
        """Bytes that no other write has. A door that adds metadata needs them, since the model tells files apart by their bytes alone."""
        return f"{self.rng.getrandbits(48):x}:{self.rng.choice([300, 3000, 9000, 9000, 70000 if self.ns == 'keep' else 300000])}"

    def puts(self, count):
        return [["put", path, self.token()] for path in {self.path() for _ in range(count)}]

    def expiring(self):
        return max(0, self.at - SPACES[self.ns].get("keep_versions", 99) + self.rng.randrange(4))

    def reader(self):
        draw, old = self.rng.random(), max(0, self.at - int(self.rng.expovariate(1 / (500 if self.ns == "keep" else 8))))
        if draw < .3:
            self.get("", self.path())
        elif draw < .85:
            self.browse("" if draw < .7 else f"v{old}")
        elif draw < .93:
            call, page = self.rpc("Diff", from_ref=f"v{old}", to_ref=f"v{self.at}", prefix="d/")
            if not page or not page["next"]:
                self.note("diff", f"v{old}", call, at=self.at, got=page and {d["path"]: d["kind"] for d in page["differences"]})
        else:
            self.log()

    def log(self):
        call, page = self.rpc("Log", limit=6)
        if got := page and [[int(entry["version"]), entry["message"]] for entry in page["entries"]]:
            self.note("log", "", call, at=got[0][0], got=got, committers=[entry["committer"] for entry in page["entries"]])

    def writer(self):
        rng, draw, puts = self.rng, self.rng.random(), self.puts(3)
        hasty = rng.choice([None, None, .001, .004])  # these lose their reply
        other = rng.choice([path for path in PATHS[:6] if path not in [p for _, p, _ in puts]])
        if draw < .18 and self.ns != "keep":
            self.publish_known(other, self.token(1))
        elif draw < .3:
            self.attempt(self.plan(*puts, ["delete", other]), hasty)
        elif draw < .42:
            self.settle(self.plan(*puts, request_id=self.request_id()))
        elif draw < .55 and self.list()["code"] == "ok":
            ops = [["restore", "d/", self.expiring()]] if draw < .45 else [*puts, ["copy", other, self.path(), self.expiring()]]
            self.attempt(self.plan(*ops, late_reference=True))
        elif draw < .75 and self.list()["code"] == "ok":  # three race on one condition
            cond = {"if_head": self.at} if draw < .62 else {"conds": {other: self.seen.get(other, [0])[0]}}
            together(*[functools.partial(self.fork().attempt, self.plan(["put", other, self.token()], **cond)) for _ in range(3)])
        else:  # one key at two gateways at once, then again until it has an answer, and then with other contents
            write = self.plan(*puts, keyed=True, conds={p: self.seen.get(p, [0])[0] for _, p, _ in puts[:rng.randrange(2)]})
            together(lambda: self.fork().attempt(write, hasty), lambda: self.attempt(write))
            any(self.attempt(write)["code"] not in NO_ANSWER for _ in tries(20))
            if write["tries"][-1]["code"] == "ok" and rng.random() < .1:
                self.attempt(self.plan(*self.puts(1), key_of=write["id"]))

    def publish_known(self, path, token):
        """Names a file's blocks without sending them, and without asking whether they are being collected."""
        write, data, step = self.plan(["put", path, token], known=True, late_reference=True), content(token), SPACES[self.ns]["block_size"]
        begin, end = lambda p: field(1, field(1, p.encode()) + field(3, b"")), b"\x1d\0\0\0\0"  # the CRC of no bytes
        blocks = [data[i:i + step] for i in range(0, len(data), step)]
        known = [field(5, field(1, hashlib.sha256(b).hexdigest().encode()) + field(2, len(b))) for b in blocks]
        parts = [begin(path), *known, end, begin("z/" + write["id"]), end, field(4, field(2, write["id"].encode()))]
        body = b"".join(varint(len(part)) + part for part in parts)
        call, reply = self.http("POST", "/v1/publish/" + self.ns, body, {"Content-Type": "application/protobuf"})
        version = reply and wire.fields(reply[1])[1]
        self.tried(write, call, reply and {"version": version, "replayed": False})
        if version:
            self.get(f"v{version}", path)
            self.stat(path)

    def pin(self, kind, ops=(), folder="d/"):
        """Holds a version by a snapshot, a read-only transaction, or a transaction or branch that writes `ops`; reads it for a while; and mostly lets it go."""
        name, old = f"{kind[0]}{next(self.run.serial)}", None
        if kind == "snapshot":
            call, made = self.rpc("CreateSnapshot", name=name)
        elif kind == "branch":
            old = self.rng.choice([None, self.at])
            call, made = self.rpc("BeginTransaction", branch=name, ref="" if old is None else f"v{old}")
        else:
            call, made = self.rpc("BeginTransaction", ttl_ms=TXN_LIFE * 1000, read_only=kind == "hold")
        if not made:
            return
        ref, until = made["transaction"] or name, now() + self.rng.choice([0, 0, 0, 1, 6, 15])
        write = ops and self.plan(*ops, base=int(made["version"]), via="P75" * (kind == "branch"))
        if all(self.stage(ref, op)["code"] == "ok" for op in (write["ops"] if write else [])):
            pin = {**call, "ref": ref, "version": int(made["version"]), "write": write and write["id"], "dropped": NEVER, "asked": old}
            self.rec["pins"].append(pin)
            if kind == "snapshot":
                self.expect("P28", "a snapshot can be made again for its version", self.fork().rpc("CreateSnapshot", name=name, ref=f"v{made['version']}")[0], "ok")
            if kind == "branch":
                self.expect("P75", "no name is both a branch's and a snapshot's", self.fork().rpc("CreateSnapshot", name=name)[0], "conflict")
            self.browse(ref, folder)
            while now() < until and not self.run.done.wait(.15 if folder == "d/" else 3):
                self.browse(ref, folder)
            if self.rng.random() < .04:
                return  # it stays until the last read-back
            pin["dropped"] = now()
            if write and self.rng.random() < .8:
                for side in ["", self.rng.choice(["ours", "theirs", None]) if folder == "d/" else None]:  # The loser stays open.
                    if side is not None:
                        write["side"] = side
                        any(self.attempt(write, txn=ref)["code"] not in NO_ANSWER for _ in tries(30))
                        if write["tries"][-1]["code"] != "conflict":
                            return
                return self.rpc("AbortTransaction", transaction=ref)
        if kind != "snapshot":
            if self.rpc("AbortTransaction", transaction=ref)[0]["code"] == "ok" and write:
                write["aborted"] = True
                self.fork().attempt(write, txn=ref)
                if kind == "branch" and self.rng.random() < .3:
                    self.name_again(ref)
        elif self.rpc("DeleteSnapshot", name=ref)[0]["code"] == "ok":
            self.expect("P28", "a removed snapshot is gone", self.fork().rpc("List", ref=ref, prefix="d/")[0], "not_found")
            self.expect("P28", "a snapshot's name is given once", self.fork().rpc("CreateSnapshot", name=ref)[0], "conflict")

    def name_again(self, name):
        """Another job takes the name of a branch that has ended, and the first one repeats its removal."""
        if later := self.fork().rpc("BeginTransaction", branch=name)[1]:
            self.expect("P75", "a later branch of a name is not removed without its ID", self.rpc("AbortTransaction", transaction=name)[0], "invalid")
            self.expect("P75", "a later branch of a name is removed by its ID", self.rpc("AbortTransaction", transaction=name, branch_id=later["branch_id"])[0], "ok")

    def stage(self, ref, op):
        return self.rpc("Commit", transaction=ref, changes=changes([op], {}))[0]

    def pinner(self):
        kind = self.rng.choice(["snapshot", "hold", "txn", "txn", "branch"])
        paths = {self.rng.choice(PATHS[self.rng.choice([0, 6, 6]):]) for _ in range(2 * (kind in ("txn", "branch")))}
        self.pin(kind, [["put", path, self.token()] for path in paths])

    def mover(self):
        """Fills, copies, moves, deletes and restores folders of thousands of files, mostly without a condition."""
        rng, (to, source) = self.rng, self.rng.sample(FOLDERS, 2)
        if self.list("", source)["code"] != "ok":
            return
        old = max(0, self.at - rng.randrange(160))
        op = rng.choice([["cp", to, source, None], ["cp", to, source, old], ["mv", to, source], ["mv", to, source], ["rm", source], ["restore", to, old]])
        if len(self.seen) < 1000:
            op = ["fill", source, rng.choice([1100, 2500]), f"{rng.getrandbits(32):x}"]
        draw = rng.random()
        if draw < .2 and op[0] in ("cp", "mv", "rm") and op[-1] != old:
            return self.pin("txn", [op], op[1])
        if draw < .5:
            self.settle(self.plan(op, request_id=self.request_id(), via="P98"))
        else:
            write = self.plan(op, keyed=draw < .7, via="P98", **({"if_head": self.at} if draw > .95 else {}))
            any(self.attempt(write)["code"] not in NO_ANSWER for _ in tries(20 * write["keyed"]))
        self.browse("", op[1])

    def meddler(self):
        """Writes and reads single files in the large folders, but leaves them alone a third of the time."""
        path = f"{self.rng.choice(FOLDERS)}{self.rng.choice([0, 1, 700, 1099, 2499, 3000, self.rng.randrange(2500)]):04}"
        if now() % 9 > 3:
            self.attempt(self.plan(self.rng.choice([["delete", path], ["put", path, f"{self.rng.getrandbits(48):x}:20"]]), via="P98"))
        self.get("", path)

    def surveyor(self):
        """Asks where the shards of a keepsake lie: a file in a pack of its own, which nothing overwrites."""
        path = f"k/{self.rng.randrange(self.run.KEEPSAKES):02}"
        self.stat(path)
        if self.rng.random() < .2:
            self.get("", path)


class Phoenix:
    """Creates a namespace, writes one file in it, and deletes it, over and over under one name. `watch` reads it through any gateway."""

    def __init__(self, run, name="phoenix"):
        self.run, self.rng, self.name, self.gateways = run, random.Random(run.seeds.random()), name, run.everyone
        self.versions = [1]

    def anywhere(self):
        return Client(self.run, self.name, timeout=20, gateways=self.gateways)

    def live(self, meanwhile=None):
        life = {"ns": self.name, "token": f"{self.rng.getrandbits(48):x}:5000", "write": [], "delete": []}
        number = self.rng.getrandbits(62) | 1 << 40
        life["create"], made = self.anywhere().until_answered("CreateNamespace", 300, id=number, reuse=True)
        self.run.rec["lives"].append(life)
        if not made:
            self.name = f"phoenix{next(self.run.serial)}"
            return
        life.update(origin=int(made["oldest"]), replicas=made["replicas"], notes=made["notes"])
        options = {"idempotency_key": life["token"]}
        life["write"], outcome = self.anywhere().until_answered("Commit", 300, changes=[put("who", life["token"])], options=options)
        life["version"] = outcome and int(outcome["version"])
        self.versions = [self.versions[-1], life["version"] or 1]
        self.anywhere().stat("who", notes=made["notes"])
        meanwhile(life) if meanwhile else self.run.done.wait(self.rng.choice([0, 1, 4]))
        client, draw = self.anywhere(), 1 if meanwhile else self.rng.random()
        held = draw < .1 and client.rpc("CreateSnapshot", name="cited") or draw < .25 and client.rpc("BeginTransaction", ttl_ms=TXN_LIFE * 1000)
        if held:
            if held[1]:
                life["delete"].append(call := self.anywhere().rpc("DeleteNamespace", id=number)[0])
                client.expect("P30", "a namespace that is held is not deleted", call, "conflict")
            client.until_answered("DeleteSnapshot", 300, name="cited")
            for txn in (client.until_answered("ListTransactions", 300)[1] or {}).get("transactions", []):
                client.until_answered("AbortTransaction", 300, transaction=txn["ref"])
        racing = .25 < draw < .4  # a transaction begins just as the namespace is deleted
        calls, begun = together(lambda: self.delete(number), lambda: racing and client.rpc("BeginTransaction", ttl_ms=TXN_LIFE * 1000)[1])
        life["delete"] += calls
        if begun:
            client.expect("P30", "a namespace that is held is not deleted", calls[-1], "conflict")
            client.until_answered("AbortTransaction", 300, transaction=begun["transaction"])
            life["delete"] += self.delete(number)
        deleted = life["delete"][-1]["code"] == "ok" or is_pending(life["delete"][-1])
        if deleted and draw < .1 and held[1]:
            client.expect("P30", "a name that had a snapshot is not given again", client.rpc("CreateNamespace", reuse=True)[0], "conflict")
        if not deleted or draw < .1:
            self.name = f"phoenix{next(self.run.serial)}"

    def delete(self, number):
        """Returns every attempt. It does not wait for a replica that is cut off, so that the next life meets that one."""
        client, calls = self.anywhere(), []
        for _ in tries(300):
            calls.append(client.rpc("DeleteNamespace", id=number)[0])
            if calls[-1]["code"] not in NO_ANSWER or is_pending(calls[-1]):
                break
        return calls

    def watch(self, node=None):
        client, version = Client(self.run, self.name, node), self.rng.choice([None, None, *self.versions])
        ref = f"@v{version}" if version else ""
        if self.rng.random() < .3:
            call, reply = client.http("GET", f"/v1/files/{client.ns}{ref}/who", timeout=1)
            got = reply and digest("keep", reply[1])
        else:  # which needs no store
            call, found = client.rpc("Stat", 1 + 4 * bool(node), ref=ref[1:], path="who")
            got = found and found["blocks"][0]["sha256"][:16]
        self.run.rec["sightings"].append({**call, "ref": ref and "@vN", "version": version, "got": got})
        time.sleep(self.rng.random() * .05)
