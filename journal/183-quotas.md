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
- The map has each namespace's first settings, and the largest had 5 KB to spare in a message. The new fields add 225 KB, so a message may now have 17 MiB, not 16.

## How it is checked

A quarter of the simulation's seeds have a namespace that reaches its quota. The checker sums the distinct contents of its versions from the clients' record, and so trusts no count of the server's.
A mutant that gives leases their usual spare was caught by both such seeds among the first eight. The first quotas chosen, of 200 and 400 KiB, were smaller than the load's first version, so those runs never began.

In a profile of the main job (12 nodes, 9,600 commits a second, no quota set), `checkQuota` had 0.01% of the servers' time. [Journal 216](216-the-largest-first.md) has namespaces without a quota.

## Not built

History is one sum of file sizes, with no separate part for snapshots.
