# Bug. An upload just under the staging cap was told to try again for ever

**How it showed.** In an empty namespace with a cap of 32 MiB, of which large uploads may have 30, one of 29.9 MiB got `overloaded` at every try. So did a transaction that reserved as much.

**Cause.** The spare of the gateways' shared leases counted against it. Each try keeps one of those open, and other gateways need never stop writing.

**Fix.** For an upload that does not fit beside them, the shared leases count as lying in the sixteenth that is kept for small publishes, up to half of that.
If they hold more and nothing else is in its way, the refusal is noted in the header. For ten minutes they then get spare only within that half, and a gateway that renews one with spare is told to end it.
So it gets in within 6 s if the gateways are busy, and within a lease's life, a minute, if they have fallen idle.

**A sibling.** Under a cap below 272 MiB, a small publish that needed over a 1,024th of the cap counted as large, and was refused once staging was full (P82). It now reaches the room that is kept for it.

**Tests.** `TestAnUploadJustUnderTheCapSucceeds`, `TestAnUploadJustUnderTheCapGetsInWhileManyGatewaysWrite`, `TestSpareIsGivenBackForALargeUploadAndReturnsLater`, `TestTheLargestSmallPublishFindsRoomUnderTheSmallestCap`.

**Cost.** New fields: `shares_staging` in entries, `little_spare_until_ms` in the header, `give_back` in results. An entry without the first applies as before (`TestOlderEntriesGetTheStagingRoomThatTheyDid`).
In those ten minutes a small publish waits more often for a round of the log. While such an upload holds its room, small writes to transactions may find none.

## Attacked

**The sibling's fix made a new bug.** Small writes to transactions go under the shared lease while the gateway believes that there is room, and they too now reached what is kept for small publishes.
Under a cap of 16 MiB, 64 at once took its last byte, and a publish of 2 KiB was refused until the transaction ended (P82).
Such a write now says what it is when it asks for more room, and the log gives it only its half. `TestManySmallWritesToATransactionLeaveSmallPublishesTheirRoom`. No cost.

**A cost, measured.** While idle gateways hold the spare that a large upload waits for, a busy one gets none. Its 100 writers made 4,000 small publishes a second in place of 11,000, and none was refused. That lasts up to a lease's life.
