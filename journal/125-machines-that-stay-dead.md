# 125. The promise check leaves machines dead, and `node rm` takes several

## The check

**The problem.** After each fault the run started every node again, and only then asked for answers. So it passed a build in which one machine that never returned from a power cut stopped all its groups.
The one fault that looked at that, `away_and_restarted`, tried one group and no old disk.

| option | result |
| --- | --- |
| Leave nodes dead for the rest of the run | Twelve nodes have three to spare for a 6+3 stripe, so one such fault would be the run's last. |
| Probe while they are dead, then start them on their disks | It shows waits, but a commit that only the dead had would come back with them, and its loss would not show. |
| The same, but the dead return with empty disks wherever the protection covers that | Chosen. What they held never returns, and the run goes on. Beside an old disk they keep theirs, since two would be too many. |

There are three faults: a power cut of all that leaves one to three dead, a restart beside a dead voter, and a restart without a zone. Each has a twin in which any other node comes back as an image.
A group that lacks one disk at most must commit and give a fresh answer through two gateways within a minute. One that lacks two may wait, and the ledger judges what it says.
Bytes must go in and out too, unless three nodes in several zones are out. The root is left a majority of its disks.

**A wrong guess.** The first version restarted voters 0 to 13 s after a death. As a control it ran against the build from before notaries, and *passed* (seed 9190): after 13 s the dead voter had been replaced.
The restart now comes within 4 s, and a second one follows while the dead are being replaced. The control then passed `restart_beside_dead` once more, in the group of five, which rightly goes on
beside one restart; so that fault now takes a group of three. It failed `power_cut_leaves_dead`, with no answer for a minute in 20 probes (seed 9191). With notaries the groups served within 7 s, on a crowded machine.

## A revoked key on an old disk

**How it showed.** Seed 9102, in `old_disk_after_move`: one call of 83,974. A key was revoked, and every gateway confirmed it. One then went back to an image from before, behind a cut.
It took the key by its old map, the call waited for the namespace's leader, and as the cut ended it got a fresh listing. Format 4.10 has the same code.

It was tempting to blame the checker. It means to excuse a gateway that is cut off, and does not, because two of its fields are both called `connected`. But the revocation had succeeded,
and a node with an old disk must catch up before it answers. So the checker stays as strict as it is.

| option | result |
| --- | --- |
| Check the key again after each read | It shortens the race, and does nothing for a gateway that reaches a leader and no source of the map. |
| After a restart, take no key until the root has answered | Sound, but a root that has lost its majority for good would then stop every namespace at the next restart, and there is no way back from that yet. |
| After a restart, wait for the root *or* for the maps of the watchers that answer | Chosen. Every other gateway has confirmed the revocation, so any of them will do. It needs no new message, since watchers already tell their epoch, and costs a request one atomic load. |

A node that reaches nobody could serve nothing anyway, since its replicas are in recovery. An admin still gets `status` there. What is left is in [the limits](../docs/limits.md).
`old_and_alone_after_revoking` is the fault for it. Without the fix its first form got a listing in two tries of four (seeds 9192 and 9193). That depended on a race, so it now lets the gateway reach one leader first,
and broke the promise 235 times in two tries (9194). With the fix, eight tries had no breach (9195 and 9196).

## Still open: a cut that stops both sides

Seed 9104 failed P78 in `cut_halves`: a transaction of fsspec's expired inside its `with` block. The first guess was a starved renewal thread, since the machine was crowded. The record says otherwise.
The cut parted five nodes from seven for 17 s, and gateways on *both* sides said that the namespace had no leader. So did the larger side for a group that had four of its five voters there.
That fits the cost of [notaries](../docs/design/metadata.md#notaries): one side has most voters and the other most notaries. The logs do not name the notaries, so it is an inference.
If four of a group's nine other nodes are across the cut, five notaries drawn at random have three or more there in 45 of 126 cases. Format 4.10 served on the voters' side.

Logged time has always run on through an outage, and `varve dev` gives a transaction 10 s. So it expired, said so, and applied nothing.

| option | result |
| --- | --- |
| Give the check's transactions a longer life | It would hide the case. Not done. |
| Stop a transaction's clock while its group decides nothing | It changes rule 7 and the namespace's model. Not tried. |
| Let the voters' majority go on without its notaries | Unsound: it is what the notaries are there to prevent. |

## Several nodes

**The problem.** A root of five that waited for two silent voters took two commands. The first ended in `unknown`, since the root still waited for the second node.
And a namespace that waited for one node could not count its packs for the other's removal, so that was refused without `--force`.

| option | result |
| --- | --- |
| A loop in the client | Each node would be judged alone, and a refusal of the third would leave two removed for good. |
| Judge together at the gateway, and log one entry for each | A change of the map between them leaves some removed. |
| Judge together, and log one entry | Chosen. `RemoveNode.others` is new, and format 4.10 never sets it, so it needs no level. It covers no new fault, and replaces a command for each node. |

The root checks every record and every majority before it changes any. It then takes one epoch for each node, since a removal can dissolve the cell of the next.
The gateway's checks already took every silent node for absent, so they needed only the wider lists: the groups that wait for any of the nodes, and the packs on any of them.
A root that waits is told of each node separately, and its replicas still finish each removal by itself. So after `unknown` some may have gone before the rest.
