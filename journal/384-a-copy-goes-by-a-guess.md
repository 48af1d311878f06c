# 384. A small copy goes by a guess, which the log compares

This takes up an option that [241](241-the-tail-of-copies.md) and [381](381-reads-in-fewer-round-trips.md) set aside.

## The problem

On separate machines copies were the worst group, with a p50 of 41 to 53 ms ([365](365-whose-tail-is-it.md)). Their verification took a mean of 17.6 ms: a fresh query, which is a round of the leader, the voters
and the notaries, and then the stores. The glimpse of 381 overlapped the two, but cost a second query, and so was off whenever the gateway had its usual beat.

## The options

| option | |
| --- | --- |
| Always glimpse | It hides the stores' trip, which is the shorter part, and adds messages. |
| Two replicas vouch, as for a snapshot | One round trip, but it waits for two machines, and both could lack an upload of equal bytes that has taken the block over. |
| Propose while the stores read | It would acknowledge, or at least publish, before they had answered. |
| **One replica's word, and the entry says what was read** | Chosen. |

The objection to the last had been that the log checks a copy's file and not its place, and that one replica alone would name the packs. Both end if the log checks the place.
The entry carries a sum of the packs, shards and ranges that the stores have read. Each replica works out the same sum for the sources as it applies the entry, and answers `source_changed` if it differs.
The copy then takes the way of any whose source has changed. `model/guess.pml` has the argument. It is stronger than the fresh query was, which let a block move unread between the query and the entry.

Since any word will do, a busy gateway asks a follower too if the leader has not answered in 15 ms. After 200 ms it gives up. Nothing is concluded or reported from a guess: if the stores do not confirm it, the fresh query follows as before.

| it meets | how |
| --- | --- |
| a repeated request, an idempotency key | Their answers come before the comparison. |
| expiry, re-coding, repair | A block that has moved, or a shard that was replaced or marked, changes the sum. That costs one more attempt. |
| branches, transactions, copies from a ref or of a folder, a commit that also uploads | They do not guess. |
| a source of over 256 KiB, or in a degraded pack | The short question is not put, so the guess has cost one round trip for nothing. |
| quotas, limited access keys, mirrors, backup, a full disk, a name that is used again | Nothing changes. The entry is an ordinary commit. |
| a mixed cluster | Gateways guess only from level 3, since an older replica would ignore the sum. |

## What it gained

Three meta nodes, four gateways and twelve stores on 32 quiet cores, 3 ms apart, with `publish.json` at 5,270 commits a second for 20 s. Each process was stopped for 5 to 20 ms at a time, for 3% of the time, and one store for 40%.
Three runs of each build, in turn. The new side also had the hedges of [385](385-going-round-machines-that-stall.md), which moved no stage's mean. No answer was wrong.

| ms | before | after |
| --- | --- | --- |
| a copy's verification, mean | 15.5, 15.2, 15.2 | 9.1, 8.9, 9.0 |
| a copy: p50; p99 | 40; 79, 38; 72, 38; 76 | 32; 62, 31; 62, 33; 64 |
| a small publish: p50; p99 | 28; 57, 27; 52, 27; 52 | 27; 50, 26; 51, 27; 54 |

The CPU and the messages of a commit stayed within their noise. A copy still takes one round trip more than a publish, and its p99 is still over 50 ms there.
