# 108. What a command has seen, and what it may claim

Four commands reported success for something that they did not know.

## A sync to a branch

`sync --delete` listed a branch, another writer changed two files, and the sync replaced one and deleted the other, with exit 0. At the newest version each change
had an `if_version`. In a branch it had none, on purpose: the merge was thought to see to that. But a merge finds only other commits, and not other writers of the branch.

| option | why not |
| --- | --- |
| `if_version`, and `if_etag` for the branch's own files | Either marks the intent as conditional. `--on-conflict ours` then fails after every sync, and a sync no longer answers a listed conflict. An etag also misses a write of equal bytes with other metadata. |
| List again just before the write | The window shrinks, and stays. |
| One condition on the branch's last write | Two jobs that sync different folders to one branch would fail each other. |

**Chosen:** `if_seen`, with the `version` and `written` that listings already give. It is one field of a change, stores nothing, and marks no intent. It covers a writer that is paused
between its listing and its write. No older entry has it, so it needs no level. Over 1,000 changes still go in parts, and a conflict in a later part is `unknown`, as before.

## Removals behind a cut

`key rm` exited 0 and named the gateways that had not heard, which no script reads. `snapshot rm` waited, but gave up once the replica's node was written off.
A node that is cut off cannot tell that from an outage, in which keys and snapshots must work ([bug 21](bug-21-removed-snapshot.md), [revoked while cut off](bug-new-revoked-while-cut-off.md)).
So the answer changes: the removal is *pending* until every node has heard, or an operator has said by `node rm` that one is gone. The same goes for a lowered right and a closed namespace.

| option | why not |
| --- | --- |
| A new code, `pending` | Every code but `unknown` promises that nothing was applied, and older libraries take a code that they do not know for a foreign reply. So it is `unknown`, with `unheard_by`. |
| A write-off ends the wait | That is a timer's guess, and it was the bug. |
| Every `key set` waits | A grant would fail while any gateway is dead, and gain nothing: a gateway asks the root before it refuses. A right that stays as it is does wait, since it may be the repeat of a lowering. |

**The cost.** While a node is dead and not yet removed, these commands take their `--retry-for` and exit 6, where a write-off used to end that after ten minutes. The removal itself takes effect at once. So P39 no longer covers their acknowledgement.

A first design forgot the repeat: a revoked key is not listed, so the second `key rm` would have said `not_found` while the gateway still took it. A name that only revoked keys have had now waits like the first.

**Left:** signing out of the console is not acknowledged in this way, and the paused original of a copied disk is not told, which lies outside the faults that count.

## Addresses

`ls`, `log` and `diff` of a mistyped path printed nothing and exited 0, and the libraries' `log` of a folder was empty without its slash. The commands had the better rule, each its own copy, so it moved into the Go library.
`log` and `diff` look for the path only when they have found nothing, so other calls cost what they did. `ls` keeps its documented last resort, the prefix; it fails only if that finds nothing either.
`List` stays the plain prefix listing on which the rest is built.

`snapshot rm` now always asks. To look first, and not ask about a name that is absent, would remove unasked one that is made in between.

## Errors that waiting cannot cure

The advice went by the code alone, so an upload of 20 GiB under a cap of 16 was told to try again in 30 s. To make it `invalid` would have changed its exit status and its status at S3, so it stays `full`, and has no `retry_after_ms`.
That is a logged result, and so applies above level 0. The first idea was to read a missing time in that way for every code, but a node that is stopping already uses it for "ask another at once".

An untrusted certificate was retried for the whole 15 s. One such gateway proves nothing, since its address may have passed to another cluster, so the call fails at once only when all the config's gateways have failed so.
