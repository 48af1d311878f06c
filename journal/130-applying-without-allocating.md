# 130. Applying a commit without allocating

## The problem

On `publish.json`, with 12 nodes on 16 cores, applying took 24% of the servers' CPU and 32% of their allocations: about 460 µs and 570 allocations a commit, over three replicas.
Decoding the entry alone made 11% of all allocations. The rest were files, edits, plans, changes, versions, keys and results, none of which outlives its entry.

The roofline is set by the rows. A commit of two files, three to an entry, touches 22 in its life, and about 14 of those are at random keys. A miss of the cache costs 170 to 460 ns on this machine,
and a key needs three or four. That is about 12 µs on a replica, and 36 for a commit.

## Options

| option | decided |
| --- | --- |
| A second state machine for small commits, over flat entries and rows | Not built. It would repeat the conditions, the gate, the outcomes and every meeting with a large commit, and level 0 needs the first one all the same. |
| Flat entries for every command | Not built. All of the machine's 200 methods take the generated structs. After the choice below, decoding is 1% of the CPU, which is the most that this could still gain. |
| vtprotobuf's pools and unsafe decoders | Read, and not tried. The pools are by message, so a commit would take a dozen objects from a dozen pools, and a oneof still allocates. |
| **The same structs, in memory that the next entry uses again** | Chosen. |

`internal/base/arena` decodes only the fields that would allocate. It hands every other field, and anything malformed, to the generated decoder, which merges it. So a new field needs no change here,
and a fuzzer holds the two to the same result and the same error.

Only structs are used again. Strings and bytes point into a copy of the encoding that the garbage collector owns. Using that memory again too would save 1.7 KB a commit, but `CloneVT` shares strings:
a path in an error or in the header would change under its owner, on one replica and not on another.

The scratch memory is shared by all of a node's namespaces. It used to be a `sync.Pool` in each, which was cold at every entry.
The leader's decoding ahead of the applier is gone: it needed a checksum and a map for each entry, to move 1 µs a commit.

## What each step gained

Counts are steady. Times are from a busy machine, and only ratios within a row mean anything.

| step | measured by | before | after |
| --- | --- | --- | --- |
| the arena's decoder | a batch of four commits of two files | 21.0 µs, 138 allocations | 3.6 µs, 0 |
| command, files, plan, history and results in scratch memory; keys on the stack | `BenchmarkLife/hot`: the commits' entries; all allocations | 20.0 µs; 75 | 14.1 µs; 20 |
| the same, in the cluster, with the links' beat that came beside it | allocations in applying; in all | 570; 1,670 | 310; 1,410 |
| metadata, rows of changes and the gate's set of blocks there too; a row set that tries the next row first | `BenchmarkLife/busy`: an entry's median; all allocations | 89 µs; 30 | 78 µs; 12 |

With the new tables and upkeep by the pack, applying makes 28 allocations a commit on three replicas, most of them in consensus and the tables.

## The oracle

Neither step changes a row, a result or the work that an entry counts, at any level. `-seeds.digests` prints, for each seeded history, a digest of all its results and one of its rows.
After the first step, the machine agreed with that of bba98c86 on all of 100,000 histories, 25,000 of each kind, with 24 million entries.
Three of those failed alike in both builds, with "a small transaction has to wait" (seeds 19058 and 20328). The model was wrong: it expected a spill to doubt a copy's condition only in two of the four kinds.
The second step came after upkeep's rows had changed, so it was compared with the build just before it, on 192 histories.

## Wrong guesses, and what is left

- **Allocation was not most of the cost.** Nearly all allocations are gone, and applying still takes about 200 µs a commit at 14,000 a second, against a budget of 70. Its profile is flat, and is mostly waiting for memory:
  a decoder that takes 0.9 µs a commit in a loop takes 7 in a node. A node applies two commits to one of 50 namespaces, and then does something else.
  So what helps now is more commits to an entry ([132](132-a-beat-that-follows-the-load.md)).
- **Expiry's two scans of history** cost 25 µs a commit, and a read-ahead was designed for them. It was dropped unbuilt once the tables kept whole trees in memory, where a scan costs what a lookup does.
- `deadFile`, the Zarr checks and `OpenLeases` were on the list of scans. A small commit reaches none of them in the state machine: they were reads of snapshots, and the `Describe` before a copy.
- **Fewer rows.** Over half of what is left is in the tables. An entry writes nine rows whatever it holds (applied index, header, lease, outcomes, history, pack, contents, layout, member), and each overwritten file costs about ten
  reads and writes in its life. The dead file could lie in its row of history, which would save two of the ten. That was not built: listings and diffs of old versions walk the dead files by path, and the gain is about 3% of a commit's CPU.
- **One table of requests** was not built. Level 0's outcomes, keys and calls must stay readable and its rules exact, so for now it would be one mechanism more, and not four fewer.
