"""Faults after which some machines stay dead while the others start again. They follow the rules of faults.py."""
import functools
import time
from signal import SIGKILL, SIGTERM

from cluster import together, tries
from faults import HEAL_WITHIN, fault, stop
from machines import MachineFault
from model import BUSY, SPACES

SERVE_WITHIN, PARITY = 60, 3


class DeathFault(MachineFault):
    def voters(self):
        """The voters of each namespace that has a ledger, and of the root."""
        spaces = {n["name"]: n["replicas"] for n in self.admin.insist("ListNamespaces")["namespaces"] if n["name"] in SPACES}
        return spaces, self.admin.insist("Status")["root_replicas"]

    def outlive(self, candidates, with_old_disk, strike):
        """Draws the dead from `candidates`. `strike` ends them, and returns the nodes that it has stopped besides. Only those start again, and later some restart once more.

        The root always keeps a majority of its disks, since without it a node that has restarted trusts no key.
        """
        _, root = self.voters()

        def lacks(voters, nodes):
            return sum(node.name in voters for node in nodes)
        draws = [(dead, old) for dead in candidates for old in ([[node] for node in self.net.rest(dead)] if with_old_disk else [[]])]
        dead, old = self.rng.choice([(dead, old) for dead, old in draws if 2 * lacks(root, dead + old) < len(root)])
        how = self.image(*old) if old else ""
        spaces, root = self.voters()
        restarted = strike(dead)
        for node in old:
            self.lose_disk(node, old=True)
        for node in {*restarted, *old} - {*dead}:
            node.start()
        bound = [ns for ns, voters in spaces.items() if lacks(voters, dead + old) <= 1]
        serve = functools.partial(self.must_serve, bound, dead + old, root_too=lacks(root, dead + old) <= 1)
        first = serve()
        time.sleep(self.rng.random() * 9)  # The dead are being replaced meanwhile, as voters and as notaries.
        for node in {*self.stop_some(dead)} - {*dead}:
            node.start()
        second = serve()
        # Where the loss of their disks is within what is promised, nothing that they held ever returns.
        if for_good := not old and len({node.zone for node in dead}) == 1 and (len(dead) == 1 or dead[0].zone in self.spare):
            for node in dead:
                self.lose_disk(node, old=False)
        return f"{dead} stayed dead{', and lost their disks' * for_good}{f', {old} came back as {how}' * bool(old)}; {bound} were probed for {first:.0f} s and {second:.0f} s"

    def must_serve(self, spaces, out, root_too):
        """Each of these groups must commit and give a fresh answer. Bytes must go in and come out too, if the nodes that are out leave enough stores."""
        def commits(client):
            return client.attempt(client.plan())["code"] == "ok" and client.list()["code"] == "ok"

        def has_bytes(client):
            return client.attempt(client.plan(["put", "d/b", f"{client.rng.getrandbits(48):x}:3000"]))["code"] == "ok" and client.browse("cited", "k/")

        def root_answers(client):
            return client.rpc("ListKeys")[1]

        def root_has_leader(client):
            return (client.rpc("Status")[1] or {}).get("root_leader")
        enough = len(out) < PARITY or len({node.zone for node in out}) == 1
        asks = [(ns, commits) for ns in spaces] + [(ns, has_bytes) for ns in spaces if enough and ns in BUSY] + [(None, root_answers)] * root_too
        began, gateways = time.monotonic(), self.gateways_but(out, 2)
        # A status waits 3 s for any group that has no majority, so it cannot show that the root keeps answering.
        together(*[functools.partial(self.run.keep_on, "P127", node, *ask, SERVE_WITHIN) for node in gateways for ask in asks],
                 *[functools.partial(self.run.probe, "P127", node, None, root_has_leader, SERVE_WITHIN) for node in gateways if root_too])
        return time.monotonic() - began

    def stop_some(self, dead):
        """Stops one of the voters that are left, all of them, or every node."""
        near = [node for node in self.group if node not in dead]
        nodes = self.rng.choice([[self.rng.choice(near)], near, self.everyone])
        stop(nodes, self.rng.choice([SIGKILL, SIGTERM]))
        return nodes

    def after_power_cut(self, with_old_disk):
        """Every node loses its power. A voter never returns, nor up to two other machines."""
        def strike(_):
            self.cut_power(self.everyone)
            return self.everyone
        more = self.rng.randrange(2 if with_old_disk else 3)
        return self.outlive([[node, *self.rng.sample(self.net.rest(self.group), more)] for node in self.group * 4], with_old_disk, strike)

    def beside_the_dead(self, candidates, with_old_disk):
        """Some nodes die, and voters that are left then restart."""
        def strike(dead):
            self.cut_power(dead)
            time.sleep(self.rng.choice([0, 1, 4]))  # They may be marked down, but have not been replaced.
            return self.stop_some(dead)
        return self.outlive(candidates, with_old_disk, strike)

    def each_voter(self):
        return [[node] for node in self.group]

    def each_spare_zone(self):
        assert self.spare, "every zone has the majority of some group"
        return [[node for node in self.everyone if node.zone == zone] for zone in self.spare]

    @fault
    def healed_beside_dead(self):
        """A voter dies, and is neither started nor removed. Its replicas and shards must be rebuilt without it. Its disk never returns."""
        self.cut_power([dead := self.rng.choice(self.group)])
        self.others_go_on([dead])
        for _ in tries(HEAL_WITHIN, 1):
            (spaces, root), status = self.voters(), self.admin.insist("Status")
            left = [name for name, voters in (spaces | {"the root": root}).items() if dead.name in voters]
            left += [p["message"] for p in status["problems"] if p["code"].startswith(("PACKS_", "GROUP_"))]
            if not left:
                break
        self.run.observe("P41", "groups and packs become whole while a node stays dead", left, [[]], dead.name)
        self.run.await_clean_audits("P41")
        self.lose_disk(dead, old=False)
        return dead.name

    @fault
    def power_cut_leaves_dead(self):
        return self.after_power_cut(with_old_disk=False)

    @fault
    def power_cut_leaves_dead_and_old(self):
        return self.after_power_cut(with_old_disk=True)

    @fault
    def restart_beside_dead(self):
        return self.beside_the_dead(self.each_voter(), with_old_disk=False)

    @fault
    def restart_beside_dead_and_old(self):
        return self.beside_the_dead(self.each_voter(), with_old_disk=True)

    @fault
    def restart_without_zone(self):
        return self.beside_the_dead(self.each_spare_zone(), with_old_disk=False)

    @fault
    def restart_without_zone_and_old(self):
        return self.beside_the_dead(self.each_spare_zone(), with_old_disk=True)
