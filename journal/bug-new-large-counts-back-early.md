# Bug. A large commit read its ref when it began, and not at its version

**How it showed.** A large copy from `~1` waited for the stores while another commit made version 3. It then made version 4 with a file of version 1, which `~1` no longer named. A small copy would have said `not_found`.
The same went for `~0` and for a date that is not yet over. Two pieces of one commit could read one ref at two versions, and a copy from a snapshot could get its version after the snapshot's removal.

**Cause.** A spill makes each source a number when it is staged. It followed later changes only for a source with no ref.

**Fix.** A spill notes each ref that is not a number, the version that it named, and the paths read there (`namespace/sources.go`). The entry that publishes it resolves them again.
If a ref has moved on, each version that it has passed must have left those paths alone. That is looked up a piece at a time. Otherwise the commit is `unavailable`, settled, and the message says which version to name.
The libraries send it again for as long as their patience lasts. It is not `conflict`, which a write without a condition never gets. A removed snapshot makes it `not_found`.

**Siblings.**

| What | Verdict |
| --- | --- |
| A source with no ref | It was already planned again. |
| A name that is made again, or a branch as a source | A snapshot's name is never used again, and a branch is refused as a source. |
| A large write to a branch or transaction | It takes effect at the entry that resolves its ref, since nobody can read or write there until it ends. |
| Its search of a folder that has no file, over several entries | It could say `not_found` if `~N` slid meanwhile to a version whose file lay behind the search. Now `unavailable`. |
| `cp` and `rollback`, and `Copy` and `Restore` in Go and Python | They send the ref as it is. |
| `revert`, fsspec's copy, `cp` from the newest version into a branch or between namespaces, S3's copy | By reading: each reads one version during the call, and then writes from that. They are two steps, and [limits](../docs/limits.md#commits) now says so. `revert` has a condition on every path. A copy overwrites only its target, which undid a write [in one case](bug-new-fsspec-copy-onto-itself.md). |

**Found afterwards.** Each has a test in `sources_mixed_test.go` that failed first.

- Two changes that read at different heads got `invalid` ("writes twice") if the file had moved from one's source to the other's, though no version had it twice. Such a failure now stands only if what the refs name has not changed since the spill began. Else, or if that cannot be seen at once, it is `unavailable`.
- A conditional copy from `~0` got `conflict` from a commit that made its target and took its source away. Now its sources are looked at first.
- Versions that came while the stores were asked counted as outrunning it, although nobody asks for its pieces then.

**Tests.** `TestALargeCommitCountsBackFromItsOwnVersion`, and `sources_test.go` in `namespace` and `gateway`. Those that expect a refusal fail without the fix.
`TestWhateverALargeCommitPublishesIsWhatItsRefsNameJustBefore` compares random runs with the history.
`TestRandomHistoriesWithTheFieldsOfFormat4` draws the new fields, but never over 16 refs, nor dates.

**Cost.** New fields: `watches_sources` in a `Begin` and a `Transaction`, `sources` in the latter, `snapshot_epoch` in the header, and `seek_version` in a `Commit` and its result. Entries up to format 3.10 lack them, and apply as they did.
Such a commit reads a row or a few for each version that overtakes it, and may be refused after hours of reading. It is also refused, though its files may be the same,

- if those versions have expired, or come faster than it can look at them;
- if it reads over 16 paths of one ref, and one changes that begins like two of them;
- if it reads over 16 refs, and the head moves, for those that follow it, or any snapshot is removed, for snapshots.

## Still open

Closed since: a ref now means the version that it named when the request arrived ([journal 154](154-what-a-copy-reads.md)).

`large-from-a-moving-ref`, which this fix has put in the place of the wrong answer. While others keep writing the paths that it reads, such a commit may never succeed. To hold all writers would stop the namespace for as long as the stores read.
To hold only the source's writers is not enough: commits elsewhere still slide `~N` over the changes that the last N versions have made there.
The same befalls a quiet source if so few versions are kept that they expire meanwhile (`TestALargeCommitFromAQuietFolderEndsThoughFewVersionsAreKept`).
To plan those paths again, and have the stores read the old files that this brings in, was not tried. `TestALargeCommitFromARelativeRefEndsInABusyFolder` shows it.
A large write to a branch from such a ref [asks again](bug-new-late-source.md#the-rest), and is refused only if it cannot catch up.
