# A stripe that named one node twice

Simulation seed 103851 still fails at 8139205. With each replacement of a shard printed, as node.incarnation, the same failure shows this for its 2+2 pack:

```
entry 84   3.1 1.2 2.1 4.1  →  3.1 1.2 4.2 4.1     stat answers here
entry 91   3.1 1.2 4.2 4.1  →  3.1 1.2 4.2 5.1
```

Node 2 was cut off, and node 4 had come back empty. Repair replaced only node 2's shard, and gave it to node 4's new disk, since both `Spares` and the gate
took the place of a lost disk for empty. No two shards shared a disk, so no protection was lost. But the row broke the rule that its nodes are distinct, and `stat` showed four shards on three nodes.

Now a node that a pack names gets no other place in it, unless its own is replaced in the same entry. `Spares` does not offer it, and the gate refuses it.
This costs repair no place, since that disk can still take its own. To hide lost disks from `stat` instead would have left the rule with an exception.

`test/promises` at seed 90217 ran on real processes, so it cannot be replayed. It saw the same after two wipes, and we know of only this way to get there: a pack with two lost shards, of which one is
replaced first. That is inferred, and not shown.
