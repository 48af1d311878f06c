# 84. Conflicts that leave a transaction open, and branches

Three contested paths ended a transaction, and hours of uploads with it. Only the chosen options below were built.

## What lets the owner go on

| option | why not |
| --- | --- |
| Move the base to the head after a conflict | The transaction would read other files than it did, and a plain second commit would win on paths that nobody looked at. |
| Let any later write to a path win | A job that writes a path twice would silently beat a commit that it never heard of. |
| **Remember the paths that the conflict listed, and the head; a write to one of them is based on that head** | Chosen. At most 100 paths in the transaction's row, and no new table. |

A large commit used to stop at its first conflict. It is now checked to its end, or its hundredth, so that one round lists them all.

## Choosing a side

To drop the intents that lose would be simplest, but the commit can still fail afterwards: on `--if-head`, or on a pack that cannot be mended. That would throw work away again.
So the check only marks intents, and the transaction's reads and the commit's each pass over one kind of mark.

`sync` put a condition on every path, so `ours` would have failed after every `sync`. Into a transaction it now sends none, since the commit guards those paths anyway.

## Branches

A branch's ref is its name, and its row of fate stays for ever, which is what keeps snapshots off the name. Three things were not free:

- A gateway cannot tell a branch's name from a snapshot's, and asks any replica for a snapshot. A replica that finds a branch now has the query answered freshly.
- A transaction's ref is never used again, so its abort needed no request ID. People expect to use a branch's name again, and a late abort would then delete the new branch. It has an ID now.
- Spills were named `spill-…`, which is a fine name for a branch. They are `_spill-…`.

A branch may begin at a version that only a snapshot keeps. A file that came and went since then may be forgotten, and is then no conflict. Nothing is lost by that: neither side has the file.

## Checks

The namespace's model ran 12,000 seeds: 3,426 resolved a conflict by `ours`, 3,896 by `theirs`, 474 by writing again, and 2,540 merged a branch. It found one fault,
in giving a branch's files the time of their write: a commit at time 0 kept that time.

The lab's jobs now run branches too, and resolve conflicts. Their first scripted runs all failed, since the branches that jobs had abandoned were not deleted before the read-back, and
a branch never expires. With that mended, the run in which nodes fail under load merged 105 branches and resolved 106 conflicts, with no breach.
