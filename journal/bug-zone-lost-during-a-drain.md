# zone-lost-during-a-drain

**Found by** an independent tester (a model) of consensus, at de1d3e55.

**How it showed.** Twelve nodes in three zones. While one drained, its zone lost power, and some namespaces took no commit until it was back (P36, R21).

**Cause.** A successor is chosen in the same zone, and got its vote before the old voter left. In between that zone had two voters of four.

## The fix

From level 2 on the two share one vote, which counts if both give it. That is Raft's joint consensus of the members before and after. The other two voters decide alone, and so does either with the pair.
The rows still list four voters, so recovery, the notaries and the comparison of replicas go on as before: any three of the four meet every set that can decide.

Two replicated fields, `Applied.incoming` and `outgoing`, name the pair. They cover the loss of its zone or machine, and replace nothing. There is no new timer, and a move takes the same entries.

| option | outcome |
| --- | --- |
| Remove first, or promote in another zone | In three zones, two voters and any four have a zone that they cannot do without. |
| Promote and remove without asking the root between | A shorter moment, but still one. |
| A joint change that ends by itself | The group could not keep the old voter if the new one died, and the map would list a voter that is none. |
| Raft's own way out of a joint change | It only goes forward. To go back, the old voter is added again in memory. A leader commits in between by members that never were, which loses a commit in the model. So it steps down first. |
| Remove a third voter at once | It loses a commit in the model. The two part first, in an entry of their own. |
| Part whenever that is asked | With five voters, a zone may have the pair and a third. If that one is marked down first and dismissed, parting leaves three of six. So a leader refuses, and the planner waits for the other marks, or for `--replace-after`. |

**Tests.** `model/swap.pml` came first, and holds in 8 million states. It has one term of changes and no faulty disk; recovery during a swap is argued, and simulated.
`TestANamespaceOutlastsAZoneThatIsLostJustAsASuccessorGetsItsVote`, `TestNoZonesLossStopsAGroupAtAnyStepOfADrain`, and `swap_test.go` in `internal/metadata/consensus`.

**Cost.** A swap that is called off, or during which a follower turns out to have an old disk, costs an election. For the seconds until the root has ended the move, `status` counts two of four, and says `GROUP_NO_MAJORITY` of a group that serves.

## Still open

Recovery still needs three of the four. So a voter that restarts while the pair is silent, and before the move has been ended, waits for one of them, as it did before. Such a group lacks two disks, which P127 leaves out.
Two would seem to do, but `notary.pml` has no fourth voter, and the rule was not eased without it.

A root that grows from three voters to five, or shrinks back, has four on the way, and in three zones two of them are in one. A shared vote does not help, since two of the old three meet no majority of the five.
It needs a joint change of two replicas, and the map allows one newcomer at a time. That was not tried. `TestNoZonesLossStopsARootThatGrowsToFive` shows it, as `zone-lost-while-the-root-resizes`.
