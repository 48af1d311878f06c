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

**Left.** One folder's names are held while it is walked, at about 50 bytes each. So is a name for each folder of a download, and `cp -r` between namespaces holds its listing.

## Downwards, and dry runs

A sync downwards held its whole listing and five maps of its paths, and a dry run its differences and all their text.

| option | |
| --- | --- |
| List twice, and keep only hashes | A branch can change between the two, and `--delete` would then remove a file that the second listing has just fetched. |
| A temporary database | It needs a folder with a name, which stays behind a command that is killed. |
| Compare the listing and the local walk side by side | Files that are renamed, and names that only look alike, are out of that order. |
| The same temporary file as upwards, and 16 bytes of hashes for each path (chosen) | Hashes only decide what is kept or suspected. Dry runs merge sorted runs of 200,000. |

`get -r` downloads while it lists, so it has no whole listing. It keeps a hash of each path's looks, and a file whose hash has come before waits for the end. For a million files that took its peak from 589 MiB to 131.

One run each, at a load of about 200 on 32 cores, with 5,000,000 tiny files in 2,500 folders, in memory:

| | time | CPU | peak memory |
| --- | --- | --- | --- |
| `sync --dry-run` downwards, all new | 147 s | 95 s | 327 MiB |
| `sync --delete` downwards, all new | 462 s | 610 s | 246 MiB |
| `sync --dry-run --json` upwards, all new | 87 s | 84 s | 160 MiB |
| `sync --delete` downwards, deleting them all | 206 s | 199 s | 104 MiB |
