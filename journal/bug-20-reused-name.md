# Bug 20. A deleted namespace is read under its successor's name

Much of this has been replaced: see [102](102-freed-names-rest.md).

**How it showed.** A node that had missed the deletion listed the old `tiles@v1` after the new version 1 was acknowledged. And with no fault at all, a slow `get -r` went on in the successor, and exited 0 with files of both.

**The cause.** A version was named by the namespace's name and a number, and both can be given again. Any replica answered for it.

**The fix.**

- A numbered read asks the group, and takes one replica's word only in an outage (bug 21). Even then the name must be beyond doubt: the root vouches for it, or the namespace has had a snapshot
  and so keeps its name for ever, or the reader has given the namespace's ID or the file's etag.
- The reply to a read has `Varve-Namespace: NAME=ID`. A request that sends it back is `not_found` in any other namespace of that name, be it a read or a write.
  Every command does so, as do the Go client's listings, logs and diffs, and any work under `WithSameNamespaces`. So do Python's, and whatever uses a `pinned` address in the same process.
  S3's continuation token holds the ID. Resumed downloads already compared etags.
- A Go caller's own pages are covered too, since `Page.Next` names the namespace. The console keeps each page's requests to one namespace, and its links to numbered versions and next pages, and its form that pins, carry the ID.

A bare `tiles@v1` that is kept outside such work, in a script or a bookmark, means version 1 of whichever namespace has the name now, as `tiles` means its newest.

**What Varve hands out to be kept.** An S3 version ID and a Python `pinned` address were such a bare name and number. An old ID read, copied and even deleted the successor's object.

- A numbered ref may now be *bound*: `v42_id9223372036854775901`. The gateway checks the ID and takes it off, so every door and client takes such a ref, and no log sees one. It counts as the reader's ID in an outage. `pinned` always gives one.
- The root marks a namespace whose name has been given before (any, once tombstones have been archived). Its S3 version IDs are bound, and it finds nothing under a bare one. A name's first owner still gives `v42`,
  so IDs that are stored already keep working, and are safe from every successor that is made from now on. One that was made under format 2.10 has given out bare IDs: [see below](#a-successor-from-format-210).
- Listing markers and the console's links held the ID already. An upload's ID has its namespace's random salt.

Two simpler rules were set aside. To begin a successor's versions above its predecessors' breaks P15, that versions are 1, 2, 3, …. To give no name twice breaks P29 and P30, and every tool that makes a bucket anew.

**The root's log and rows change:** `CreateNamespace.mark_successor` and `Namespace.successor` (205). An entry without the first applies as before. An older gateway refuses a bound ref as `invalid`.
A program that takes the number out of a `pinned` address should use `Address.version`.

**The tests.** `TestAVersionIDOfADeletedBucketFindsNothingInItsSuccessor`; `TestANamespaceIsASuccessorIf…`; `TestACallersOwnPagesDoNotGoOnInASuccessor`; `TestALinkToAVersionDoesNotLeadIntoItsNamespacesSuccessor`; `TestADeletedNamespacesVersionIsNotServedUnderItsSuccessorsName`; `…DoesNotGoOnInIts…Successor` in `internal/node`, `internal/cli` and `test/s3`; `python/tests/test_successors.py`.

**The cost.** While its group and the root are both without a majority, a namespace that never had a snapshot refuses a numbered read that gives no ID. The node cannot tell that from the case above, and the answer wins.
The only other way is to give no name again until every old replica has heard of the deletion. Then one dead node would keep a name from being used, which breaks P29 in a far commoner fault.
P37 stays as it is, and `make promise-check` reports this breach of it as a cost (`no_majority_nor_root`).
So that the last replica of a cluster can still be exported, the refusal names the ID, and `--namespace-id` takes it. The API has a new header, and S3's token a new field; old tokens are taken.

## A successor from format 2.10

**How it showed.** Such a bucket has no mark, so its predecessor's `v1` read, and deleted, its own object. This was left open since both gave out the same IDs. But what cannot be told apart can be refused, and the answer wins.

**The fix.** The predecessor's tombstone shows which buckets these are (`Map.IsOldSuccessor`). They now give bound IDs. A read or copy by a bare ID that would find an object gets `InvalidArgument`, which names the bound one, and such a deletion is refused.
Every bucket takes its own bound IDs. `TestASuccessorFromAnOlderBuildServesNoVersionIDOfItsPredecessor` reads and deletes the wrong object without it.

**The cost.** The bare IDs that such a bucket has given itself stop working, and whoever has stored them must add `_id` and the namespace's ID. No other bucket is touched, but see below.
Each S3 request that gives or takes a version ID looks through the map's namespaces once.

**Once tombstones are archived.** A cluster that has had 15,000 namespaces archives its oldest tombstones, and the bucket then looked like a name's first owner again. Now the entry that begins the archive first marks these buckets for good, and the map notes that it has.
If an older build began the archive, the map cannot rule out any unmarked bucket, so all of them count as successors. `TestASuccessorFromAnOlderBuildIsStillKnownOnceItsPredecessorIsArchived` replaces the test that was expected to fail, and has both cases.

That costs first owners their bare IDs, but only in a cluster that passed 15,000 namespaces under format 2.10 or 3.10. A marked bucket answers a bare ID as any successor does, with `NoSuchVersion`.
Format: `CreateNamespace.mark_old_successors` and `Delta.successors_marked` are new. Entries without the first leave the rows that they did.

**Attacked** with real folders of 2.10, and of 2.10 and then 3.10. First owners from every build kept their IDs, for reads and copies. The old successor refused bare ones in reads, copies and `DeleteObjects`.
