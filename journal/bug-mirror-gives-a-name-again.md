# Bug. A mirror of an earlier release can give a snapshot's name again

**Found by** the author of [entry 280](280-testing-mirrors.md).

**How it showed.** `--removed-snapshots` left a name out, and the mirror gave it to another tree.

**Cause.** Such a release does not list removed snapshots.

**Still open.** It takes a source from before de1d3e55, and an operator whose list is short. With under 1,000 snapshots, a source that has removed one and a source that never had it answer a reader alike, but for a request that names it.
This entry once said that no fix is possible. That was too much. These designs exist, and none was built:

| design | why not |
| --- | --- |
| Ask the source about each new name | The clusters need not reach each other (R62), and the source of an upgrade is given up. From then on no snapshot could be made. |
| Need consent for each new name | It asks again for the word that `--removed-snapshots` has had, of someone who knows no more. The test would pass, and the name be given all the same. |
| Take only names that hold their version's number, which no source has reached | Sound, but no such namespace could ever have a `paper-2028`. |
| Add 1,000 snapshots at the source. A page's `next` then counts the rows from any name on, and halving finds each removed one. | Sound, and needs no list. But the command would write to its source, as its admin, against R62, and a killed run would leave those there. |

`TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell` expects it.
