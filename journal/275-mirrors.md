# 275. Mirrors: bringing a namespace from another cluster

## The problem

What c3c69dd stored could reach no later build with its history, and the only copy off a site was an export of one snapshot. Both need the same thing:
versions that arrive under their own numbers and times, with their blocks cut as they were, since a citation's digest depends on the cuts.

## Who drives it

| option | for | against |
| --- | --- | --- |
| The mirror's cluster pulls | It survives the operator's terminal. | The cluster would keep another cluster's secret, dial addresses that a client names, and need a duty with a leader. The server would import the client. |
| Send Raft entries or backups | Exact, and cheap. | They name the source's shards, and format 1 has other entries. |
| **The command is a client of both** | It works through any build's public API, and keeps no state. | Bytes pass through one machine. |

How far it has come is in the mirror's log: its head, and for a large version the transaction and the next path. A version applies only to the one before it, and a part only after the part before it.
So a kill, a lost answer and a second run are one case: read where the mirror is, and go on.

## A version that does not fit in an entry

Writing its rows ahead of the head would hide them for free, since a reader ignores later births. But a read of the head never looks at dead files, and the audit calls a birth beyond the head a fault.
So it is staged in an ordinary transaction, and gets the check, the stores' word and the fold that any large commit has. Small versions call the ordinary commit, a thousand to an entry, with the source's time.

Blocks come by the held uploads that resumable transfers already had. Each is sent as a file of its own, which is at most a block long and so is never cut. No new path brings bytes in.

## Expired versions

A source may have only a snapshot at 5 and versions from 900 on. A *skip* brings 900 with all that changed since 5. The first idea was to write its files with their own births, and list the changes under 900.
That breaks an invariant: expiry writes a path's trace under the version that lists its creation, and that must not be after the file's birth. So each change is listed under the version that made it, as if that had been imported too,
and `oldest` rises to 900 at once. Expiry then does what it did at the source. It only has to wait for the fold.

No cursor holds the source's expiry back. The command holds the head that it found, so it ends however fast the rest expires. If the mirror's own head has expired there, it subtracts its listing from the source's.

Retention, the quota and the cap on staged bytes are set only at the end. Retention could let a version go before its snapshot came, and a source can be over its own quota.

## Numbers after the end

| option | why not |
| --- | --- |
| The next era | The source's next recovery takes the same one. It is only read, and cannot be told. |
| Odd eras at one site, even at the other | Every recovery would have to know its site's parity, and a mirror of a mirror has none left. |
| 32 eras ahead | Only unlikely to meet, and 28 moves use all eras up. |
| **The second half of the next era, and of each later one** | Chosen. A source begins every era at its start, and would need 5 × 10¹² commits within one. |

Two mirrors of one source do not know of each other. Their IDs pick among 40,000 places, 10⁸ apart, so for them, and for a mirror's mirror whose source is later recovered, it is a matter of chance.
The root notes the era before the log takes it, so that a recovery goes on above it.

A recovery makes an empty version after its gap. The end of a mirror does not, so that its head and log equal the source's, and `--keep-versions` loses nothing. The next commit steps over the gap.
That cost a fix elsewhere: `diff` and `revert` took the version before N to be N − 1, which had been harmless while the version after a gap changed nothing.

An unfinished mirror that is recovered makes no version either. One that is removed leaves its name to another mirror of the same source, since its numbers and snapshots would mean the same.

## Builds without a feed

A diff leaves out a file that was written again with the same bytes, so a mirror made of diffs would have other versions and times for such files. The log's count of changes shows when that has happened.
One listing for each thousand versions, and the logs of the paths that changed later among them, find the rest.

Format 1 let a snapshot be named `2027-06-01`, which is now a date. Renaming it would have let the cited address mean another version without a word. So it keeps its name, and a date's look-up tries the snapshots first.

## What it costs

A commit pays one test of a nil pointer, and a loop over the gaps, of which there are usually none.

Two clusters of four nodes in memory, on 16 cores that other work kept at a load of 110 to 175. So go by the CPU seconds. Files have 100 bytes unless said.

| source | seconds | CPU: command, source, mirror |
| --- | --- | --- |
| 10 versions of 3 files of 1 kB | 0.15 | 0.05, 0.04, 0.13 |
| 100,000 versions of one file | 6.4 | 1.7, 4.3, 9.3 |
| a million of them, which took 49 s to commit | 44 | 17, 44, 84 |
| 50,000 versions of the same path | 2.9 | 0.9, 2.5, 3.9 |
| one version of 100,000 files | 4.7 | 1.7, 2.6, 7.4 |
| 50 versions of 1,500 files | 7.2 | 1.5, 2.3, 8.8 |
| 4 files of 128 MiB | 3.4 | 1.2, 1.2, 5.3 |
| c3c69dd: 20,000 versions of one file | 11.9 | 6.8, 21, 3.4 |
| c3c69dd: one version of 20,000 files | 11.8 | 4.7, 17, 3.4 |

The feed, with one `ReadFiles` for the files of many versions, takes the source from 1,050 µs a version to 44. An old build needs a `Diff`, a `Stat` and a GET for each.

**The worst gap was the check of snapshots.** Each was listed in full on both sides, which costs files × snapshots. Now one is listed, and each later one is compared by its diff from the last and a look-up of those paths.

| 60 snapshots of 100,000 files | before | after |
| --- | --- | --- |
| all versions retained | 31 s, 102 CPU | 7.0 s, 17 CPU |
| the rest expired | 41 s, 94 CPU | 6.6 s, 16 CPU |

A last run had five nodes on each side, 93,000 versions under retention, and a writer. Nodes of both were killed, 4 in all, and the command 6 times. All four citations were equal, every byte verified, and the audit was clean.

## What is left

- Following, promoting and `watch`. The feed's place of a version and a path serves them, and the rounds can run without the finish. They need a feed that waits, idempotency keys in it, and retention while a mirror lasts.
  Until there is a promotion, a mirror whose source is lost before the end can be read, but not written.
- The end waits for the mirror's backup. A repeat after a lost answer finds it finished, and does not wait.
- A mirror that is removed after the root has noted its era, and before its log has finished, leaves its name as a finished one does.
- Mirrors are not in the simulation's load.
