"""Faults under more load than Python can make. `varve-lab load` makes it and checks its own answers, while the usual jobs go on beside it."""
import itertools
import json
import subprocess
import time
from pathlib import Path

from cluster import together, tries
from deaths import DeathFault
from faults import fault
from load import Client

WORKLOADS, HOT_RATE = Path(__file__).parents[2] / "workloads", 10_000


class RateFault(DeathFault):
    def under_load(self, workload, flags, meanwhile):
        """Returns the generator's report. `meanwhile` begins when its preload is over."""
        command = [Path(self.run.args.varve).with_name("varve-lab"), "load", WORKLOADS / workload, "--config", self.run.config_file, "--data", "0.02", "--json", *flags.split()]
        command += [word for node in self.everyone for word in ("--metrics", node.metrics)]
        said = self.run.folder / f"load-{next(self.run.serial)}.log"
        with said.open("w") as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as generator:
            any(generator.poll() is not None or "the timed part starts" in said.read_text() for _ in tries(180))
            meanwhile()
            output = generator.communicate()[0]
        assert generator.returncode in (0, 1), f"the generator could not run: {output} {said.read_text()[-500:]}"
        report = json.loads(output)
        self.run.observe("P1", "every answer under a full load is right", report["wrong"], [0], report.get("wrong_examples"))
        self.run.observe("P2", "what a full load wrote reads back", report["read_back"]["unread"], [0], report["read_back"])
        return report

    def namespaces(self):
        return {space["name"] for space in self.admin.insist("ListNamespaces")["namespaces"]}

    @fault
    def hot_at_rate(self):
        """One namespace is offered twice the 10,000 conditional commits a second that the promise speaks of.

        A job waits for its answer, so half as many jobs would send under 10,000 as soon as a commit took 80 ms.
        """
        leaders, older = [], self.namespaces()

        def watch():  # The generator's count of elections has the first of each namespace that other jobs create.
            client = Client(self.run, next(name for name in self.namespaces() - older if name.startswith("lab-") and name.endswith("-7")))
            leaders.extend((client.rpc("GetNamespace")[1] or {}).get("leader") for _ in tries(20, .5))
        report = self.under_load("hot.json", "--duration 20s --load 2", lambda: together(watch, lambda: self.run.carry_on("P55", self.rng.sample(self.everyone, 3))))
        hot, others = report["groups"]["hot"], report["groups"]["neighbours"]
        self.run.observe("P55", "a flood is refused, and not left waiting", hot["unknown"] + hot["errors"], [0], report.get("failed_with"))
        self.run.observe("P55", "elections do not cascade", len(list(itertools.groupby(filter(None, leaders)))) - 1, [0, 1, 2], leaders)
        self.run.observe("P55", "the neighbours of a hot namespace are served", others["refused"] + others["unknown"] + others["errors"], [0], others)
        rate = hot["ok_per_s"] + hot["refused"] / report["duration_s"]
        if rate < HOT_RATE:
            self.run.rec.setdefault("shortfalls", []).append(f"P55 was judged at only {rate:.0f} commits a second")
        return f"{hot['ok_per_s']:.0f} commits a second, and {hot['refused']} refused"

    @fault
    def full_batches(self):
        """A voter loses its power, another is cut off, and then all nodes lose theirs, while many commits share each entry and pack."""
        def strike():
            for nodes in [self.leader], [], self.everyone:
                time.sleep(4)
                self.cut_power(nodes) if nodes else self.net.cut(self.followers[:1])
                time.sleep(4)
                self.run.mend()
                for node in nodes:
                    node.start()
        report = self.under_load("publish.json", f"--duration 45s --namespaces 8 --load {self.run.args.load}", strike)
        return f"up to {max(second['commits_per_s'] for second in report['seconds']):.0f} commits a second"
