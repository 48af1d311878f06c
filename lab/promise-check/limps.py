"""Faults under which a node, or a backup, lags and nothing dies. They follow the rules of faults.py."""
import contextlib
import threading
import time
from signal import SIGCONT, SIGSTOP

from cluster import Node, together, tries
from faults import fault
from load import Client
from model import BUSY
from rare import syncs
from rates import RateFault
from wire import now

REPLACED_WITHIN, CANDIDATES, HOLDERS_OUTSIDE_A_ZONE = 5, 6, 4


@contextlib.contextmanager
def throttled(node):
    """Lets a node run for a tenth of the time."""
    over = threading.Event()

    def throttle():
        while not over.wait(.02):
            node.send(SIGSTOP)
            time.sleep(.18)
            node.send(SIGCONT)
    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


class LimpFault(RateFault):
    def slow_roles(self, node):
        return next(n["slow"] for n in self.admin.insist("ListNodes")["nodes"] if n["name"] == node.name)

    @fault
    def limping_leader(self):
        """It is asked for fresh answers all through its hand-over."""
        client, began, led = Client(self.run, self.ns, gateways=self.followers), now(), [0]

        def watch():
            for _ in tries(20):
                call, info = client.rpc("GetNamespace")
                if info and info["leader"] == self.leader.name:
                    led.append(call["t0"] - began)
        with throttled(self.leader):
            together(watch, lambda: self.pester(self.leader, [self.ns], 10), lambda: self.run.carry_on("P36", self.gateways_but([self.leader])))
        self.run.observe("P185", "a slow leader is replaced, and stays so", led[-1] < REPLACED_WITHIN, [True], led[-1])
        return f"it was last seen to lead after {led[-1]:.1f} s"

    @fault
    def limping_store(self):
        node = self.rng.choice(self.net.rest(self.group))
        with syncs([node], "delay_exit=700000"):
            marked = any("store" in self.slow_roles(node) for _ in tries(30, .5))
            self.run.observe("P187", "a slow store is named", marked, [True], node.name)
            self.run.carry_on("P187", [node, *self.gateways_but([node], 3)])
        return f"{node}"

    @fault
    def limping_gateway(self):
        """Clients that stay with it are still served."""
        node = self.rng.choice(self.net.rest(self.group))
        with throttled(node):
            marked, _ = together(lambda: any("gateway" in self.slow_roles(node) for _ in tries(30, .5)), lambda: self.pester(node, [self.ns], 6))
            self.run.observe("P187", "a slow gateway is named", marked, [True], node.name)
            self.run.carry_on("P187", [node, *self.gateways_but([node], 3)], [self.ns])
        return f"{node}"

    def keepers_among(self, nodes: list[Node], group: int, since: float) -> list[Node]:
        """The stores that have written a group's backup lately. One that is no candidate any more may still have old files."""
        def keeps(node: Node) -> bool:
            with contextlib.suppress(FileNotFoundError):
                return any(file.stat().st_mtime > since for file in node.dir.glob(f"*/backup/{group:016x}-*"))
            return False
        return [node for node in nodes if node not in self.group and keeps(node)]

    def cut_from_keepers(self, group: int) -> list[Node]:
        """Cuts the replicas from each store to which their backup moves, until no candidate is left. Returns the nodes that they still reach."""
        began, cut = time.time(), []
        for _ in tries(60, .1):
            if keepers := self.keepers_among(self.net.rest(cut), group, began):
                self.net.cut(self.group, keepers)
                cut += keepers
            if len(cut) >= CANDIDATES:
                return self.net.rest(cut)
        raise RuntimeError(f"the backup went only to {cut}")

    @fault
    def cut_from_backups(self):
        """A group's replicas reach each other and some notaries, but no store that may keep their backup. They commit, but show no new snapshot until the cut ends."""
        for self.ns in sorted(BUSY, key=lambda ns: ns != self.ns):
            self.group = [self.run.nodes[name] for name in self.voters()[0][self.ns]]
            group, began = int(Client(self.run, self.ns, self.group[0], 30).insist("GetNamespace")["id"]), time.time()
            reached = self.cut_from_keepers(group)
            if all(sum(node.zone != zone for node in reached) >= HOLDERS_OUTSIDE_A_ZONE for zone in "abcd"):
                break
            self.run.mend()
        else:
            self.run.rec.setdefault("shortfalls", []).append("P161 and P162 were not judged: no group has enough notaries that may not keep its backup")
            return "no namespace would do"
        clients, name = [Client(self.run, self.ns, node, 30) for node in self.group], f"s{next(self.run.serial)}"

        def shows(client):
            time.sleep(2)
            read, listed = together(lambda: client.rpc("List", ref=name, prefix="d/")[1], lambda: client.rpc("ListSnapshots")[1])
            return bool(read or listed and any(snapshot["name"] == name for snapshot in listed["snapshots"]))
        (call, _), _, *shown = together(lambda: clients[0].rpc("CreateSnapshot", name=name),
                                        lambda: self.run.probe("P161", self.group[0], self.ns, lambda c: c.attempt(c.plan())["code"] == "ok", times=10),
                                        *[lambda client=client: shows(client) for client in clients])
        further = self.keepers_among(reached, group, began)  # A store becomes a candidate once another is marked down.
        self.run.mend()
        if further:
            self.run.rec.setdefault("shortfalls", []).append(f"P162 was not judged, since the backup went on to {further}")
        else:
            self.run.observe("P162", "a snapshot with no backup is neither acknowledged nor seen", call["code"] == "ok" or any(shown), [False], [call, shown])
        after = clients[0].until_answered("List", ref=name, prefix="d/")[0][-1]
        if after["code"] != "ok":
            self.run.rec.setdefault("shortfalls", []).append(f"P162 was judged on a snapshot that was never made: {call}, {after}")
        clients[0].until_answered("DeleteSnapshot", name=name)
        return f"{call['code']}, and afterwards {after['code']}"
