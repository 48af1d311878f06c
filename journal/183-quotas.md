# 183. Quotas

One lab's key could fill the cluster (issue 37). A limit must cost a small commit nothing.

## Where to check

Only the last option was built. None was timed.

| option | verdict |
| --- | --- |
| At each commit | Exact, but refuses after the bytes are on the disks, and adds a rule to the gate. |
| At the gateway, from a cached count | Racing gateways pass it. |
| Where a lease gets its budget | Chosen. It refuses before the first byte, from two sums that are kept already, by level 0 too. |

## What that needed

- A transaction's written bytes are both stored and staged. The totals of leases now keep that part, so that it counts once.
- A gateway holds up to 256 MiB of spare, and would write on after a quota is lowered. So that entry ends the shared leases.
- Spare counts as used. At the usual eighth of the room each, twelve gateways would hold 80% of a small quota; at 1/128 they hold 9%.
  The price is that leases are renewed more often near the quota, at last with each commit.
- A small write into a transaction asks the shared lease first. It now turns to what the transaction has reserved on `full` too.
- An owner may send back the quota that it has read, since programs read settings, change one and write all.

## Not built

A cluster that is nearly full does not refuse its largest users first. The map has each store's free bytes, but neither its size nor any namespace's.
History is one sum of file sizes, with no separate part for snapshots.
