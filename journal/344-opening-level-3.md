# 344. Opening level 3

120cca21 is released, so level 2 is fixed, and every new change to what an entry does goes by level 3. This build serves a cluster from level 2 on.
The state machines keep the rules of levels 0 and 1: a namespace is born at level 0, a sealed or empty one never rises, and an idle one's backup keeps its old entries.

## Level 2 is recorded

The method is that of [journal 320](320-opening-level-2.md). In a copy of 120cca21, `Seed`, `Apply` and `Answer` noted every log that the tests made.
Each was applied again from blank tables, and logs were picked greedily by what they reached for each byte. Each that was picked was replayed six times, and none differed.

Three things are new. The logs come from the tests of the host, the gateway, upkeep, the mirror and the admin too. Code counts as reached only once the log is at level 2.
And each pair of a command or query with its error's code counts, beside the blocks of code.

| recording | logs made | kept | entries | queries | blocks reached, kept / all | size |
| --- | --- | --- | --- | --- | --- | --- |
| namespace, level 1 | 4,026 | 165 | 19,232 | 2,154 | 3,933 / 3,936 | 499 KB |
| namespace, level 2 | 6,724 | 367 | 27,041 | 2,691 | 4,622 / 4,625 | 1,065 KB |
| root, level 1 | 148 | 31 | 4,864 | | 579 / 579 | 34 KB |
| root, level 2 | 404, and variants: 14,541 | 109 | 5,706 | | 610 / 610 | 43 KB |

They have all 27 commands and 25 queries of a namespace, and all 15 commands of the root. The namespace's replays in about 5 s.

## What the first tries missed

- The first recording had no `Review` and no `ListUploads`. The picker now asks for a review before each commit of a transaction, and for the uploads around each one's beginning and each abort.
- Reaching a statement is not enough. Five of the root's gates were each moved from level 2 to 3, and four of those moves went unnoticed, since no log set the field that the gate guards.
  So each log was also run with fields of its commands set at random, and each field that a command sets counts as reached. Four of the five are now caught.
  The fifth is in the deletion of an unfinished mirror, and is still not.

Only one of the namespace's gates was tried in that way, and it was caught. So a replay that passes is evidence, and no proof, that a change is gated.
