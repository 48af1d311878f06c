# 345. Splitting the namespace's state machine

`internal/metadata/namespace` was one package, and its `step` had 345 methods. Any of them could touch any table, and several bugs came of one fact being worked out in two places.
No entry may apply differently for the split, and every commit goes through this code, so it may cost nothing either.

## The parts

| package | owns | lines |
| --- | --- | --- |
| `namespace` | commands, commits, transactions, branches, imports, queries | 8,400 |
| `tree` | files, versions, pins, expiry | 1,900 |
| `blocks` | blocks, packs, stores, the gate, garbage | 4,000 |
| `leases` | leases, the cap, the quota | 1,100 |
| `requests` | outcomes, calls, idempotency keys | 1,000 |
| `protection` | what scheme a block is owed | 600 |
| `apply`, `schema`, `sets` | one entry's context and budget; keys; two containers | 700 |

`step` has 187 methods left. Each part that writes has a `Step` of its own, with the entry's `apply.Context` and that part's state. Those lie in the entry's pooled memory, and are called directly.

The plan had five packages, `rows`, `blocks`, `leases`, `tree` and `requests`, in that order. It changed in four ways:

| planned | done | why |
| --- | --- | --- |
| `rows` | `schema`, `sets` and `apply` | Nearly every function has a parameter `rows`, which would hide the package. And keys, containers and an entry's context are three ideas. |
| the flat pack rows in `rows` | in `blocks` | Only that reads them, so their names stay private. |
| `blocks` before `leases` | after | The gate checks a pack's lease, and spends its budget. |
| all of listing in `tree` | walks there, pages above | A page needs etags, metadata and the places of blocks, which the tree need not know. |

## What a block is owed

The aim was one function in place of eleven files. That cannot be had without changing what entries do. The gate asks for the settings' scheme as it is, a raise for one that fits the cluster,
and level 0 had a third rule; replicas compare all of these. One function with a flag for each caller would only have hidden that.

So there is one package, `protection`, which reads no row. `Policy.Owed` is the rule, and the gate, the skip of an upload, the raise and the queue each have their question beside it.
The survey for re-coding still reads the settings itself, to pass over copies that are stronger than the stripe.

## A command's properties

`traitsOf` in `commands.go` replaces two switches that ran commands, one for mirrors, and three chains of getters: for pieces, for collection and for the seal.
It is a switch that returns a struct, and not a map, since a map would be a global and cost a hash for each commit. A test fails for a command that is missing from it.
What depends on a command's contents, such as which snapshots it names, stays where it was.

## How it was checked

A script on `go/types` moved the declarations, exported just those that are used from outside, and listed each use that pointed upwards. Those were the only places changed by hand, beside `protection`.

| guard | result |
| --- | --- |
| the recordings of levels 0, 1 and 2 | the same after each step |
| all 6,724 logs from which level 2's were picked ([journal 344](344-opening-level-3.md)) | the same |
| 1,000 random histories, by `-seeds.digests` | the same results and rows as before the split |

`BenchmarkLife` and `BenchmarkLocate`, three runs each. Both builds ran at once, each on two cores of a busy machine, so the times show only that nothing large has changed.

| | allocations before | after | µs before | after |
| --- | --- | --- | --- | --- |
| a commit, `hot` | 6.78 to 6.79 | 6.79 to 6.82 | 15.5, 15.3, 15.1 | 14.6, 14.6, 15.2 |
| a commit, `publish` | 12.95 to 13.06 | 12.90 to 13.11 | 39.5, 42.7, 41.4 | 38.5, 38.0, 40.0 |
| a read at the head | 42 | 42 | 15.3, 16.8, 16.5 | 16.0, 16.3, 16.2 |
| a read of a snapshot | 55 | 55 | 23.1, 22.7, 23.6 | 20.7, 22.3, 23.7 |

## What it costs

- The parts are tested through the whole machine, so about 35 names are exported only for those tests. Most are constants.
- The profile that `make build` optimises by knows functions by name, and 4% of its samples lie in this package. It helps less until `make profile` renews it.
