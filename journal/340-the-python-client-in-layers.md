# 340. The Python client is in layers

**The problem.** `client`, `transactions`, `_resume` and `_revert` imported each other in a circle, which `TYPE_CHECKING` hid from the interpreter. None could be read without the others.
There were two causes. A read's hold and an upload's holder were whole `Transaction`s, though they are only begun, renewed and aborted. And `Transaction` and `revert` took the whole `Client`, to write and to read.

**Options.**

| option | why not |
| --- | --- |
| A `Protocol` for the client in each of the three | Three interfaces with one implementation, and the circle would remain in all but name. |
| Functions that take a `Session` | Each of some twenty public methods would be written twice, once to pass its arguments on. |
| **Base classes, each of which knows only those below it** | |

**The choice.** From the bottom:

| module | has | is used by |
| --- | --- | --- |
| `_leases` | `Lease`: begin, renew, abort | holds, `_resume`, and `Transaction`, which is one |
| `_reading` | `Reading`: files, listings, history | `_revert` |
| `_writing` | `Writing`: publish, upload, revert | `Transaction` |
| `client` | `Client`: transactions, branches, snapshots, namespaces | programs |

No public name has moved, and `client.py` has gone from 538 lines to 172. The price is that a reader looks for a method of `Client` in three files.

**Test.** `test_no_modules_import_each_other_in_a_circle`.
