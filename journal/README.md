# The journal

Each numbered entry records one decision: the problem and how it showed, the options with their numbers, the choice, and what went wrong on
the way. An entry describes its own time, and keeps its text and its number, since the code cites it. One that has been superseded says so
at its top. [The manual](../docs/README.md) describes the present.

This index has the main decisions that stand. The other entries are refinements, measurements, checks and trials that were set aside.

## The shape of the system

| decision | entries |
| --- | --- |
| Each namespace has a consensus group of its own. | [1](01-why-a-cluster.md) |
| The namespace's log gates every pack, and gives the proof for erasing it. | [2](02-how-others-gate-and-collect.md), [9](09-the-gate.md) |
| An answer is true, or says that it does not know. | [10](10-true-answers.md) |
| A node's groups share one log file and one sync. | [4](04-many-groups-one-log.md) |
| The namespace's state machine and consensus are made of small parts, with plain names. | [345](345-splitting-the-namespace.md), [330](330-the-parts-of-consensus.md), [360](360-plain-words.md) |
| A few watchers judge each node, and pass the map on. | [7](07-members-and-the-map.md) |

## Commits and history

| decision | entries |
| --- | --- |
| A large commit is prepared in pieces, and published by one entry. | [14](14-large-commits-and-expiry.md), [48](48-large-commits-in-busy-folders.md) |
| The stores read every byte that a commit names. | [copy-names-rot](bug-copy-names-rot.md) |
| A conflict leaves its transaction open, and a branch is a transaction with a name. | [84](84-conflicts-and-branches.md), [103](103-a-later-branch-needs-its-id.md) |
| A Zarr chunk conflicts with a change of its array's metadata. | [114](114-chunks-rest-on-their-metadata.md) |
| A namespace has places for an hour of abandoned transactions, and no query goes through them. | [390](390-an-hour-of-abandoned-transactions.md) |
| Thinning is pins that expiry makes, and a folder's snapshot is a pin that keeps no version. | [391](391-thinning.md), [392](392-a-snapshot-of-one-folder.md) |
| What holds the room is found by a scan, and only lasting growth is a forecast. | [393](393-seeing-it-coming.md) |
| A freed name rests, and no version number is given twice. | [102](102-freed-names-rest.md) |
| A repeated job is replayed while its base is kept, and is refused after that. | [338](338-a-late-repeat-is-refused-at-its-beginning.md) |
| A gateway polls once for all its watchers, who spread over all the gateways. | [440](440-watching.md), [445](445-followers-beside-a-hot-namespace.md) |
| A mirror that follows keeps its state in its own log, and holds its source's versions. | [441](441-a-mirror-that-follows.md) |
| A mirror keeps its own versions across a skip, and takes a folder's snapshot as a layer. | [443](443-a-mirror-keeps-its-history-across-a-skip.md), [444](444-a-folders-snapshot-without-its-version.md) |
| Labels are a list, and the log decides what a protected namespace takes. | [442](442-labels-and-reviews.md) |

## Old disks and lost majorities

| decision | entries |
| --- | --- |
| Every start is a recovery. | [42](42-every-start-is-a-recovery.md), [116](116-a-lone-voter-serves-nobody.md) |
| Notaries hold every commit, so that two faulty disks lose none in silence. | [96](96-notaries.md), [old-voter-old-notary](bug-old-voter-old-notary.md) |
| Without a majority, a snapshot reads only once other machines have confirmed it. | [original-serves-removed](bug-original-serves-removed.md) |
| A second replica confirms each answer, and replicas compare digests. | [28](28-digests-and-damage.md), [143](143-followers-push-their-sums.md) |
| The root lists the replicas, and each leader makes Raft agree. | [24](24-seats.md) |
| An operator's recovery begins a new era. | [170](170-eras.md), [171](171-a-root-from-the-maps.md) |
| The metadata is backed up to stores, and snapshots and erasure wait for that. | [221](221-backup.md), [270](270-what-waits-for-the-backup.md) |

## Storage

