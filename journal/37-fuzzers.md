# 37. Fuzzers

Every byte that Varve reads from a link or a disk goes through some decoder, and until now each had been tried only with what its author thought of.
Two things make that worse than a crash. A committed entry that panics or fails in `Apply` stops every replica of its group, and stops them again at each start.
And a panic on most other goroutines ends a node that has hundreds of groups and a store.

## How they work

Plain bytes would seldom pass a checksum or keep a protobuf decodable, and the decoders themselves are mostly generated. What can go wrong is the code that
uses a decoded message. So most fuzzers begin with a sound message, made for the state as it is, and read their input as a script of **edits**
(`internal/fuzztest`): clear a field, move a number to an edge, repeat an element, copy one field to another. The checksum is computed afterwards.
Other scripts **damage** files or streams after the checksum: a flip, a cut, zeros, a misplaced write, a missing file. Most also take raw bytes.

Go's engine changes a few bytes at a time, and an input of the namespace's machine takes over 10 ms. It found nothing there in its first 25 seconds (1,725 inputs).
Such fuzzers now also take a seed for a whole random script, and the first six seeds found a bug at once.

Go's engine fails any input that takes ten seconds, which is the bound on time. `fuzztest.Bounded` is that on allocation.

`make fuzz` runs them all, each on one core: `FUZZTIME` (10m), `JOBS` (4), `RUN`. `go test` runs their seeds and corpora.

## The inventory

| decoder | fuzzer | what must hold, beside no panic |
| --- | --- | --- |
| transport: frames | `FuzzFrames` | round trip; damage makes no new frame; allocation |
| greetings, links and streams, as accepted | `FuzzCallers` | a handler sees only what was sent, and only under this node's greeting; others are still served |
| the same, as dialled; errors on the wire | `FuzzAnswerers` | a call ends once, in time, with bytes that were sent |
| every peer handler of a whole node, and `/peer/greet` and `/peer/join` | `FuzzPeerRequests` | an answer; no wrong byte. A test fails if a kind is served and not fuzzed |
| answers to calls, of every kind | `FuzzPeerAnswers` | four busy nodes live and stop; lying stores cause no wrong byte |
| Raft batches, changes of members, probes and their answers, digest queries | `FuzzRaftMessages` | the term never goes back; another group commits; the shared log opens again |
| snapshot headers and chunks | `FuzzSnapshotStreams` | all the old rows or all that were sent |
| the Raft log's segments | `FuzzDamagedLog` | refused, or just what it held |
| its records, under good checksums | `FuzzLogRecords` | refused, or whole and stable; allocation |
| the tables' files | `FuzzDamagedTables` | an error that a scrub also finds, or the rows of some flush |
| a namespace's commands | `FuzzNamespaceCommands` | no failed batch; two replicas agree, one reopened at each entry; a refusal makes no version; a clean recount; no named shard may be erased |
| its queries | `FuzzNamespaceQueries` | two replicas agree; allocation |
| its rows, as queries and the audit read them | `FuzzNamespaceRows` | they return; a row that does not decode fails the reader |
| the root's commands and rows | `FuzzRootCommands` | refusals and repeats change nothing; seats stay sound; rows and deltas give the same map |
| map deltas | `FuzzMapDeltas` | a cache never goes back; placements stay legal; the map passes on unchanged |
| a store's segments, large files, index and notes | `FuzzDamagedStore` | no wrong byte; no shard forgotten in silence |
| its records, index rows and notes, under good checksums | `FuzzStoreRecords` | round trip; no overlap; soundness is judged rightly |
| a store's answer to a read | `FuzzStoreAnswers` | an error or the right bytes |
| the framing of identity, map, ledger, stop and greetings | `FuzzRecords` | as it was or not at all; one copy of the identity is enough |
| what is in those records; the log's end; a whole directory | `FuzzNodeDirectories` | no wrong byte; no older head |
| the door's routes, queries and headers | `FuzzHTTPRequests` | a success or a plain refusal that changed nothing; ranges and puts read back |
| every method's request, in JSON and in binary | `FuzzMethods` | the same; a snapshot still reads |
| the body of a publish | `FuzzPublishBodies` | nothing applied, or files that were sent |
| the client: replies and refusals | `FuzzReplies` | every call ends by its deadline, with a coded error or none |
| the client: a file's headers and body | `FuzzFileReplies` | the range that was asked for; a verified read gives no wrong byte |
| names, refs, paths, addresses | `FuzzAddresses` | round trip; one bucket name; no way out of a folder |
| config files | `FuzzConfigFiles` | invalid, or usable URLs |
| flags; a manifest's lines | `FuzzArguments` | no overflow; any path takes one line and reads back |
| workload files | `FuzzWorkloads` | every draw is in bounds, and every path reads back |

