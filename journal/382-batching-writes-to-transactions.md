# 382. Writes to transactions share batches

## The problem

Python, Zarr and importers publish by writing to a transaction, and each such write had a pack, three messages to stores and an entry of its own, however busy the gateway was.

## The design

A small write that only puts and deletes files now takes a commit's way, and a lone one is a batch of one. The log could always apply it there. But a transaction's staged bytes were counted by the write's own packs, and a batched write has none, so it would have gone beyond the cap.
From level 3 the log counts the write's distinct blocks that lie in its batch's packs. To give each write a pack of its own inside the batch would have needed no level, and would have saved no shards.

| it meets | how |
| --- | --- |
| a repeated request | The write has its own ID and outcome, as a commit of a batch has. |
| a transaction that has ended, is busy, or expires | That write fails, or goes on by itself. Its blocks lose their rows when the entry ends. |
| branches | Likewise. The batch's evidence covers the write, as rule 3 wants. |
| a copy, a rollback, a completed upload in parts | Not batched, since they rest on what the transaction held when the stores were asked. |
| quotas and the cap | A write that needed a lease of its own is not batched. |
| a full disk | As for commits: a deletion goes on alone if its batch is refused. |
| limited access keys, mirrors, backup, a name that is used again | Nothing changes. The door decides before the batch, and the entry is an ordinary one. |
| a mixed cluster | Gateways batch such writes only from level 3. A leader whose map is a moment behind would apply one without counting it. |

## What it did not gain

A Zarr store of 1,024 chunks took 3.3 to 4.0 s into a transaction before, and 3.1 to 3.3 s after, in six runs of each. **The guess that it waited for the cluster was wrong.** The Python process used 3.3 s of CPU in those 3.1 s.
Into memory Zarr itself needs a fifth of that. The rest is spread thinly over one request for each chunk: parsing the reply's headers takes a sixth, and starting the thread that renews the transaction a twelfth.

To halve it, the client must send the chunks that Zarr's threads write at one time in one request. That was not built. A repeated job is refused the writes that its first run was, by their digests, and those must then not depend on which chunks happened to meet.
A write to a branch that does not name the branch's ID also still spends an entry to learn it.
