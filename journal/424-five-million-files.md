# 424. Five million files

**The problem.** `put -r` held 4 KB for each file, in the command and in the client's copies of its changes. Five million would take 20 GB.

| option | |
| --- | --- |
| Smaller records | 1 GiB leaves 200 bytes a file, with the collector's room. A path and a hash nearly fill that. |
| One request, streamed from a list on the disk | Any fault begins it again, and the client's skipping and resuming would need a second form. |
| A list on the disk, written into a transaction in parts (chosen) | A fault costs one part, and six go at once. Up to 50,000 files nothing changes. |

The walk now gives files in the order of a listing, so `sync` compares the two side by side, and needs no map. It fails if the listing is out of order, since it would then take a file for absent.

**The figures**, from one run on a crowded machine, for 5,000,000 tiny files in 2,500 folders, of which a twentieth were distinct, and one node:

| | time | CPU | peak memory |
| --- | --- | --- | --- |
| `put -r` | 362 s | 315 s | 98 MiB |
| `sync --delete`, with nothing to do | 193 s | 219 s | 93 MiB |

**How it meets the rest.** A transaction's fingerprint is that of a commit of the same puts, so an idempotency key serves either way. The commit chooses `ours`, so only a change with a condition loses to another writer, as before.
All files are checked before any is sent. After a passing failure the transaction keeps its blocks for a repeat, until it expires. A branch took large writes in parts already.

**Left.** One folder's names are held while it is walked, at about 50 bytes each. A dry run holds its differences, and a sync downwards its whole listing.
