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
- [92](92-what-the-fixes-cost.md) What the bugs' fixes cost
- [93](93-the-level.md) What an entry does goes by a level
- [94](94-the-model-tests-what-ships.md) The model tests what ships
- [95](95-what-is-left-of-older-formats.md) What is left of formats 2.10 and 3.10
- [96](96-notaries.md) Notaries: going on without a silent voter
- [99](99-the-s3-door-and-what-has-gone.md) The S3 door, and what has gone
- [100](100-what-each-sdk-sends.md) What each SDK sends
- [101](101-an-idempotency-key-and-s3s-headers.md) An idempotency key and S3's headers
- [102](102-freed-names-rest.md) A freed name rests, and its versions go on
- [103](103-a-later-branch-needs-its-id.md) A later branch of a name needs its ID; a snapshot can be made twice
- [105](105-only-close-publishes.md) Only `close` publishes a file
- [106](106-python-names-and-trees.md) A name means the same in Python as at the command line
- [107](107-paths-at-one-moment.md) Several paths at one moment, and folders without markers
- [108](108-what-a-command-has-seen.md) What a command has seen, and what it may claim
- [109](109-files-on-other-machines.md) Links, names and types on other machines
- [110](110-text-as-people-save-it.md) Text as people save it
- [111](111-a-check-serves-one-write.md) The stores' check for a write serves that write alone
- [112](112-no-entry-goes-through-what-is-open.md) No entry goes through what is open
- [113](113-a-pack-is-owed-its-own-kind.md) A stripe is owed the present stripe, and copies the present copies
- [114](114-chunks-rest-on-their-metadata.md) Chunks rest on their array's metadata
- [115](115-testing-upgrades-on-real-releases.md) Upgrades are tested on the real releases
- [116](116-a-lone-voter-serves-nobody.md) A lone voter that has restarted serves nobody, unless it is set never to grow
- [117](117-a-tables-footer.md) A table's footer is compared with what it must be
- [118](118-the-consoles-comparisons.md) The console's comparisons
- [119](119-the-generator-and-the-client.md) What the generator and the Go client cost
- [120](120-a-door-with-few-allocations.md) A door with few allocations
- [121](121-a-home-for-the-commit.md) A home for the commit
- [122](122-the-clients-fixes-tried-by-another.md) The clients' fixes, tried by another
- [123](123-where-notaries-may-lie.md) Where notaries may lie
- [124](124-testing-the-doors-and-the-machines.md) Testing the fixes to the S3 door and the state machines
- [125](125-machines-that-stay-dead.md) The promise check leaves machines dead, and `node rm` takes several
- [126](126-what-the-documents-once-said.md) The list of promises loses its diary, and its changed rows are audited
- [127](127-the-tests-that-notaries-changed.md) The tests that notaries changed
- [130](130-applying-without-allocating.md) Applying a commit without allocating
- [131](131-one-question-for-a-copy.md) One question for a small copy, and none for full blocks
- [132](132-a-beat-that-follows-the-load.md) A beat that follows the load
- [136](136-rows-in-trees.md) A tree in memory for each table
- [137](137-a-redo-log-for-young-rows.md) A redo log, so that young rows never reach Pebble
- [138](138-what-a-store-pays-for.md) Recent rows in memory, and two ends to a store's log
- [139](139-a-log-trimmed-ahead-of-raft.md) A log that was trimmed ahead of Raft
- [142](142-the-links-beat.md) One write for each link and beat
- [143](143-followers-push-their-sums.md) Followers push the sums of their results
- [144](144-a-cheaper-beat-of-raft.md) A cheaper beat of Raft
- [145](145-writing-without-a-hand-off.md) Writing to a link without a hand-off
- [146](146-a-follower-that-applies-late.md) A follower that applies late
- [147](147-light-load-on-fewer-homes.md) Light load on fewer homes, and admission at the leader
- [148](148-jobs-behind-a-backlog.md) Jobs keep to their namespaces behind a backlog
- [149](149-overload.md) What lowered the rate under overload
- [150](150-a-slow-gateway.md) Leaving a slow gateway
- [152](152-re-coding-by-the-pack.md) Re-coding by the pack, and previous copies without a scan
- [153](153-pacing-re-coding.md) Pacing re-coding
- [154](154-what-a-copy-reads.md) What a copy has the stores read, and what its refs mean
- [158](158-checking-a-read-with-one-follower.md) Checking a read with one follower
- [159](159-sharing-a-query.md) Reads that wait together share a query
- [160](160-a-cache-that-always-asks.md) A cache that always asks
- [161](161-small-files-in-batches.md) Small files come back in batches
- [162](162-a-copied-part-shares-its-blocks.md) A copied part shares its source's blocks
- [163](163-every-operation-through-every-interface.md) Every operation through every interface
- [164](164-wide-sets-of-notaries.md) Wide sets of notaries, and a clock that stops
- [165](165-what-notaries-left-failing.md) What the notaries left failing
- [166](166-routine-restarts.md) A restart reads next to nothing
- [167](167-notaries-while-a-replica-moves.md) Notaries while a replica moves
- [168](168-a-log-that-spun-on-a-full-disk.md) A log that spun on a full disk
- [169](169-mutants-for-the-sums.md) Mutants for the followers' sums
- [170](170-eras.md) A namespace goes on from one survivor
- [171](171-a-root-from-the-maps.md) A root from the nodes' maps
- [172](172-the-hour.md) A node that is cut off trusts itself for an hour
- [176](176-checking-what-keeps-data.md) An independent check of what keeps data
- [178](178-batches-over-slow-links.md) Batches over slow links
- [180](180-a-survivor-that-may-be-old.md) A survivor that may be old
- [181](181-the-promises-after-the-new-pipeline.md) The promises after the new pipeline
- [183](183-quotas.md) Quotas
- [184](184-the-figures-on-32-cores.md) The figures on 32 cores
- [185](185-a-hot-namespace.md) Why a hot namespace fell behind
- [186](186-dead-files-in-history.md) Dead files lie in their commit's history
- [187](187-what-is-left-of-applying.md) What is left of applying
- [188](188-one-loop-of-attempts.md) One loop of attempts, and copies that end
- [190](190-rows-in-hashed-pages.md) Rows in hashed pages
- [191](191-a-redo-log-of-net-changes.md) A redo log of net changes
- [192](192-a-nodes-memory.md) A node's memory, and when Go collects
- [193](193-thirty-million-files.md) Thirty million files
- [195](195-a-fresh-read-in-one-round-trip.md) A fresh read in one round trip
- [196](196-one-beat-for-the-cluster.md) One beat for the cluster
- [197](197-a-turn-of-raft.md) A turn of Raft
- [198](198-what-a-gateway-keeps.md) What a gateway keeps
- [199](199-one-gateway-for-a-namespace.md) One gateway for a namespace
- [200](200-a-jobs-state-side-by-side.md) A job's state side by side
- [201](201-waking-by-the-beat.md) Waking a door's connections by the beat
- [202](202-jobs-that-stay-home.md) Jobs that stay with their home
- [203](203-one-window-for-a-key.md) One window for a key that overloads many namespaces
- [204](204-pacing-handshakes.md) Pacing handshakes under overload
- [205](205-stripes-at-once.md) Stripes at once, for imports and large batches
- [206](206-what-upkeep-pays-for.md) What upkeep pays for
- [207](207-sorting-by-life.md) Sorting blocks by how long they will live
- [210](210-large-blocks-a-third-time.md) Large blocks, a third time
- [211](211-a-row-for-a-run.md) One row for a run of shards, and one parcel for a message
- [212](212-waste-that-follows-the-room.md) Waste that follows the free room
- [213](213-one-disk.md) Twelve stores on one disk
- [215](215-a-version-of-any-size.md) A version of any size
- [216](216-the-largest-first.md) A nearly full cluster refuses its largest users first
- [220](220-dropping-a-retired-replica.md) A retired replica is dropped on its successors' word
- [221](221-backup.md) Backing the metadata up to the stores
- [225](225-placing-processes-on-cores.md) Placing a local cluster's processes on cores
- [226](226-the-figures-a-second-time.md) The figures on 32 cores, a second time
- [230](230-testing-the-rewritten-storage.md) Testing the rewritten storage, backup and quotas
- [232](232-checking-the-new-request-path.md) Checking the new request path
- [233](233-the-promises-after-the-new-request-path.md) The promises after the new request path
- [234](234-seeds-and-mutants-after-the-backup.md) Seeds and mutants after the backup
- [235](235-time-outs-under-the-race-detector.md) Time-outs under the race detector, and a check of the changed tests
- [236](236-two-old-disks-of-the-root.md) A test that asked the root to outlive two of its three disks
- [237](237-a-manual-by-reader.md) A manual by reader
- [238](238-five-disks-for-four-copies.md) A simulated disaster that took five disks from files of four copies
- [239](239-a-disk-that-joined-after-the-status.md) A checker that took a new disk for the one that was gone
- [240](240-the-programs-code-in-huge-pages.md) The program's code in huge pages, and what is left of a commit's CPU
- [241](241-the-tail-of-copies.md) Where a commit's time goes, and the tail of copies
- [242](242-page-faults-ahead-of-the-heap.md) Taking the heap's page faults ahead of it
- [243](243-the-first-minute-after-an-import.md) The first minute after an import
- [244](244-the-tail-in-the-steady-state.md) What makes the tail once a run has settled
- [245](245-five-minutes-at-forty-thousand.md) What grows in five minutes at 40,000 commits a second
- [246](246-a-stores-cache-misses.md) A store's cache misses
- [247](247-what-shares-a-stripe.md) What shares a stripe
- [248](248-more-room-for-garbage.md) More room for garbage
- [250](250-chores-give-way-to-syncs.md) Chores give way to the syncs of commits
- [251](251-a-beat-for-reads.md) A beat for reads, and a reply without a map
- [252](252-large-blocks-a-fourth-time.md) Large blocks, a fourth time
- [253](253-python-and-many-small-files.md) Python's download of very many small files
- [254](254-the-generators-garbage.md) The generator's garbage
- [255](255-a-node-that-limps.md) A node that limps
- [256](256-the-quickest-leads.md) The quickest node of a home leads
- [257](257-a-silent-loss.md) Resuming after a silent loss
- [258](258-health-while-notaries-change.md) Health while a group's notaries change
- [260](260-an-idle-node.md) An idle node
- [261](261-status-by-way-of-watchers.md) Status by way of watchers
- [262](262-thin-traffic.md) Thin traffic
- [265](265-the-busiest-namespaces.md) The busiest namespaces on separate machines
- [266](266-the-target.md) The target, on 400 stores
- [267](267-starved-machines.md) Starved machines
- [268](268-a-window-that-stayed-shut.md) A window that stayed shut
- [269](269-scale-before-the-target.md) Scale before the target was run
- [270](270-what-waits-for-the-backup.md) What waits for the backup, and whom a recovery must hear
- [271](271-wrong-answers-after-a-recovery.md) The generator's wrong answers after a recovery
- [272](272-rolling-upgrades.md) Rolling upgrades
- [273](273-moving-a-shard-by-copying.md) Moving a shard by copying it
- [275](275-mirrors.md) Mirrors: bringing a namespace from another cluster
- [280](280-testing-mirrors.md) Testing mirrors, upgrades and the latest gains
- [281](281-hunting-tests-that-fail-now-and-then.md) Hunting tests that fail now and then
- [282](282-the-promises-after-slow-nodes.md) The promises after the work on slow and idle nodes
- [283](283-the-figures-a-third-time.md) The figures on 32 cores, a third time
- [286](286-two-packages-of-clusters-at-a-time.md) Two packages of clusters at a time
- [287](287-rare-failures-from-end-to-end.md) Rare failures from end to end
- [290](290-rare-failures-in-the-packages.md) Rare failures in the packages' own tests
- [292](292-files-that-came-and-went.md) A branch of an old snapshot, and files that came and went
- [293](293-what-a-mirror-must-be-told.md) What a mirror must be told
- [296](296-a-small-heaps-garbage.md) A small heap's garbage
- [302](302-a-zone-that-returns.md) A zone that returns
- [303](303-the-lag-was-not-the-dead-stores.md) The lag was not the dead stores
- [304](304-a-verdict-and-an-audit.md) A verdict and an audit
- [306](306-old-groups-mirrors-and-keys.md) Old groups that still run, a mirror that is finished twice, and limited keys
- [309](309-a-hand-over-among-slow-disks.md) A hand-over among slow disks took several terms
- [313](313-the-promises-after-the-last-fixes.md) The promises after the last fixes
- [314](314-a-review-of-the-last-fixes.md) A review of the last fixes
- [315](315-the-figures-a-fourth-time.md) The figures on 32 cores, a fourth time
- [316](316-trials-on-garbage-collection.md) Two trials on garbage collection, without results
- [318](318-a-flaky-test-that-hid-a-stall.md) A flaky test that hid a stall
- [319](319-a-stopped-voter-lends.md) A stopped voter lends its entries
- [320](320-opening-level-2.md) Opening level 2
- [321](321-three-guards.md) Three guards, and the scripts of open bugs
- [322](322-checking-the-fixes-of-level-2.md) Checking the fixes of level 2
- [323](323-checking-the-fixes-of-two-faulty-disks.md) Checking the fixes of two faulty disks, and of the wrong answers
- [324](324-the-contradictions.md) The 23 contradictions
- [325](325-the-rest-of-the-readers-lists.md) The rest of the readers' lists
- [326](326-checking-the-fixes-after-a-refused-build.md) Checking the fixes after a refused build
- [327](327-checking-the-last-fixes.md) Checking the last fixes

