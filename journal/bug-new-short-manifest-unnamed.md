# Bug. A node that a short manifest had cost its replicas did not speak of damage

**How it showed.** On a crowded machine `TestDamagedManifestsGiveNoWrongAnswerAndAreMended` left a group with one voter, one that was lost, and a learner.

**Cause.** Pebble takes a manifest that has lost its end for a torn one, and opens the tables as they once were. Each replica whose log no longer reached back to those rows stopped, rightly, but said only
"its rows end at entry 0, but its log begins after 173". The test heard nothing of damage, took the blow for a miss, and struck another voter of the same groups five seconds later.
Where the first had not been replaced by then, two replicas of three were gone.

**Fix.** The replica says that its tables are damaged or old, in the log and to its callers. The fault test is unchanged, and now waits for the mending, and checks it.

**Test.** `TestReplicaWhoseTablesHaveGoneBackSaysThatTheyAreDamaged`.

**Cost.** None.
