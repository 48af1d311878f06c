"""What the machine beneath a node can do to it, and the edges of what is excused. They follow the rules of faults.py."""
import contextlib
import fcntl
import functools
import itertools
import os
import threading
import time
from signal import SIGCONT, SIGSTOP, SIGTERM, SIGUSR1

from cluster import together, tries
from doors import Locksmith
from faults import fault, stop
from judge import RESTARTED_ALONE
from load import Client, Job, put
from losses import LossFault
from model import BUSY, KIB, MIB, content
from rare import syncs
from wire import NO_ANSWER

HOUR, PAGE, GET_GENERATION = 3600, 4 * KIB, 0x80087601


def files_of(node):
    """The bytes of each file, by what tells it from a later one of its name."""
    found = {}
    for path in node.dir.rglob("*"):
        if path.is_file() and path.stat().st_size <= 64 * MIB:
            with open(path, "rb") as file:
                found[os.fstat(file.fileno()).st_ino, fcntl.ioctl(file, GET_GENERATION, bytes(8))] = path, file.read()
    return found


class MachineFault(LossFault):
    def gateways_but(self, nodes, count=4):
        return self.rng.sample(self.net.rest(nodes), count)

    # Clocks and builds

    def restart_as(self, build, nodes):
        stop(nodes, SIGTERM)
        for node in nodes:
            node.build = build
            node.start()
            node.build = None

    @fault
    def clock_jump(self):
        """Wall clocks jump by up to 400 days, both ways, with an election between. Things that have an hour to live outlast that."""
        self.restart_as(self.run.args.shiftable, self.everyone)
        self.run.heal("P41")
        client = self.scratch(keep_versions=1, keep_for_ms=HOUR * 1000, keep_keys_for_ms=HOUR * 1000)
        old, new, staged = (content(f"{self.rng.random()}:{300 * KIB}") for _ in range(3))
        version, keyed = self.store(client, "f", old), {"changes": [put("once", "1:9")], "options": {"idempotency_key": "once"}}
        self.store(client, "f", new)
        made, txn = client.insist("Commit", **keyed)["version"], client.insist("BeginTransaction", ttl_ms=HOUR * 1000)["transaction"]
        assert any(client.http("PUT", f"/v1/files/{client.ns}@{txn}/staged", staged)[0]["code"] == "ok" for _ in tries(30))
        leader = self.run.nodes[(info := client.insist("GetNamespace"))["leader"]]
        voters = [self.run.nodes[name] for name in info["replicas"]]
        nodes = list({*voters, *self.rng.choice([[self.leader], self.rng.sample(self.everyone, 5), self.everyone])})

        def shift(*hours):
            for node in nodes:
                node.log.with_suffix(".clock").write_text(str(self.rng.choice(hours) * HOUR))
                node.send(SIGUSR1)
            together(lambda: time.sleep(8), lambda: self.run.carry_on("P52", self.rng.sample(nodes, 3)))
        try:
            shift(2, 48, 9600)
            self.store(client, "g", b"1")
            ahead = int(client.insist("Log", limit=1)["entries"][0]["unix_ms"]) / 1000 - time.time()
            assert ahead > HOUR, "no clock was moved"
            leader.send(SIGSTOP)
            time.sleep(4)
            leader.send(SIGCONT)
            shift(-9600, -2, 9600)
            if restarted := self.rng.random() < .5:  # so that only the disk knows what time it was
                self.restart_as(self.run.args.shiftable, voters)
            self.store(client, "g", b"2")
            shift(0)
        finally:
            for node in nodes:
                node.log.with_suffix(".clock").unlink(missing_ok=True)
        for promise in ("P52", "P5"):
            self.run.observe(promise, "a version within keep_for outlasts a jump", self.fetch(client, "f", old, f"v{version}"), ["ok"], version)
        self.run.observe("P52", "a key that is kept outlasts a jump", client.insist("Commit", **keyed)["version"], [made], made)
        call = client.until_answered("CommitTransaction", transaction=txn, options={"idempotency_key": "t"})[0][-1]
        self.run.observe("P52", "a transaction outlasts a jump", [call["code"], self.fetch(client, "staged", staged)], [["ok", "ok"]], call)
        stop(self.everyone, SIGTERM)
        return f"{len(nodes)} nodes{', with a restart' * restarted}; a commit was stamped {ahead / HOUR:.0f} h ahead"

    @fault
    def two_builds(self):
        """Half of the nodes, and some of a group, take another build. The group is battered, and they go back."""
        others = [*self.rng.sample(self.group, 1), *self.rng.sample(self.net.rest(self.group), 5)]
        self.restart_as(self.run.args.other_build or self.run.args.shiftable, others)
        self.run.heal("P89")
        self.batter(lambda: self.group, kills=False)
        self.run.mend()
        for node in self.group:
            node.send(SIGCONT)
        self.run.carry_on("P89", self.everyone)
        stop(others, SIGTERM)
        return f"{others}"

    # Processes

    @fault
    def stutter(self):
        """Nodes are frozen for moments, over and over, as by a backup or a move to another host. None may end for that."""
        def freeze(node):
            for _ in tries(10, .1):
                node.send(SIGSTOP)
                time.sleep(self.rng.choice([.001, .02, .2, .45]))
                node.send(SIGCONT)
        together(*[functools.partial(freeze, node) for node in self.everyone])

    # Disks

    @fault
    def disk_filled(self):
        """Something else takes every last block of the disks, and later gives them back. A node may crash meanwhile."""
        victims = self.rng.choice([[self.leader], self.group, self.everyone])

        def fill(node):
            with open(node.disk.path / "ballast", "ab") as file:
                for _ in tries(15, .05):  # also what the node frees
                    for size in (1 << 30, 32 * MIB, MIB, PAGE):
                        with contextlib.suppress(OSError):
                            while True:
                                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

        def meanwhile():
            time.sleep(3)
            if len(victims) == 1:
                self.run.carry_on("P51", self.gateways_but(victims))
            together(*[functools.partial(self.run.probe, "P51", node, ns, lambda c: c.browse("cited", "k/")) for node in self.rng.sample(self.everyone, 3) for ns in BUSY])
        together(meanwhile, *[functools.partial(fill, node) for node in victims])
        if crashed := self.rng.random() < .4:
            self.leader.stop()
        for node in victims:
            (node.disk.path / "ballast").unlink()
            node.sync()
        self.leader.start()
        self.run.carry_on("P102", victims)
        return f"on {len(victims)} nodes{', of which one crashed' * crashed}"

    @fault
    def disk_pulled(self):
        """A disk goes from under a running node, with all that was not synced, and every call to it fails. The node is restarted once it is back."""
        self.leader.disk.order(self.leader.disk.SHUT_DOWN, self.leader.disk.WITHOUT_FLUSHING)
        together(lambda: self.run.carry_on("P51", self.gateways_but([self.leader])), lambda: self.pester(self.leader, [self.ns], 12))
        self.leader.stop()
        self.leader.disk.unmount()
        self.leader.disk.mount()

    def tear(self, node):
        """Takes a killed node's power, but keeps some pages of what it had not synced, in no order. Returns how many."""
        written, kept, share = files_of(node), 0, self.rng.choice([.2, .5, .9])
        node.disk.lose_power()
        for identity, (path, synced) in files_of(node).items():
            if (whole := written.get(identity, (path, synced))[1]) != synced:
                with open(path, "r+b", buffering=0) as file:
                    for at in range(0, len(whole), PAGE):
                        if whole[at:at + PAGE] != synced[at:at + PAGE] and self.rng.random() < share:
                            kept += bool(os.pwrite(file.fileno(), whole[at:at + PAGE], at))
        node.sync()
        return kept

    @fault
    def torn_writes(self):
        """The power goes in the midst of slow syncs, on a whole group or on every node."""
        victims = self.rng.choice([self.group, self.everyone])
        with syncs(victims, "delay_enter=300000"):
            time.sleep(1 + self.rng.random())
            stop(victims)
        kept = sum(together(*[functools.partial(self.tear, node) for node in victims]))
        assert kept, "no write was torn"
        self.undo = lambda: self.run.carry_on("P4", self.rng.sample(self.everyone, 3))
        return f"{kept} pages were kept on {len(victims)} nodes"

    # The edges of what is excused

    def lone_replica(self, cited, root_too):
        """Makes a namespace, and leaves it with one replica. The root keeps its majority, or loses it too."""
        client = self.scratch()
        for turn in range(3):  # Later entries tell the replica that is left of version 1 and the snapshot.
            client.insist("Commit", changes=[put(f"f{turn}", "1:10")], options={"idempotency_key": f"k{turn}"})
            if cited and not turn:
                client.insist("CreateSnapshot", name="cited", request_id=client.request_id())
                self.undo = lambda delete=self.undo: (client.until_answered("DeleteSnapshot", 300, name="cited"), delete())
            time.sleep(1)
        left, *out = [self.run.nodes[name] for name in client.insist("GetNamespace")["replicas"]]
        root = [self.run.nodes[name] for name in self.admin.insist("Status")["root_replicas"]]
        others = [node for node in root if node is not left and node not in out]
        stop(out + others[:max(0, len(root) // 2 + 1 - sum(node in root for node in out)) * root_too])
        return client.ns, left

    @fault
    def no_majority_never_cited(self):
        """The cost of P37 needs both an absent root and no snapshot. Here the root is there."""
        ns, left = self.lone_replica(cited=False, root_too=False)
        self.run.probe("P37", left, ns, lambda client: client.rpc("List", ref="v1")[1])

    @fault
    def restarted_in_an_outage(self):
        """And here there is a snapshot. Then the replica that is left restarts."""
        ns, left = self.lone_replica(cited=True, root_too=True)
        self.run.probe("P37", left, ns, lambda client: client.rpc("List", ref="v1")[1] and client.rpc("List", ref="cited")[1])
        left.stop(SIGTERM)
        left.start()
        client = Client(self.run, ns, left, 30)
        any((call := client.rpc("List", ref="cited")[0])["code"] == "ok" for _ in tries(30))
        self.run.observe("P37", RESTARTED_ALONE if call["code"] == "unavailable" else "a replica that recovers refuses as unavailable", call["code"], ["ok"], call)

    @fault
    def removed_behind_a_cut(self):
        """A snapshot is removed while a replica reaches nobody. That is acknowledged only if the replica no longer serves it."""
        client, name, node = Client(self.run, self.ns, self.leader, 30), f"s{next(self.run.serial)}", self.followers[0]
        client.insist("CreateSnapshot", name=name, request_id=client.request_id())
        time.sleep(1)
        self.net.cut([node])
        calls = [client.rpc("DeleteSnapshot", name=name)[0]]
        client.expect("P103", "a removal is acknowledged, or in doubt", calls[0], "ok")
        if calls[0]["code"] == "ok":
            client.expect("P103", "a removed snapshot is gone behind a cut", Client(self.run, self.ns, node, 30).rpc("List", ref=name, prefix="d/")[0], "not_found")
        self.run.mend()
        calls += client.until_answered("DeleteSnapshot", name=name)[0]
        if calls[-1]["code"] not in NO_ANSWER:
            self.net.cut([node])
            client.expect("P103", "a removed snapshot is gone behind a cut", Client(self.run, self.ns, node, 30).rpc("List", ref=name, prefix="d/")[0], "not_found")
        return f"{node}: {[call['code'] for call in calls]}"

    @fault
    def revoked_then_alone(self):
        """A key is revoked while uploads under it are half sent. At once a gateway that has heard loses its power, and returns to no other node."""
        smith, node = Locksmith(self.run), self.run.nodes[self.rng.choice(Client(self.run, "keep").insist("GetNamespace")["replicas"])]
        key, revoked, revocation = smith.new_key(), threading.Event(), {}
        smith.read(key, "keep", node)
        smith.gateways = self.net.rest([node])
        smith.node = smith.gateways[0]

        def upload(gateway):
            client, data = smith.holding(key, "short", Job, gateway), content(token := f"{self.rng.random()}:{600 * KIB}")
            write = client.plan(mark=token, keyed=True, committer=key["name"])

            def body():
                yield data[:-1]
                revoked.wait(60)
                if revocation.get("revoked") and gateway.name not in revocation["unheard_by"]:
                    write["forbidden"] = "P61"
                yield data[-1:]
            client.upload(write, body(), len(data))

        def revoke():
            time.sleep(1)
            revocation.update(smith.revoke(key))
            self.net.cut([node])
            revoked.set()
            self.cut_power([node])
        together(revoke, *[functools.partial(upload, gateway) for gateway in self.gateways_but([node])])
        if not revocation["revoked"]:
            return "the key was not revoked"
        node.start()
        for _ in tries(8, .3):
            call, _ = smith.holding(key, "keep", Job, node).rpc("List", ref="cited", prefix="k/")
            self.run.rec["revoked"].append(call | {"key": key["name"], "since": revocation["t1"], "unheard_by": key["unheard_by"]})
        return f"{node}: {call['code']}"

    @fault
    def two_disks_of_five(self):
        """Two voters of the group of five go back or are emptied, at once. They share no group of three."""
        for _ in tries(30):
            spaces = self.admin.insist("ListNamespaces")["namespaces"]
            five = next(n["replicas"] for n in spaces if n["name"] == "stripe")
            pairs = [pair for pair in itertools.combinations(five, 2) if not any(set(pair) <= set(n["replicas"]) for n in spaces if len(n["replicas"]) < 5)]
            if len(five) == 5 and pairs:
                break
        else:
            return "no such pair"
        nodes = [self.run.nodes[name] for name in self.rng.choice(pairs)]
        together(*[node.take_image for node in nodes])
        time.sleep(self.rng.choice([.3, 1.3, 5]))
        stop(nodes)
        for node, old in zip(nodes, olds := self.rng.choice([[True, True], [True, False], [False, False]])):
            self.lose_disk(node, old)
            node.start()
        together(*[functools.partial(self.pester, node, ["stripe"], 4) for node in nodes])
        return f"{nodes}, from images: {olds}"
