# trash-rests-behind-the-room-for-repair

**Found by** an independent tester (a model), when [merging](417-merging-small-stripes.md) stalled on disks that were 60% full.

**How it showed.** Clients were refused as `full`, while the trash that held their room rested for its hour. So deleting files did not help at once. Merging puts all that it has moved into the trash, and so could use up the clients' room though nobody had written anything.

**Cause.** A store [empties its trash early](216-the-largest-first.md#the-trash) once a fifteenth of its disk is free. But it counted as free the room that it keeps for repair, which clients cannot have. That alone is more in a cell of up to about 18 machines, and in three zones of four it is over 40% of what the store holds.
The same measure says when segments give back their waste.

**Fix.** Both go by the room for clients, which one function works out.

**Cost.** In such cells the trash loses its rest on disks that are less full. It does so only when clients are about to be refused.

**Tests.** `TestTheRoomThatIsKeptForRepairDoesNotKeepTheTrashFromClients` and `TestTheTrashIsEmptiedByWhatIsFreeForClients`.
