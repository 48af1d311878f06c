# 321. Three guards, and the scripts of open bugs

Several bugs were of a kind that one cheap check would have caught whole.

## Poisoned memory

Buffers, arenas and requests are used again, and a late read gets another request's plausible bytes only if the timing is unlucky. With the tag `poison`, or the race detector,
what is given back is overwritten at once. A buffer that is returned twice, or written after its return, panics. So does any pooled object that is returned twice.

| option for the pools | why not |
| --- | --- |
| One locked set of what a pool holds | The lock would order all of the pool's users, and so hide their races from the detector. |
| A set of addresses | `sync.Pool` drops things, and their addresses come back as new objects. |
| Maps of weak pointers | It was built. A map draws a random seed whenever it has become empty, which went by the addresses, so no simulation replayed. |
| **Lists of weak pointers, on 61 shelves by address** | Chosen. In the shipped build the type is `sync.Pool` itself. |

An arena's messages are only zeroed, as before. Its bytes are poisoned.

## A bad member beside good ones

`TestABadMemberOfABatchFailsAlone` has one row for each way in which a commit can fail while it is in a batch. It showed the known
`one-copys-source-fails-its-batch` in 0.6 s, and a second trigger for it: a source whose bytes are lost, where the case removes a snapshot.

## Both doors

A connection's first request is served by net/http, and later small ones by `lean`. The API's tests opened a connection for each request, and the libraries keep theirs.
So hand-made requests had met only one door. `TestBothHTTPDoorsAnswerAlike` sends 46 requests through each, to two namespaces, and compares status, headers and body.
It found no difference. It leaves out `Varve-Busy`, which is known to differ.

## The scripts of open bugs

`test/cases` has the testers' scripts for the bugs that are still open, formatted for the linter. A script that takes plain use must fail, or the test does.
One that must meet a moment or a load is marked, and a miss is only logged: such a script can miss on a crowded machine, and a test that fails now and then costs more than a stale mark.
