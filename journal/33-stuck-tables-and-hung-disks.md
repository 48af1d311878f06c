# 33. Tables that would not close, and disks that hang

## What was inside

In entry 30 something stayed inside Pebble for 15 s after a table was cut short, and we guessed that it waited for a flush. We went through every call that can block,
and everyone who holds a view or a batch. We found no leak. We found these, and each has a test that ended with the tables abandoned, and this stack in their log:

| who | where it was | why |
| --- | --- | --- |
| an entry that reads many rows | our own pause in Pebble's `reportCorruption` | each read of a damaged table takes 100 ms, and a batch that had failed went on reading |
| an import, or an excise | `ingest`, waiting for a memtable's flush | failed tables refuse the flush, and so does a full disk |
| a commit, with all memtables full | `maybeInduceWriteStall` | the same |
| a flush, with level 0 forty deep | `maybeInduceWriteStall` | only a compaction ends that, and failed tables refuse it |

The first is the likely cause, and nobody had guessed it. It needs only 150 reads in one entry. With three real nodes, a cut table and a commit of 400 deletions, the code from before
the fence ended the node on the folder's lock in three runs of three. It is not proof: we have no stack of the run in entry 30. An import is ruled out, since the node would have hung in
closing its links, before it came to the tables. The two stalls are not.

A reader now reads nothing after its first failure. Only a flush can wake the others, so failed tables let theirs seem to succeed: the table goes to memory and the manifest's record
nowhere, and every call still reports the failure. Level 0 is bounded by holding the flush back ourselves, which a failure ends. On paper we also considered running each call in a goroutine
that its caller can leave. That frees the caller, but neither the memory nor the lock. In the test of three nodes, the node now serves again 0.1 s after it meets the damage.

The fence stays, for what we have not thought of. When it is reached, the log gets the number of open views and batches, and the stacks of those who are inside.

## Disks that hang

We held up every call under a folder of one node in four. A leader handed over, as entry 12 has it, and writes went round the store. But after 30 s no replica had been replaced and no
shard rebuilt, and nothing would have done it. A leader whose reads alone hang has no trouble that it measures.

Pebble's checks of a disk's health leave out reads, and go by the clock, so a process that was paused in a sync would wake to find its disk dead. We only read about them. Instead the node notes the tick
in which each call began, which costs 67 to 69 ns a call on one goroutine. A ticker drops the ticks that a paused process misses. Sixty ticks for one call make the disk hung: the slowest sync that we have suspected on a starved machine
took 11 s. The verdict then takes the paths that a failed disk already had, and so adds nothing to the argument for safety. With ticks of 50 ms, the tests that hang one disk, see it replaced and
let it return took 6.6 to 7.5 s each. No test pauses a process for longer than the bound.

A sync that succeeds late is as good as any, so a store simply goes on. Replicas that have stopped never run again, so the node opens its parts anew. At first it did so as after a crash, until a review showed a group waiting for a voter that was away; replicas that were settled now need no probation. That also brings back a
cluster whose disks all hung at once. A hang often ends in an error, though, and then the disk stays out of use.

Two things would have hidden the verdict. The loop that reports a dead store first asked the disk for its free space, and so hung too; it now makes do with the last figure. And a loop of Raft that hangs in a read cannot
tell its idle followers to elect another, so the verdict does.

## Left open

A group whose leader's reads hang may stall for the minute. A disk that takes just under a minute for every call is never given up. Each return of a hung store costs a check of its shards.
A node that is stopped while a snapshot waits for room on a full disk still waits for that room.
A replica that stops on a damaged table may be reported lost just before the tables are set aside. Its successor on the same node is then forgotten with the rest, as in entry 28, and the node is
passed over for ten times `--down-after`. That costs only time: the test of three nodes takes 16.5 s when it happens, and about 2 s when not.
