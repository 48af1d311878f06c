# old-notary-proves-that-nothing-was-lost

**Found by** an independent tester (a model) of the core.

**How it showed.** On six machines, two voters and a notary held a commit. The voters died, and the notary went back to an image. `ns recover` said that nothing acknowledged was lost, and the commit was gone (P140, R36).

**Cause.** It took the notes for complete once the silent could not have decided alone. That leaves one witness, whose disk may be old.

**Fix.** For that claim a strict set must have answered as it would a restart, which bears two old disks. `model/quorum.pml` breaks with `ONE_WITNESS`.

| set aside | why |
| --- | --- |
| Trust a notary that has run for longer than the survivor | It would keep the claim in small clusters, but rests on two machines' clocks. |
| Ask as much before the survivor's last entries are kept | Every recovery of a small cluster would drop commits that its survivor has. So two lost voters and an old notary, which are three faults, can still have an heir keep an entry that was replaced. |

**Tests.** `TestOldNotariesDoNotProveThatNothingIsLost`, `TestAVotersNotaryDoesNotHelpToProveThatNothingIsLost` and `TestASetThatBearsTheSilenceOfTwoVotersProvesThatNothingIsLost`.

**Cost.** Under nine machines, a recovery from one of three voters can no longer say that nothing is lost. It keeps as much as before, and the old era's shards stay for their week. Sets of level 1 are judged as they were.
