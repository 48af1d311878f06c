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
- [42](42-every-start-is-a-recovery.md) Every start is a recovery: the fast path of entries 23 and 31 is deleted
- [45](45-blind-spots.md) Three blind spots in the tests
- [46](46-a-default-that-never-adapts.md) A default that never adapts
- [47](47-a-node-named-twice.md) A stripe that named one node twice
- [48](48-large-commits-in-busy-folders.md) Large commits in busy folders
- [49](49-one-token.md) One token, and all else derived from it
- [50](50-what-security-costs.md) What security costs
- [51](51-s3-on-the-nodes-own-port.md) S3 from a library, on the node's own port
- [52](52-multipart-uploads.md) A multipart upload is a transaction that never commits
- [53](53-writing-back.md) Writing back, against writing through
- [54](54-the-applying-goroutine.md) The applying goroutine
- [55](55-fewer-rows.md) Fewer rows for each commit
- [56](56-counting-by-pack.md) A row for each block, against counting by pack
- [57](57-upkeep-by-the-byte.md) Upkeep by the byte
- [58](58-a-shards-cost.md) What a shard costs its store
- [59](59-stripes-from-the-start.md) Writing a large batch as a stripe from the start
- [60](60-batches-and-beats.md) Batches and beats
- [61](61-homes.md) Homes: fixed triples, one leader, and gateways that follow the load
- [62](62-admission.md) Admission: a window that follows delay
- [63](63-tails-on-small-machines.md) Tails on small machines
- [64](64-python.md) Python: one rule for doubt, and what fsspec must not be told
- [65](65-bytes-against-minio.md) Large blocks and small objects, beside MinIO
- [66](66-one-machine.md) Twelve nodes on one machine, beside etcd
- [67](67-resuming-and-refs.md) Resuming transfers, and refs that move
- [68](68-slice-on-small-machines.md) `slice.json` on machines of one core
- [69](69-a-hundred-machines.md) A hundred machines
- [70](70-rows-beyond-memory.md) The replica when its rows outgrow memory
- [71](71-a-refusal-that-was-lost.md) A refusal that was lost
- [72](72-tests-that-failed-now-and-then.md) Tests that failed now and then
- [73](73-cells.md) Cells: few peers, and warm ones
- [74](74-what-grew-with-the-cluster.md) What still grew with the cluster
- [76](76-layouts.md) From a node to its packs: an index by layout
- [77](77-repair-by-the-handful.md) Repair by the handful, and a zone that is only away
- [78](78-sweeps-and-audits.md) Sweeps and audits that do not grow with the cluster
- [79](79-driving-the-large-runs.md) Driving the large runs: a kept preload, and the generator's pauses
- [80](80-a-full-store-and-a-large-namespace.md) A full store, and a large namespace
- [81](81-large-blocks-again.md) Large blocks and small objects, a second time
- [82](82-a-cheaper-commit.md) A cheaper commit
- [83](83-cold-rows.md) Two trials for rows beyond memory
- [84](84-conflicts-and-branches.md) Conflicts that leave a transaction open, and branches
- [85](85-resuming-in-python.md) Resuming and real trees in Python
- [86](86-status.md) A status that fits one screen, and works without the root
- [87](87-deployment.md) Settings, formats, logs and upgrades
- [88](88-console.md) A console that is made on the node
- [89](89-a-leader-of-one-core.md) A leader of one core, and large blocks beside small ones
- [90](90-tails-on-one-machine.md) Tails on one machine: the shared disk, and the generator
- [91](91-reads-beside-overload.md) Reads beside an overloaded namespace
