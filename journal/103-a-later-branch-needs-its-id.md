# 103. A later branch of a name needs its ID; a snapshot can be made twice

Both are about a job that is run again, as a new request.

## Branches

**The problem.** Alice's job merged `fix` and died. Bob made a new `fix`. Alice's job ran again, and published Bob's unfinished branch; with `branch rm` it destroyed it.
[The earlier fix](bug-new-branch-name-used-again.md) gave branches IDs, but a request without one is byte for byte what Bob would send.

| option | result |
| --- | --- |
| Let the name rest, as a namespace's does | A nightly job could not make its branch. |
| Always ask for the ID | Every script breaks, though most never use a name twice. |
| **Ask for the ID for a day after an earlier branch has ended** | Chosen. Only a script that uses one name twice in a day must change. |

A branch's fate has the logged time at which that day ends (`Fate.rests_until_ms`, against a repeated request). When the name is given again, the fate is also kept as the name's previous one, so the check is one read, and only for a bare name.
The refusal holds after the later branch has ended too, or Alice would be told Bob's version. It is `invalid`, since both libraries take `conflict` from a removal for "merged already".
Nobody knows when a branch ended under format 4.10, so its day begins when its name is given again. A branch that took a used name under 4.10 is not guarded.

**The libraries.** At first only a branch's own handle sent its ID. An existing test then failed that merely made a branch and deleted it by name, twice, as a nightly loop would. So a client now remembers the branches that it has made.
It does not send that ID at once: if another process had ended the branch and made it anew, a merge by name would get the old version and publish nothing. It sends it after a refusal, and only if the open branch is its own.
Jobs that share one client object and one name count as one job, and should keep their handles.

**A key alone.** It seemed that with this rule a bare keyed merge must be a repeat, and could be given its version. But somebody who uses the key again for new data sends the same request, and would get exit 0 with nothing published.
That was the earlier fix's own bug, and half of it was still there: once the later branch had ended, the key got its old version. Now it is refused in every state of the later branch, and at any time, with the key's version in the message.
That changes P124 for this case: the blind repeat of a merge whose branch's name has gone to another prints its version in a refusal. With the ID it succeeds.

## Snapshots

A double click on Pin, or a job that ran again, got `conflict` for its own snapshot. Now the same name for the same version is a replay. The ref is resolved anew, so a repeat that says "the newest" after another commit is still a conflict, and so is a removed name.
To accept any repeat without a ref would tell a job that its new data was cited when it was not.

**Tests.** `branch_names_test.go` and `snapshots_test.go` in `internal/metadata/namespace`; the seeded model; `lab/check` and `lab/promise-check` know both rules.
