# 456. Appends, labels, reviews and limited access keys in the simulation

**Problem.** Those four had landed with tests of their own, but no simulated or real fault had ever met them ([364](364-checking-the-new-features.md)). [The promises](../lab/check/promises.md#the-load) say what the jobs now do.

## How each fits the model

| request | choice | what was weighed |
| --- | --- | --- |
| append | A longer `Content` of one seed begins with the shorter one's bytes. So an append is a put whose content also has the sizes of the blocks that it keeps, and any file can be appended to after any copy, move or restore. | A log file of the job's own would have needed no change of `Content`, but nobody would have raced it. |
| labels | They follow from the write's ID, and are compared wherever its message was. | |
| review | A write after the review races with the merge. At most one may succeed, and one in doubt is in no model, so a merge that took it fails the read-back. | |
| limited access key | A tenant works in one of the contested folders, and signs in the ledger by a second right. | A folder of its own would have had no conflict that could name another's path. |

Appends and searches by label take the place of three in twenty of a plain job's steps, which were reads.

Access keys need a token, and so TLS between the nodes. Go's TLS takes its randomness from the kernel whatever `rand.Reader` is, and a node's certificate names its machine's addresses. The simulation's overlay now replaces both. That was not enough for a build that collects garbage more often, since TLS caches certificates and keys by weak pointers, so it takes those caches out too. Their clients use plain HTTP.

## What was found

No loss and no wrong answer. Sixty seeds from 75500003 on made 2,546 appends, found 3,018 commits by a label, merged 67 reviewed branches and refused 37 for a later write, and served a tenant 730 times and denied it 375.

Two kinds of breach were the checker's own. A review also lists the branch's signature. And where history is thinned, a folder's log has each version that follows a gap, whatever it changed, as the API says. Two of those sixty seeds failed for that.

Ten seeds from 75500101 on, run side by side once on an overloaded machine, cost 10.2 s of CPU each before, and 10.8 s after. One run on six real processes passed. Three new mutants, for the review, the filter and the tenant's log, are caught within three seeds.

**Not covered.** Access keys for snapshots and patterns, their expiry and revocation, a tenant's transactions, Python's rule for joining blocks and its fall back to the whole file, labels in mirrors, and the seeds that lose majorities.
