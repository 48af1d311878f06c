# 115. Upgrades are tested on the real releases

**The problem.** P109 said that an upgrade keeps everything, and its row said "No test runs the older build". Two upgrades had been tried by hand, once each.
Now several rules of the state machine change at once, and an entry that f68191e logged and had not flushed is applied by the new build. If that goes by the new rule,
an acknowledged commit becomes a conflict on one replica and not on another.

## Where the old data comes from

| option | for | against |
| --- | --- | --- |
| Folders of a cluster, committed as test data | no build | Megabytes of binary files that nobody can read or renew. A node's record has its address, and a test's ports are drawn. One crash, always the same. |
| Entries forged in unit tests | fast, exact | They show what we believe the old build wrote. They stay, beside the recorded logs of journal 93. |
| **Build the releases from the repository's history** | the real thing, in any full clone | 52 s for three builds on a busy machine, once; it needs the history |

`scripts/need-old-builds.sh` keeps them in `.tools/old`. A first try with `-trimpath` compiled every dependency again (40 s for one release, against 12 s for each further one), so the script builds as the tests do.
In a shallow clone the tests fail, and say what to fetch. To skip would hide that nothing guards the promise.

## What is compared

The tests speak plain JSON, since this build's client sends fields that an old node refuses. Each question is put to the release, and its answer is kept as a **fact**:
every version's listing with its blocks, each file's bytes, logs, diffs, snapshots, citations by that release's own command line, branches, transactions, and what each access key may read.
Every later build must give every field again, and may add new ones. So a test states no expected value that somebody could get wrong twice.
Then the open work is finished: transactions, a branch, a multipart upload, and a repeat under an idempotency key. After one more crash all is asked again.

The crash test leaves the three replicas in the three states that matter. One stops cleanly, and has the old rules' rows in its tables. One is killed with the entries only in its log.
One was dead before, and gets them by Raft. The entries are those whose rules change. Digests must then agree, and the audit be clean.

To see the test fail, we built with level 1 defined as 0, so that old entries apply by the new rules. Every commit of the load then had a version 4 lower than the one that it was acknowledged with.

## Wrong guesses

- We waited for two digest agreements for each replica, and they never came: an idle group is compared once after a start, and then sleeps. The test now logs an entry in each group first.
- `Settle` looked like a harmless entry for that, but its answer is a 503, which the test repeated for 90 s. A deletion of nothing does it.
- We took the first admin key of 2.10 to work later. It was ended on purpose, as security.md says, so the test takes each build's own.

Other tests there cut a large commit off, flip bits in old tables, and take clusters of one and two nodes across. Together they take about half a minute on four cores.
