# No upload healed a small file that had grown by appends

**The bug.** A lost file heals when its content is uploaded again (P91). One that is cut unevenly has other blocks than that upload, so a gateway looks for such files after each write of over 5 MiB.
[Appends](423-appends.md) made smaller ones, which only `varve put` and `sync` then healed. The promise had been narrowed to spare small publishes a query, and speed may not narrow one.

| option | |
| --- | --- |
| A query after every publish | It doubles the main job's requests. |
| One for each namespace every few seconds | Thousands of slow namespaces would still have one for each write, in a healthy cluster. |
| The result of a commit says whether the namespace may have losses (chosen) | A healthy namespace pays nothing. |

The bit is that by which `ListLost` gives up at once, so it is set while any of the namespace's stores is down. Small writes therefore never wait for the healing, and after a round that finds nothing lost they gather for five seconds.
A publish names its first 10,000 files to the healer. The rest it gives as one folder, which is listed only if such a file is lost. Before, the rest were dropped.

Replicas compare results, so the bit is of level 3. Until then a gateway has an append send its whole file, which also leaves 120cca21 no file that it could not heal.
