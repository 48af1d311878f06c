# A manual for newcomers

## The problem

The manual had 85,000 words beside its generated reference, by `wc -w`. [The last attempt](237-a-manual-by-reader.md) had gathered 40 pages into fewer, but had kept nearly every sentence.
Since then each fix had added a clause for its own edge case, often in the code's private words. The page on Python said of a repeated job that "it is refused the writes that its first run was, up to 100".
The notaries take part in every commit from eight machines on, yet neither the architecture nor the page on a commit mentioned them. Several figures stood on three pages.

## The options

None but the chosen one was built, so only the counts below are measured.

| option | why, or why not |
| --- | --- |
| Trim each page | That is what entry 237 did to the two guides, and it took off about a tenth. The sentences that remain are the dense ones. |
| Write each page anew, and drop what does not fit | It loses limits and reasons that took a bug each to learn. |
| Write each page anew, and spread the rest over the packages' comments | Most of it describes what a user sees across several packages, and much repeats what a comment or a bug's entry already says. |
| **Write each page anew, and keep the rest in the journal** | Chosen. [Entry 358](358-the-manuals-fine-print.md) has it word for word, and says which release it describes. |

A sentence stayed if a reader would act differently for knowing it. An edge case stayed if ordinary use meets it, and otherwise went to entry 358.
The cost is that entry 358 is not kept up to date, so the tests and the list of promises are now the only current record of some edges.

## What was done

| pages | words before | after |
| --- | --- | --- |
| the two pages of promises, and the manuals of the load generator, the faults and the scenarios | 26,200 | moved beside their programs |
| the user's guide | 7,100 | 4,000 |
| Python, S3 and the API | 7,100 | 3,900 |
| operating, now as four pages | 11,700 | 6,700 |
| guarantees, limits and known issues | 9,700 | 2,700 |
| the architecture, now with a glossary | 1,700 | 2,000 |
| the three pages on the design | 8,700 | 5,700 |
| performance and scale | 2,800 | 1,200 |

The eleven rules keep their numbers and their content. The page of known issues went, since the bugs' own entries already had what it said of them. Its waits are now in the guarantees.

The test of links covered only links between pages. It now also covers the pages in `lab/` and `test/`, and every page that a comment or a help text names.
One comment had named `docs/design.md`, which no longer existed.

## Runs that only the manual recorded

These are given as they stood. "This build" is 120cca21, or a commit shortly before it.

### Beside the last release

The figures above are of de1d3e55 and before. This build (at f18e9bd9) ran in turn with it, on one machine of 32 cores, with no run to warm up. All six held, and none had a wrong answer.

| build | commits a second | p99 of publishes, ms | of copies | servers' µs a commit |
| --- | --- | --- | --- | --- |
| de1d3e55 | 29,249; 29,483; 29,444 | 44.7; 24.2; 30.4 | 50.4; 28.8; 33.6 | 653; 606; 610 |
| this build | 29,375; 29,363; 29,257 | 31.7; 31.5; 38.7 | 34.5; 34.6; 43.6 | 634; 637; 608 |

