# 102. A freed name rests, and its versions go on

**The problem.** Four known issues had one cause: a name could pass to a new namespace at once, and the new one counted from 1.

- An S3 request gives only a bucket's name. `DELETE /tiles/a` was sent, the bucket was deleted and made again, and a copy of the request deleted the new owner's object, with 204.
- A late `CreateBucket` brought a deleted bucket back.
- A forked job of the SDKs for C++ or Rust could never delete a bucket whose name a sibling had deleted, since the root remembered the call's ID for 262,144 entries.
- `tiles@v1` gave the next owner's bytes. So the last replica of a cluster had to refuse it, unless the root vouched for the name.

[The earlier fixes](bug-new-s3-late-attempts.md) told a successor of its predecessor's retried calls. That could not be complete: it held 512 calls, and knew nothing of first attempts or of clients that send no ID.

## Options

| option | result |
| --- | --- |
| Tell a successor of every call of the last hour | At 9,400 commits a second that is 34 million calls. It still misses clients without IDs. |
| Never give a name twice | It closes everything, and no typing mistake could ever be undone. |
| Rest by the time of day | No new entries. But one gateway whose clock is two hours ahead would end the rest, and clocks jump. |
| Each gateway times the rest from when it saw the tombstone | No new state. But a gateway that has just restarted would refuse a name that was freed a year ago. |
| One entry that says "all up to this epoch have rested" | A cluster that is never up for two hours on end, such as a laptop's, would never end a rest. |
| **A clock of ticks in the root** | Chosen. |

None of the others was built. They fail on a case, not on a number.

## The rule

A deletion writes a row under the name: the tick at which the rest ends, and the next owner's first version. Every replica of the root proposes the next tick once it has seen the last for an eighth of the rest.
A rest is nine ticks, since the first may have all but passed: 2 h to 2 h 15 min. The clock stands still while nothing waits, so an idle cluster logs nothing, and a busy one 4 ticks an hour.
A restart loses at most one tick, and so does a timer that fires early gain at most one.

`--reuse` takes the name sooner. The new record then has the tick, and the gateway finds no such namespace for an S3 write. It compares the tick **at which the request arrived**, not the present one.
The first draft checked at the door and looked the namespace up later, and a gateway that was paused between the two would have passed.

A successor begins with `Head = Oldest = Origin`, one above its predecessor's last version. The first idea was to begin *at* that version, and it is wrong: `tiles@v42` would then be the empty tree, where it had been files.
To keep the head at 0 and jump at the first commit would have put a gap into `log`, `~N` and expiry. With an origin the history is the old one shifted, and eight comparisons with 0 or 1 became comparisons with the origin.
The seeded model runs with origins of 2, 3 and 40. It found nothing in the machine.

**New replicated state**, all for a message that is late or repeated: `RestClock` and the tick, `FreedName`, `Namespace.origin` and `rests_until`, `Header.origin`, `BoundCall.until`, `Begin.turn`.
**It replaces** the lists of retried calls (a row for each retry, 6 KiB in a seal, 96 KiB of the map, and a search in each publish), the binding of `CreateBucket`, the guess at a fork's second attempt,
the mark that gave a successor longer version IDs, and the question to the root in a numbered read. What applies entries of level 0 stays, in `level_zero.go`.

## What could not go

**The binding of `DeleteBucket`.** A call that found no bucket frees no name, so its late attempt could delete the name's first owner, if that is still empty. The binding stays, but ends with the rest, which is what lets forks go on.

**A late `CreateMultipartUpload`** has nothing to do with names. It now fences its own earlier attempts. One whose reply was lost still leaves an empty upload until that expires, as at S3.

## The trade: `ns rm` waits for every replica

With numbers that never repeat, a lone replica cannot give another's bytes. But one that is cut off could still serve a namespace whose deletion had been acknowledged, and the question to the root had prevented that too.
Either the promise had to allow it, or the deletion had to wait, as it already did for a namespace that had had a snapshot. It waits: a fault may cost time, but not an answer.
So while a replica cannot be told, `ns rm` deletes the namespace and frees its name, but says `unknown`, and `DeleteBucket` says 500. This also ends the case in which such a replica served a reader who gave the ID.

## Names of format 4.10

Its tombstones have no last version, only the index of the seal. That is no bound by itself, since one entry holds a batch of commits. But an entry's work is bounded at 16,000 rows, so the next owner begins at 100,000 times the index.
The entry that raises the root's level writes those rows once, for the archive too. Such names do not rest: to start a rest at the upgrade would refuse names that were freed a year before.
So a retry that spans both the upgrade and the reuse of its bucket's name is not kept out. A successor that 4.10 made keeps its numbers and its bound version IDs.

**Tests.** `rest_test.go` in `internal/metadata/cluster`; `TestRandomHistoriesGoOnFromAPredecessorsVersions` and `TestRefsReachBackToTheOriginAndNoFurther`; `test/s3/late_test.go`;
`TestTheLastReplicaOfAClusterServesItsNumberedVersions`; and with the real earlier builds, `test/upgrade/names_test.go`.
