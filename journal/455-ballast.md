# 455. The room for deleting is allocated in advance

**Problem.** A meta node left room free for deleting, which kept it only from Varve's own shards. Once another program had taken it, [deleting used up the rest](bug-53-full-cluster.md),
[a voter could not save its peers' starts](bug-no-room-for-starts.md), and [two full voters could not read](bug-full-voters-elect-and-cannot-read.md).

## Options

| option | why, or why not |
| --- | --- |
| One file that is removed when room is short | Whatever is filling the disk takes it too. |
| One file that is removed at the first `ENOSPC`, by each writer's own handling | Those wait 100 ms between tries, and the log and the tables refuse entries meanwhile. There are also five such writers. |
| Files of random bytes | They would hold on ZFS too. But each new file would cost 1 KiB more of writing on each replica, and ZFS gives nothing back under a snapshot. |
| **Allocated pieces, below all the metadata's writers** | Chosen. A call that finds no room gives up one piece and is made again at once, so no writer sees the error until none is left. A failed sync gives up a piece, and is not repeated. |

`internal/base/ballast` holds the pieces, and `node/ballast.go` says how much: 16 MiB, or a quarter of a smaller reserve, and the room for deleting every file.
All of that would be three times what the rows take, on every disk. So it is 256 MiB at most, about 250,000 files, until the disk has less than four times its need free.
Pieces are laid only from beyond the reserve. They count towards the room that is kept for deleting, so a node is full at most 400 MiB sooner than it was.
A piece counts only if the file system shows its blocks, since some accept the call and allocate nothing, and a copied directory has lost them.

## Measured

Three real nodes had a tmpfs of 900 MiB each, a reserve of 80 MiB, and 55,000 files whose paths had 780 bytes. Another program then filled every disk. Each row is one run.

| build | `rm -r` | `ns rm`, 25 s later | ballast, before and after |
| --- | --- | --- | --- |
| before | `unknown`, and `META_DISK_FULL` | `full` | |
| with ballast | succeeded | succeeded | 333 and 118 MiB |
| the same, while that program went on writing 10 MB a second | succeeded | succeeded | 319 and 15 MiB |

## What it meets

| with | what happens |
| --- | --- |
| shards, the store's index, backups, the spool | They cannot draw on it. |
| notes, the map, deposits | They can, on a meta node. |
| a copy of a directory, a crash | Pieces are not synced, and are laid again. |
| nodes that share a disk | Each holds its own. |
| a mixed cluster | None is laid below level 3, since the older build would never give it up. |
| expiry, branches, requests, names, quotas, access keys, mirrors | Nothing. No entry or answer changes. |

**Limits.** It is spent by any write, so a follower that is full, and that its group goes round, uses it up on new files. A program that goes on filling the disk takes whatever a compaction gives back.
The simulation's disks allocate nothing, so no seed has any. Ten seconds after `ns rm` the metadata's folder had not yet shrunk, and it was not watched for longer.
When it has gone, or where the file system cannot allocate, all is as it was: nothing is lost, and the node waits for room.
