"""Jobs that use the command line, the Python library, and keys other than the admin's."""
import base64
import contextlib
import sys
import tempfile
from pathlib import Path

import wire
from cluster import tries
from load import Client, Job, put
from model import TXN_LIFE, content, digest
from s3 import S3Job
from wire import NO_ANSWER, now

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "src"))
import varve  # noqa: E402


class TreeJob(Job):
    """Moves folders between the namespace and a local disk, through whichever gateways the tool chooses."""

    def plan_files(self, **more):
        return self.plan(*[["put", path, self.fresh()] for path in {self.path() for _ in range(3)}], **more)

    @contextlib.contextmanager
    def folder(self, write=None):
        with tempfile.TemporaryDirectory(dir=self.run.folder) as name:
            for _, path, token in write["ops"] if write else []:
                (file := Path(name, path)).parent.mkdir(exist_ok=True)
                file.write_bytes(content(token))
            yield name

    def note_tree(self, call, at, folder, via):
        got = {f"d/{file.name}": digest(self.ns, file.read_bytes()) for file in Path(folder).iterdir()}
        self.note("tree", "", call | {"ns": self.ns, "node": "any"}, at=at, got=got, via=via)


class CommandJob(TreeJob):
    def varve(self, *args, kill_after=None):
        call, result = wire.command(self.run.args.varve, *args, "--config", self.run.config_file, kill_after=kill_after)
        return call | {"ns": self.ns, "node": "any"}, result

    def turn(self):
        write = self.plan_files(keyed=self.rng.random() < .5, via="P32")
        with self.folder(write) as folder:
            for _ in range(1 + write["keyed"]):
                self.tried(write, *self.varve("put", "-r", folder, f"varve://{self.ns}/", "-m", write["id"], *["--key", write["id"]] * write["keyed"]))
        with self.folder() as folder:
            call, result = self.varve("get", "-r", f"varve://{self.ns}/d/", folder)
            self.note_tree(call, result and result["version"], folder, "P32")


class PythonJob(TreeJob):
    def __init__(self, run, ns):
        super().__init__(run, ns)
        self.library = varve.Client(run.config_file)

    def timed(self, work):
        call, result = {"t0": now(), "code": "ok", "ns": self.ns, "node": "any"}, None
        try:
            result = work()
        except varve.VarveError as error:
            call.update(code=error.code, message=str(error), head=error.head)
        return call | {"t1": now()}, result

    def commit(self, write, work):
        call, outcome = self.timed(work)
        return self.tried(write, call, outcome and {"version": outcome.version, "replayed": outcome.replayed})

    def turn(self):
        self.rng.choice([self.publish, self.transact, self.download])()

    def publish(self):
        write = self.plan_files(keyed=self.rng.random() < .5, via="P76")
        with self.folder(write) as folder:
            for _ in range(1 + write["keyed"]):
                self.commit(write, lambda: self.library.upload(folder, f"{self.ns}/", message=write["id"], key=write["id"] * write["keyed"]))

    def transact(self):
        write = self.plan_files(aborted=self.rng.random() < .3, via="P76")
        if not (txn := self.timed(lambda: self.library.transaction(self.ns, message=write["id"], ttl=TXN_LIFE))[1]):
            return
        write["base"] = txn.base
        with contextlib.suppress(varve.VarveError, InterruptedError), txn:
            txn.publish([varve.Put(path, content(token)) for _, path, token in write["ops"]])
            if write["aborted"] or self.commit(write, txn.commit)["code"] != "ok":
                raise InterruptedError

    def download(self):
        def work():
            with self.library.pinned(f"{self.ns}/d/") as url:
                self.library.download(url, folder)
                return varve.Address.parse(url).version
        with self.folder() as folder:
            self.note_tree(*self.timed(work), folder, "P77")


