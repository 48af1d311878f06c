# Bug. A mirror of an earlier release can give a snapshot's name again

**Found by** the author of [entry 280](280-testing-mirrors.md).

**How it showed.** `--removed-snapshots` left a name out, and the mirror gave it to another tree.

**Cause.** Such a release does not list removed snapshots.

**Still open.** It takes a source from before de1d3e55, and an operator whose list is short.

**A real attempt, which failed.** A page of the source's list covers 1,000 rows, removed or not, and names the next. So the command made and removed 1,001 snapshots whose names sort last.
A page's `next` then counts the rows from any text on, and halving spells out each name. It is the commit "Try to find an earlier release's removed snapshots by padding its list". It ran against one node of each old build:

| case | result |
| --- | --- |
| c3c69dd and f68191e, with the admin's key and no list | `retracted` was found, and the mirror refused that name. The command took 0.5 s and 1.1 s. |
| f68191e, with a key that may only read | `denied`. Such a source could not be mirrored at all, against R62. |
| f68191e, a namespace that had never had a snapshot | The source has 1,001 more rows for good. Once it was deleted there, its name was retired for ever. |
| f68191e, the repeat that the manual asks for | It took 98 s, and failed on the first run's padding. That could be mended; the two above cannot. |

So it harms every source, beyond undoing, for the sake of a list that is short. It was taken back.

**No reader can do it.** In both builds the table of snapshots is read by a name that the request gives, or by that list, which passes over removed rows.
So under 1,000 rows, a source that has removed one and a source that never had it answer alike, but for a request that names it. There are too many names to try, and the clusters need not reach each other afterwards (R62).
A mirror that is never wrong must then refuse every name that it has not asked about. These designs do that or less, and were not built:

| design | why not |
| --- | --- |
| Ask the source about each new name | The source of an upgrade is given up. From then on no snapshot could be made. |
| Need consent for each new name | It asks again for the word that `--removed-snapshots` has had, of someone who knows no more. |
| Take only names that hold their version's number, which no source has reached | No such namespace could ever have a `paper-2028`. |

`TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell` expects it.

## Closed, after 120cca21

`mirror create` [refuses a source below level 2](bug-keyed-write-applies-again-in-a-mirror.md#closed-after-120cca21), and every other lists its removed snapshots. So `--removed-snapshots` is deleted.
An older source goes through 120cca21, whose command keeps that flag and its limit. `TestNoMirrorIsMadeFromOrIntoAClusterBelowLevelTwo` has format 1.
