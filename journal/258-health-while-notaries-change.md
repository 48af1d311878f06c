# 258. Health while a group's notaries change

## The problem

Seed 712171 of the simulation stopped two namespaces for 30 s, after a power cut that one voter of five nodes did not survive. `status` had said `ok` 50 ms before.

A node had been marked down. That left four in three zones, whose notaries cannot stand in for one of the voters ([123](123-where-notaries-may-lie.md)). The node came back, and the leader tried to name it as a notary again,
but a lossy link failed three attempts. The link was mended at 32.39 s, the power went at 32.71, and the next attempt was due at 33.0.

## The choice

| option | |
| --- | --- |
| Try again sooner | It only narrows the window, and `status` would still say `ok` for as long as the link was bad. |
| Warn whenever a naming is due | Every new namespace would warn for a moment. |
| **Warn once a naming has failed for want of answers** | The group is `GROUP_DEGRADED` until one succeeds, or none is due. |

Any new field changes a seed's run. So we checked with a build that sent the same finding in an old field: the run was the same up to the mending, the cluster was whole at 33.41 s, and both namespaces carried on.
A first attempt that is still out, for up to 3.5 s, is not shown.

## The opposite mistake

`StatusNamesNoWaitWhileARestartedVoterPassesOverADeadOne` failed once, on a crowded machine: `status` gave `GROUP_WAITING`, and offered `varve node rm` for a node that was running.
A restarted voter had recovered below its floor, and the holder of the newer log had yet to campaign. After half a second without a leader the voter named that holder, as it should if none is ever elected.
Such a wait now counts as early for 8 s, while the holder answers.
