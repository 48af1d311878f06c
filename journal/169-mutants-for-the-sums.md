# 169. Mutants for the followers' sums

At 91c52de9, `make mutants` caught 50 of 50: 19 by simulation and 31 by a named test. It took 9 minutes with 16 jobs on a crowded machine.
The latest catches were `swap-without-comparing` at seed 86, `batch-ignores-the-gate` at 32 and `receipt-before-sync` at 24. Nothing needed mending.

[The sums](143-followers-push-their-sums.md) had no mutant. They matter only when rows go wrong under a good checksum, and no simulated fault does that, so a simulation without them would give the same answers.
A mutant that also spoiled the rows would be caught for that, with the sums or without. So the four new ones are caught by tests that give a replica another sum, or lose one:
`answer-without-a-sum`, `never-ask-for-a-lost-sum`, `take-any-sum` and `take-a-copys-sum`. Each was seen to be caught, as were the two for [entry 167](167-notaries-while-a-replica-moves.md).
