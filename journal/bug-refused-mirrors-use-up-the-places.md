# Bug. Refused mirrors used up an access key's places

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After 100 refusals for a resting name, a key that had made no mirror was `full` for good.

**Cause.** The place is a part of the mirror's ID, so it is taken before the mirror is made.

**Fix.** After a refusal the command checks that no namespace has that ID, and gives the place back (`unused_place`, from level 2 on). Only the key that took it can.

**Other ways.** To make the mirror first would leave one without a place after a crash. To give one name the same place again would bring a name that is used again back to its old numbers.

**Cost.** Three requests after a refusal. A run that is killed between the two steps still spends a place.

**Test.** `TestAMirrorThatIsRefusedGivesItsPlaceBack` and `TestAPlaceThatItsTakerGivesBackIsFreeAgain`.