| decision | entries |
| --- | --- |
| Small shards share segments, and large ones have files of their own. | [5](05-shards-on-disk.md) |
| Packs go to copysets, and a large cluster is divided into cells. | [6](06-placement-and-coding.md), [73](73-cells.md) |
| The default protection never adapts, and a raise reaches old blocks. | [46](46-a-default-that-never-adapts.md), [113](113-a-pack-is-owed-its-own-kind.md) |
| Finding garbage costs only as much as the garbage. | [16](16-the-collector.md) |
| Repair goes by layouts, and keeps no queue. | [26](26-repair.md), [76](76-layouts.md) |
| Stores keep room to rebuild their cell's largest machine. | [410](410-room-for-repair.md) |
| A meta node allocates its room for deleting in advance. | [455](455-ballast.md) |
| Disks even out by the map, a layout at a time. | [411](411-balancing.md) |
| Maintenance is a mark that only puts repair off. | [412](412-maintenance.md) |
| Routine checks go by listings, and a crash by a verified point. | [413](413-checks-without-opens.md) |
| Stores remember and pace the reading for a large move. | [414](414-long-readings.md) |
| Copysets are dealt once for all maps with the same stores. | [415](415-copysets-are-dealt-once.md) |
| `ok-to-stop` still sends every name, but screens compact pages. | [416](416-screening-a-stop.md) |
| Old small stripes merge by slices, in the order of their IDs. | [417](417-merging-small-stripes.md) |
| Copies are re-coded by the pack, or written as stripes at once. | [152](152-re-coding-by-the-pack.md), [205](205-stripes-at-once.md) |
| Disks that hang, crawl or fill are gone round. | [12](12-sick-disks.md) |

## Speed and overload

| decision | entries |
| --- | --- |
| Commits travel in batches, on one beat for the whole cluster. | [60](60-batches-and-beats.md), [196](196-one-beat-for-the-cluster.md), [382](382-batching-writes-to-transactions.md), [386](386-a-thread-for-each-chunk.md) |
| Nothing waits for a beat unless the rate is high, or cores or disks are short. | [380](380-a-beat-only-while-something-is-short.md) |
| The redo log is compressed, a surge stops a store's zeros, and a slow disk alone lengthens no beat. | [387](387-where-the-bytes-and-syncs-go.md) |
| Replicas vouch for a snapshot, and stores read while a fresh answer is confirmed. | [381](381-reads-in-fewer-round-trips.md) |
| Slow stores are gone round early, within a budget, and jobs avoid a gateway that is cut off or starved. | [383](383-slow-stores-and-cut-gateways.md), [385](385-going-round-machines-that-stall.md) |
| A small copy goes by one replica's word, and the log compares what the stores have read. | [384](384-a-copy-goes-by-a-guess.md) |
| A notary appends what has changed, and nobody waits for a single one. | [370](370-the-notaries-path.md) |
| An entry is applied while it is being committed, and its writes are kept aside. | [371](371-applying-ahead.md) |
| A leader that is lost is told from one that is overloaded, and its successor tells the gateways. | [372](372-losing-a-leader.md) |
| Notes go to the notaries whose mean delay is least. | [373](373-the-quickest-notaries.md) |
| A leader whose log trails hands over, and reads for a returning follower a little at a time. | [374](374-slow-leaders-and-returning-followers.md), [379](379-checking-the-shorter-waits.md) |
| Namespaces share homes. | [61](61-homes.md) |
| Rows live in hashed pages in memory, with a redo log. | [190](190-rows-in-hashed-pages.md), [191](191-a-redo-log-of-net-changes.md) |
| Admission follows the delay, for each access key and namespace. | [62](62-admission.md) |
| A slow node marks itself, and work goes round it. | [255](255-a-node-that-limps.md) |
| Quotas and the cap on staged bytes bound a lab, but not one job's size. | [183](183-quotas.md), [215](215-a-version-of-any-size.md), [216](216-the-largest-first.md) |
| The runs behind the manual's figures. | [315](315-the-figures-a-fourth-time.md), [266](266-the-target.md), [359](359-where-the-time-goes.md), [363](363-a-third-of-the-target-with-shorter-waits.md), [364](364-checking-the-new-features.md), [365](365-whose-tail-is-it.md), [366](366-checking-the-fixes.md), [370](370-the-notaries-path.md), [380](380-a-beat-only-while-something-is-short.md), [420](420-beside-minio.md) |

