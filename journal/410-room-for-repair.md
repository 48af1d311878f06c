# 410. Room that is kept for repair

**Problem.** Twenty namespaces filled 16 stores until each was refused, and one store died. Nearly half of its packs were never rebuilt ([the bug](bug-a-full-cluster-cannot-repair-one-store.md)).

## Options

| option | why, or why not |
| --- | --- |
| A fixed share of each disk | 5% is too little for ten machines, and 30% far too much for 39. |
| Gateways stop placing by the map | The map is up to 30 s behind, and small disks fill in less. Only the store knows in time. |
| A share of the capacity that the file system gives | Nodes that share a disk, as in `varve dev`, would each keep a share of other programs' files. |
| **The store keeps its part of what the fullest other machine holds** | Chosen. It is nothing on an empty cluster, and follows the cell's size. |

Each store adds up its own shards, as a sum that every edit of the index changes. A start counts the index in the background. The store reports that sum, and `cluster.RepairRoomOf` is the one owner of the rest.
The room is simply left out of the `free_bytes` that the store reports, so placement, the choice of cells, the shares of namespaces and `STORE_FULL` needed no change. A rebuilt shard says that it is one.
120cca21 calls that figure the room on the stores, and had left the reserve out of it already. Its alert fires at 15% free, so with the kept room counted in, a cluster of four machines would stop writing first.
A script that compares it with the disks' own free space no longer finds them equal, which no document promised, and the changelog says so.

## What was guessed wrong

- **Parts by capacity alone** left 1 to 6 shards without a place, with twelve stores of 100 and eight of 250. A large machine's packs lie on the other large ones too, so only the small ones can take them. A small store now keeps an equal part, up to a quarter of itself.
- That alone still left 6. Repair filled the small stores with shards that a large one could have taken. It now takes kept room only where there is no other, and five runs of five left none.

Clients could fill 0.87 to 0.90 of 16 stores in four zones, and 0.71 to 0.74 of 15 in three, where a shard must stay in its zone. Those are `TestACellThatClientsHaveFilledCanRebuildAnyOfItsMachines`, on a map alone.

With 16 real stores of 160 MiB that were filled until all were refused, every pack was whole 11 s after one was killed.

## What it meets

| with | what happens |
| --- | --- |
| expiry, deletion, compaction | Moves that make room may use it, as they may the reserve. Re-coding may not, as on any full disk. |
| quotas, branches, copies, names, access keys, mirrors | They see a cluster that is full sooner. |
| backups and metadata on the same disk | They may use it. |
| a zone's outage, a new node's share, balancing | They may not use it. A drain may. |
| a mixed cluster | Nothing is kept below level 3. |

**Limits.** The slack of a quarter is no proof. A stripe as wide as the cell less one, or 9+3 in four zones, can have a machine's shards fall on fewer stores than were reckoned with. Under four machines nothing is kept.
The largest map grew by 55 bytes a node, and a message's bound from 20 to 21 MiB.