class Locksmith(Client):
    """Makes keys, tries what they may and may not do at both doors, revokes them, and goes on trying them."""

    def holding(self, key, ns, door=None, node=None):
        client = (door or self.rng.choice([Job, S3Job]))(self.run, ns, node, 20)
        client.key = key
        return client

    def new_key(self):
        self.lab = f"lab{next(self.run.serial)}"
        grants = [{"namespace": "keep", "right": "READ"}, {"namespace": self.lab, "right": "READ"}, {"namespace": "short", "right": "WRITE"}]
        return self.until_answered("CreateKey", name=f"key{next(self.run.serial)}", grants=grants, nonce=base64.b64encode(self.rng.randbytes(16)).decode())[1]

    def turn(self):
        for revoked in self.rng.sample(self.run.revoked[-4:], min(2, len(self.run.revoked))) + self.run.revoked[:1]:
            self.try_revoked(*revoked)
        if not (key := self.new_key()):
            return
        self.expect("P60", "a new key works at once", self.read(key, "keep"), "ok")
        writer = self.holding(key, "short", Job)
        writer.attempt(writer.plan(*writer.puts(1), committer=key["name"]))
        writer.log()
        wrong = self.run.config | {"secret_key": key["secret_key"]}
        for promise, what, held in [("P58", "a key without the right", key), ("P57", "no key", None), ("P59", "a wrong secret", wrong)]:
            for ns in ("stripe", "absent"):
                self.expect(promise, f"a read with {what} is denied", self.read(held, ns), "denied")
            self.expect(promise, f"a write with {what} is denied", self.write(held, "keep", promise), "denied")
            method, ns, request = self.rng.choice([("Status", None, {}), ("ListKeys", None, {}), ("DeleteSnapshot", "short", {"name": "cited"})])
            self.expect(promise, f"an order with {what} is denied", self.holding(held, ns, Job).rpc(method, **request)[0], "denied")
        if self.rng.random() < .3:
            self.hand_on_name(key)
        self.revoke(key)

    def hand_on_name(self, key):
        """A namespace that the key may read is deleted, and its name is given to another, which has a file."""
        admin, (first, second) = Client(self.run, self.lab, timeout=20), (self.rng.getrandbits(62) | 1 << 40 for _ in range(2))
        steps = [("CreateNamespace", {"id": first, "reuse": True}), ("DeleteNamespace", {"id": first}), ("CreateNamespace", {"id": second, "reuse": True}),
                 ("Commit", {"changes": [put("theirs", "theirs:0")]})]
        if all(admin.until_answered(method, **request)[1] is not None for method, request in steps):
            for _ in range(4):
                self.expect("P62", "rights end with their namespace", self.holding(key, self.lab, Job).rpc("Stat", path="theirs")[0], "denied", "not_found")
        admin.until_answered("DeleteNamespace", id=second)

    def read(self, key, ns, node=None):
        client = self.holding(key, ns, node=node)
        return (client.s3("GET", "", "", {"list-type": 2, "max-keys": 1}) if isinstance(client, S3Job) else client.rpc("List", limit=1))[0]

    def write(self, key, ns, promise):
        client = self.holding(key, ns)
        write = client.plan(forbidden=promise)
        return client.put_object(write) if isinstance(client, S3Job) else client.attempt(write)

    def revoke(self, key):
        """The key is revoked once the answer is a success, or is pending and names the gateways that have not heard."""
        for _ in tries(60):
            call, _ = self.rpc("RevokeKey", name=key["name"], access_key=key["access_key"])
            if call["code"] not in NO_ANSWER or "unheard_by" in call:
                break
        call = {"unheard_by": [], "revoked": call["code"] == "ok" or "unheard_by" in call} | call
        if call["revoked"]:
            key["unheard_by"] = call["unheard_by"]
            self.run.revoked.append((key, call["t1"]))
        return call

    def try_revoked(self, key, since, node=None, **more):
        self.rec["revoked"].append(call := self.read(key, "keep", node) | {"key": key["name"], "since": since, "unheard_by": key["unheard_by"], **more})
        return call

    def at_rest(self):
        """The whole cluster is connected, and has been for long."""
        for node in self.run.everyone:
            for revoked in self.run.revoked[:2] + self.rng.sample(self.run.revoked, min(10, len(self.run.revoked))):
                self.try_revoked(*revoked, node)
            for path in ("/v1/Init", "/peer/"):
                call, _ = wire.call(self.run.config, node.url + path, "POST", b"{}")
                self.run.observe("P65", "no access key opens what is for nodes", call["code"] == "ok", [False], call)
            page = wire.call(self.run.config, node.metrics, "GET")[1]
            self.run.observe("P92", "metrics name no namespace", bool(page) and b'"bulk"' in page[1], [False], node.name)


class Tuner(Client):
    """The only one to change a setting, which must then be the last that was acknowledged, or one that is in doubt."""

    def __init__(self, run, ns):
        super().__init__(run, ns, timeout=20)
        self.sure, self.doubted = 0, set()

    def turn(self):
        value = 10 ** 9 + next(self.run.serial)
        code = self.rpc("UpdateNamespace", settings={"keep_keys_for_ms": value})[0]["code"]
        self.sure = value if code == "ok" else self.sure
        self.doubted |= {value} if code in wire.DOUBT else set()
        if info := Client(self.run, self.ns, timeout=20).rpc("GetNamespace")[1]:
            got = int(info["settings"].get("keep_keys_for_ms", 0))
            self.run.observe("P88", "a setting is the last that was made", got == self.sure or got in self.doubted, [True], [got, self.sure, code])
