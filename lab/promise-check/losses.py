"""Faults that go beyond what the protection covers, for one file or for a while, and the requests behind known issues."""
import base64
import contextlib
import functools
import json
import shutil
import socket
import time
from pathlib import Path
from signal import SIGTERM

from cluster import together, tries
from doors import CommandJob, Locksmith, PythonJob
from faults import HEAL_WITHIN, fault, stop
from load import Client, Job, put
from model import KIB, MIB, content
from rare import RareFault, rot
from s3 import S3Job
from wire import NO_ANSWER, now


def fingerprint(folder):
    return {str(file.relative_to(folder)): hash(file.read_bytes()) for file in folder.rglob("*") if file.is_file()}


class LossFault(RareFault):
    def scratch(self, kind=Client, **settings):
        """A namespace that the load leaves alone, and that is deleted when the fault has ended."""
        client, number = kind(self.run, f"own{next(self.run.serial)}"), self.rng.getrandbits(62) | 1 << 40
        client.insist("CreateNamespace", id=number, settings=settings)
        self.undo = lambda: client.until_answered("DeleteNamespace", 300, id=number)
        return client

    def store(self, client, path, data):
        key = {"Idempotency-Key": f"k{next(self.run.serial)}"}
        reply = next(filter(None, (client.http("PUT", f"/v1/files/{client.ns}/{path}", data, key)[1] for _ in tries(60))))
        return int(json.loads(reply[1])["version"])

    def fetch(self, client, path, data, ref=""):
        """Returns `ok` for the right bytes."""
        for _ in tries(30):
            call, reply = client.http("GET", f"/v1/files/{client.ns}{ref and '@' + ref}/{path}")
            if call["code"] not in NO_ANSWER:
                break
        return "wrong bytes" if reply and reply[1] != data else call["code"]

    def holders(self, client, path):
        return [self.run.nodes[name] for name in client.insist("Stat", path=path)["blocks"][0]["nodes"]]

    # Rot

    @fault
    def rot_then_copy(self):
        """Every copy of a file rots unseen, and each kind of request then names it anew. In a large folder it lies first, or last if it replaces a branch's own write."""
        client, told = self.scratch(CommandJob, protection="replicated"), []
        self.store(client, "ballast/a", content(f"{self.rng.random()}:{64 * MIB}"))
        for how in ("cp", "mv", "rollback", "txn", "put", "branch -r", "cp -r", "mv -r"):
            data, path = content(f"{self.rng.random()}:{100 * KIB}"), f"ballast/{'z' if 'branch' in how else 0}{len(told)}" if "-r" in how else f"{how}/f"
            version, base, to = self.store(client, path, data), f"varve://{client.ns}", f"to{len(told)}/f"
            holders = self.holders(client, path)
            if how == "rollback":
                client.insist("Commit", changes=[{"path": path, "delete": {"missing_ok": True}}])
            if how == "txn":
                txn = f"{base}@{client.insist('BeginTransaction')['transaction']}"
                client.varve("cp", f"{base}/{path}", f"{txn}/{to}")
            with client.folder() as folder:
                (file := Path(folder, "f")).write_bytes(data)
                together(*[functools.partial(rot, node, data[-100:]) for node in holders])  # Stores look at the front of any shard that they vouch for.
                order = {"rollback": ["rollback", f"{base}@v{version}/{how}/"], "txn": how == "txn" and ["txn", "commit", txn], "put": ["put", file, f"{base}/{to}"]}
                if "-r" in how:
                    order[how], to = [*how.split(), f"{base}/ballast/", f"{base}/to{len(told)}/"], f"to{len(told)}/{path[8:]}"
                if "branch" in how:
                    file.write_bytes(b"sound")
                    assert [client.varve(*step)[0]["code"] for step in (["branch", "create", base, "work"], ["put", file, f"{base}@work/{to}"])] == ["ok"] * 2
                    order[how] = ["cp", "-r", f"{base}/ballast/", f"{base}@work/to{len(told)}/"]
                call, _ = client.varve(*order.get(how) or [how, f"{base}/{path}", f"{base}/{to}"])
            client.expect("P21", "a copy of lost bytes is refused as damaged", call, "ok", "damaged")
            if call["code"] == "ok":
                what = "a commit names no bytes that have rotted" + ", in a large folder" * ("-r" in how)
                self.run.observe("P3", what, self.fetch(client, path if how == "rollback" else to, data, "work" * ("branch" in how)), ["ok"], how)
            elif how == "txn":
                client.varve("txn", "abort", txn)
            self.store(client, f"healed{len(told)}", data)
            told.append(f"{how}: {call['code']}")
        return ", ".join(told)

    @fault
    def lose_and_heal(self):
        """A file that three ranges of versions have is lost. It is listed, and heals when it is uploaded again while a node dies."""
        client, data = self.scratch(CommandJob, protection="replicated"), content(f"{self.rng.random()}:{100 * KIB}")
        spans = [("a", self.store(client, "a", data), self.store(client, "a", b"sound")), ("a", self.store(client, "a", data), 0), ("b", self.store(client, "b", data), 0)]
        for _ in tries(30):  # A scrub may mend one copy before the last has rotted.
            together(*[functools.partial(rot, node, data) for node in self.everyone])
            if (read := self.fetch(client, "b", data)) != "ok":
                break
        self.run.observe("P16", "a file that is lost reads as damaged", read, ["damaged"], client.ns)
        for _ in tries(HEAL_WITHIN, 1):
            if (listed := sorted((f["path"], f["from_version"], f["until_version"]) for f in client.varve("lost", client.ns)[1] or [])) == spans:
                break
        self.run.observe("P91", "a lost file is listed by path and version", listed, [spans], client.ns)
        self.run.observe("P45", "status tells of a lost pack", "PACKS_LOST" in [p["code"] for p in self.admin.insist("Status")["problems"]], [True], client.ns)
        together(lambda: self.store(client, "elsewhere", data), self.leader.stop)
        for path, version, _ in spans:
            self.run.observe("P91", "a lost file heals in every version", self.fetch(client, path, data, f"v{version}"), ["ok"], [client.ns, path, version])

    # Removals

    @fault
    def rm_last_copy(self):
        """A node that is down, or is then drained, has a file's only sound copy, and nothing has seen the rot in the others."""
        client, data, drain = self.scratch(protection="replicated"), content(f"{self.rng.random()}:{100 * KIB}"), self.rng.random() < .5
        self.store(client, "f", data)
        last, *others = self.holders(client, "f")
        if not drain:
            last.stop()
            any(not next(n for n in self.admin.insist("ListNodes")["nodes"] if n["name"] == last.name)["up"] for _ in tries(30))
        together(*[functools.partial(rot, node, data[-100:]) for node in others])
        if drain:
            self.admin.insist("DrainNode", name=last.name)
            self.drained(last)
        last.removed = True
        call = self.admin.until_answered("RemoveNode", 90, name=last.name)[0][-1]
        last.stop()
        last.wipe() if call["code"] == "ok" else drain and self.admin.insist("DrainNode", name=last.name, cancel=True)
        last.start()
        reads = any((read := self.fetch(client, "f", data)) == "ok" for _ in tries(30))
        self.run.observe("P47", "no last copy is given up", reads, [True], [read, call])
        return f"{last} was {'drained' if drain else 'down'}; rm: {call['code']}"

    @fault
    def drain_under_fire(self):
        """A node is drained and removed while fresh files are re-coded and other stores crash in turn. One of those then loses its disk."""
        client, node = self.scratch(), self.leader
        files = {f"f{i}": content(f"{self.rng.random()}:{100 * KIB}") for i in range(24)}
        for i, (path, data) in enumerate(files.items()):
            self.store(client, path, data)
            time.sleep(.1)
        self.admin.insist("DrainNode", name=node.name)
        for other in self.rng.sample(self.net.rest([node]), 5):
            self.cut_power([other])
            time.sleep(self.rng.choice([0, 1, 4]))
            other.start()
        if not self.drained(node):
            return self.admin.insist("DrainNode", name=node.name, cancel=True) and "it was cancelled"
        self.remove(node)
        self.lose_disk(other, old=False)
        other.start()
        for path, data in files.items():
            self.run.observe("P2", "files outlast a drain, a removal and one lost disk", self.fetch(client, path, data), ["ok"], [client.ns, path])
        return f"{other} lost its disk"

    # Groups that must wait

    def await_problem(self, promise, what, gateway, codes, *words):
        client = Client(self.run, None, gateway, 20)
        for _ in tries(40, .5):
            problems = (client.rpc("Status")[1] or {}).get("problems", [])
            if said := any(p["code"] in codes and all(word in p["message"] for word in words) for p in problems):
                break
        self.run.observe(promise, what, said, [True], problems)

    def expect_no_answer(self, promise, what, gateways):
        codes = {code for code, _ in self.must_refuse(gateways)["probes"]}
        self.run.observe(promise, what, sorted(codes - NO_ANSWER), [[]], f"{gateways}")

    @fault
    def majority_unmounted(self):
        """Two voters of three start on empty directories, as if their volumes were not mounted. Then they get their disks back."""
        left, *out = self.rng.sample(self.group, 3)
        stop(out)
        for node in out:
            node.dir.rename(node.dir.with_name("aside"))
            node.dir.mkdir()
            node.start()
        time.sleep(self.rng.choice([1, 12]))
        self.expect_no_answer("P95", "a group that has lost most of its disks gives no answer", [left, *self.rng.sample(self.net.rest(self.group), 2)])
        self.await_problem("P95", "a group that has stopped says so", left, ["GROUP_NO_MAJORITY", "GROUP_WAITING"], self.ns)
        stop(out)
        for node in out:
            shutil.rmtree(node.dir)
            node.dir.with_name("aside").rename(node.dir)
            node.sync()
        return f"{out}"

    @fault
    def away_and_restarted(self):
        """The group must go on. It then has to wait while a second voter is away too, and the last has restarted."""
        away, restarted, left = self.rng.sample(self.group, 3)
        away.stop()
        restarted.stop(SIGTERM)
        restarted.start()
        self.run.carry_on("P96", [left], [self.ns])
        allowed = (self.admin.rpc("OkToStop", names=[restarted.name])[1] or {}).get("ok", False)
        restarted.stop()
        left.stop(SIGTERM)
        left.start()
        if "ok" in {code for code, _ in self.must_refuse([left])["probes"]}:
            return "the first voter had been replaced"
        self.run.observe("P96", "ok-to-stop refuses what makes a group wait", allowed, [False], f"{away} {restarted}")
        self.await_problem("P96", "a group that waits names the voter", left, ["GROUP_WAITING"], self.ns, restarted.name)
        restarted.start()
        self.run.carry_on("P96", [left], [self.ns])

    # Starts and stops

    @fault
    def missing_folder(self):
        node, part = self.leader, self.rng.choice(["meta", "store", "meta/log", "meta/tables", "store/segments", "store/index"])
        node.stop()
        (node.dir / part).rename(aside := node.dir.with_name("aside"))
        if "/" in part:  # What lies deeper is no volume, and may be taken for damage.
            shutil.rmtree(aside) if aside.is_dir() else aside.unlink()
            self.lost.append(node)
            outcome = self.start_or_refuse(node, lambda: self.pester(node, [self.ns], 4))
            self.undo = lambda: self.run.await_clean_audits("P42")
            return f"{part}: {outcome}"
        before, node.removed = fingerprint(node.dir), True
        node.start()
        self.run.observe("P90", "a node does not start without one of its folders", node.gone(20), [True], part)
        node.stop()
        self.run.observe("P90", "a node that refuses its directory leaves it alone", fingerprint(node.dir) == before, [True], part)
        shutil.rmtree(node.dir / part, ignore_errors=True)
        aside.rename(node.dir / part)
        node.sync()
        node.removed = False
        return part

    @fault
    def upgrade_in_turn(self):
        """A group's nodes restart as the operator's guide says, and no command fails."""
        over, jobs = [], [CommandJob(self.run, self.ns) for _ in range(2)]

        def restart():
            for node in self.group[:3]:
                if self.await_ok_to_stop(node):
                    node.stop(SIGTERM)
                    node.start()
            time.sleep(3)
            over.append(True)

        def work(job):
            while not over:
                write = job.plan_files(via="P89")
                with job.folder(write) as folder:
                    calls = [job.tried(write, *job.varve("put", "-r", folder, f"varve://{self.ns}/", "-m", write["id"])),
                             job.varve("verify", f"varve://{self.ns}/d/")[0]]
                for call in calls:
                    self.run.observe("P89", "no call fails while nodes restart in turn", call["code"], ["ok"], call)
        together(restart, *[functools.partial(work, job) for job in jobs])

    # Names, keys and large changes

    @fault
    def reused_name(self):
        """What names a version of a deleted namespace must not read its successor: S3's version ID, and a pinned address in another process."""
        client, number = S3Job(self.run, f"own{next(self.run.serial)}", timeout=20), self.rng.getrandbits(62) | 1 << 40
        client.insist("CreateNamespace", id=number)
        written = next(filter(None, (client.s3("PUT", "", "f", body=b"old")[1] for _ in tries(30))))[0]["X-Amz-Version-Id"]
        with PythonJob(self.run, client.ns).library.pinned(f"{client.ns}/f") as url:
            pass
        client.insist("DeleteNamespace", id=number)
        client.expect("P29", "a freed name rests", client.rpc("CreateNamespace", id=number + 2)[0], "conflict")
        client.insist("CreateNamespace", id=number + 1, reuse=True)
        self.undo = lambda: client.until_answered("DeleteNamespace", 300, id=number + 1)
        self.store(client, "f", b"new")
        client.expect("P29", "an old version ID does not read the name's successor", client.s3("GET", "", "f", {"versionId": written})[0], "not_found")
        client.expect("P29", "a version's number is not given again", client.rpc("Stat", ref="v1", path="f")[0], "not_found")
        client.expect("P113", "S3 writes nothing under a name that rests", client.s3("DELETE", "", "f")[0], "denied")
        call, _ = CommandJob(self.run, client.ns).varve("stat", str(url))
        client.expect("P29", "a pinned address does not read the name's successor", call, "not_found")

    @fault
    def came_and_went(self):
        """A file comes and goes after a snapshot, those versions expire, and all nodes crash. Branches of the snapshot then create that file, and another.

        It needs a namespace of its own, since any older transaction that is still open would keep the deletion.
        """
        client = self.scratch(keep_versions=1)
        self.store(client, "stays", b"0")
        client.insist("CreateSnapshot", name="old")
        self.store(client, "went", b"1")
        went = int(client.insist("Commit", changes=[{"path": "went", "delete": {}}], options={"idempotency_key": "went"})["version"])
        self.store(client, "stays", b"2")
        assert any(int(client.insist("GetNamespace")["oldest"]) > went for _ in tries(60)), "the deletion did not expire"
        time.sleep(5)  # for expiry to pass over its rows
        stop(self.everyone)
        for node in self.everyone:
            node.start()
        client.insist("GetNamespace")
        for name, want in ("went", "conflict"), ("untouched", "ok"):
            client.insist("BeginTransaction", branch=name, ref="old", request_id=client.request_id())
            client.insist("Commit", transaction=name, changes=[put(name, "again:9")])
            merged = client.until_answered("CommitTransaction", transaction=name)[0][-1]
            for promise in "P25", "P75":
                self.run.observe(promise, "a branch of an old snapshot conflicts with just the files that came and went", merged["code"], [want], merged)
            client.until_answered("AbortTransaction", transaction=name)
        client.until_answered("DeleteSnapshot", name="old")

    @fault
    def cut_after_revoking(self):
        """A gateway reaches every node but the root's replicas while a key is revoked. It then restarts."""
        root = [self.run.nodes[name] for name in self.admin.insist("Status")["root_replicas"]]
        smith, node = Locksmith(self.run), self.rng.choice(self.net.rest(root))
        key = smith.new_key()
        smith.read(key, "keep", node)
        self.net.cut([node], root)
        smith.gateways, smith.node = root, root[0]
        if not smith.revoke(key)["revoked"]:
            return "the key was not revoked"
        time.sleep(10)
        for restart in (False, True):
            if restart:
                node.stop()
                node.start()
            for _ in tries(5, .3):
                smith.expect("P57", "a revoked key opens no gateway that is cut off from the root", smith.read(key, "keep", node), "denied")
        return f"{node}"

    @fault
    def revoked_behind_a_cut(self):
        """The same for a replica that reaches nobody, and so could still serve its snapshots."""
        smith, node = Locksmith(self.run), self.run.nodes[self.rng.choice(Client(self.run, "keep").insist("GetNamespace")["replicas"])]
        key = smith.new_key()
        smith.read(key, "keep", node)
        self.net.cut([node])
        smith.gateways = self.net.rest([node])
        smith.node = smith.gateways[0]
        if not (revocation := smith.revoke(key))["revoked"]:
            return "the key was not revoked"
        time.sleep(10)
        call, _ = smith.holding(key, "keep", Job, node).rpc("List", ref="cited", prefix="k/")
        if revocation["code"] == "ok" or node.name not in revocation["unheard_by"]:
            smith.expect("P57", "a revoked key opens no gateway that is cut off from all", call, "denied")
        self.run.observe("P101", "a revocation is pending while a gateway is cut off", revocation["code"], ["unknown"], revocation)
        for other in smith.gateways:
            smith.try_revoked(key, revocation["t1"], other, reaches_root=True)
        self.run.mend()  # It is pending for no longer than the cut.
        since = now()
        for _ in tries(12, .5):
            smith.try_revoked(key, since, node, reaches_root=True)
        return f"{node}"

    @fault
    def large_change_into_a_branch(self):
        """A folder is copied to where one of its paths would be too long. That must not be acknowledged."""
        client = self.scratch()
        client.insist("Commit", changes=[put(f"a/{i:04}", "1:1") for i in range(2500)] + [put("a/" + "z" * 1000, "1:1")], options={"idempotency_key": "k"})
        client.insist("BeginTransaction", branch="work")
        call, _ = client.rpc("Commit", transaction="work", changes=[{"path": "b" * 100 + "/", "recursive": True, "copy": {"from": "a/"}}])
        client.expect("P23", "a change that cannot be carried out is not acknowledged", call, "invalid")
        client.until_answered("AbortTransaction", transaction="work")

    # Room and memory

    @fault
    def staging_at_its_cap(self):
        """Abandoned transactions take all the staging room, and the leader dies. A reservation and a small publish still find theirs."""
        client = self.scratch(max_staged_bytes=64 * MIB)
        reserved, *abandoned = [client.insist("BeginTransaction", ttl_ms=600_000, bytes=size)["transaction"] for size in (16 * MIB, 0, 0)]

        def upload(txn, size):
            return client.http("PUT", f"/v1/files/{client.ns}{txn and '@' + txn}/f{next(self.run.serial)}", self.rng.randbytes(size))[0]["code"]
        codes = [upload(txn, size) for size in [4 * MIB] * 5 for txn in abandoned]
        full = any(codes.append(upload(abandoned[-1], 300 * KIB)) or codes[-1] == "full" for _ in tries(60))  # Leases give their room back as they end.
        self.run.observe("P82", "at the cap the youngest is told to give up", full, [True], codes)
        info = client.insist("GetNamespace")
        self.run.observe("P53", "abandoned uploads stay under the cap", int(info["staged_bytes"]) <= 64 * MIB, [True], info)
        self.run.nodes[info["leader"]].stop()
        for txn, size in [(reserved, 4 * MIB), (reserved, 4 * MIB), ("", 100 * KIB)]:
            code = next((code for code in (upload(txn, size) for _ in tries(30)) if code in ("ok", "full")), "refused")
            self.run.observe("P82", "a reservation and a small publish find room", code, ["ok"], [txn, size])
        for txn in [reserved, *abandoned]:
            client.until_answered("AbortTransaction", transaction=txn)

    @fault
    def hostile_clients(self):
        """One gateway meets silent connections, endless headers and bodies, noise, and uploads that stall. A newcomer still gets through."""
        node, client, config = self.leader, self.scratch(), self.run.config
        key = "Authorization: Basic " + base64.b64encode(f"{config['access_key']}:{config['secret_key']}".encode()).decode()
        stalled = [f"PUT /v1/files/{client.ns}/s{i} HTTP/1.1\r\nHost: localhost\r\n{key}\r\nContent-Length: {200 * MIB}\r\n\r\n".encode() + bytes(2 * MIB) for i in range(40)]
        endless = f"POST /v1/List HTTP/1.1\r\nHost: localhost\r\n{key}\r\nContent-Length: {1 << 40}\r\n\r\n".encode() + b"[" * MIB
        rude = [b"", b"GET / HTTP/1.1\r\nHost: ", b"GET / HTTP/1.1\r\nX: " + b"x" * MIB, b"\x16\x03\x01" + self.rng.randbytes(999), self.rng.randbytes(999), endless] * 20
        with contextlib.ExitStack() as held:
            links = [held.enter_context(socket.create_connection(("127.0.0.1", node.port), 5)) for _ in rude + stalled]

            def send(link, data):
                with contextlib.suppress(OSError):
                    link.sendall(data)

            def ends(link):
                link.settimeout(20)
                try:
                    return link.recv(1) is not None
                except OSError as error:
                    return not isinstance(error, TimeoutError)
            together(*[functools.partial(send, *pair) for pair in zip(links, rude + stalled)])
            self.run.carry_on("P81", [node])
            self.run.probe("P83", node, "big", lambda c: c.upload(c.plan(mark=(token := f"{self.rng.random()}:{20 * MIB}"), keyed=True), content(token), 20 * MIB)["code"] == "ok")
            left = together(*[functools.partial(ends, link) for link in links[:len(rude)]]).count(False)
            self.run.observe("P66", "a hostile connection is answered or closed in time", left, [0], node.name)
        self.run.observe("P66", "hostile clients publish nothing", int(client.insist("GetNamespace")["head"]), [0], client.ns)
