# 330. The parts of consensus

**Problem.** `internal/metadata/consensus` had 11,400 lines, and its `replica` 248 methods. What a majority is stood in 35 places of nine packages, as `2*a > n`, `a > n/2`, `2*a >= n` and `a - n/2 - 1`.
The rules by which a commit counts could be tested only on whole hosts, and the coming work on waiting has to change just those.

## The cuts

| package | owns | in place of the host or replica | lines |
| --- | --- | --- | --- |
| `quorum` | majorities, sets of notaries, and how many record or confirm a removal | nothing | 250 |
| `notary` | a node's notes, and the calls that ask for them | its `Config`, and an `Asker` of four fields | 780 |
| `twin` | one record in two files | a file system and a path | 150 |
| `backing` | promises, holders, namings, and the notes that are out | the interface `Replica`, and the host's `Outbox` | 1,140 |

That leaves 9,700 lines and 217 methods. No behaviour was to change. The new packages say *request* for errand, and *read check* for look.

| question | taken | not taken |
| --- | --- | --- |
| How does `backing` see its replica? | It asks, through an interface. | A copy of the state with each call. Reads are confirmed between counting and asking, so the copy would go stale in the midst of a turn. |
| Who calls the notaries? | The host, with the calls that `Outbox.Flush` hands it. Ticks come in as calls too. | A network interface in `backing`. Its tests would then need a mesh and a clock; they now take 7 ms. |
| Where does `ReplicaID` live? | In `quorum`, whose sets are made of it. `consensus` keeps an alias. | Changing its 263 uses in other packages. |
| Where does the twin live? | By itself. | In `notary`, as first planned. The host's starts use it too. |
| Does `lab/` use `quorum`? | No. It must share no logic with what it judges. | |

Half of the voters are no majority, but they block one. The old spellings hid which was meant, so `quorum` has both `IsMajority` and `Blocks`.

## What it costs

`BenchmarkPropose` with 200 groups and 256 writers, on four shared cores, in turn before and after the move of `backing`. Its groups have no notaries, so this measures only the counting of promises.

| | CPU, µs a proposal | allocations |
| --- | --- | --- |
| before | 83.1, 84.6, 86.0 | 186, 185, 185 |
| after | 83.6, 82.9, 83.9 | 186, 184, 184 |
