"""The faults behind bugs that random kills and cuts had missed. They follow the rules of faults.py."""
import contextlib
import functools
import json
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from cluster import together, tries
from doors import CommandJob, Locksmith
from faults import Fault, fault, stop
from load import Client, Job, put
from model import MIB, NEVER, SPACES, content
from wire import now

BLOCK = SPACES["grown"]["block_size"]


def places(node, data):
    """Yields the files of a store that hold these bytes, and where."""
    for file in [file for part in ("segments", "large") for file in (node.dir / "store" / part).rglob("*")]:
        with contextlib.suppress(OSError):
            held, at = file.read_bytes(), -1
            while (at := held.find(data[:64], at + 1)) >= 0:
                yield file, at


def rot(node, data):
    for file, at in places(node, data):
        with contextlib.suppress(OSError), open(file, "r+b", buffering=0) as out:
            os.pwrite(out.fileno(), bytes(16), at)
            os.fsync(out.fileno())


@contextlib.contextmanager
def syncs(nodes, injection):
    """Has strace delay or fail the nodes' syncs."""
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:{injection}", "-p"]
    tracers = [subprocess.Popen([*command, str(node.child.pid)], stderr=subprocess.DEVNULL) for node in nodes]
    try:
        time.sleep(1)
        assert all(tracer.poll() is None or node.gone() for tracer, node in zip(tracers, nodes)), "strace could not attach"
        yield
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()


