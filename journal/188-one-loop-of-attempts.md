# 188. One loop of attempts, and copies that end

## The problem

A publish had three loops around its proposal: one for batches, one for the gate's refusals, and one inside the batcher for a copy in a hurry. Each had its own way to decide what came next.

Near saturation copies collapsed before all else: a median of 5 to 13 s where small publishes had 1 to 4.5, and only 360 to 440 of 675 a second were done. A copy is refused if its source is overwritten between its question and its entry.
The slower the cluster, the likelier that is, and each of the three further tries was as likely to fail as the first. Then it took a turn among the large commits.

And a long upload, which asks its stores again before it commits, waited 3 s for one that had fallen silent.

## What was done

**One loop.** `send` makes an `attempt`, and `remedy` says what follows: store the bytes in a pack of its own, verify the sources again, or write a refused pack again. A small publish's first attempt shares an entry, and every other has one to itself.
That one is sent as a bare command, and not through the batcher: a leader may refuse a batch for its queue, which would be wrong after gigabytes have been stored, and a client can call off only what is its own.

**Copies come first in their entry.** They used to come last, and so were overtaken by every put of their own beat.

**A copy that is overtaken twice has the writers of its sources wait**, by the barrier that branches already use. Its third try then succeeds. If its gateway dies meanwhile, those writers wait 3 s.

These two were not timed apart. In the next run at the same load, with other gains beside them, 657 copies a second were done, at a median of 0.5 s, while the cores were still saturated.
Below saturation a second's p99 was 44 to 81 ms for copies, and 35 to 57 for small publishes. A copy still has one round more than a publish: its query.

**A late store is gone round.** Once every pack can be read, the other stores get 100 ms, four times what the first took, and the time to read and write their packs again at 64 MiB/s. So a pause never costs much more than twice the better choice.
[131](131-one-question-for-a-copy.md) had set this aside, since one pause could cost gigabytes; the last term is the answer to that. After one rewrite a publish is as patient as before, or it could fail among many slow stores.

**A publish encodes its own command**, while that is in the processor's cache. The batcher took 0.76 s of 8 for it, with the whole batch waiting. It now takes 0.36, and the publishes 0.43 for an eighth more commits: no CPU is saved, but half of the wait.

**A small publish's memory is used again.** It was 4 KB a commit, and 8% of all that the servers allocated.

## Set aside

| option | why not |
| --- | --- |
| A copy leaves at once, without the beat | An entry and a round of Raft for each: an eighth more entries. |
| A copy may take a younger file whose pack its own gateway has written since the copy arrived | Sound, but by arithmetic it covers only a quarter of the window. |
| The copy's query from any replica's rows, since the log refuses a younger file | The log would not notice that a block has moved since. The stores could then vouch for a copy of the bytes that is about to be erased. |
