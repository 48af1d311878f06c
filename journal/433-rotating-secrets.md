# Changing the token with no stop

**The problem.** [A removed machine could work out every secret](bug-removed-node-keeps-token.md), and the only cure stopped the cluster.

**The choice.** A node's file may hold two tokens, and the node follows the file. Between nodes it shows one certificate for each, all for the same
key, and takes any that it can check. So the links need no phases and no state in the map, and a node with an empty disk or an old map is no special
case. When a token leaves the file, the links that proved only that one are closed.

A key's record has a generation and a token's ID, from which its secret follows. New secrets follow from the next token only once every node holds
it, which a gateway learns from the certificates that they show.

| option | why not |
| --- | --- |
| Send the new token over the links | The removed machine can pass for a member that has lost its disk, and would be sent it. |
| Three phases, as for a gossip key: add, use, remove | Showing both certificates makes the second needless. |
| Keep the old token's secrets, sealed in the map, so that it can be dropped before the keys change | Whoever has the old token is an admin until the last such secret ends, so nothing would be closed sooner. |
| Have the old authority sign the new one, so that clients need no new file | It was issued with a path length of 0. So a new secret comes with both authorities. |

**What stays open.** The old token works until the finish, so the door is as open as before until an operator closes it. And a client that keeps the old
authority would take the removed machine for a gateway, if that could take over an address.

**Cost.** The first version made `BenchmarkCheckingARequest` slower, from 368 to 455 ns to 458 to 520 ns in five alternating runs, by a larger `Caller` and a search for each question. A caller is now one pointer, kept with its header for as long as the map is the same. On a far busier machine, the best of 40 short runs was then 550, 573, 631 and 779 ns, against 605, 611, 608 and 1,058 before any of this. The benchmark leaves out the counters of [432](432-who-read-what.md).

At the finish every link that is older than the first step closes at once. In one run of 250 commits by the command line, on three nodes of a busy machine, none failed, the median took 69 ms and the worst 254.

A wrong secret now waits for the root, at most 2 s, since it may be one that this gateway has not heard of. Those questions share the bound of ten a second.

| it meets | so |
| --- | --- |
| a repeated request | The generation is a hash of the request's nonce, and a late copy is refused by its epoch. |
| transactions, idempotency keys | They go by the key's name, which stays. |
| the console, links, presigned URLs | Each is signed by one secret, and ends with that. |
| mirrors | A mirror's config is a client's, and needs the new secret like any other. |
| backup and recovery | `root recover` takes a file with both tokens. A root that is recovered from an older map may have a key's older secret. |
| a mixed cluster | The release before would read both lines as one token, so the command refuses below level 3, before it changes the file. |
