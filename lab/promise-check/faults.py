"""The faults. Each is a method that gets a namespace's leader and followers, stays within what is promised, and returns a few words.

When it returns, the run mends the network and starts every node. `self.lost` names the nodes whose disks it took.
"""
import collections
import functools
import itertools
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from cluster import together, tries
from load import Client, Job, Phoenix
from model import BUSY, KIB, MIB, content
from wire import now

HEAL_WITHIN, NO_ROOM = 120, ["--reserve-bytes", "1000TiB"]
KINDS = []


def fault(method):
    KINDS.append(method.__name__)
    return method


def stop(nodes, how=SIGKILL):
    together(*[functools.partial(node.stop, how) for node in nodes])


def flip(rng, files):
    """Flips a bit in every 64 KiB, and returns how many that was."""
    flips = 0
    for file in list(files):
        try:
            with open(file, "r+b", buffering=0) as f:
                size = os.fstat(f.fileno()).st_size
                for at in rng.sample(range(size), min(size // (64 * KIB), 200)):
                    flips += os.pwrite(f.fileno(), bytes(b ^ 1 << rng.randrange(8) for b in os.pread(f.fileno(), 1, at)), at)
        except OSError:
            pass  # a folder, or a file that has gone meanwhile
    return flips


class Fault:
    def __init__(self, run, rng, ns, leader, followers):
        self.run, self.rng, self.ns, self.leader, self.followers = run, rng, ns, leader, followers
        self.net, self.admin, self.everyone, self.group, self.lost = run.net, run.admin, run.everyone, [leader, *followers], []
        self.spare = self.spare_zones()

    def undo(self):
        """What an operator takes back once the nodes run again. A fault may replace it."""

    def zone(self):
        return [node for node in self.everyone if node.zone == self.leader.zone]

    def spare_zones(self):
        """The zones without which every group keeps its majority."""
        groups = [n["replicas"] for n in self.admin.insist("ListNamespaces")["namespaces"]] + [self.admin.insist("Status")["root_replicas"]]
        return [z for z in "abcd" if all(2 * sum(self.run.nodes[name].zone == z for name in g) < len(g) for g in groups)]

    def others_go_on(self, side):
        if len(side) == 1 or side[0].zone in self.spare:
            self.run.carry_on("P36", self.net.rest(side))

    def must_refuse(self, gateways, ns=None):
        """Asks for fresh answers, at once and again when the loss is known. Returns the outage, for the record if it is certain."""
        time.sleep(.2)
        t0, probes, clients = now(), [], [Client(self.run, ns or self.ns, node, 30) for node in gateways]
        for _ in range(2):
            probes += together(*[c.list for c in clients], *[functools.partial(c.attempt, c.plan()) for c in clients])
        return {"ns": ns or self.ns, "t0": t0, "t1": now(), "at": [n.name for n in gateways], "probes": [[p["code"], p["t1"] - p["t0"]] for p in probes]}

    def isolate(self, side):
        """Cuts a side off that has at most one voter. Clients still reach it, and must be refused there and served elsewhere."""
        self.net.cut(side, how=(how := self.rng.choice(["silent", "silent", "reset"])))
        outage, _ = together(lambda: self.must_refuse(side), lambda: self.others_go_on(side))
        if sum(node in side for node in self.group) == 1:
            self.run.rec["outages"].append(outage)
        time.sleep(self.rng.choice([0, 0, 8]))
        return f"{how} {side}"

    # Processes

    @fault
    def kill_one(self):
        self.leader.stop()
        self.others_go_on([self.leader])
        time.sleep(wait := self.rng.choice([0, 5, 13]))
        if wait > 10:
            status = self.admin.insist("Status")
            self.run.observe("P45", "status counts a dead node", min(status["nodes_down"], 1), [1], status["problems"])

    @fault
    def kill_zone(self):
        stop(self.zone())
        self.others_go_on(self.zone())
        time.sleep(self.rng.choice([0, 5, 13]))

    @fault
    def kill_all(self):
        stop(self.everyone, how := self.rng.choice([SIGKILL, SIGKILL, SIGTERM]))
        time.sleep(1)
        return how.name

    @fault
    def kill_root(self):
        """The root loses its majority. Namespaces that keep theirs go on."""
        root = [self.run.nodes[name] for name in self.admin.insist("Status")["root_replicas"]]
        groups = {n["name"]: n["replicas"] for n in self.admin.insist("ListNamespaces")["namespaces"]}
        stop(out := self.rng.sample(root, len(root) // 2 + 1))
        whole = [ns for ns in BUSY[:2] if 2 * sum(node.name in groups[ns] for node in out) < len(groups[ns]) - 1 + len(groups[ns]) % 2]
        self.run.carry_on("P36", self.net.rest(out), whole, read=False)  # three dead nodes may hold all copies of a file
        time.sleep(self.rng.choice([0, 12]))
        return f"{out}"

    @fault
    def pause(self):
        """For longer than a lease lasts. The old leader then wakes to waiting calls."""
        self.leader.send(SIGSTOP)
        together(lambda: self.others_go_on([self.leader]), lambda: time.sleep(13))
        late = [Job(self.run, self.ns, self.leader) for _ in range(6)]
        together(*[c.list for c in late[1:]], late[0].writer, lambda: time.sleep(.3) or self.leader.send(SIGCONT))

    @fault
    def storm(self):
        """Kills, pauses and cuts fall on one group, with no time to recover."""
        self.batter(lambda: self.group)

    def batter(self, victims, kills=True):
        for _ in range(18):
            node, draw = self.rng.choice(victims()), self.rng.random() * (1 if kills else .6)
            if draw < .25:
                node.send(SIGCONT)
                self.run.mend()
            elif draw < .4:
                node.send(SIGSTOP)
            elif draw < .6:
                self.net.cut([node], how=self.rng.choice(["silent", "reset"]))
            else:
                node.stop()
                node.start()
            time.sleep(self.rng.random() * 1.5)

    @fault
    def no_majority(self):
        out, freeze = self.rng.sample(self.group, len(self.group) // 2 + 1), self.rng.random() < .5
        together(*[functools.partial(node.send, SIGSTOP) if freeze else node.stop for node in out])
        outage, left = self.must_refuse(self.net.rest(out)), self.rng.sample(self.net.rest(out), 3)
        listed = Client(self.run, None, left[0]).rpc("ListNamespaces")[1] or {"namespaces": []}
        if all(set(n["replicas"]) == {v.name for v in self.group} for n in listed["namespaces"] if n["name"] == self.ns):  # else one had just moved
            self.run.rec["outages"].append(outage)
            refs = ["cited", next(f"v{pin['version']}" for pin in self.run.rec["pins"] if (pin["ns"], pin["ref"]) == (self.ns, "cited"))]
            together(*[functools.partial(self.run.probe, "P37", node, self.ns, lambda c: all(c.browse(ref, "k/") for ref in refs)) for node in left])
        return f"{'froze' if freeze else 'killed'} {out}"

    def await_ok_to_stop(self, node):
        """Returns whether the node may stop. On a whole cluster, a refusal that lasts is a breach."""
        allowed = any((verdict := self.admin.rpc("OkToStop", names=[node.name])[1] or {}).get("ok") for _ in tries(60, .5))
        self.run.observe("P40", "a whole cluster lets each node stop in its turn", allowed, [True], [node.name, verdict])
        return allowed

    @fault
    def rolling_restart(self):
        for node in self.rng.sample(self.group, 3):
            if not self.await_ok_to_stop(node):
                return
            node.stop(SIGTERM)
            self.run.carry_on("P40", self.rng.sample(self.net.rest([node]), 3))
            node.start()

    @fault
    def starve(self):
        """Nodes share one core with busy loops that outrank them."""
        victims, cores = self.rng.choice([[self.leader], self.group, self.everyone]), os.sched_getaffinity(0)
        nice, spin = 8 if victims is self.everyone else 19, "import time\nend = time.time() + 15\nwhile time.time() < end: pass"
        hogs = [subprocess.Popen([sys.executable, "-c", spin]) for _ in range(self.rng.choice([1, 3]))]
        for hog in hogs:
            os.sched_setaffinity(hog.pid, {max(cores)})
        for node in victims:
            node.schedule({max(cores)}, nice)
        for hog in hogs:
            hog.wait()
        for node in victims * 2:  # twice, for threads that began meanwhile
            node.schedule(cores, 0)
        return f"{len(victims)} nodes beside {len(hogs)} loops"

    # The network

    @fault
    def cut_leader(self):
        return self.isolate([self.leader])

    @fault
    def cut_zone(self):
        return self.isolate(self.zone())

    @fault
    def cut_halves(self):
        side = [self.leader, *self.rng.sample(self.net.rest(self.group), self.rng.randrange(3, 6))]
        self.net.cut(side)
        self.run.rec["outages"].append(self.must_refuse(side))
        time.sleep(self.rng.choice([0, 8, 15]))
        return f"{side}"

    @fault
    def cut_one_way(self):
        ends, how = [[self.leader], self.net.rest([self.leader])], self.rng.choice([self.net.cut_dials, self.net.cut_dials, self.net.cut_packets])
        self.rng.shuffle(ends)
        how(*ends)
        together(lambda: self.others_go_on([self.leader]), lambda: time.sleep(self.rng.choice([4, 14])))
        return f"{how.__name__} {'from' if len(ends[0]) == 1 else 'to'} it"

    @fault
    def cut_voters(self):
        """The leader loses some or all of its followers, while every other node reaches both."""
        client, name = Client(self.run, self.ns, self.leader), f"s{next(self.run.serial)}"
        client.rpc("CreateSnapshot", name=name)
        self.net.cut([self.leader], away := self.rng.choice([self.followers, self.followers[:1]]))
        if client.rpc("DeleteSnapshot", name=name)[0]["code"] == "ok":
            client.expect("P28", "a removed snapshot is gone", Client(self.run, self.ns, away[0]).rpc("List", ref=name, prefix="d/")[0], "not_found")
        together(lambda: self.run.carry_on("P36", self.net.rest(self.group)), lambda: time.sleep(self.rng.choice([4, 14])))
        return f"from {away}"

    @fault
    def cut_gateways(self):
        """The leader reaches only its followers."""
        self.net.cut([self.leader], self.net.rest(self.group))
        together(lambda: self.run.carry_on("P36", self.followers, [self.ns]), lambda: time.sleep(self.rng.choice([4, 14])))

    @fault
    def cut_mesh(self):
        """Links fail at random, each by itself, so that who reaches whom is not transitive. Twice over, with no pause."""
        for _ in range(2):
            self.run.mend()
            for node in self.rng.sample(self.everyone, 8) + self.group:
                self.net.cut_dials([node], self.rng.sample(self.net.rest([node]), self.rng.randrange(1, 7)), self.rng.choice(["silent", "reset"]))
            time.sleep(self.rng.choice([4, 8, 14]))

    @fault
    def flap(self):
        for _ in range(8):
            self.net.cut(self.rng.choice([[self.leader], [self.rng.choice(self.group)], self.zone()]), how=self.rng.choice(["silent", "reset", "lossy"]))
            time.sleep(self.rng.choice([.3, 1, 1.5, 3.5]))
            self.run.mend()
            time.sleep(self.rng.choice([.05, .4, 1]))

    # Disks

    def lose_disk(self, node, old):
        node.stop(self.rng.choice([SIGKILL, SIGKILL, SIGTERM]))
        node.roll_back() if old else node.wipe()
        self.lost.append(node)

    def image(self, node):
        if clean := self.rng.random() < .4:
            node.stop(SIGTERM)
        node.take_image()
        if clean:
            node.start()
            self.run.heal("P41")
        time.sleep(self.rng.choice([.3, 1.3, 5]))
        return "an image of a clean stop" if clean else "a running image"

    @fault
    def wipe(self):
        self.lose_disk(self.leader, old=False)
        self.leader.start()
        time.sleep(self.rng.choice([.05, .2]))
        self.admin.expect("P50", "a wiped member founds no cluster", self.run.init(self.leader), "conflict", "invalid")

    @fault
    def old_disk(self):
        what = self.image(self.leader)
        self.lose_disk(self.leader, old=True)
        return what

    @fault
    def forget_commits(self):
        """One follower lags behind a cut. The leader then loses its disk, and the only other voter with the newest commits is cut off."""
        what, (behind, *ahead) = self.rng.random() < .6 and self.image(self.leader), self.followers
        self.net.cut([behind], self.net.rest([behind]))
        time.sleep(self.rng.choice([.7, 2]))
        self.leader.send(SIGSTOP)
        self.run.mend()
        self.net.cut(ahead)
        self.leader.stop()
        self.lose_disk(self.leader, what)
        self.leader.start()
        self.must_refuse([self.leader, behind])  # The lagging one may have caught up, so only stale answers count.
        return f"{what or 'an empty disk'}, {behind} lagged, {ahead} cut off"

    @fault
    def wipe_and_crash(self):
        """One voter's disk is wiped. Another, or every node, crashes and returns with its own."""
        stop(crashed := self.rng.choice([self.followers[:1], self.followers[:1], self.net.rest([self.leader])]))
        self.lose_disk(self.leader, old=False)
        return f"{crashed} crashed"

    @fault
    def old_disk_after_move(self):
        """A group changes its members, and at once a voter goes back to an image from before. So may the node that left, once it is empty."""
        node, leaving = self.rng.sample(self.group, 2)
        both = self.rng.random() < .5
        together(*[n.take_image for n in [node, leaving][:1 + both]])
        self.admin.insist("DrainNode", name=leaving.name)
        if both:
            both = self.drained(leaving)
        else:
            reader = Client(self.run, self.ns)
            any(leaving.name not in (reader.rpc("GetNamespace")[1] or {"replicas": [leaving.name]})["replicas"] for _ in tries(60, .02))
        stop(back := [node, leaving][:1 + both])
        self.net.cut(back)
        for old in back:
            self.lose_disk(old, old=True)
            old.start()
        self.run.rec["outages"].append(self.must_refuse(back))
        self.undo = lambda: self.admin.until_answered("DrainNode", name=leaving.name, cancel=True)
        return f"{leaving} left, {back} went back"

    @fault
    def flip_bits(self):
        """In the shards of two nodes, which three copies cover."""
        victims = self.rng.sample(self.everyone, 2)
        flips = flip(self.rng, [f for node in victims for part in ("segments", "large") for f in (node.dir / "store" / part).rglob("*")])
        self.await_scrub(victims)
        return f"{flips} bits on {victims}"

    def await_scrub(self, victims):
        def passes(node):
            return self.run.metrics(node).get("varve_scrub_passes_total", 0)
        goal = {node: passes(node) + 2 for node in victims}  # status cannot know before a whole pass
        scrubbed = any(all(passes(node) >= goal[node] for node in victims) for _ in tries(HEAL_WITHIN, .5))
        self.run.observe("P42", "a whole scrub follows", scrubbed, [True], f"{victims}")

    @fault
    def rot_meta(self):
        """Bits flip in one node's log and tables, while it runs or after it has crashed."""
        if crashed := self.rng.random() < .6:
            self.leader.stop()
        flips = flip(self.rng, (self.leader.dir / "meta").rglob(self.rng.choice(["*", "*.log", "*.sst"])))
        self.lost.append(self.leader)
        if not crashed:
            time.sleep(20)  # for its scrub
            self.leader.stop()
        return f"{flips} bits, {'stopped' if crashed else 'running'}"

    @fault
    def full(self):
        """Every store is under its reserve. Reads and deletes go on."""
        stop(self.everyone, SIGTERM)
        for node in self.everyone:
            node.start(*NO_ROOM)

        def deletes(client):
            return client.browse("", "k/") and client.attempt(client.plan(["delete", "d/0"]))["code"] == "ok"
        together(*[functools.partial(self.run.probe, "P51", node, ns, deletes) for node in self.rng.sample(self.everyone, 3) for ns in BUSY])
        time.sleep(6)
        stop(self.everyone, SIGTERM)

    # Members

    @fault
    def storm_while_moving(self):
        """A storm falls on a group while its voters are drained away, and the drains are called off."""
        return self.while_moving(lambda victims: self.batter(lambda: victims[-4:]))

    @fault
    def old_disk_while_moving(self):
        """The same with pauses and cuts alone, in the midst of which one voter, new or old, returns with an old or empty disk."""
        def harm(victims):
            time.sleep(self.rng.random() * 3)
            node, old = self.rng.choice(victims[-3:]), self.rng.random() < .7
            if old:
                node.take_image()

            def lose():
                time.sleep(self.rng.random() * 6)
                node.stop()
                self.lose_disk(node, old)
                node.start()
            together(lose, lambda: self.batter(lambda: [n for n in victims[-5:] if n is not node], kills=False))
        return self.while_moving(harm)

    def while_moving(self, harm):
        victims, reader, over = list(self.group), Client(self.run, self.ns, timeout=1), threading.Event()

        def move():
            for _ in itertools.takewhile(lambda _: not over.is_set(), tries(60, .3)):
                voters = [self.run.nodes[name] for name in (reader.rpc("GetNamespace")[1] or {"replicas": []})["replicas"]]
                victims.extend(set(voters) - set(victims))
                self.admin.rpc("DrainNode", 2, name=(node := self.rng.choice(voters or victims)).name)
                over.wait(self.rng.random() * 2)
                self.admin.rpc("DrainNode", 2, name=node.name, cancel=True)
        together(move, lambda: (harm(victims), over.set()))
        self.undo = lambda: [time.sleep(3), *[self.admin.until_answered("DrainNode", name=node.name, cancel=True) for node in victims]]
        return f"on {victims}, of which {self.lost} lost a disk"

    def drained(self, node):
        states = (self.admin.rpc("GetDrain", name=node.name)[1] or {} for _ in tries(HEAL_WITHIN, 1))
        done = any((last := state).get("drained") for state in states)
        self.run.observe("P46", "a drain ends", done, [True], [node.name, last])
        return done

    def remove(self, node):
        """Removes a node that is drained or down, watches for a while that nothing names it, and has its name join again."""
        incarnation = next(n["incarnation"] for n in self.admin.insist("ListNodes")["nodes"] if n["name"] == node.name)
        node.removed = True
        removed = any((call := self.admin.rpc("RemoveNode", name=node.name, incarnation=incarnation)[0])["code"] == "ok" for _ in tries(60, 1))
        self.run.observe("P47", "a node that nothing needs can be removed", removed, [True], call)
        if removed:
            node.start()  # on its own disk, if it was down
            self.run.observe("P50", "a removed node stops", node.gone(30), [True], node.name)
            node.stop()
            node.wipe()

    @fault
    def drain(self):
        """A leader's node is drained, perhaps while another crashes, and removed. While it runs undrained, its removal must be refused."""
        node, crash = self.leader, self.rng.random() < .4 and self.rng.choice(self.net.rest([self.leader]))
        self.admin.expect("P47", "a running node is not removed", self.admin.rpc("RemoveNode", name=node.name, force=True)[0], "conflict", "invalid")
        self.admin.insist("DrainNode", name=node.name)
        self.run.carry_on("P40", self.rng.sample(self.everyone, 3))
        if crash:
            crash.stop()
            crash.start()
        if not self.drained(node):
            return self.admin.insist("DrainNode", name=node.name, cancel=True) and "it was cancelled"
        since = now()
        time.sleep(3)
        self.remove(node)
        self.run.rec["emptied"].append({"node": node.name, "t0": since, "t1": now()})
        return crash and f"{crash} crashed"

    @fault
    def destroy(self):
        self.leader.stop()
        self.others_go_on([self.leader])
        time.sleep(self.rng.choice([0, 12]))
        self.remove(self.leader)

    @fault
    def failed_rm(self):
        """All nodes crash, and a voter of the root stays away. A removal of it that fails, while others are away too, must change nothing."""
        node, fellow = self.rng.sample([self.run.nodes[name] for name in self.admin.insist("Status")["root_replicas"]], 2)
        force = self.rng.random() < .7
        others = [fellow] if force else [n for n in self.group if n is not node][:2]
        client = Client(self.run, None, self.rng.choice(self.net.rest([node, *others])), 60)

        def root_does_without():
            """Whether the root answers, although the node is away and still a member."""
            if any((client.rpc("Status")[1] or {}).get("root_leader") for _ in tries(6, 1)):
                time.sleep(3)  # for a removal that is still under way
                return any(n["name"] == node.name for n in client.insist("ListNodes")["nodes"])
            return False
        stop(self.everyone)
        for other in self.net.rest([node]):
            other.start()
        before = root_does_without()
        stop(self.everyone)
        for other in self.net.rest([node, *others]):
            other.start()
        time.sleep(3)
        call, _ = client.rpc("RemoveNode", name=node.name, force=force)
        for other in others:
            other.start()
        node.removed = call["code"] in ("ok", "unknown", "lost")
        if call["code"] != "ok":
            self.run.observe("P47", "the root does without a voter after a failed removal only if it did before", root_does_without(), [False, before], call)
        self.lost += [node] * node.removed
        return f"{node} and {others} stayed away; rm: {call['code']}"

    @fault
    def cut_while_deleted(self):
        """A replica is cut off while its namespace is deleted, and another is created under the name."""
        phoenix = Phoenix(self.run, f"cut{next(self.run.serial)}")

        def cut(life):
            self.cut_off = self.run.nodes[self.rng.choice(life["replicas"])]
            for _ in tries(1):
                phoenix.watch(self.cut_off)
            self.net.cut([self.cut_off])
            phoenix.gateways = self.net.rest([self.cut_off])
        phoenix.live(cut)
        phoenix.live(lambda _: [phoenix.watch(self.cut_off) for _ in tries(6)])
        return f"{self.cut_off}"

    @fault
    def half_repair(self):
        """A zone returns with empty disks, and only one store in the cluster has room, so that stripes stay half mended for a while."""
        stop(self.everyone, SIGTERM)
        for node in self.everyone:
            node.start(*NO_ROOM)
        any(time.sleep(2) or not any(self.run.metrics(n).get("varve_replicas_recovering", 1) for n in self.everyone) for _ in tries(30))
        spare = self.spare_zones()[:1]
        stop(victims := [node for node in self.everyone if node.zone in spare])
        for node in victims:
            self.lose_disk(node, old=False)
            node.start(*NO_ROOM * (node is not victims[0]))
        time.sleep(12)
        for node in self.everyone:  # in turn, since a group that is still being mended may lack a voter
            node.stop(SIGTERM)
            node.start()
            time.sleep(.5)
        return f"{victims}"

    # Clients

    @fault
    def hot(self):
        """600 clients flood one namespace with conditional commits. The others go on, and it keeps its leader."""
        client = Client(self.run, "hot")
        client.until_answered("CreateNamespace", settings={"keep_versions": 100})
        command = [sys.executable, Path(__file__).with_name("flood.py"), json.dumps(self.run.config), "12", f"h{next(self.run.serial)}"]
        floods, leaders = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(3)], []

        def watch():
            for _ in tries(10, .5):
                leaders.append((client.rpc("GetNamespace")[1] or {}).get("leader"))
        time.sleep(2)
        together(watch, lambda: self.run.carry_on("P55", self.rng.sample(self.everyone, 3)))
        outcomes = [outcome for flood in floods for outcome in json.loads(flood.communicate()[0])]
        winners = collections.Counter((path, version) for path, version, code, _ in outcomes if code == "ok")
        codes, changes = collections.Counter(code for _, _, code, _ in outcomes), len(list(itertools.groupby(filter(None, leaders)))) - 1
        self.run.observe("P17", "a flood has one winner for each condition", max(winners.values(), default=1), [1], winners.most_common(1))
        self.run.observe("P55", "a flood is refused, and not left waiting", codes["lost"], [0], codes)
        self.run.observe("P55", "elections do not cascade", changes, [0, 1, 2], leaders)
        return f"{len(outcomes) // 12} calls a second, {dict(codes)}, {changes} changes of leader; {self.crush(client)}"

    def crush(self, client):
        """Then they all turn to one gateway, since windows are a gateway's own, and ask more of it than it can do."""
        gateway, leaders = self.rng.choice(self.everyone), []
        command = [sys.executable, Path(__file__).with_name("crush.py"), json.dumps(self.run.config), "20"]
        crowd = [subprocess.Popen([*command, f"c{next(self.run.serial)}", gateway.url], stdout=subprocess.PIPE) for _ in range(3)]

        def watch():
            for _ in tries(10, .5):
                leaders.append((client.rpc("GetNamespace")[1] or {}).get("leader"))
        time.sleep(10)
        together(watch, lambda: self.run.carry_on("P55", [gateway, *self.rng.sample(self.net.rest([gateway]), 2)]))
        calls = [call for process in crowd for call in json.loads(process.communicate()[0])]
        codes, refusals = collections.Counter(call["code"] for call in calls), [call for call in calls if call["code"] == "overloaded"]
        paths = max(call["paths"] for call in calls)
        served, refused = ([call["t1"] - call["connected"] for call in calls if (call["code"], call["paths"]) == (code, paths)] for code in ("ok", "overloaded"))
        took = f"one of {paths} paths took {statistics.median(served or [0]):.2f} s, and the quickest refusal {min(refused, default=0):.2f} s"
        self.run.observe("P55", "more than can be served is refused as overloaded", bool(refusals), [True], [codes, took])
        if served and refused:
            self.run.observe("P55", "refusals come without a wait in the queue", min(refused) < statistics.median(served), [True], took)
        self.run.observe("P55", "a flood is refused, and not left waiting", codes["lost"], [0], codes)
        self.run.observe("P55", "elections do not cascade", len(list(itertools.groupby(filter(None, leaders)))) - 1, [0, 1, 2], leaders)
        self.run.observe("P20", "a commit that was refused as overloaded is not applied", codes["conflict"], [0], codes)
        self.run.observe("P81", "overload is refused with a time to retry", [call for call in refusals if not call.get("retry_after_ms")][:3], [[]], codes)
        doubts = collections.Counter(call.get("message") for call in calls if call["code"] == "unknown")
        return f"at {gateway} {dict(codes)}, where {took}{f'; in doubt: {dict(doubts)}' if doubts else ''}"

    def upload_while(self, victims, kill):
        cut, size = self.rng.choice([64, 96, 128]) * MIB, 128 * MIB + self.rng.randrange(MIB)
        client, killer = Client(self.run, "big", self.rng.choice(self.net.rest(victims))), threading.Timer(self.rng.random() * .15, kill)
        write = client.plan(mark=f"{self.rng.random()}:{size}", keyed=True, stores_died=True)
        data = memoryview(content(write["ops"][0][2]))

        def body():
            yield data[:cut]
            killer.start()
            yield data[cut:]
        call = client.upload(write, body(), size)
        killer.join() if killer.ident else kill()
        if call["code"] == "ok" or client.upload(write, data, size)["code"] == "ok":
            client.get("", "z/" + write["id"])
            client.stat("z/" + write["id"])
        return f"{victims}; put {[t['code'] for t in write['tries']]}"

    @fault
    def upload_kill_three(self):
        victims = self.rng.sample(self.everyone, 3)
        return self.upload_while(victims, lambda: stop(victims))

    @fault
    def upload_wipe_zone(self):
        """A zone dies during a 6+3 upload and returns with empty disks, so that stripes are rebuilt on nodes that they had named."""
        zone = self.spare and self.rng.choice(self.spare)
        victims = [node for node in self.everyone if node.zone == zone] or [self.leader]
        what = self.upload_while(victims, lambda: stop(victims))
        for node in victims:
            self.lose_disk(node, old=False)
        return what

    @fault
    def stalled_uploads(self):
        """A hundred uploads stall, the last of them smaller. Others must still be able to write. Then one ends well, and the rest are cut short."""
        over, ns, announced = threading.Event(), "big", self.rng.choice([None, 300 * MIB, 300 * MIB])
        data = content(token := f"{self.rng.random()}:{64 * MIB}")

        def stall(finish, size):
            time.sleep(0 if size == announced else 1.5)
            client, small = Client(self.run, ns), content(mark := f"{self.rng.random()}:{600 * KIB}")

            def body():
                yield small[:300 * KIB]
                over.wait(120)
                if not finish:
                    raise ConnectionAbortedError
                yield small[300 * KIB:]
            write = client.plan(mark=mark, keyed=True, cut_short=not finish, slow=True)
            if client.upload(write, body(), len(small) if finish else size)["code"] == "ok":
                client.get("", "z/" + write["id"])

        def uploads(client):
            return client.upload(client.plan(mark=token, keyed=True), data, len(data))["code"] == "ok" or time.sleep(2)

        def meanwhile():
            time.sleep(3)
            together(lambda: self.run.carry_on("P56", self.rng.sample(self.everyone, 4), {ns, *BUSY}), lambda: time.sleep(12),
                     lambda: self.run.probe("P56", self.leader, ns, uploads))
            over.set()
        together(meanwhile, *[functools.partial(stall, i == 0, announced if i < 70 else MIB << i % 8) for i in range(100)])
        return f"announcing {announced} bytes"
