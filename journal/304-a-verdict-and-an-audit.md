# 304. A verdict and an audit

## Why there was none

The run on 400 stores ended without either ([entry 266](266-the-target.md#the-faults)). The end of the script had never been rehearsed.

1. The checker waits up to 10 minutes for protection, 5 for garbage, and 10 for protection again, and wrote nothing before that. Each store that was lost unplanned began a wait anew, and no signal ends one.
2. The wait for garbage probably stood behind [the packing of 200 quiet namespaces](303-the-lag-was-not-the-dead-stores.md).
3. `audit --all` was started beside it. A leader runs two audits at once, so the checker's own got no turn.
4. That audit had 270 million shards to compare, eight namespaces at a time, and printed nothing until the last.

## What changed

- `varve-lab check --wait-at-most` bounds the waits together. It then reads back and judges every answer, and the run is at best inconclusive. To shorten the other bounds would have called a breach what was only haste.
  To write the record as the load ends, as entry 266 proposed, would not do: without the read-back the order of the versions is unknown, and most answers cannot be judged.
- `audit --all` names each namespace as it ends.
- `fleet.sh audit` waits for the checker, and runs as many audits as there are meta nodes.
- `fleet-rehearsal.sh` plays all of it on one machine.

## The rehearsals

Each had 20 stores, 12 meta nodes and 4 gateways in four zones, on two cores of a crowded machine, with the short timers of `fleet.sh`. `tidewater.json` ran at load 0.003 with 16 namespaces and 0.005 of the data.
A leader and two stores were killed, a zone was cut off for 30 s, and three stores were destroyed. No machine was slowed, since this kernel has no `netem`.

| servers | commits a second, of 186 | calls recorded | verdict | audit | full protection after the three |
| --- | --- | --- | --- | --- | --- |
| 7eb2d903 | 167 | 50,601 | pass | 24 of 24 clean | 100 s |
| with entry 302 | 159 | 48,611 | pass | the same | 102 s |
| 381ab0f9 | 98 | 35,345 | pass | the same | 101 s |
| 381ab0f9, with `--wait-at-most 8s` | 100 | 37,010 | inconclusive, with no breach | the same | 102 s |

Of those times, 90 s are `--repair-after`. The cores were saturated, so the runs say nothing of delay. The last two looked like a regression, but side by side, three times, a commit cost both builds 4.8 to 5.0 ms. The generator, which had not changed, was slower too.

## What makes the 55 ms

In the run without faults, 156 of 300 seconds had a p99 under 50 ms. Those with a hand-over had a median of 51.6, and the others 49.7, so hand-overs are not it.
Over 29 spans of 10 s, the median p99 follows the share of time that hosts withheld from generators, gateways and meta nodes, with a correlation of 0.80. That share ran from 5 to 18%, and the p99 from 45 to 69 ms.
The line is 41.5 ms, and 1 ms more for each percent. No span was near its foot, so it does not show that undisturbed machines would hold. We found no small cure in the code.

## No second run

Whether 400 stores now catch up after a zone's cut, with a verdict and a clean audit, is a question that only many machines can answer. The budget for them had 6 core-hours left, and one minute of that cluster takes 13.
A cluster that 6 would pay for shows nothing that this machine does not. So none was borrowed, and the question is open.
