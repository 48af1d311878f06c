# 160. A cache that always asks

## The problem

With queries shared, a read of a cited file still cost two lookups and a call to a store, for bytes that the gateway had sent a moment before.

## The design

A gateway keeps whole files of up to 32 KiB, by namespace ID, ref and path. **Every read still asks its namespace**, by a query that left after it came, so no promise about removals or names changes.

- In a snapshot or a numbered version it asks only which version the ref names. All such reads share that one question. The version is compared, since a recovery may lose a snapshot and free its name.
- Elsewhere it sends the version that wrote its file. If that still stands, the replicas read one row, and say so.

A cache could hide damage from those who would report it, and from a test of durability. So it is used only from 500 reads a second, and only by a read that has company.
An entry is fetched again after a minute, and `ReadFiles`, which `verify` uses, never looks at it.

## Numbers

`cited.json` with 20,000 files, twelve nodes.

| | machine | offered | done | µs a read | p99 |
| --- | --- | --- | --- | --- | --- |
| shared queries | 16 cores | 40,000/s | 38,900/s | 261 | 251 ms |
| and the first cache, with no other change | 16 cores | 40,000/s | 39,900/s | 179 | 36 ms |
| neither, three runs | 32 cores | 120,000/s | 60,900 to 63,400/s | 298 to 313 | over 9 s |
| both, with a half hour's work on other layers, three runs | 32 cores | 120,000/s | 119,900/s | 119 to 122 | 304 to 834 ms |

At 120,000 a second the machine is near its limit, as the p99 shows: the servers take 14.5 cores, and the generator shares the rest. So 200,000 was not tried.
In the second row's profile over half of a read is the client's connection, its system calls and the scheduler.

## Two kinds of entry for a fresh read

The first cache, in "Keep the small files that a busy gateway reads", kept a fresh read's block by its hash. That needs no new field and serves copies too, but each hit still had both replicas read the block's and the packs' rows,
and the gateway decode a place. "Ask only whether a cached file is still the one at its path" replaced it.
The profile puts the gain at about 24 µs a hit. The two were not run side by side.