On a host that withheld its cores, [five runs of six did not hold](327-checking-the-last-fixes.md#the-cost), with either build.
The load is fixed, so this shows the cost of a commit, and not the highest rate. In memory the notaries' syncs cost almost nothing; on a disk they were not timed. Large copies, downloads and commits without a voter were not timed.

```sh
scripts/main-job.sh /dev/shm workloads/publish.json --load 3 --duration 30s
```

### The targets

| work | at least | result | what binds it |
| --- | --- | --- | --- |
| `publish.json` in memory | 40,000 a second | **missed** by 8%. That rate holds for 30 s, and for five minutes only keeps pace | upkeep adds to the CPU as the memory fills, and [most commits meet some node's garbage collection](244-the-tail-in-the-steady-state.md) |
| the same on one disk | 20,000 | **missed** by 70%. No load between 0.6 and 1.2 was tried | at 1.2, stalls of up to 2 s, which were not traced. At the floor, [the 26 KB that a commit writes](250-chores-give-way-to-syncs.md) |
| `hot.json` | 40,000 | **met**; the aim of 60,000 is not | [one core applies a namespace's commits](185-a-hot-namespace.md) |
| a warm commit | 200 allocations, 1.5 messages | **narrowly missed** on `publish.json` at load 3.8: 176 and 1.46 over five minutes, but 1.53 messages in the short runs. Met on `hot.json`, with 31 and 0.6 | the size of a batch |
| 30 million files | 70% of the warm rate, in 4 GiB a node | **missed** in one run of 60 s: 24,360 a second, or 66%, kept pace in 2.7 GiB, with a p99 of 147 ms | not known: the host withheld over three cores |
| a small read | 150 µs | **missed**, with 173, 174 and 190 on a busy host, where four in five are fresh. In one run those of one snapshot took 96, and saturated at 158,000 a second | a fresh read [must ask the replicas](251-a-beat-for-reads.md) |
| three times the load | 90% of the best rate, no election | **reached** in three runs of 30 s at load 10.5, which is 2.8 times what holds: 47,102, 55,568 and 57,836 a second, with no election and a p99 of 18 to 23 s | CPU |
| 100,000 small files | within twice the best counterpart | **reached** by `get -r`, `sync` and `cp -r`, and narrowly by Python's download: 6.2 and 6.7 s on 16 cores, against 3.0 to 3.9 for `get -r`, on [journal 253](253-python-and-many-small-files.md)'s build | the listing must end before the first file is saved |
| 64 MiB blocks, in and out | 5.5 and 2.4 s of CPU a GiB, while `bulk.json` holds | **missed** in two runs on the disk, with 5.9 to 6.0 and 3.5. `bulk.json` did not hold, with a p99 of 88 and 544 ms | [the cipher, hashes and copies](252-large-blocks-a-fourth-time.md) |
| a lone job's publish | no slower than the release | **quicker** by the median in six short pairs of six: 2.0 ms against 2.3 to 2.6 in memory, and 3.1 to 3.2 against 3.7 to 4.0 on the disk. Its p99 was higher in four, by up to 1.7 ms | |

MinIO has not been run beside these builds, and none of these runs lasted over five minutes.

### Ceph's s3-tests

The suite (its commit 8f0ae7b) was run unchanged, from outside this repository, against `varve dev -- --txn-ttl 2m`. Its main user had an admin's key, and the others had keys with no rights.

Of the 835 tests in `test_s3.py`, **240 pass**, 502 fail and 93 skip themselves. MinIO passes 333. Of the 48 in `test_headers.py`, 18 pass. The tables have both files, sorted by the tests' names.
Since that run, markers have come to hold a version, so the tests that compare `NextMarker` with a key can no longer pass. A conditional delete of an absent object now gets 412, which changes the row on conditions.

| what Varve offers | pass | fail | why they fail |
| --- | --- | --- | --- |
| objects | 37 | 4 | 2 set an ACL. 1 reads UTF-8 metadata back as Latin-1. 1 wants 400 for an odd key that is absent, and gets 404. |
| buckets | 25 | 9 | 6 use a name that is over 40 bytes or has a dot. 1 sets an ACL. 1 wants a date of creation. 1 wants to be told that another's bucket exists, which Varve tells no one without a right to it. |
| listings | 73 | 7 | 3 put bytes in a folder marker. 3 use ACLs. 1 uses a long bucket name. |
| copies | 11 | 2 | 1 uses an ACL. 1 has a user with no rights create a bucket. |
| multipart | 24 | 2 | 1 sets an ACL. 1 names a part twice, and is told that the order is wrong. |
| checksums and attributes | 15 | 1 | It wants no version ID, and versions are always on. |
| conditions | 36 | 11 | All are on deletes. 6 want 412 where the object is deleted already, and get success, as other tests demand. 5 delete a version from history. |
| versions | 4 | 25 | 10 want versions to be off or suspended. 10 delete from history. 2 want a delete marker for a key that is absent, where Varve makes no commit. 2 want a 404 to say whether a marker is there. 1 uses an ACL. |
| presigned and anonymous | 2 | 14 | 12 first make a bucket public by an ACL. `test/s3` tries presigned URLs and anonymous readers without one. 1 wants 403 for a negative life, and gets 400. 1 lists buckets with no key. |
| malformed headers | 16 | 7 | 5 fail to remove or empty the header, as the suite itself notes. 2 want an unknown `Expect` ignored, and get 417. |

| what it does not | pass | fail | skipped |
| --- | --- | --- | --- |
| ACLs, policies and ownership | 1 | 126 | 2 |
| encryption (those that pass expect a refusal) | 14 | 131 | 1 |
| lifecycles, restoring and logging | 0 | 70 | 89 |
| locks; tags | 0 | 53 | 0 |
| CORS and form uploads | 0 | 43 | 0 |
| signature version 2 in headers | 0 | 21 | 0 |
| Ceph's own extensions, and torrents | 0 | 6 | 0 |

s3fs, Arrow, GDAL, obstore and rclone 1.76 were tried once by hand. All worked, except that `rclone purge` asks to delete old versions, and is refused. `rclone delete` removes the objects, and `varve ns rm` the bucket.

### Many nodes on one machine

```sh
scripts/many-nodes.sh /dev/shm 400 60 40 --down-after 10s --lease-life 1m --recode-after 10m --trash-for 1h
```

This runs 400 stores, 60 meta nodes and 40 gateways as processes, at a twentieth of `tidewater.json` with little data. It needs 16 cores and 50 GiB. The figures are from single runs on crowded virtual machines. Those under load are from before the last change to idle nodes.

| | measured | aim |
| --- | --- | --- |
| an idle node, % of a core | 0.39 | 0.43 |
| a commit, beyond the idle cost | **3,174 µs** at best | 1,730 µs |
| `varve status` | 0.15 s | |
| 1,000 processes, on 32 cores and in 80 GiB | form in 33 s, and carry the same load | form and serve |

A commit misses its aim because thin traffic has little to batch: 1.4 commits share 16 messages, and nearly each wakes a process. No run held a p99 of 50 ms. [Journal 262](262-thin-traffic.md) has the counts.

### On 400 stores

Give `--wait-at-most` less than the time for which you have the machines: the read-back and the audit come after it. An audit of all the target's 270 million shards had not ended after eight minutes, at eight namespaces at a time.

- Small publishes had a p99 of 55 ms, against a target of 50. It followed the time that hosts withheld from the virtual machines.
- At full load, the loss of a zone put some namespaces 40 s behind, and the cluster did not catch up. The needless moves that followed the zone's return are [mended](302-a-zone-that-returns.md), but only small clusters have run since. The 40 s are not explained.
- Replacing a zone's replicas does not give way to load.
- At that size, the checker and the audit have given no verdict.
- When a long load ends, `status` shows upkeep minutes behind, while [quiet namespaces are packed](303-the-lag-was-not-the-dead-stores.md). Protection does not wait for that, but free space does.
