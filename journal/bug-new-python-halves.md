# New bug. Six calls in Python did half of their work, or more than it

**Found by** an independent tester of the clients, in plain use.

| how it showed | cause | fix |
| --- | --- | --- |
| After `fs.start_transaction()`, a `with fs.transaction:` committed the outer one's first half. | Only a `with` block marked it as begun. | That block is refused as nested. |
| One open file, put at two paths, left the second empty. | Measuring it for the first left it at its end. | It is put back where it stood, and its paths share one lock. (At first they shared one start, and a tester of the fix showed that this ignored a `seek` between them.) A buffer that is filled anew for each is `Invalid`. A stream that goes on gives each path its own part, which a second tester found that the fix had broken. One that gives nothing more is `Invalid`: it was taken to mean the same bytes, and a third showed that it may mean an empty part. To two namespaces in one call it is refused. |
| `pinned("ns@v3~1")` held nothing, so its version expired inside the block. | It was taken for a name. | Any ref that counts back is resolved and held. |
| `delete_branch("ns@b/draft/")` deleted the whole branch, and `merge_branch` merged all of it. | The path was dropped. | `join`, which both use, refuses a path. |
| With `d/a` and `d/a/b`, a search of one level and `cp("d/*")` left out the file `d/a`. | The folder took its name. | The name means the file, as it does to `info`. |
| A forked child that left a `pinned` block ended its parent's hold. | Nothing asked which process it was. | Only the process that took a hold ends it. |

**Tests.** One for each in `python/tests/test_halves.py`.

**Cost.** A pin that counts back takes as many requests as any other.
