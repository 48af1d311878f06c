# 49. One token, and all else derived from it

## The problem

Forty labs share a cluster, and nothing stopped one from reading or erasing another's data, or any process from posing as a node. Whatever we added had to keep what Varve
already promises: a node with an empty disk rejoins with no operator, a cluster starts from cold, namespaces work while the root is down, and no clock decides anything.

## Certificates

None of the other designs was built; they were set aside on paper.

| design | why not |
| --- | --- |
| The root signs a certificate for each node that shows a join token | A wiped root voter needs the root in order to speak to the root. Certificates that expire while the root is down cut nodes off. The authority's key still lies on every node that has ever held a root replica, and those move. |
| The operator makes a certificate for each node | Nothing renews itself, and each host needs a file of its own before it starts. |
| A shared secret in each greeting, with no TLS | Shards and keys cross the network readable. |
| **The authority's key is derived from the token, and each node signs its own** | Chosen. It has no state, no protocol and no order of starts. |

The price is that every node can make any certificate and any key, and that a new token needs a stop of the whole cluster. The design assumes that nodes are not malicious, and
any one of them could already erase what it liked.

Our first certificates lived 90 days. The fault runs set a node's clock back by up to 400 days and restart it, and it would then have shown clients a certificate that had expired. They now live ten
years and are replaced daily. Expiry guarded nothing, since a certificate's key is only ever in the memory that also holds the token.

## Secrets

S3's signatures need the secret itself on every gateway, not a hash of it. In the map, secrets would have been in the root's log, its snapshots and every node's `map` file. As an HMAC
of the access key under the token they are stored nowhere. It also lets a gateway refuse a wrong secret without asking anyone, so only true keys can make it call the root.

A native request carries its secret as HTTP Basic. A signature, as S3 has, would hide it from a plain wire, but needs a clock and a tool that can sign; TLS hides it as well.

## Rights

Public namespaces are the grants of one more key, that of anonymous callers. So the root has one command for keys, a compare-and-swap, and a command that arrives late cannot open a namespace again.

We first let anyone with a key hold a version of a public namespace. That would have let one lab use up another's transactions, so a hold now needs a right of one's own.

The map's pushes alone would nearly always revoke a key in milliseconds. But they pass through other nodes, and the promise is about a gateway that can reach the root. Asking the root on a
timer would cost it 130 questions a second from 400 idle gateways, so only gateways in use ask, and an idle one asks at its next request.

## What the tests were shown to catch

With a writer allowed to delete snapshots, with no second check at the end of a PUT, with `/peer/` open to any TLS client, and with no bound on connections that show no key, one test failed for each.
In the last, 4,000 connections with 60 KB of headers each grew the node by 311 MiB, against 166 MiB with the bound.