## Bugs

One entry for each: how it showed, its cause, its fix, its test and its cost. The [README](../README.md#known-issues) lists those that are open.
The numbered ones were found by independent review and fault tests of c3c69dd. If another entry does not say who found it, that was not recorded.

- [Bug 01. A burst of small copies kills a namespace](bug-01-unbounded-batch.md)
- [Bug 02. A lost upload of equal bytes destroyed a snapshot](bug-02-equal-bytes-destroy-a-snapshot.md)
- [Bug 03. Commits were acknowledged on shards that were already lost](bug-03-old-receipts.md)
- [Bug 04. A skipped upload was never readable, and publishing again did not heal](bug-04-skipped-uploads.md)
- [Bug 05. Copies of lost bytes were acknowledged](bug-05-copies-of-lost-bytes.md)
- [Bug 6. A file that changes during its upload is published half old and half new](bug-06-file-changes-during-upload.md)
- [Bug 07. An old image of a lone voter led beside the group that it had become](bug-07-old-lone-voter.md)
- [Bug 08. Only the `meta` folder went back, and nobody noticed](bug-08-old-meta-folder.md)
- [Bug 09. A paused node and a copy of its folder both voted](bug-09-copy-beside-a-paused-node.md)
- [Bug 10. A failed sync leaves a hole in the Raft log](bug-10-failed-sync.md)
- [Bug 11. `node rm` gives up the last copy](bug-11-last-copy.md)
- [Bug 12. Equal bytes cost a replicated file its zone](bug-12-equal-bytes-lose-a-zone.md)
- [Bug 13. A group of five lost a commit when two disks went back](bug-13-five-voters-one-round.md)
- [Bug 14. One bad sector costs a store its shards, unseen](bug-14-bad-sector.md)
- [Bug 15. `link/..` in a local path leads to another folder](bug-15-dotdot-after-a-link.md)
- [Bug 16. A half-formed cluster gave a namespace one copy for ever](bug-16-half-formed-cluster.md)
- [Bug 17. A removed replica was erased on the word of a read](bug-17-erased-on-a-read.md)
- [Bug 18. After a `node rm` that failed, the root did without a voter that was still a member](bug-18-a-removal-that-failed.md)
- [Bug 19. A store vouches for shards that are gone](bug-19-shards-that-are-gone.md)
- [Bug 20. A deleted namespace is read under its successor's name](bug-20-reused-name.md)
- [Bug 21. A removed snapshot still reads](bug-21-removed-snapshot.md)
- [Bug 22. Copying an absent folder into a transaction succeeds](bug-22-copy-of-nothing.md)
- [Bug 23. In a write that the client splits, a restore undoes its neighbours](bug-23-split-write-and-restore.md)
- [Bug 24. Conditions were dropped](bug-24-conditions-are-dropped.md)
- [Bug 25. Repeating `sync --key` says that nothing was applied, or names another's version](bug-25-sync-key.md)
- [Bug 26. An order was refused, and happened later](bug-26-refused-and-applied-later.md)
- [Bug 27. `init` founded a second cluster, and clients used both](bug-27-a-second-cluster.md)
- [Bug 28. A large change with no condition ends in conflict](bug-28-conflict-without-a-condition.md)
- [Bug 29. Status said ok of stripes that one zone destroys](bug-29-status-hides-exposed-stripes.md)
- [Bug 30. `damaged`, for volumes that are only away](bug-30-volume-that-is-away.md)
- [Bug 31. Good commits are refused as invalid](bug-31-good-commits-refused.md)
- [Bug 32. A listing fails with "no leader"](bug-32-page-too-large.md)
- [Bug 33. A delayed large put is told not_found](bug-33-late-large-put.md)
- [Bug 34. A listing drops a shard that moves](bug-34-shard-that-moves.md)
- [Bug 35. Six small wrong answers](bug-35-small-wrong-answers.md)
- [Bug 36. Creating a namespace with a deleted one's ID succeeded, and made nothing](bug-36-a-deleted-namespaces-id.md)
- [Bug 36. Four faults of the command line](bug-36-command-line.md)
- [Bug 37. Whoever reached a port could read, delete, vote and erase](bug-37-whoever-reaches-a-port.md)
- [Bug 38. Any web page could delete snapshots and namespaces](bug-38-any-web-page-can-delete.md)
- [Bug 39. Deleted namespaces used up the cluster](bug-39-deleted-namespaces-use-up-the-cluster.md)
- [Bug 40. A group that lost its leader during a change of members never elected another](bug-40-leader-lost-during-a-change.md)
- [Bug 41. A group waited for ever for a voter that had left](bug-41-learner-never-asked-again.md)
- [Bug 42. One wiped and one crashed voter waited for an operator, with every node up](bug-42-wiped-and-crashed.md)
- [Bug 43. With syncs of 1.7 s no write succeeded](bug-43-slow-syncs.md)
- [Bug 44. Idle connections used up a node's file descriptors](bug-44-cap-on-connections.md)
- [Bug 44. A passing lack of file descriptors stops stores and replicas](bug-44-file-descriptors-on-disk.md)
- [Bug 45. A few silent or slow clients blocked a gateway](bug-45-slow-clients-block-a-gateway.md)
- [Bug 46. Unread listings took memory without bound](bug-46-unread-listings.md)
- [Bug 47. A damaged index panics the node at its start](bug-47-panic-at-start.md)
- [Bug 48. After a restart with a smaller `--max-log-bytes` no write succeeded](bug-48-lower-log-bound.md)
- [Bug 49. An `ns rm` that was cut short was never finished](bug-49-half-removed-namespace.md)
- [Bug 50. `--timeout` and SIGTERM do nothing at a blocked pipe](bug-50-blocked-pipes.md)
- [Bug 51. A voter on a full disk was never replaced](bug-51-voter-on-a-full-disk.md)
- [Bug 52. A slow learner was neither promoted nor replaced](bug-52-slow-learner.md)
- [Bug 53. A full cluster cannot delete, and never compacts](bug-53-full-cluster.md)
- [Bug 54. A transaction expires while in use](bug-54-transaction-expires-in-use.md)
- [Bug 55. A large copy cannot be stopped](bug-55-runaway-copy.md)
- [Bug 56. The README's "Try it" fails when pasted](bug-56-try-it.md)
- [Bug C1. After a crash a namespace gave no answer for a minute, with every node up](bug-c1-slow-start.md)
- [Bug C2. Garbage was still on the disks a minute after the load had stopped](bug-c2-garbage-left-at-rest.md)
- [Bug C3. The fault test missed its floors of 30 diffs and 30 logs](bug-c3-too-few-diffs.md)
- [Bug C4. A test corrupted a copy that its store was moving](bug-c4-corrupt-copies-test.md)
- [Bug C5. A failed manifest panics Pebble](bug-c5-failed-manifest.md)
- [Bug C6. `varve dev` gave up on a founding that had succeeded](bug-c6-slow-founding.md)
- [Bug C7. The checker took a namespace to have no replicas](bug-c7-checker-trusts-a-creation.md)
- [Bug C8. Tests that wanted a fast machine](bug-c8-tests-that-wanted-a-fast-machine.md)
- [Bug. Admitted limits that break a promise](bug-new-admitted-limits.md)
- [New bug. An append through one of fsspec's caches undoes other writes](bug-new-append-through-a-cache.md)
- [Bug. A repeated merge met a later branch of the same name](bug-new-branch-name-used-again.md)
- [New bug. A cache's file is lost if a collected object closes it](bug-new-cache-collected-close.md)
- [New bug. A read through one of fsspec's caches fails while a write does](bug-new-cache-copy-removed.md)
- [New bug. A cache serves what a failed `fs.transaction` beneath it held](bug-new-cache-of-a-failed-transaction.md)
- [New bug. One of fsspec's caches serves what a write through it has replaced](bug-new-cache-old-copy.md)
- [New bug. `pipe_file(…, mode="create")` through a cache overwrites](bug-new-cache-pipe-overwrites.md)
- [Bug. Some writes stood outside a transaction of `simplecache::`](bug-new-cache-transaction.md)
- [Bug. A cache served a part of a file, or an old one that it had been told to check](bug-new-cache-unfinished-copy.md)
- [New bug. The simulation blamed a node for a panic that it only quoted](bug-new-checker-blames-a-quotation.md)
- [Bug. The checker took a whole group for one of two voters](bug-new-checker-took-a-whole-group-for-two.md)
- [Bug. A gateway whose clock was behind took signatures that had expired](bug-new-clock-behind.md)
- [Bug. Collection crept on a slow log](bug-new-collection-creeps-on-a-slow-log.md)
- [New bug. A learner waits a minute for its snapshot](bug-new-comparison-goes-back.md)
- [Bug. A large copy fails a condition that always held](bug-new-condition-on-a-copy-without-a-source.md)
- [Bug. A copy of a console's cookie outlived signing out](bug-new-cookie-outlives-signing-out.md)
- [Bug. Wrong rows and their copy outvote the right replica](bug-new-copies-outvote.md)
- [New bug. A copy between namespaces drops `Content-Encoding`](bug-new-copy-drops-s3-headers.md)
- [Bug. A copy was told `damaged` while a fallback had its file](bug-new-copy-from-a-fallback.md)
- [New bug. `cp --key` says "nothing was applied" of a key that made a version](bug-new-copy-key-after-its-source.md)
- [New bug. `ns create` says `invalid` while a zone is down](bug-new-create-during-an-outage.md)
- [Bug. A later version could have an earlier time, and a date then named the wrong one](bug-new-crossed-times.md)
- [Bug new. Tests of consensus failed in a crowd](bug-new-crowded-consensus.md)
- [Bug. Without the root, `varve node ls` called dead nodes up](bug-new-dead-node-listed-as-up.md)
- [Bug. A replica could forget that its rows were in doubt](bug-new-dispute-forgotten.md)
- [Bug. Rows that are known to be in doubt are read](bug-new-disputed-rows-are-read.md)
- [Bug. Refused S3 documents doubled a gateway's memory](bug-new-documents-garbage.md)
- [Bug. One emptied disk beside one unseen rollback loses commits](bug-new-emptied-beside-rolled-back.md)
- [New bug. An export empties its manifest, or cannot make one when it is most needed](bug-new-export-and-its-manifest.md)
- [Bug. A block read as `damaged` while a fallback had it](bug-new-fallback-is-not-read.md)
- [New bug. An append through `filecache::` cannot make a file](bug-new-filecache-first-append.md)
- [New bug. An append on a branch brings back bytes that were undone](bug-new-fsspec-append-on-a-branch.md)
- [New bug. An append through fsspec replaces more than it should](bug-new-fsspec-append-replaces.md)
- [New bug. An fsspec call of several requests undoes a write, or mixes versions](bug-new-fsspec-calls-of-several-requests.md)
- [Bug. A copy of a file onto itself through fsspec undid another's write](bug-new-fsspec-copy-onto-itself.md)
- [New bug. fsspec publishes a file that was only partly written](bug-new-fsspec-half-files.md)
- [New bug. An fsspec move into a transaction destroys the only copy](bug-new-fsspec-move-into-a-transaction.md)
- [New bug. `fs.walk` takes a refusal for an empty folder](bug-new-fsspec-refused-walk.md)
- [New bug. An fsspec call of two commits says "nothing was applied" after the first](bug-new-fsspec-second-commit-fails.md)
- [New bug. A second `start_transaction` drops the writes of the open one](bug-new-fsspec-second-start.md)
- [New bug. A write that meets the end of `fs.transaction` is lost](bug-new-fsspec-write-at-the-end.md)
- [Bug new. A leader with room answered `unknown` when no majority had any](bug-new-full-followers.md)
- [Bug. A voter gave up its replicas beside one that had just died](bug-new-given-up-beside-a-dead-voter.md)
- [Bug. A large move on a branch stays half done](bug-new-half-a-move-on-a-branch.md)
- [New bug. A download of a branch gives half of one write](bug-new-half-a-write-from-a-branch.md)
- [Bug. A merge was held up for a path that it left alone](bug-new-held-up-for-a-path-that-yields.md)
- [Bug. The test of idle groups counted an election that was due](bug-new-idle-test-beside-others.md)
- [Bug. The root waited for ever for a node that came back as it was before it joined](bug-new-image-from-before-the-join.md)
- [Bug. An upload just under the staging cap was told to try again for ever](bug-new-just-under-the-cap.md)
- [Bug. A large commit read its ref when it began, and not at its version](bug-new-large-counts-back-early.md)
- [Bug. `node rm` gave up a last copy that lay in a fallback](bug-new-last-copy-in-a-fallback.md)
- [Bug new. A log could use up its last segment before it knew that the disk was full](bug-new-last-segment.md)
- [Bug new. The last bytes of a dead peer cleared it of suspicion](bug-new-last-words.md)
- [Bug. A write to a branch that was made meanwhile asked no store](bug-new-late-branch.md)
- [Bug. A late copy of an order redid what had been undone](bug-new-late-order-is-redone.md)
- [Bug. A late `RevokeKey` by name revoked the name's next owner](bug-new-late-revocation-by-name.md)
- [Bug. A write relied on the stores' reading for an earlier commit](bug-new-late-source.md)
- [New bug. A download follows a link that is made while it runs](bug-new-link-during-download.md)
- [Bug new. Each step of the search of a large folder planned its change again](bug-new-long-search-entries.md)
- [Bug. `varve lost` left out a branch's own files](bug-new-lost-on-a-branch.md)
- [`varve lost` said that nothing was lost while the root was down](bug-new-lost-without-the-root.md)
- [One full disk under a leader stopped its namespace's writes](bug-new-low-leader.md)
- [Bug. A namespace that has lost its majority for good is in the way for ever](bug-new-majority-gone-for-good.md)
- [Status said ok although one zone held a group's majority](bug-new-majority-in-one-zone.md)
- [New bug. A manifest that breaks off can look whole](bug-new-manifest-without-a-length.md)
- [New bug. A folder that holds only an S3 marker is listed, but does not exist](bug-new-marked-folders.md)
- [Every mark made every namespace scan all its packs](bug-new-marks-and-scans.md)
- [New bug. Nodes that could not dial took a led group for an outage](bug-new-no-dials.md)
- [Bug. A node whose whole disk fails reads can end by itself](bug-new-node-ends-on-failing-reads.md)
- [`ok-to-stop` said yes beside a voter whose disk was nearly full](bug-new-ok-to-stop-beside-a-low-disk.md)
- [Bug. `ok-to-stop` missed a loss that nothing had reported](bug-new-ok-to-stop-goes-by-rows.md)
- [Bug. `ok-to-stop`'s reading starved clients, and might never end](bug-new-ok-to-stop-never-says-yes.md)
- [Bug. A build took an older one's folders and clusters for its own](bug-new-older-builds.md)
- [Bug. The fault runs' operator misjudged two new disks](bug-new-operator-misjudged-two-new-disks.md)
- [Bug. A revoked key made itself a new one](bug-new-orders-of-revoked-keys.md)
- [Bug. An upload of unknown size that outgrew the staging cap was told to try again](bug-new-outgrown-stream.md)
- [Bug. A snapshot could be outrun for ever](bug-new-outrun-snapshot.md)
- [Bug. The test of overload did not overload a quiet machine](bug-new-overload-test-on-a-quiet-machine.md)
- [Bug. A write to a branch from far back never ended in a busy namespace](bug-new-overtaken-far-source.md)
- [Bug. The refusal of an overtaken write did not list the damaged file](bug-new-overtaken-refusal-names-no-path.md)
- [Bug. A rollback puts back a file that its stores were never asked about](bug-new-overtaken-rollback.md)
- [Bug. The pages of a listing in a transaction show different states](bug-new-pages-of-a-transaction.md)
- [Bug. A download gave a file's name to another's bytes](bug-new-partial-files.md)
- [Bug. A lost file that came in parts did not heal from its backup](bug-new-parts-do-not-heal.md)
- [New bug. A large write to a branch that is made anew succeeds with a part missing](bug-new-parts-to-two-branches.md)
- [New bug. A test closed the transport under a call of its own](bug-new-passenger-left-behind.md)
- [Bug. A read error that passed counted as a lost disk](bug-new-passing-error-counts-as-a-lost-disk.md)
- [Bug. A read error that passes condemns a replica](bug-new-passing-read-error.md)
- [New bug. A pickled file on a branch reads other contents in the worker](bug-new-pickled-file-on-a-branch.md)
- [Bug. A loss of power deadlocked the tests' disk](bug-new-power-loss-deadlocks-a-test-disk.md)
- [New bug. Six calls in Python did half of their work, or more than it](bug-new-python-halves.md)
- [New bug. A Python `put` that is repeated with its open file publishes an empty file](bug-new-python-repeated-put.md)
- [New bug. Python loses writes in a transaction, or commits a part of one](bug-new-python-transactions.md)
- [Bug. A raise of protection ended for good while stores were written off](bug-new-raise-ends-beside-written-off-stores.md)
- [Bug. A store that was written off during a pass ended a raise of protection early](bug-new-raise-ends-between-survey-and-swap.md)
- [Bug. A raise of protection ended while blocks were weak](bug-new-raise-ends-early.md)
- [Bug. To raise a scheme that only commits chose re-coded nothing](bug-new-raise-of-a-chosen-scheme.md)
- [Bug. Three rarer waits for a voter that is back empty](bug-new-rarer-waits.md)
- [Bug. A copy of some hundreds of small files was refused on disks that seek](bug-new-read-back-on-seeking-disks.md)
- [Bug. Large commits fail while their stores are busy, and an upload expires while it is read back](bug-new-read-backs-on-busy-disks.md)
- [Bug. The README's Python job failed when it was run again](bug-new-readme-job-run-again.md)
- [Bug. `node rm` waited behind the readings of `ok-to-stop`](bug-new-removal-behind-ok-to-stop.md)
- [Bug. The root forced a removal that the operator had not](bug-new-removal-forced-unasked.md)
- [Bug. `ns rm` deleted the successor of the namespace that it meant](bug-new-removal-of-a-successor.md)
- [Bug. `node rm` was refused for ever, by marks that the root could not take back](bug-new-removal-refused-by-old-marks.md)
- [Bug. Repeats of a large commit without a key slowed the first](bug-new-repeats-without-a-key.md)
- [A disk with a last copy does not start once another machine has taken its name](bug-new-replaced-elsewhere.md)
- [Not a bug. Repair's replacements keep no fallback](bug-new-replacements-without-a-fallback.md)
- [Bug. One key could take all of a node's requests](bug-new-requests-of-one-key.md)
- [Bug. Two changes of retention at once lost versions unasked](bug-new-retention-changed-twice.md)
- [Bug. A gateway that is cut off takes a revoked key](bug-new-revoked-while-cut-off.md)
- [Bug. A right that was meant for a deleted namespace opened its successor](bug-new-rights-in-a-successor.md)
- [New bug. A copy of an object onto itself undoes a PUT](bug-new-s3-copy-undoes-a-write.md)
- [New bug. A late first attempt of an SDK's call deletes a later write, or a whole bucket](bug-new-s3-late-attempts.md)
- [New bug. An S3 listing mixes two versions](bug-new-s3-listing-mixes-versions.md)
- [New bug. A presigned URL opens more than was signed](bug-new-s3-presigned-urls.md)
- [New bug. A conditional PUT is refused because of itself](bug-new-s3-put-refused-by-itself.md)
- [New bug. An SDK's retry of an S3 write undoes another's write](bug-new-s3-repeated-put.md)
- [New bug. Five small wrong answers at the S3 door](bug-new-s3-small-wrong-answers.md)
- [New bug. ListObjectVersions gives what a branch has deleted as the latest](bug-new-s3-versions-of-a-branch.md)
- [Simulation seed 120: a group that never elects again](bug-new-seed-120.md)
- [Bug. A seed did not replay on a machine with fewer cores](bug-new-seed-replays-only-on-as-many-cores.md)
- [New bug. A test's slow disk was slowed further by its neighbours](bug-new-seeks-stretched-by-neighbours.md)
- [Bug. `varve serve` gave a reader's advice](bug-new-serve-gives-a-readers-advice.md)
- [Bug. One key could take all of a namespace's holds](bug-new-shares-of-keys.md)
- [Bug. A node that a short manifest had cost its replicas did not speak of damage](bug-new-short-manifest-unnamed.md)
- [New bug. A transaction of `simplecache::` cannot write a path twice](bug-new-simplecache-path-twice.md)
- [Bug new. A large commit on a starved machine was answered `unknown`, and its repeats made it slower](bug-new-slow-pieces.md)
- [Syncs of over 8 s defeated every election](bug-new-slow-votes.md)
- [Bug. An S3 copy read a source that its key had lost](bug-new-source-of-a-copy.md)
- [Bug. `status` went by a replica that was cut off from its group](bug-new-status-from-a-cut-off-replica.md)
- [Bug. A node that could not flush never stopped, if a snapshot had arrived](bug-new-stop-hangs-on-a-snapshot.md)
- [Bug new. A replica said that it had stopped for good before that was on its disk](bug-new-stopped-before-synced.md)
- [Bug new. A stretched log was cut under a snapshot if the leader's loop was held up](bug-new-stretch-lapses.md)
- [Bug. `theirs` deletes a file whose move it leaves out](bug-new-theirs-loses-a-move.md)
- [Bug new. A follower waited out the turn of one that could not win](bug-new-turn-that-cannot-win.md)
- [Bug new. Two followers of a dead leader split the vote](bug-new-turns-split-the-vote.md)
- [Bug. A copy or download out of a branch mixed two files](bug-new-two-files-of-a-branch-mixed.md)
- [Bug. Two tests that failed on a crowded machine](bug-new-two-tests-on-a-crowded-machine.md)
- [Bug. A node that could not read its record of starts was never heard to have failed](bug-new-unread-starts.md)
- [New bug. One bad sector in `formats` or `identity` kept a node from starting](bug-new-unreadable-small-records.md)
- [New bug. Builds that apply one log differently had one format](bug-new-upgrade-from-2-10.md)
- [New bug. One multipart upload is committed twice](bug-new-upload-completed-twice.md)
- [New bug. A job that dies publishes half files if warnings are errors](bug-new-warnings-as-errors-publish-halves.md)
- [New bug. A node that restarts with room is still taken to be full](bug-new-word-of-a-dead-process.md)
- [Bug new. A leader piled up 40 s of work for its followers before it held anything back](bug-new-work-piled-up.md)
- [Bug. One root replica's word erased a namespace](bug-new-wrong-root.md)
- [Bug. Transactions that filled the cap with small files waited for each other for ever](bug-new-youngest-never-told.md)
- [A batch gave all its members one member's error](bug-a-batch-shares-one-members-error.md)
- [A large put stalled behind nginx](bug-a-large-put-stalls-behind-nginx.md)
- [A request on a parked connection was never read](bug-a-request-on-a-parked-connection-is-never-read.md)
- [A cluster that lost all its meta nodes could not be recovered](bug-all-meta-nodes-lost.md)
- [An answered conflict on an array covered later chunks too](bug-answered-zarr-conflict-covers-later-chunks.md)
- [Status called a backup current once its leader was gone](bug-backup-current-while-far-behind.md)
- [`blockcache::` blended a file with its successor](bug-blockcache-mixes-a-file-with-its-own-rewrite.md)
- [Blocks stayed below their protection, with health `ok`](bug-blocks-below-their-protection.md)
- [Bug. A refused removal said that the branch was merged](bug-branch-rm-in-a-mirror-says-it-was-merged.md)
- [A cache served a worker's aborted write](bug-cache-serves-a-workers-aborted-write.md)
- [A cache's file landed in another job's branch](bug-cached-file-lands-in-anothers-branch.md)
- [A voter never caught up while the notaries were away](bug-catch-up-never-ends.md)
- [The checker took a right conflict for a breach](bug-checker-and-a-removed-array.md)
- [A conflict listed too few paths](bug-conflict-lists-too-few-paths.md)
- [The console's review did not mark what the merge would list](bug-console-compare-marks.md)
- [Four pages of the console said what was not so](bug-console-pages.md)
- [A test of the console at times took the root's majority](bug-console-test-killed-the-root.md)
- [A copy kept a connection for each file](bug-copy-between-namespaces-keeps-a-connection-for-each-file.md)
- [A node and the copy of its disk both founded one replica](bug-copy-founds-a-second-history.md)
- [A large copy was acknowledged on bytes that had rotted](bug-copy-names-rot.md)
- [Bug. The date of a lost version read an older one](bug-date-of-a-lost-version-reads-older-bytes.md)
- [Bug. After a gap and a step of the clock, no older date read](bug-dates-never-read-after-a-recovery.md)
- [A job that died in a multipart upload never fell idle](bug-dead-jobs-with-an-open-part-pile-past-the-cap.md)
- [A delete marker was dated after the put that followed it](bug-delete-marker-is-dated-after-the-put-that-follows.md)
- [Two Zarr jobs both committed over empty chunks](bug-deleting-an-absent-path.md)
- [A discarded file overwrote a branch's](bug-discarded-file-overwrites-a-branch.md)
- [Bug. A merge in doubt advised a side that is refused](bug-doubt-hint.md)
- [Bug. A download was not on the disk when it succeeded](bug-download-not-synced.md)
- [Downloads to a new folder overwrote each other](bug-downloads-to-a-new-folder-overwrite-each-other.md)
- [Stores were removed while a stalled backup still named their shards](bug-drain-ignores-a-stalled-backup.md)
- [The only voter that could win did not stand](bug-election-without-notaries.md)
- [An emptied voter beside an old one lost a commit that the notaries had noted](bug-emptied-beside-old.md)
- [`filecache::` with `compression` crashed](bug-filecache-with-compression-crashes.md)
- [A pool's writes outlived the abort](bug-forked-pool-writes-outlive-the-abort.md)
- [A wiped first node that had stalled founded a second cluster](bug-founder-stalled-before-init.md)
- [fsspec's `mv` moved half of a commit](bug-fsspec-mv-of-a-folder-splits-a-commit.md)
- [Bug. A filter hid a folder that had become a link](bug-include-passes-over-a-linked-folder.md)
- [Status hid an unfinished recovery, and advised an empty disk](bug-interrupted-recovery-status.md)
- [A restarted keeper confirmed a record whose write had failed](bug-keeper-trusts-a-write-that-failed.md)
- [Bug. The repeat of a keyed put was full](bug-keyed-put-of-small-files-is-full-when-repeated.md)
- [Bug. The repeat of a keyed copy or revert said that nothing was applied](bug-keyed-repeat-says-nothing-was-applied.md)
- [One lab's listings starved another's reads](bug-listings-starve-other-namespaces.md)
- [Lists of paths held every read worker](bug-lists-of-paths-hold-every-read-worker.md)
- [Lists of unequal length left files out](bug-lists-of-unequal-length-leave-files-out.md)
- [Pages of the log took a gateway's memory](bug-log-pages-take-a-gateways-memory.md)
- [`ls` of an absent name listed those that begin with it](bug-ls-of-an-absent-name-lists-its-neighbours.md)
- [The members of an archive could not be published](bug-members-of-an-archive-cannot-be-published.md)
- [Bug. A mirror broke on a newer build's field](bug-mirror-breaks-on-a-newer-field.md)
- [Bug. A branch that was merged during a mirror was nowhere in it](bug-mirror-drops-a-branch-that-is-merged-meanwhile.md)
- [Bug. A recovered mirror was finished with part of a branch](bug-mirror-finishes-with-part-of-a-branch-after-a-recovery.md)
- [Bug. A recovered mirror was finished without its snapshots](bug-mirror-finishes-without-snapshots-after-a-recovery.md)
- [Bug. A recovered mirror was finished without its last versions](bug-mirror-finishes-without-versions-after-a-recovery.md)
- [Bug. A mirror forgot that a branch had ended](bug-mirror-forgets-that-a-branch-has-ended.md)
- [Bug. A mirror did not say that a branch had gone on](bug-mirror-is-silent-about-a-branch-that-went-on.md)
- [A mirror lowered a file's protection](bug-mirror-lowers-a-files-protection.md)
- [Bug. A mirror never ended beside a branch that was being written](bug-mirror-never-ends-beside-a-written-branch.md)
- [Bug. A branch of an earlier release lost its rewrites](bug-mirror-of-an-old-release-drops-a-branchs-rewrites.md)
- [Bug. A repeat ignored the names of removed snapshots](bug-mirror-repeat-ignores-removed-snapshots.md)
- [Bug. A repeat left a file lost that its source had again](bug-mirror-repeat-leaves-a-file-lost-that-its-source-has.md)
- [Bug. A repeat succeeded though the mirror lacked history](bug-mirror-repeat-succeeds-though-history-is-lacking.md)
- [Bug. A mirrored snapshot that is named like a day was not exported](bug-mirrored-snapshot-named-like-a-day-is-not-exported.md)
- [Bug. A version that was replaced across a gap expired at once](bug-mirrored-version-expires-at-once.md)
- [A leader handed over to a voter that was just as slow](bug-needless-hand-over.md)
- [A new Zarr store deleted its neighbours](bug-new-zarr-with-brackets-deletes-neighbours.md)
- [The newer disk that a waiting group needed was set aside](bug-newer-disk-put-back-is-set-aside.md)
- [A notary confirmed a note that was not on its disk](bug-notary-trusts-a-write-that-failed.md)
- [`ns rm` erased a namespace that had snapshots and a current backup](bug-ns-rm-erases-snapshots-and-their-backup.md)
- [`ok-to-stop` let a leader go whose followers could not reach each other](bug-ok-to-stop-beside-a-broken-link.md)
- [`ok-to-stop` let the last copy stop](bug-ok-to-stop-false-yes.md)
- [An old build opened a directory whose record of formats had rotted](bug-old-build-opens-a-folder-whose-format-has-rotted.md)
- [Commits were proposed on receipts that were seconds old](bug-old-receipts.md)
- [The replicas of an ended era served again](bug-old-replicas-boot-first.md)
- [A notary with damaged notes answered as if it had noted nothing](bug-old-voter-damaged-notes.md)
- [With an older fsspec, no append through a cache succeeded](bug-older-fsspec-never-appends-through-a-cache.md)
- [With an older fsspec, a cache published after an abort](bug-older-fsspec-publishes-after-an-abort.md)
- [One rotten inode stopped a whole store](bug-one-rotten-inode.md)
- [An open file gave bytes of two versions](bug-open-file-mixes-two-versions.md)
- [Bug. A download could rename another's partial file](bug-partial-file-race.md)
- [Bug. The parts of a write landed in another job's branch](bug-parts-land-in-anothers-branch.md)
- [A pickled file was not found though it had not changed](bug-pickled-file-is-not-found-though-unchanged.md)
- [`pinned` of a branch pinned nothing](bug-pinned-branch-is-not-pinned.md)
- [A pinned version expired](bug-pinned-version-expires.md)
- [Bug. A publish that outlasted an outage was invalid](bug-publish-that-outlasts-an-outage-is-invalid.md)
- [fsspec's `put` left out a folder that it could not read](bug-put-leaves-out-an-unreadable-folder.md)
- [A source that was a `Path` went elsewhere](bug-put-of-a-path-object-goes-astray.md)
- [pyarrow's destructor published half a file](bug-pyarrow-half.md)
- [A download replaced a pipe, a device or a link](bug-python-download-replaces-a-pipe-or-device.md)
- [A download to `/dev/fd/1` replaced the job's log](bug-python-download-to-stdout-replaces-the-log.md)
- [Python dropped a write's condition](bug-python-drops-a-writes-condition.md)
- [A transaction dropped its address's folder](bug-python-transaction-drops-its-folder.md)
- [A read after a failed one skipped bytes](bug-read-after-a-failed-read-skips-bytes.md)
- [A reader could end another's hold](bug-reader-ends-anothers-hold.md)
- [Bug. A reader could take all the places for mirrors](bug-reader-takes-all-mirror-places.md)
- [A snapshot that came from the backup waited for a backup](bug-recovered-snapshot-waits-for-a-backup.md)
- [A namespace that never had a backup was recovered without --force](bug-recovery-after-upgrade-loses-snapshots.md)
- [Every recovery took a survivor that had rotted](bug-recovery-always-takes-a-rotten-survivor.md)
- [A recovery erased the last replica before it had read the backup](bug-recovery-erases-the-last-replica.md)
- [A snapshot rested on one keeper while the other was away](bug-recovery-loses-snapshots.md)
- [A recovery dropped a commit that every survivor had](bug-recovery-takes-the-survivor-that-keeps-less.md)
- [A recovery published a merge that had been refused](bug-refused-merge-is-published-by-a-recovery.md)
- [A repeated put of a stream published an empty file](bug-repeated-put-of-a-stream-publishes-nothing-but-succeeds.md)
- [A repeated recovery hid what the first had lost](bug-repeated-recovery-hides-the-first-ones-loss.md)
- [A reply that was cut in its headers was believed](bug-reply-cut-in-its-headers-is-believed.md)
- [The first admin key worked for ever behind a cut](bug-revoked-first-key-works-for-ever.md)
- [A revoked key removed a node](bug-revoked-key-removes-a-node.md)
- [A gateway on an old disk took the revoked first key](bug-revoked-key-works-on-an-old-disk.md)
- [A repeated removal took its name for a pattern](bug-rm-repeat-globs.md)
- [A removal that found nothing deleted another's file](bug-rm-that-raises-not-found-deletes-anothers-file.md)
- [A recovered root forgot that a backup was given up](bug-root-recovery-forgets-that-a-backup-was-given-up.md)
- [Rot in a backup passed for its end](bug-rot-in-a-keepers-run-passes-for-its-end.md)
- [At the cap, a part was judged by its upload's age](bug-s3-parts-at-the-cap-fail-the-older-transaction.md)
- [A range through S3 got the whole object](bug-s3-range-read-gets-the-whole-object.md)
- [A kept version did not read in a busy bucket](bug-s3-version-id-fails-in-a-busy-bucket.md)
- [Bug. Settle could not cancel after an outage](bug-settle-cannot-cancel-after-an-outage.md)
- [Signing out left sessions working, and did not say so](bug-sign-out-succeeds-unheard.md)
- [`simplecache::` and `fsspec.open` dropped a condition](bug-simplecache-and-fsspec-open-drop-a-condition.md)
- [A few slow uploads shut others out of an idle gateway](bug-slow-uploads-shut-a-gateway.md)
- [A small cluster could lose an acknowledged change of keys with its root](bug-small-root-no-deposit.md)
- [Staged bytes were counted twice, or not at all](bug-staged-bytes-miscounted.md)
- [A standby's mark was dialled as part of its name](bug-standby-mark-is-dialled-as-a-host-name.md)
- [One read error stopped a replica until its node restarted](bug-stopped-replica-stays-stopped.md)
- [Bug. A sync deleted the last copy of a lost file](bug-sync-down-deletes-the-last-copy-of-a-lost-file.md)
- [A sync without room stopped a store for good](bug-sync-without-room-stops-a-store-for-good.md)
- [Bug. A tab in metadata failed the signature](bug-tab-in-metadata-fails-the-signature.md)
- [Bug. A table memory without its unit hung the cluster](bug-table-memory-without-a-unit-hangs.md)
- [`theirs` deleted the other side's file](bug-theirs-deletes-the-other-sides-file.md)
- [Times before 1970 differed from rclone's](bug-times-before-1970-differ-from-rclones.md)
- [A transaction expired while its voters were paused](bug-transaction-expires-while-its-voters-are-paused.md)
- [Two old voters went on without a commit that the notaries had noted](bug-two-old-voters.md)
- [A job ended well although its worker had lost a file](bug-unclosed-file-exit-0.md)
- [A mistyped bucket in a host's name sent a write elsewhere](bug-unknown-host-bucket.md)
- [A node with a full disk exited at an upgrade](bug-upgrade-with-one-full-disk.md)
- [An upgraded notary without its notes stopped voters of the last release](bug-upgraded-notary-without-notes-stops-old-voters.md)
- [Bug. An upload that stalled was invalid](bug-upload-that-stalls-is-invalid.md)
- [`verify` met rot and reported nothing](bug-verify-meets-rot-and-reports-nothing.md)
- [`verify` passed a lost file of zeros](bug-verify-passes-a-lost-file-of-zeros.md)
- [The missing voter returned, and nobody stood](bug-voter-returns-and-nobody-stands.md)
- [`walk` and `du` saw part of a commit](bug-walk-and-du-see-part-of-a-commit.md)
- [Zarr 2 read zeros once its key was revoked](bug-zarr-2-reads-zeros-when-it-is-denied.md)
- [A new grid was committed over other jobs' chunks](bug-zarr-grid-overwrite.md)
- [A notary whose files read as zeros answered as if it had noted nothing](bug-zeroed-notes-pass-for-none.md)
- [A line end after a body got a 400 that nobody had asked for](bug-a-line-end-after-a-body-gets-an-unasked-400.md)
- [After a short fault the windows stayed shut](bug-a-short-cut-shuts-the-windows-for-good.md)
- [An aborted transaction's multipart parts stayed staged](bug-aborted-transactions-parts-stay-staged.md)
- [A recovery on three machines was refused for a backup that could not be newer](bug-cluster-of-three-needs-force.md)
- [A large commit was refused for what an older version had](bug-conflict-names-a-version-from-before-its-head.md)
- [Two dead keepers blocked each other's removal](bug-dead-keepers-block-each-other.md)
- [Bug. The digests did not show a row that the index had lost](bug-digest-skips-index.md)
- [empty-and-moved](bug-empty-and-moved.md)
- [empty-while-root-down](bug-empty-while-root-down.md)
- [Uploads whose blocks repeat kept room under a quota](bug-equal-tiles-use-up-the-quota.md)
- [A folder that was spelt by `glob.escape` was passed over](bug-escaped-folder-is-passed-over-in-silence.md)
- [A forced `root recover` let every old disk go on](bug-forced-root-recovery-revives-every-old-disk.md)
- [`fsspec.open` dropped a key, and `cp` dropped `mode="create"`](bug-fsspec-open-drops-a-key-and-cp-drops-create.md)
- [Bug. A download to a descriptor replaced the job's log](bug-get-to-a-descriptor-replaces-the-log.md)
- [`/readyz` said `ok` on a node that no other could reach](bug-health-says-ok.md)
- [Bug. An idle leader's wrong rows hid a store's crash](bug-idle-leader-misses-crash.md)
- [An image of a cluster's first node grew into a second cluster](bug-image-grows-again.md)
- [Bug. A filter took a linked folder, and its files came under no name](bug-include-of-a-linked-folder-publishes-nothing-and-deletes.md)
- [Bug. A folder behind a link that could not be listed was passed over](bug-include-passes-over-an-unreadable-folder.md)
- [An inventory check counted spoiled shards as sound](bug-inventory-samples.md)
- [A large write to a branch waited for as long as room was short](bug-job-waits-for-room.md)
- [A keyed job that had deleted a file was not replayed](bug-keyed-job-that-deletes-is-not-replayed.md)
- [Bug. A keyed repeat was still full for a pipe, Python and plain HTTP](bug-keyed-repeat-is-still-full-for-a-pipe-and-python.md)
- [A keyed transaction was `full` when it ran again](bug-keyed-transaction-is-full-when-repeated.md)
- [A keyed `fs.transaction` read another namespace in the past](bug-keyed-transaction-reads-another-namespace-in-the-past.md)
- [Bug. A keyed write applied again in a mirror](bug-keyed-write-applies-again-in-a-mirror.md)
- [A keyed Zarr job was not replayed after an upgrade](bug-keyed-zarr-job-is-not-replayed-after-an-upgrade.md)
- [A large put to a branch was proposed on old receipts](bug-large-put-to-a-branch-rests-on-old-receipts.md)
- [A cluster whose free room lay in one zone refused all namespaces at once](bug-largest-first-comes-late.md)
- [A `node rm` that ended in `unknown` took effect much later](bug-late-node-rm.md)
- [Bug. A link through another link was published dangling](bug-link-through-a-link-is-published-dangling.md)
- [lone-voter-copies](bug-lone-voter-copies.md)
- [Writers got no answer for minutes behind busy disks](bug-long-questions.md)
- [A lost commit's shards were erased within the week](bug-lost-transactions-shards-skip-the-quarantine.md)
- [Replicas stayed on disks that were low on room, and were moved onto them](bug-low-replica-stays.md)
- [majority-without-notaries](bug-majority-without-notaries.md)
- [Many keys' listings starved other namespaces](bug-many-keys-listings-starve-other-namespaces.md)
- [Bug. A mirror of an earlier release can give a snapshot's name again](bug-mirror-gives-a-name-again.md)
- [Bug. A mirror's log lacked a deletion](bug-mirror-log-lacks-a-deletion.md)
- [Bug. A mirror's repeat passed over files on dead stores](bug-mirror-repeat-passes-files-on-dead-stores.md)
- [Bug. Some mirrors keep their version numbers apart only by chance](bug-mirror-strangers-meet.md)
- [A move by a pattern took half of another's write to a branch](bug-move-splits-a-branchs-write.md)
- [A write from `~1` lost its source](bug-moving-ref-expires.md)
- [No key could free a waiting root once the first admin key was revoked](bug-no-key-can-end-a-wait-after-a-power-cut.md)
- [Blocks from before level 2 missed raises of a protection that was chosen for them](bug-old-blocks-second-protection.md)
- [A gateway on an old disk took a removed gateway's word for the first admin key](bug-old-gateway-takes-an-unheard-gateways-word.md)
- [old-voter-old-notary](bug-old-voter-old-notary.md)
- [One key's connections got others' new ones cut](bug-one-keys-connections-take-all.md)
- [One key's listings failed another's in the same namespace](bug-one-keys-listings-fail-anothers-in-its-namespace.md)
- [Only the lean path said `Varve-Busy`](bug-only-one-door-says-busy.md)
- [`fsspec.open_files` of a list read a neighbour](bug-open-files-of-a-list-reads-a-neighbour.md)
- [The name from `fsspec.open_local` could be missing](bug-open-local-name-gone.md)
- [The cut-off original of a copied node serves a removed snapshot](bug-original-serves-removed.md)
- [Brackets beside a star removed other names](bug-pattern-characters-still-match.md)
- [Bug. Places that were taken before the upgrade barred every mirror](bug-places-taken-before-the-upgrade-bar-every-mirror.md)
- [A presigned PUT with a tab in its metadata got 403](bug-presigned-tab-in-metadata.md)
- [A download to a link to `/dev/stdout` replaced the log](bug-python-download-to-a-link-to-stdout-replaces-the-log.md)
- [Python published what a failed sync had set aside](bug-python-publishes-what-a-sync-set-aside.md)
- [`rclone sync --checksum` missed a change of equal size](bug-rclone-checksum.md)
- [Readers of one very large file starved other namespaces](bug-readers-of-one-large-file-starve-other-namespaces.md)
- [recover-beside-running](bug-recover-beside-running.md)
- [A recovery dropped an acknowledged entry that its survivor had](bug-recovery-drops-noted-entries.md)
- [A recovered group never served beside a node with damaged tables](bug-recovery-never-serves-beside-damaged-tables.md)
- [Bug. Refused mirrors used up an access key's places](bug-refused-mirrors-use-up-the-places.md)
- [A removed machine can work out every key's secret](bug-removed-node-keeps-token.md)
- [The repeat of a failed `close` succeeded, and published nothing](bug-repeated-commit-of-a-file-succeeds-and-publishes-nothing.md)
- [No command told of a recovery's loss if its gateway had died](bug-repeated-recovery-hides-its-loss.md)
- [A new machine shut out a last copy if the other stores were slow to read](bug-replacement-ignores-slow-readings.md)
- [Slow replacements of replicas piled up on one node](bug-replacements-pile-up.md)
- [replica-and-two-copies-lost](bug-replica-and-two-copies-lost.md)
- [A gateway that restarted while the root was down refused the labs' keys](bug-restart-in-an-outage.md)
- [restarted-in-an-outage](bug-restarted-in-an-outage.md)
- [Bug. A resumed mirror weakened files in silence](bug-resumed-mirror-weakens-files-in-silence.md)
- [A transaction that started over published an open file as empty](bug-retried-transaction-publishes-an-open-file-as-empty.md)
- [A restart gave a revoked first key another hour](bug-revoked-first-key-works-again-after-a-restart.md)
- [An upload that fitted a cap was refused when its packs were written again](bug-rewrite-needs-room-twice.md)
- [Bug. A root whose two running voters differ stands still](bug-root-differs-for-good.md)
- [A root that one zone could stop kept all its voters](bug-root-never-shrinks.md)
- [A rotten inode outside the shards kept a node from starting](bug-rotten-inode-in-the-index-keeps-a-node-from-starting.md)
- [A copy with another checksum was refused at a full quota](bug-s3-copy-with-another-checksum-is-full.md)
- [A proxy's copy of a first PUT undid a later write](bug-s3-resend-applies-twice.md)
- [A restore as of a moment left rewritten files out](bug-s3-restore-still-leaves-rewritten-files-out.md)
- [Damage to one redo file cost a node all its replicas](bug-shared-redo-damage.md)
- [A very slow node was not marked among peers that were short of cores](bug-slow-among-starved.md)
- [slow-elections](bug-slow-elections.md)
- [Slow readers of small files were refused by an idle gateway](bug-slow-readers-refused.md)
- [Bug. A wrong record in one node's map hid a namespace](bug-spoiled-map-spreads.md)
- [status-ok-while-naming](bug-status-ok-while-naming.md)
- [A restarted store counted on a copy that was not on its disk](bug-store-trusts-a-copy-that-failed.md)
- [two-faulty-disks-of-three-machines](bug-two-faulty-disks-of-three-machines.md)
- [two-old-after-all-three](bug-two-old-after-all-three.md)
- [two-old-of-five](bug-two-old-of-five.md)
- [Two writers won on one ETag in a branch](bug-two-s3-writers-win-on-one-etag-in-a-branch.md)
- [Bug. A replica that is alone is believed](bug-unaided-leader-believed.md)
- [A segment whose name gave an I/O error kept its node from starting](bug-unreadable-inode-stops-a-start.md)
- [Bug. An outvoted replica that crashed forgot the verdict](bug-verdict-lost-in-sync.md)
- [voter-stays-in-recovery](bug-voter-stays-in-recovery.md)
- [A namespace that waited for one node kept another from being removed](bug-waiting-namespace-blocks-a-removal.md)
- [Zarr 2 over s3fs read zeros from a bucket that had gone](bug-zarr-2-reads-zeros-from-a-bucket-that-has-gone.md)
- [zone-lost-after-a-move](bug-zone-lost-after-a-move.md)
- [zone-lost-during-a-drain](bug-zone-lost-during-a-drain.md)
- [A line end after a large PUT got the next request a 400](bug-a-line-end-after-a-large-put-gets-a-400.md)
- [The checker blamed a status for a shard that came after it](bug-checker-blames-a-status-for-a-later-shard.md)
- [The promise check could blame a cut-off gateway for a revoked key](bug-checker-false-alarms.md)
- [commit-before-the-first-naming](bug-commit-before-the-first-naming.md)
- [A dask task with a thread of its own loses an unclosed file](bug-dask-task-with-a-thread-loses-its-file.md)
- [`diff` of the last commit lost its versions](bug-diff-loses-its-version.md)
- [A failed `ExitStack` published half a file](bug-failed-exit-stack-publishes-half-a-file.md)
- [Finishing the upgrade filled the cluster](bug-finish-fills-the-cluster.md)
- [A keyed `fs.transaction` that began with `put` or `cp` was not replayed](bug-keyed-fs-transaction-is-not-replayed.md)
- [A true repeat across the upgrade was told to use a new key](bug-keyed-repeat-across-the-upgrade-is-invalid.md)
- [A keyed transaction that wrote through HTTP or S3 was `full` when it ran again](bug-keyed-transaction-through-http-is-full-when-repeated.md)
- [Leads in the stores and upkeep that showed no bug](bug-leads-in-the-stores-and-upkeep.md)
- [A lost zone with a gateway in it stopped new keys](bug-lost-zone-with-a-gateway-stops-new-keys.md)
- [A mapping's `clear` succeeded, and deleted nothing](bug-mapper-clear-succeeds-and-deletes-nothing.md)
- [newer-disks-back-and-no-service](bug-newer-disks-back-and-no-service.md)
- [Raising the copies widened old stripes to every store](bug-old-stripes-widen-to-every-store.md)
- [A mirror of an older cluster forgot which branches had ended](bug-older-mirror-forgets-ended-branches.md)
- [A pattern of all folders left out every file](bug-pattern-of-all-folders-copies-nothing.md)
- [A pattern that matched one folder dropped its name](bug-pattern-with-one-folder-drops-its-name.md)
- [A place for a mirror was given before it was backed up](bug-place-given-before-its-backup.md)
- [Python's listings lost their version](bug-python-listing-loses-its-version.md)
- [`ns recover` counted lost files that it could not list](bug-recovery-counts-files-that-it-could-not-list.md)
- [A recovery said that nothing was lost, beside a voter that had lost its log](bug-recovery-says-nothing-lost-beside-a-lost-log.md)
- [The refs of one commit counted from different heads](bug-refs-of-one-commit-count-from-different-heads.md)
- [renewed-note-forgets-removals](bug-renewed-note-forgets-removals.md)
- [A file that was always being rewritten stopped a mirror](bug-rewritten-file-stops-a-mirror.md)
- [Removing a folder deleted the file of its name](bug-rm-of-a-folder-deletes-the-file-of-its-name.md)
- [A rotten folder kept a node from starting](bug-rotten-folder-stops-a-start.md)
- [The dates of `ListObjectVersions` depended on the page's size](bug-s3-dates-depend-on-the-page.md)
- [S3 said 410 for a version ID that a snapshot had](bug-s3-version-of-a-snapshot-is-gone.md)
- [A client that names no cluster takes a second one for its own](bug-second-cluster.md)
- [Short dips of a leader's disk refused puts](bug-short-dips-refuse-puts.md)
- [slow-leader-finishes-a-move](bug-slow-leader-finishes-a-move.md)
- [slow-syncs-outlast-an-election](bug-slow-syncs-outlast-an-election.md)
- [slow-syncs-stop-fresh-reads-and-puts](bug-slow-syncs-stop-fresh-reads-and-puts.md)
- [stale-replica-drill-fails-now-and-then](bug-stale-replica-drill-fails-now-and-then.md)
- [stale-word-of-a-full-disk](bug-stale-word-of-a-full-disk.md)
- [A passing I/O error on the ledger made a sound disk look old at each change of build](bug-stand-in-ledger-makes-a-sound-disk-old-on-the-way-back.md)
- [Many `Stat`s of one very large file never ended](bug-stats-of-a-large-file-never-end.md)
- [`status` offered to remove a group's majority](bug-status-offers-to-remove-a-majority.md)
- [`status` said `ok`, though one zone's loss would stop every group](bug-status-ok-though-one-zone-stops-all.md)
- [two-disks-from-before-the-finish-lose-a-commit](bug-two-disks-from-before-the-finish-lose-a-commit.md)
- [An unforced recovery of the root left the old root running](bug-unforced-root-recovery-leaves-the-old-root-running.md)
- [A store that had read nothing could answer the roll call](bug-unread-copy-answers-the-roll.md)
- [An I/O error on a lock, the ledger or the index kept a node from starting](bug-unreadable-inode-still-stops-a-start.md)
- [A URL with `::` meant another path](bug-url-with-two-colons-means-another-path.md)
- [waiting-majority-stops-reading-snapshots](bug-waiting-majority-stops-reading-snapshots.md)
- [waiting-snapshots-fail-with-two-nodes-a-machine](bug-waiting-snapshots-fail-with-two-nodes-a-machine.md)
- [Zarr 2 over s3fs read zeros without the right, or when its retries ended early](bug-zarr-2-reads-zeros-without-the-right.md)
- [A zone's outage, on 36 nodes of one machine](bug-zone-cut-never-catches-up.md)
- [An append was not found beside another path's writer](bug-append-is-not-found-beside-another-writer.md)
- [bad-sector-in-the-ledger-stops-a-start](bug-bad-sector-in-the-ledger-stops-a-start.md)
- [Finishing the upgrade widened moved files until the disks were full](bug-finish-widens-moved-files-until-the-disks-are-full.md)
- [A write to `model/` through `fsspec.open` or a layer replaced the file `model`](bug-fsspec-open-drops-a-final-slash.md)
- [Writes ended in `unknown` beside one full voter and one that was down](bug-full-beside-down.md)
- [Go's listing lost its version](bug-go-listing-loses-its-version.md)
- [Half a file was published where `close` could not see the failure](bug-half-closed-without-its-exception.md)
- [A mirror denied a keyed transaction of its source](bug-keyed-commit-of-a-transaction-is-not-found-in-a-mirror.md)
- [Past retention, a keyed `fs.transaction` that looked first was not replayed](bug-keyed-job-that-looks-is-not-replayed.md)
- [A keyed job that had gone on after a refusal was not replayed](bug-keyed-job-with-two-excuses-is-not-replayed.md)
- [Removing what a folder's listing gave deleted the file of its name](bug-listing-of-a-folder-names-the-file.md)
- [A mirror that was never finished kept its name from the next](bug-mirror-rm-keeps-name.md)
- [A mirrored branch forgot its deletions, for its key](bug-mirrored-branch-forgets-its-deletions-for-its-key.md)
- [A full voter was deaf to peers that had restarted](bug-no-room-for-starts.md)
- [Putting three stores' own disks back at once made other files unreadable](bug-old-disks-back-together-take-moved-packs.md)
- [old-notary-proves-that-nothing-was-lost](bug-old-notary-proves-that-nothing-was-lost.md)
- [one-death-at-the-finish-stops-every-group](bug-one-death-at-the-finish-stops-every-group.md)
- [One key's listings of many namespaces took every read worker](bug-one-key-takes-every-read-worker.md)
- [A root that a later recovery had overtaken kept a core busy](bug-overtaken-root-spins.md)
- [A read error that passed made a store erase sound shards](bug-passing-read-error-at-a-start-erases-shards.md)
- [A pattern in a list dropped the folders that it matched](bug-pattern-in-a-list-drops-its-folders.md)
- [A pattern of all folders still took nothing unless it went deep](bug-pattern-of-all-folders-still-takes-nothing.md)
- [A job that paused looked abandoned](bug-paused-job-looks-dead.md)
- [Python's `diff` lost the newest version between its pages](bug-python-diff-loses-its-version.md)
- [A full voter with a long queue answered no vote](bug-queue-fills-last-segment.md)
- [A read of `model/` took the file `model`](bug-read-with-a-final-slash-gets-the-file.md)
- [`aws s3 rm --recursive` can expire its own listing](bug-s3-removal-expires-its-listing.md)
- [Over s3fs, `exists` of a number in an absent bucket raises](bug-s3fs-exists-raises-for-a-number.md)
- [A second mirror forgot a branch's first ID](bug-second-mirror-forgets-a-branchs-first-id.md)
- [An inconclusive seed, and four fixes without a model](bug-seed-53002659-proves-too-little.md)
- [A store erased the segment that an fsck had brought back](bug-segment-that-fsck-brings-back-is-erased.md)
- [slow-notaries-leave-commits-unknown](bug-slow-notaries-leave-commits-unknown.md)
- [A large file that nobody had written again was said to be overwritten](bug-stat-of-a-large-file-says-it-was-overwritten.md)
- [`status` advised removing the voter that the root needed](bug-status-advises-removing-the-roots-last-chance.md)
- [`status` counted the replicas of a node whose disk had failed](bug-status-counts-the-replicas-of-a-rotten-folder.md)
- [`status` said that a group which could not commit needed nothing](bug-status-misses-an-idle-groups-wait.md)
- [`status` said that writes were refused for a leader that was low on room](bug-status-says-a-low-leader-refuses-writes.md)
- [Two gateways on old disks took the revoked first key](bug-two-old-gateways-take-the-first-key.md)
- [A node did not start while the name of its `formats` file gave an I/O error](bug-unreadable-formats-stops-a-start.md)
- [Zarr 2's cache over s3fs reads zeros after any error](bug-zarr-2-cache-reads-zeros.md)
- [The upgrade turned large files into full copies](bug-large-files-of-a-raised-stripe-become-full-copies.md)
- [lone-voters-newer-disk-is-refused](bug-lone-voters-newer-disk-is-refused.md)
- [Two rotten folders of a store stopped a start](bug-two-rotten-folders-of-a-store-stop-a-start.md)
- [A keyed job is granted what its own copy had refused](bug-keyed-job-is-granted-what-its-own-copy-refused.md)
- [A keyed job is refused the copy from another version](bug-keyed-job-is-refused-the-copy-from-another-version.md)
- [`status` counts the replicas of a node that damage has stopped](bug-status-counts-the-replicas-of-a-damaged-node.md)
- [A leader behind a slow link cannot hand over](bug-slow-leader-cannot-hand-over.md)
- [Two full voters elect a leader that cannot read](bug-full-voters-elect-and-cannot-read.md)
