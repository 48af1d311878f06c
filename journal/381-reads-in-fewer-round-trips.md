# 381. Reads in fewer round trips

## The problem

A snapshot never changes, yet it was read as slowly as the newest version: 30 ms on separate machines, of which 22 were the query. A copy paid for such a query and then for its stores, 20 ms in all, before its commit began ([359](359-where-the-time-goes.md)).

## Snapshots and numbered versions

The gateway asks the last known leader and one follower, or a majority of five, from their own rows. Each vouches that its log has no removal which it has yet to apply. Both must name the same voters and find the same files.
The replicas' side of this served only behind a cut before, so a mixed cluster has it too. `model/vouch.pml` has the argument, and takes away each of its five rules.

| case | what happens |
| --- | --- |
| the version or snapshot is absent, removed or expired | The leader is asked. Two replicas that lag would agree on an absence, and Zarr would read zeros. |
| a file is absent from a version that both have | That is the answer. |
| a query that names a version for each file, or a listing | The leader is asked. A file's error may there be an absent version, and replicas may end a page at different places. |
| a branch | The leader is asked, and the name is remembered for a minute so that the next read loses no trip. |
| a date, `~N` from the newest, a transaction | Not tried. |
| a snapshot that is not backed up yet | Each replica holds its answer, as the leader would. |
| a replica that is late, in recovery, or in dispute | The leader is asked. One that was late or would not vouch is left alone for a second. |
| a gateway whose beat has doubled | The read leaves with the batch, for the leader's round, which costs no message of its own. |

Asking all three voters would hide a slow follower, for a third more work on every read. Any two voters would be safe too. The leader is always one, since a version that a client has seen expire should not read again.

## Fresh reads and copies

| option | |
| --- | --- |
| The gateway remembers where a file lay, and has the stores read that while it asks | Not built. In `publish.json` the gateways' cache of small files served 11% of reads, and a copy's sources are spread evenly over a million paths. So it would seldom have a place, and the hottest files are those that change. It would still save a trip for ranges of one large file in a snapshot. |
| A copy goes by an unconfirmed answer alone, since the log checks that its source has not changed | Not built. The log checks the file, and not its place. A stale replica could name a pack that upkeep has replaced. |
| **The gateway also asks the leader for its unconfirmed word, and has the stores read on that** | Chosen. It needs no memory, and is wrong only if the file changes within one round trip. |

Such a *glimpse* costs a second look-up and two messages. So reads have one only while they have no beat, and copies while the commits' beat is under the usual one.
Its bytes count only if the confirmed answer names the very same place. A shard that it has missed is reported only then, and a failure is never an answer: the usual read follows. For a copy, the stores speak after the commit was asked for, as rule 3 wants.

**The simulation does not guard that comparison of places.** A mutant without it survived some 80 seeds, since a write must land between the two answers. It was taken out of the catalogue, and
`TestBytesThatWereReadAheadServeOnlyTheirOwnPlaceAndRange` has the case. A mutant that believes a lagging replica's absence is caught by the first seed.

## What it gained

With the other changes of [380](380-a-beat-only-while-something-is-short.md), on one machine's disk at load 1.2 and with no added distance. Each cell has the p50 and the p99 in ms.

| | 120cca21 | after |
| --- | --- | --- |
| a snapshot | 18; 33, 18; 34, 17; 32 | 2; 5, 2; 7, 2; 6 |
| a fresh read | 18; 33, 18; 34, 18; 32 | 6; 18, 7; 23, 5; 14 |
| a copy | 28; 54, 29; 60, 27; 50 | 19; 37, 23; 52, 18; 34 |

The two kinds of read had been alike, so the gap between the first two rows is what vouching gained by itself. The glimpse was not timed by itself. After its answer, a read waited 0.3 to 0.4 ms for its bytes.
