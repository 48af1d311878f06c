# An upgraded notary without its notes stopped voters of the last release

Found by: an independent tester (a model) of [the fix for damaged notes](bug-old-voter-damaged-notes.md), which had caused it.

**How it showed.** In a mixed cluster of eight, one upgraded notary had lost its notes. When a voter died and another restarted, the group waited, although its other notaries were enough (P96, P127).

**Cause.** The last release takes "cannot tell" for a noted entry that no log reaches. I had counted that as the safe side, and overlooked that it outweighs all other notaries, and that no old leader renews a note.

**Fix.** Such a notary fails the call of an old voter that asks about a lost note, and so counts as silent.

**Cost.** Other notes in the same call are sent again a tick later.

**Test.** `TestANotaryThatHasLostItsNotesIsSilentToAVoterOfTheLastRelease` in `internal/metadata/consensus`.
