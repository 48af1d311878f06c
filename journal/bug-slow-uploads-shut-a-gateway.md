# A few slow uploads shut others out of an idle gateway

Found at de1d3e55 by an independent tester (a model) of load, in two ways.

## nineteen-uploads-shut-a-gateway

An upload holds 3.25 MiB of a 64 MiB intake from its first byte to its last. Shares keep nothing back from a flow that holds nothing, so nineteen uploads of a few flows took it all, and the next flow was `overloaded`.

A flow that holds none of it, and finds it full, now takes 192 KiB from a part of its own, and its blocks arrive in the spool. To keep more back would only have raised the number nineteen a little.
Such an upload writes each block to the gateway's disk, and gives every block of 64 KiB a pack of its own. The 85th at once is still refused.

## three-uploads-keep-a-full-block-out

Senders' buffers were counted by their exact sizes, but the pool rounds them up. Three took the room that was meant for a block from the spool, which then waited ahead of all downloads.

They now count by what the pool has lent, and 4 MiB less is shared out among them.

## Tests

`newcomer_test.go` in `internal/gateway/commit`.
