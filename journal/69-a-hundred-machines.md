# A hundred machines

The rehearsal for the target: `tidewater.json` with a sixth of its namespaces, on 101 servers. [Entry 269](269-scale-before-the-target.md#separate-machines) has the figures. We expected it to be four times the 24 machines, and it was not.

## What it found

**Nine of 23 gateways were idle while the rest were saturated.** A home got a gateway for each 1,000 requests a second, a figure from `hot.json`, where a batch has ten commits. Here it has two, a read may ask six
stores, and a gateway saturated at 700. Gateways report what they serve, so a saturated one never asks for help. The aim is now 400 for the first core. That made gateways short in the planner's tests, and showed
that the homes which chose last were then left with one, at three times the mean load. They now take from the others. Our first rule for that never settled in some mixed clusters, which a property test found only
on its third run and after it was on main. It now applies only to dedicated gateways, and 72,000 random cases settle.

**The replica is the limit once rows outgrow memory.** With every gateway in use the rate stayed at 8,200. A follower took over 300 µs a commit, three times what it takes with a tenth of the data.
A third of that was lookups in Pebble, half of them for new blocks, since a filter was built only after 85,000 vain lookups. It is built eight times sooner now. [Entry 70](70-rows-beyond-memory.md) has the rest.

**Namespaces never stopped moving.** A hot home sent its neighbours away. When the load paused, as between two runs, the counts were uneven and they were moved back. In five minutes about 100 replicas
were added, many of them twice, each after a digest on three nodes. The tables were read 200 to 300 times for each commit, and the cluster saturated at 5,000 a second where it had carried 6,235.
A home now keeps its room for a day. That was tested on paper only.

**Warm links were closed every four minutes.** A node pinged a peer only if it had heard nothing from it on any link, and the far end lets go of a link on which it hears nothing. The logs showed
"lost touch with a peer" at exact intervals, on an idle cluster.

**`audit --all` gave up on eight namespaces**, whose leaders were busy with its own other audits.

## Wrong guesses

- We began with the scrubbing and digests of `varve dev`, which on a full store mean 1,100 reads a second. They now have their defaults, which are a few thousand times slower.
- We gave the checker a rate so low that its hot namespaces had a write every few seconds, or none for 30, and it reported that as a breach.
- We took one machine to be like another. The same `slice.json` cost 1.6 times the CPU here, with up to a quarter of a busy core taken by the host. Part of that may come with size, since the virtual network has more peers to look through.

## What we expect of the target

A commit is four round trips and two beats, which here was 25 ms at the median with nothing busy. That leaves 25 ms for the jitter of sixteen waits for a core, and 25 machines at 50% missed by a little.
So we expect 400 stores to carry the rate, given about 230 gateways and 40 homes, and the p99 to be nearer 70 ms than 50. The two hot namespaces are the doubt: each applies in one goroutine, over rows that are mostly cold.

## A second rehearsal

With a third of the servers as gateways, and the changes of [entry 89](89-a-leader-of-one-core.md), 100 servers carried their whole share of the target, at 1.9 ms a commit. At load 0.08 a commit had 6.8 messages and 2.4 ms,
where it had 7.9 and 3.4 at load 0.1, on other machines. The namespaces had all but stopped moving: there was one hand-over in five runs.

Size costs little by the counts, but the tail is longer at 100, and we did not find out why. One slow machine among more is the likely cause. We first took the late `full-blocks` for a fault of large publishes,
but a smaller load leaves that group one or two jobs, and a job does one thing at a time. At 50 servers it missed with one job and 20 a second, and held with two and 28.
