# 94. The model tests what ships

A leader of format 4.10 set seven switches on every entry. The seeded model set two, and so did the unit tests' rig. Some fifteen more
files of tests built entries by hand, most with none. Now `namespace.NewEntry` makes them for leaders and tests alike. With that, five seeded suites failed, and
`TestALargeCommitIsInvalidOnlyIfItWritesTwiceAtOneVersion`.

## The seeded suites: the model was behind

All the failures that were looked at came of one switch, that which tells branches of one name apart. The model did not know that a branch's fate is kept under its ID when its name is given again, nor
that a key remembers the names that it merged. `seeds_branch_names_test.go` now has those rules, and draws repeated merges and deletions with the right ID, a wrong one and none.

One guess was wrong. A key that is first sent for a branch that has already been merged is bound to that version. The model let it match a commit without changes, which 200 seeds allowed and seed 455 did not.
The machine keeps no fingerprint for such a key, so it matches no commit. That is the safer rule, and the model took it. Then 5,000 seeds of each of the four model suites passed, 4.95 million entries.

## The large commit: a bug in the product

A large commit that writes one path twice is `invalid`. If a ref that it reads has moved meanwhile it is `unavailable`, since the two writes may come of reading at two versions.
To tell which, `unlessMixed` looks the ref up as of the commit's base, with a header whose head is set back (`headerAt`).

A date is looked up from the last *setback*, a version at which the wall clock went back. `headerAt` kept the setbacks that came after its head. The search then began beyond its own end, found no
version, and the ref counted as moved. So after a change to a leader whose clock is behind, such a commit was told to try again when it should have been told that it is wrong.
`hasMoved` had the same fault, and turned back a write that nothing had overtaken. Neither could publish a wrong version.

The test met this by chance: its rig has no wall clock, a time of 0 counts as "not noted", and so every version was a setback once the switch was on. To give the rig a clock would have
made the test pass and left the bug. From level 1 the search passes over later setbacks. `level_test.go` shows both answers, with a clock that really goes back.

Three other unit tests had relied on the rig's lack of a switch to play an old leader. They now say which format they play, or leave that to the recordings (journal 93).
