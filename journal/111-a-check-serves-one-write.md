# The stores' check for a write serves that write alone

## The problem

A large copy into a branch waits while the stores read its source. The client is told to ask again, and the reading goes on meanwhile, so the gateway must know a retry when it sees one.
A write with a `write_name` is known by that. One without was known by its request ID, and when that ID grew old, or a client without an ID hung up, the reading was *left* for 15 s to the next
nameless write of the same changes. If that was another client's, it was acknowledged on bytes that had been read before it was asked for. A test showed it: the source rots between the two, and the second copy succeeds.

## Options

| option | verdict |
| --- | --- |
| Know an S3 write by its SDK's invocation ID | No. The SDKs for C++ and Rust give forked processes the same IDs, so it would be the same bug in a smaller room. An S3 copy is kept alive after 20 s, so its client has no cause to hang up. |
| Leave the reading only to the same access key | No. A thousand jobs share a key. |
| Begin again under each new ID | Sound, but a check that outlasts an ID would never end, and the client would be told for ever that there is progress. |
| Never hand a reading on, and refuse what can then never end | Chosen. |

## The rule

A reading is known by the write's name, or else by its request ID, and by nothing else.

- A named write is told to take a new ID after a minute, as before. Both libraries and the command line name their writes.
- A nameless write with an ID keeps that ID, which the log takes for three minutes. If its reading has lasted two, it is `invalid`, and the message says to give a `write_name`.
- A write with neither is kept waiting, and its reading ends with its connection.

`rename`, `leaveReadings` and the third state of a reading's key are deleted.

## Tests

`TestAReadingOutlastsTheIDOfANamedWriteAndServesNoOther` has the case in which neither write has a name, and `TestAWriteWithoutNameOrIDLeavesNoReadingWhenItsClientHangsUp` the client that goes away. Both fail without the change.
