# 39. Mutants: proof that the checks can fail

Thousands of passing seeds say nothing until the same seeds fail on a wrong program. `make mutants` builds the simulation twelve times, each with one
deliberate bug ([the list](../lab/mutants/catalogue.go)), and tries seeds from 1 up until the clients' record shows it.

## What counts as a catch

A bug is a few replacements of text, laid over the source with `go build -overlay`. On paper we set aside build tags and switches, which would put wrong code
into the true source; and pinned seeds, since any change reshuffles them. A test fails when an edit no longer applies or compiles.

Each mutant names the breaches that fit it: a promise, and often words that the breach must contain. `durable` alone would not do, as a cluster that merely
hangs fails its read-back too. A crash, a stall or an inconclusive run is no catch, and the true code must pass the same seed.

## How often each is caught

| mutant | the bug | caught, of the seeds | first by | what had to be added |
| --- | --- | --- | --- | --- |
| `expiry-ignores-snapshots` | dead files are kept only for transactions that write | 40 of 40 | `held` | |
| `forget-an-outcome` | after 20 s, with no floor raised | 28 of 40 | `refused-is-final` | |
| `erase-on-no-answer` | a replica's silence is its word to erase; the trash and the second word stay | 17 of 40 | `true-errors`: a read says `damaged` | |
| `read-without-read-index` | a leader asks nobody | 13 of 40 | `needs-majority` | |
| `publish-one-shard-short` | a last store that lags or fails is not waited for | 10 of 40 | `protected` | |
| `log-acks-before-sync` | entries wait for the late sync, 200 ms on | 8 of 40 | `durable` | |
| `swap-without-comparing` | neither the block's pack nor its strength is compared | 4 of 40 | `never-weaker` | a job, a check, a stripe of 2+3 |
| `receipt-before-sync` | small shards are synced just after the receipt | 9 of 100 | `heals`: packs are lost | `power-on-slow-disks` |
| `skip-the-incarnation-check` | the gate takes a receipt of a replaced disk | 6 of 100 | `heals`: the audit finds a lost shard with no repair queued | `commit-after-repair` |
| `skip-the-lease-check` | the gate takes a pack whose lease has ended | 4 of 100 | `true-errors` | |
| `vote-from-an-old-disk` | no probation; the watchers' counter stays | 4 of 100 | `durable` | |
| `name-shards-by-hash` | a purge takes equal bytes that no row names yet | 2 of 100 | `true-errors` | `upload-during-erase` |

The rows of 40 seeds were measured at e837e4a, and those of 100 at fed2c7b. A mutant survives after 1,000 seeds, which at 2 in 100 is no matter of luck; but two
catches are a rough measure. A whole `make mutants` took 3 minutes on 8 cores at e837e4a, and its last catch was at seed 38.

## The blind spots

Six of the twelve survived the first ten seeds. Two of those were only rare. For the other four we added to the faults and the load, which all runs now draw.

- **A commit outlasts a store's sync**, as it needs a sync of the log. So a receipt that comes too early is harmless unless the stores are slower than the logs when
  the power goes. With slow writes and syncs, the new scene still caught nothing in about 55 seeds of the usual mix. Disks can now have slow syncs and quick writes.
- **Re-coding hid lost shards.** `commit-after-repair` too caught nothing in those seeds, although the stale receipt nearly always passed the gate. We guessed that repair was
  waiting for the gateway that was cut off, and filled that one's disk, to no effect. The scene's files were small, and so were re-coded or overwritten before any audit.
  With a whole block under a path of its own, 10 of 12 seeds that played only this scene caught it, where 5 had, and 3 with the full disk.
- **No simulation had a stripe that was stronger than its copies**, although the default, 6+3 against three copies, is just that. Clusters of six nodes or more now
  use 2+3 one time in four, with a job that asks for stripes while upkeep packs the copies.
- **Equal bytes seldom met their own erasure.** The window is a commit's length, so `upload-during-erase` holds the second upload's commit back.

Also, a run that did not heal was never read back: the time that was left for it went on one more wait. It then showed a `durable` breach whatever had been lost.

Two came with batches (journal 60). `batch-ignores-the-gate` lets a batch's packs in although the gate refused them, and was caught by 2 of the first 24 seeds (`true-errors`).
`batch-answers-the-neighbour` gives each member the next one's result, and showed in the first two (`applied-once`, `linearizable-by-search`).

## What the mutants are not

- In `swap-without-comparing`, dropping only the comparison of packs gives no wrong answer, as far as we can see on paper: the new pack is verified, passes the gate, and must be
  as strong. `model/erase.pml` shows only a leak for it. So the mutant drops the comparison of strength too. A graft's own comparison has no mutant.
- `name-shards-by-hash` imitates its design. The lease stays in the name, since collection goes by it, but the stores' purges treat a gateway's packs of equal bytes as one.
- The trash hides `skip-the-lease-check` and the hash while shards rest in it, and the watchers expose most old disks. None of these defences was removed.
- Simulated stripes are 2+2, 2+3 or 4+2, so "eight of nine" is one short of those, or of three copies. Large shards' syncs have no mutant.

## Runs of the true code that failed

- Seed 56 of 70, just after the new scenes: a store's index that cannot read a table spun, since Pebble repeats a failed compaction at once. A real bug, fixed in 797268f.
- Seed 84 of 100 at fed2c7b was inconclusive: its one lost disk came at 2 s, and no repair was seen. Such a run now gets another lost disk (1a66282), and all 100 pass.

Voting from an old disk can set replicas fighting without end: two seeds ran for minutes and wrote hundreds of megabytes of log. A mutant's seed is now given up after two minutes.
