# Large commits in busy folders

**The problem.** A commit too large for one entry read the version at which it began, and any commit to what it had read was a conflict (entry 14). With
a job committing 30 times a second inside the folder, a copy, move, deletion or rollback of 20,000 files failed, and so did a request that listed 15,000
copies or deletions: all eight cases of the first test against a real cluster. None of them had a condition. The load generator called that wrong, while
the promise checker had an exception for it.

| design | verdict |
| --- | --- |
| Begin again after a conflict | Never ends in a busy folder. On paper. |
| Read the version at which it began, and publish anyway | Not linearizable: a move would delete a file that was overwritten meanwhile, and keep its old bytes. Tried before (entry 14). |
| Lock what it reads, once the request is complete, and then do all the work | The shortest code. But writers wait for as long as the commit takes, which grows with its size: a move of 500,000 files runs for tens of seconds here. On paper. |
| Have each small commit correct the intents itself | No waiting at all, but one file can be the source of thousands of copies, so a small commit's work would have no bound. On paper. |
| **Note the paths that others change, and plan those again** | Taken. |

The check already found every path that had changed under a commit, both before it began and while it ran. Those two places now note the path where they
used to give up. A small commit pays nothing unless a large one is being checked.

**Who waits.** Without a brake, a folder that changes faster than paths are planned again would keep the commit from ever finishing. The first brake held
up every writer to the source while any stale path was left over. Beside a rival that rewrote 1,000 of the files without pause, small writers then waited 2.1
to 2.3 s, which was the whole life of the large commit: the rival took each opening. Now others may add half as many paths as the last entry worked off, which a
small commit nearly always fits in.

| the large commit, beside three writers in its folder | the slowest of their commits |
| --- | --- |
| 20,000 files, each kind of change | 14 to 150 ms; up to 320 ms for a transaction's three requests together |
| the same copy, with the rival as well: first brake | 2.1 to 2.3 s |
| the same, final brake, three runs | 63 to 190 ms; up to 340 ms for a transaction |
| a rollback and a move of 500,000 files | 77 and 400 ms; 180 and 730 ms for a transaction |

These are single runs of four nodes on one crowded machine.

**An error must be true of some moment.** Intents are a mix of versions until the last stale path is done. With `cp -r a/ c/` and `cp -r b/ c/` in one
commit, a rival that moves `a/x` to `b/x` could make both seem to write `c/x`. So before a second write is called an error, the first is planned again.

**The tests.** The model judges a spill as one small commit at the head, and knows nothing of stale paths. Of ten bugs planted in the new code it caught
six within 5,000 seeds. Three that need real sizes (no brake; a half-done path that changes again; a condition on a file that joins late) got tests of their
own. The tenth, forgetting the stale paths when the check starts over, seems to do no harm, since the check finds them again.

## A wrong code, found later

In simulation seed 2232, at 4fa5795, a large commit's pieces expired while its group had no majority. The client was told `not_found`, which it would take for news of its paths. Nothing had been applied.
The log now records `unavailable` for that, and the model expects it. With that change alone the seed replays the same faults and passes.