class RareFault(Fault):
    def pester(self, node, spaces, seconds):
        """Asks one gateway for fresh answers and commits without pause, from before it has started."""
        def ask(client, call):
            for _ in tries(seconds, .02):
                call(client)
        calls = [lambda c: c.list(), lambda c: c.attempt(c.plan())]
        together(*[functools.partial(ask, Job(self.run, ns, node, 3), call) for ns in spaces for call in calls])

    def start_or_refuse(self, node, meanwhile):
        """A node may refuse a folder, or give way to its copy. Its operator then gives it an empty disk."""
        node.removed = True
        node.start()
        meanwhile()
        if refused := node.gone():
            self.run.rec["operator"].append(["wipe", node.name, node.log.read_text(errors="replace")[-300:]])
        node.removed = refused
        return "refused" if refused else "started"

    # Power and syncs

    def cut_power(self, nodes):
        stop(nodes)
        together(*[node.disk.lose_power for node in nodes])

    @fault
    def power_loss(self):
        """All that was not synced is gone: on every node, on a whole group, or in a zone. It may happen again during the recovery."""
        victims, again = self.rng.choice([self.everyone, self.everyone, self.group, self.zone()]), self.rng.choice([0, 0, .3, 1.5])
        self.cut_power(victims)
        if again:
            for node in victims:
                node.start()
            time.sleep(again)
            self.cut_power(victims)
        return f"on {len(victims)} nodes{', twice' * bool(again)}"

    @fault
    def slow_syncs(self):
        slow, delay = self.rng.choice([self.followers, self.group, [self.leader]]), self.rng.choice([.4, 1.7, 1.7, 2.5])
        with syncs(slow, f"delay_exit={int(delay * 1e6)}"):
            time.sleep(3)
            self.run.carry_on("P36", self.rng.sample(self.net.rest(slow), 3), [self.ns], sync_delay=delay)
        return f"of {delay} s on {slow}"

    @fault
    def failed_sync(self):
        """A node's syncs fail for a while. It is restarted, and then loses its power."""
        with syncs([self.leader], "error=EIO"):
            self.run.carry_on("P51", self.rng.sample(self.net.rest([self.leader]), 4))
        self.leader.stop()
        self.leader.start()
        time.sleep(self.rng.choice([1, 5]))
        self.cut_power([self.leader])

    @fault
    def hung_disk(self):
        with self.leader.disk.frozen():
            together(lambda: self.run.carry_on("P51", self.rng.sample(self.net.rest([self.leader]), 4)), lambda: time.sleep(12))

    # Members

    @fault
    def crash_during_promotion(self):
        """A follower is drained or wiped. Just after a learner is added in its place, the other follower lags and the leader loses its power."""
        (leaving, other, *_), wiped, lasting = self.followers, self.rng.random() < .5, self.rng.random() < .5
        logs = [open(node.log, errors="replace") for node in self.group]
        for log in logs:
            log.seek(0, os.SEEK_END)
        if wiped:
            self.lose_disk(leaving, old=False)
            leaving.start()
        else:
            self.admin.insist("DrainNode", name=leaving.name)
            self.undo = lambda: self.admin.until_answered("DrainNode", name=leaving.name, cancel=True)
        added = any(f"group={self.ns} action=add" in log.read() for _ in tries(30, .001) for log in logs)
        for log in logs:
            log.close()
        time.sleep(self.rng.choice([0, .01, .05, .1, .3]) * self.rng.random())
        other.send(SIGSTOP)
        time.sleep(self.rng.choice([0, .05, .3]))
        self.leader.stop()
        other.send(SIGCONT)
        self.cut_power([self.leader])
        if lasting and not wiped:
            self.run.carry_on("P36", self.rng.sample(self.net.rest([self.leader]), 3), [self.ns])
        return f"{leaving} was {'wiped' if wiped else 'drained'}{'' if added else ', and no learner was seen'}"

    # Old disks

    @fault
    def old_founder(self):
        """The first node goes back to when it was the only voter: all of it, or only `meta`, and then perhaps behind a cut."""
        node, part = self.everyone[0], self.rng.choice(["", "", "meta", "meta meta.end"])
        node.stop()
        for name in part.split() or [""]:
            node.restore(self.run.founder, name)
        self.lost.append(node)
        if cut := part and self.rng.random() < .5:
            self.net.cut([node])
        command, alone = node.command, self.rng.random() < .5  # Its --join may never have been told of the others.
        node.command = [f"127.0.0.1:{node.port}" if alone and flag == "--join" else arg for flag, arg in zip(["", *command], command)]
        outcome = self.start_or_refuse(node, lambda: self.pester(node, ["grown"], 6))
        node.command = command
        if alone and outcome == "started":
            node.stop()
        return f"{part or 'all'}{', cut off' * bool(cut)}{', joining only itself' * alone}: {outcome}"

    @fault
    def old_folder(self):
        node = self.leader
        parts = self.rng.choice(["meta", "meta meta.end", "meta/log", "meta/tables", "store", "store/index", "store/segments", "map", "ledger"])
        node.take_image()
        time.sleep(self.rng.choice([1, 5, 12]))
        node.stop()
        for part in parts.split():
            node.restore(node.image, part)
        self.lost.append(node)
        outcome = self.start_or_refuse(node, lambda: self.pester(node, [self.ns], 4))
        if parts.startswith("store") and outcome == "started":  # No other disk may go before these shards are back.
            self.undo = lambda: self.run.await_clean_audits("P42")
        return f"{parts}: {outcome}"

    @fault
    def clone_paused(self):
        """A node is paused and cut off, and a copy of it is started elsewhere. The original wakes beside a voter that lags, apart from the rest."""
        (original, laggard), twin = self.rng.sample(self.group, 2), self.run.twin
        original.send(SIGSTOP)
        self.net.cut([original], [*self.net.rest([original]), twin])
        time.sleep(.2)
        twin.become(original)
        twin.removed = True  # Either may give way to the other.
        twin.start()
        time.sleep(self.rng.choice([1.5, 2.5, 6]))
        self.net.cut([laggard], [*self.net.rest([laggard]), twin])
        time.sleep(2)
        self.net.nft("flush chain ip varve cut\n" + self.net.between([original, laggard], [*self.net.rest([original, laggard]), twin]))
        original.removed = True
        together(*[functools.partial(self.pester, node, [self.ns], 8) for node in (original, laggard)], lambda: original.send(SIGCONT))
        self.run.mend()
        time.sleep(self.rng.choice([0, 4]))
        kept = original if twin.gone() else twin
        stop([original, twin])
        original.removed = False
        if kept is twin:  # The operator keeps the copy, and brings it home.
            original.restore(twin.dir)
        shutil.rmtree(twin.dir)
        self.lost.append(original)
        return f"{original} was copied, {laggard} lagged; the {'copy' if kept is twin else 'original'} was kept"

    @fault
    def old_disk_after_revoking(self):
        """A gateway misses the revocation of a key that it has in use, behind a cut or by going back to an image."""
        smith, node, old = Locksmith(self.run), self.leader, self.rng.random() < .5
        key = smith.new_key()
        smith.read(key, "keep", node)
        node.take_image() if old else self.net.cut([node])
        smith.gateways, smith.node = self.net.rest([node]), self.followers[0]
        if not smith.revoke(key)["revoked"]:
            return "the key was not revoked"
        if old:
            self.lose_disk(node, old=True)
            node.start()
        self.run.mend()
        since = now()
        for _ in tries(13, .3):
            smith.try_revoked(key, since, node, reaches_root=True)
        return "an image" if old else "a cut"

    @fault
    def old_and_alone_after_revoking(self):
        """A gateway confirms a revocation, and goes back to an image from before, behind a cut. It reaches one namespace's leader before any other node."""
        smith = Locksmith(self.run)
        leader = self.run.nodes[Client(self.run, "keep").insist("GetNamespace")["leader"]]
        node, key = self.rng.choice(self.net.rest([leader])), smith.new_key()
        smith.read(key, "keep", node)
        time.sleep(2)  # until its map is on its disk
        node.take_image()
        if smith.revoke(key)["code"] != "ok":
            return "the revocation was not confirmed"
        node.stop()
        self.net.cut([node])
        self.lose_disk(node, old=True)
        node.start()

        def ask():
            for _ in tries(12, .1):
                smith.expect("P101", "a confirmed revocation outlasts an old disk behind a cut", smith.read(key, "keep", node), "denied")

        def mend():
            time.sleep(3)
            self.net.nft("flush chain ip varve cut\n" + self.net.between([node], self.net.rest([node, leader])))
            time.sleep(6)
            self.run.mend()
        together(mend, *[ask] * 6)
        return f"{node}"

    # Uploads

    @fault
    def killed_transfers(self):
        """A large put is killed half way, and repeated while a node dies. So is a get, which then finds the leftover of another file."""
        job, size = CommandJob(self.run, "grown"), 48 * MIB
        writes = [job.plan(mark=f"{self.rng.random()}:{size}", keyed=True, via="P79") for _ in range(2)]
        with job.folder() as folder:
            for write in writes:
                (file := Path(folder, "up")).write_bytes(content(write["ops"][0][2]))
                put = ["put", file, f"varve://grown/z/{write['id']}", "-m", write["id"], "--key", write["id"]]
                job.tried(write, *job.varve(*put, kill_after=self.rng.uniform(.3, 2)))
                (killer := threading.Timer(self.rng.random(), self.leader.stop)).start()
                any(job.tried(write, *job.varve(*put))["code"] == "ok" for _ in tries(30))
                killer.join()
            if any(write["tries"][-1]["code"] != "ok" for write in writes):
                return "a put failed"
            for write, kill_after in zip([*writes, writes[1]], [self.rng.uniform(.1, .8), self.rng.uniform(.1, .8), None]):
                call, _ = job.varve("get", f"varve://grown/z/{write['id']}", file := Path(folder, "down"), kill_after=kill_after)
                got = file.exists() and [w["id"] for w in writes if file.read_bytes() == content(w["ops"][0][2])]
                allowed = [[write["id"]]] if call["code"] == "ok" else [False, *([w["id"]] for w in writes)]
                self.run.observe("P79", "a download leaves a whole file or none", got, allowed, call)
        return f"puts {[[t['code'] for t in write['tries']] for write in writes]}"

    @fault
    def slow_upload(self):
        return self.lose_first_block(cited=False)

    @fault
    def slow_equal_bytes(self):
        """The same, with bytes that a snapshot already has, on other nodes."""
        return self.lose_first_block(cited=True)

    def lose_first_block(self, cited):
        """All three stores of a slow upload's first block lose it before the upload ends. Nothing else loses more than one copy at a time."""
        how = self.rng.choice(["rot", "crash", "wipe", "dead"])
        for _ in range(25):
            client = Client(self.run, "grown", self.rng.choice(self.everyone), 400)
            data, go_on, well = content(token := f"{self.rng.random()}:{BLOCK + 400}"), threading.Event(), []
            if cited and client.upload(first := client.plan(mark=token, keyed=True), data, len(data))["code"] != "ok":
                continue
            old = [node for node in self.everyone if any(places(node, data))]

            def body():
                yield data[:(sent := BLOCK + 1)]
                while not go_on.wait(1) and sent < len(data) - 1:
                    yield data[sent:(sent := sent + 1)]
                if not well:
                    raise ConnectionAbortedError
                write["body_ended"] = now()
                yield data[sent:]
            write = client.plan(mark=token, keyed=True, stores_died=True, slow=True)
            (upload := threading.Thread(target=client.upload, args=(write, body(), len(data)))).start()
            time.sleep(.7)
            holders = [node for node in self.net.rest(old) if any(places(node, data))]
            if len(holders) == 3 and client.node not in holders:
                break
            write["body_ended"] = go_on.set() or now()
            upload.join()
        else:
            return "no upload lay apart"
        if cited:
            call, made = client.rpc("CreateSnapshot", name=(name := f"s{next(self.run.serial)}"))
            if made:
                self.run.rec["pins"].append({**call, "ref": name, "version": int(made["version"]), "write": None, "dropped": NEVER})
        try:
            self.take_block(how, holders, data)
        finally:
            well.append(True)
            go_on.set()
            upload.join()

        def read():
            time.sleep(8)  # for the old copies to be erased, if they are to be
            paths = [("", write)] * (write["tries"][-1]["code"] == "ok") + [(name * bool(made), first) for _ in range(cited)]
            reader = Client(self.run, "grown")
            damaged = [w["id"] for ref, w in paths if any(reader.get(ref, "z/" + w["id"])["code"] == "damaged" for _ in tries(2, .5))]
            self.run.observe("P3", "an upload whose stores lost a block is refused or reads, and harms no other file", damaged, [[]], write)
            if damaged:
                reader.upload(reader.plan(mark=token, keyed=True), data, len(data))  # which heals it, so that the run goes on
        self.undo = read
        return f"{how} on {holders}; put {write['tries'][-1]['code']}"

    def take_block(self, how, holders, data):
        if how == "wipe":
            for node in holders:
                self.lose_disk(node, old=False)
                self.run.heal("P41", [node])
        elif how == "rot":
            for node in holders:
                rot(node, data)
            self.await_scrub(holders)
        else:
            time.sleep(12 * (how == "dead"))
            stop(holders)
            for node in holders:
                rot(node, data)
            time.sleep(2) if how == "dead" else self.run.heal("P41")

    @fault
    def no_majority_nor_root(self):
        """A namespace that never had a snapshot is left with one replica, and the root without a majority too."""
        ns, number = f"uncited{next(self.run.serial)}", self.rng.getrandbits(62) | 1 << 40
        writer = Client(self.run, ns)
        left, *out = [self.run.nodes[name] for name in writer.insist("CreateNamespace", id=number)["replicas"]]
        self.undo = lambda: writer.until_answered("DeleteNamespace", 300, id=number)
        for turn in range(3):  # Later entries tell the replica that is left of version 1.
            writer.insist("Commit", changes=[put(f"f{turn}", "1:10")], options={"idempotency_key": f"k{turn}"})
            time.sleep(1)
        root = [self.run.nodes[name] for name in self.admin.insist("Status")["root_replicas"]]
        others = [node for node in root if node is not left and node not in out]
        stop(out := out + others[:max(0, len(root) // 2 + 1 - sum(node in root for node in out))])

        def read(client, headers=None):
            return client.http("POST", "/v1/List", json.dumps({"namespace": ns, "ref": "v1"}).encode(), headers)[0]
        self.run.probe("P37", left, ns, lambda client: read(client, {"Varve-Namespace": f"{ns}={number}"})["code"] == "ok")
        reader = Client(self.run, ns, left, 30)
        for _ in tries(30):
            if (call := read(reader))["code"] == "ok":
                break
        self.run.observe("P37", "a version reads without its group and the root", call["code"], ["ok"], call)
        return f"{out}"
