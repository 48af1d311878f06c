# 416. Screening the packs of `ok-to-stop`

**Problem.** [Without opens](413-checks-without-opens.md), `ok-to-stop` still took 2.4 to 3.3 s for 24,500 shards, and the goal is 5 s for 700,000. That is 5.6 million names on other stores.

## Options

| option | why, or why not |
| --- | --- |
| A sum of names in each layout's row, and in the stores | No name would be sent. But every commit and every death would pay for the sums, and a store's would have to leave out garbage that it cannot know of. |
| The store vouches for itself | It would miss a shard that its index has lost, which narrows a promise. |
| **Every name as before, at a small part of the cost** | Chosen. No row changes, and the judgement is the same code. |

Three things changed, and were timed only together:

- The leader scans its table of packs, where it looked each pack up by its layout. It still does that if the nodes have under an eighth of the packs. The scan's order is also that of the stores' indexes.
- A page is varints, and the gateway turns it straight into each store's names. Only a pack that may lack a margin becomes a message, and goes the old way.
- The next pages are listed and screened while the last is judged.

**A wrong first step.** At first whole pages were judged side by side. Their readings would have shared the stores' turns, so on hard disks no page might have ended within one answer's 30 s, and no call would have got further.
Now only the screening runs ahead, and the gateway remembers which packs of a page it has judged.

## Measured

`BenchmarkOkToStop` has one namespace with one replica, and all nodes in one process, with their files in memory. The machine was five to ten times overloaded.

| 700,000 shards on each store | an answer took |
| --- | --- |
| before, 12 stores, eight shared cores | 34 s in two calls, and 25 s |
| 12 stores, eight cores, ahead of other work | 1.7, 3.1, 1.4 and 1.7 s |
| 12 stores, four shared cores | 6.1, 2.2 and 2.5 s |
| 39 stores, four cores that were shared with four simulations | 29, 6.5, 12 and 16 s |
| 39 stores, twelve cores, ahead of other work | 6.8, 3.6, 3.5 and 4.2 s |

So a full cell that one namespace has filled is at the edge of the goal, and misses it in the first call after the filling. There the leader scans three million rows.
The last row also has a search for the node's bytes before a row is taken apart. What that gains by itself was not measured. The next step would be to scan several ranges of the table at once.

At 200,000 shards the leader's scan, the stores' lookups and the gateway took 31, 28 and 21% of the CPU, which was 5 µs for each shard of the store. The scan is the one part that is not side by side.
So the time follows the packs of the largest namespace, and namespaces are asked at once.

**Not measured:** cold tables and indexes on hard disks, a second replica's check of each page, and a listing of 700,000 large shards' files, which each store makes once. A zone's stop still reads its packs that have no margin.
