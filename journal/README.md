# The journal

One entry for each key decision: the problem, the options and their numbers, the choice, and what went wrong.

- [01](01-why-a-cluster.md) Why a cluster, and why many consensus groups
- [02](02-how-others-gate-and-collect.md) How others gate publication and collect garbage
- [03](03-links.md) Links between nodes
- [04](04-many-groups-one-log.md) Many groups, one log
- [05](05-shards-on-disk.md) Shards on a disk
- [06](06-placement-and-coding.md) Placement, coding, and getting packs past bad stores
- [07](07-members-and-the-map.md) Members and the map
- [08](08-the-load-generator.md) The load generator
- [09](09-the-gate.md) The gate, and four gaps in its rules
- [10](10-true-answers.md) An answer is true, or says that it does not know
- [11](11-the-tree.md) The tree on disk
- [12](12-sick-disks.md) Disks that are sick, but not dead
- [13](13-the-baseline.md) The baseline
- [14](14-large-commits-and-expiry.md) Large commits, and expiry
- [15](15-giving-space-back.md) Giving space back
- [16](16-the-collector.md) The collector
- [17](17-a-hundred-thousand-seeds.md) A hundred thousand seeds
- [18](18-flat-and-size-blind.md) Flat under churn, and blind to size
- [19](19-tests-that-starved-themselves.md) Tests that starved themselves
- [20](20-a-transaction-that-expired-early.md) A transaction that expired early
- [21](21-a-gateway-with-every-block.md) A gateway that had every block
- [22](22-probation.md) Probation: a voter that may have forgotten
- [23](23-old-disks.md) Old disks: a counter to find them, and a ticket to prove a clean stop
- [24](24-seats.md) Seats: replacing and spreading replicas
- [25](25-spares-and-leaving.md) Spares, stand-ins, and nodes that leave
- [26](26-repair.md) Repair: grafts, scans, and the price of a request
- [27](27-recoding-and-scrubbing.md) Re-coding, and a store that owns up
- [28](28-digests-and-damage.md) Digests, and damaged logs and tables
- [29](29-timing-a-repair.md) Timing a repair on separate machines
- [30](30-what-load-found.md) What real load found that light load did not
- [31](31-recorded-runs.md) Recorded runs: one rule in the place of the ticket
- [32](32-a-floor-that-was-loosened.md) A floor that was loosened, and put back
- [33](33-stuck-tables-and-hung-disks.md) Tables that would not close, and disks that hang
- [34](34-one-checker.md) One checker for every kind of run
- [35](35-faults-from-a-seed.md) Faults from a seed
- [36](36-simulation.md) Simulation: whole nodes on a seeded runtime
- [37](37-fuzzers.md) Fuzzers, and the inventory of decoders
- [38](38-scenarios.md) Scenarios: how others lost data
- [39](39-mutants.md) Mutants: proof that the checks can fail
- [40](40-bugs-found.md) The bugs that the checks found
- [41](41-power-loss-on-separate-machines.md) Real power loss, on sixteen machines