Varve writes manifests and citations and never reads them. Not fuzzed: the two JSON files that `varve dev` reads back, the lab's own reports and labels,
the root's rows when spoilt under a good checksum, and what a blank node is told when it joins.

## What they found

None of these can be caused by a client. But for the one of `FuzzRecords`, they take a faulty peer, or memory that went wrong before a checksum was made.

| found by | what happened | fix | kept as |
| --- | --- | --- | --- |
| `FuzzNamespaceRows` | a query that met a senseless row panicked, and would have ended the node | the read fails, 4164ee7 | its seeds |
| `FuzzNamespaceCommands` | news of a node's incarnation 0 panicked in `Apply`, on every replica | passed over, 4164ee7 | corpus |
| the same | a snapshot with an empty name entered, and pinned a version under a malformed row | refused, 414a416 | its seeds, `forged_test.go` |
| the same | a pack with two shards of one name passed the gate. By the same hole, a shard could have a name that leads to no row, and be erased | refused, 4a7aac2 | corpus, `forged_test.go` |
| the same | news that took a store's role away within an incarnation left its later loss without repair | passed over, 4a7aac2 | `forged_test.go` |
| reading for the above | a block that came again with another size spoilt its packs' counts. The fuzzer had not found it, and does now that it can tell that lie | refused, 4a7aac2 | `forged_test.go` |
| `FuzzLogRecords` | an entry with a wild index had replay allocate a slot for each entry of the gap, until the process died | entries out of place wait in a list, d3fd931 | corpus, `index_test.go` |
| `FuzzRecords` | a record of eight bytes of 0xff passes CRC32C, and was taken for a newer format, so the spare identity went unused | it counts as damage, e286f1e | corpus |
| `FuzzPeerAnswers` | places that did not cover the range ended the gateway's process; an empty description panicked in a handler | `meta` checks that an answer fits its question, 56f94a7 | `shapes_test.go` |

For the log, a bound on the gap was considered on paper. It would have had to allow for every entry that a stretched log ever held, which is gigabytes of slots, and
a wrong bound would refuse a sound log on all replicas.

## Can they fail, and do they reach?

Five checksum tests were taken out, one at a time: of frames, the log, shards, records and a publish's files. Each fuzzer failed within a second.

Of 134 lines in `internal` and `client` that decode something, the corpora of the first short runs reached 125. That run showed that no fuzzer reached a replica on probation,
the answer to a move, a watcher's testimony or a landing's conflict, and each now does.

## What went wrong on the way

- Some failures were the fuzzers' own. One took the audit's word that a shard was reported for a broken invariant, and a leader's false `Mended` too, which the log must trust.
  One expected a scrub to return damage that it reports. One took a node's number for its name. One sent a one-way message to a test's handler that takes only calls.
- The engine now and then reports the end of its own time as `context deadline exceeded`, with no input. `scripts/fuzz.sh` passes over just that.
- One input of four nodes took 13 s, which the engine would call a hang; in another, their stop took over 4 s. They now stop in the background, and have a minute. Why that one took so long was not found.
- `FuzzPeerAnswers` runs on real time, at about 2 s an input, and its failures may not replay. `FuzzNodeDirectories` does three inputs a second.
- Peers are trusted. A Raft message that lies can stop its replica, a false map is believed, and an erase order is obeyed. For these the fuzzers ask only for no panic, no wrong byte and no harm to other groups.

**Longer runs find more.** Four minutes each, at b64b787: 26 passed, and `FuzzConfigFiles`, `FuzzSnapshotStreams` and `FuzzPeerRequests` failed (entry 40).