## Doors and clients

| decision | entries |
| --- | --- |
| All secrets are derived from one token, which changes with no stop. | [49](49-one-token.md), [433](433-rotating-secrets.md) |
| One function holds every request to a key's limits, and fails closed. | [430](430-limited-keys.md) |
| Shares and publications are records among the keys. | [431](431-shares-and-publications.md) |
| S3's tags belong to a version. | [434](434-tags-and-storage-classes.md) |
| The access log has what was decided, and never a URL. | [432](432-who-read-what.md) |
| S3 is served on the node's own port, and a multipart upload is a transaction. | [51](51-s3-on-the-nodes-own-port.md), [52](52-multipart-uploads.md) |
| Python keeps the same rule for doubt as Go, and only `close` publishes a file. | [64](64-python.md), [105](105-only-close-publishes.md), [339](339-fs-transaction-holds-files-back-for-a-branch.md) |
| Large transfers are timed beside a real cluster of MinIO. | [420](420-beside-minio.md), [421](421-large-transfers.md) |
| Large shards go to the disk in short steps while small ones are coming. | [426](426-small-publishes-beside-large-blocks.md) |
| An open file asks for more the longer it is read on, and an append names its file's blocks. | [422](422-reading-from-python.md), [423](423-appends.md) |
| Very many files wait on the disk, and go into a transaction. | [424](424-five-million-files.md) |
| A mount checks pieces by their hashes, and trusts nothing in its cache. | [425](425-a-mount.md) |
| A mirror is made by a client of both clusters. | [275](275-mirrors.md) |

## Long histories

| decision | entries |
| --- | --- |
| The log keeps what an absent follower misses, and a large replica is waited for. | [400](400-a-reboot-costs-what-was-missed.md) |
| A large replica keeps a tally of its rows, and is copied in pieces from frozen files. | [401](401-a-tally-and-copies-in-pieces.md) |
| Large tables are compressed, and an eviction gives way to commits. | [402](402-cold-tables.md), [403](403-stalls-after-five-minutes.md), [404](404-twenty-million-commits.md) |

## Upgrades

| decision | entries |
| --- | --- |
| What an entry does goes by its log's level, and never by the build. | [93](93-the-level.md) |
| Upgrades roll, and are tested on the real releases. | [272](272-rolling-upgrades.md), [115](115-testing-upgrades-on-real-releases.md) |
| A build serves two levels, and a finish proves that the older rules are unused. | [344](344-opening-level-3.md), [349](349-older-clusters-and-notary-sets-go.md), [350](350-a-finish-that-proves-the-old-rules-unused.md) |

## Tests and documents

| decision | entries |
| --- | --- |
| One checker judges every kind of run. | [34](34-one-checker.md) |
| Whole nodes run in a simulation that a seed replays. | [36](36-simulation.md) |
| The checker and the simulation make the requests of each feature. | [456](456-new-requests-in-the-checker.md) |
| Mutants show that the checks can fail. | [39](39-mutants.md) |
| A tester who wrote none of the code checks the promises and the upgrade. | [361](361-the-promises-and-the-upgrade-at-level-3.md) |
| Cheap guards catch whole kinds of bug, and each open bug has a test. | [321](321-three-guards.md) |
| `make test` runs in stages, and race tests have a clock that allows for the detector. | [353](353-a-short-make-test.md), [450](450-tests-that-do-not-depend-on-the-machines-speed.md) |
| The manual is short, and its fine print is here. | [357](357-a-manual-for-newcomers.md), [358](358-the-manuals-fine-print.md) |
| The code uses plain words. This entry translates those of older ones. | [360](360-plain-words.md) |

## Bugs

Each bug has a file `bug-NAME.md`, which says how it showed, its cause, its fix, its test and its cost.
[The README](../README.md#known-issues) lists those that are open. The numbered ones were found by independent review and fault tests of
c3c69dd. If another entry does not say who found it, that was not recorded.
