# The manual's fine print

When [the manual was shortened](357-a-manual-for-newcomers.md), these passages left it. They are edge cases, constants and reasons that few readers need, and that somebody who changes the code may.
They are given as they stood, and describe release 120cca21. Where a later entry, the manual or the code says otherwise, that holds. Some repeat a sentence that the manual kept, for its context.

## Limits

### Sizes

- A cluster has at most 16,000 nodes, whose names and addresses take 2 MiB at most, and 15,000 namespaces, so that its whole map fits one message. Removed nodes count for ever.
- A file has at most 100,000 blocks, and one with tens of thousands holds its namespace up for about a second.
- A diff between versions that are more than 50,000 changes apart costs a walk of both trees, and a listing of a version that far back passes over the folder's dead files.
  A listing of an old version also reads a row of history for most files that have been overwritten since, unless a snapshot had them then.
- A replica's first listing of a folder after very many of its files have gone steps over them once, at about 20 ms for 100,000.

### Large commits

- A namespace checks one large commit at a time. One of over about 1,000 paths waits for those before it, even if they share no path.
- A large commit keeps its turn while the stores are asked about it for the last time. If it has waited long, that includes reading its bytes again.
- While a large commit catches up with its folder, those whom it holds up are not served in order. If several jobs together change more than some thousands of
  paths a second there, one of them may wait until the large commit is done.
- A large commit may end in `conflict` if its condition is false at any moment while it runs, even if it holds again later.
- `~1` or a date means the version that it named when the request arrived. Where versions expire, a write holds each such version, and is `overloaded` or `full` if it cannot.
- A large commit that is sent again with neither a key nor its request ID is another commit. It waits for the first, and then does all the work again.
- `revert`, a copy through fsspec or S3, and `cp` between namespaces or from the newest version into a branch, first read one version and then write. Other commits may come between the two.

### Between the question and the commit

- A commit is acknowledged only if the stores have answered for its bytes since it was asked for (how much they read), and they are asked again if it has had to wait. If a pack is lost, or rots, beyond
  its parity after their last answer about it, and the log has not heard of that, the commit is acknowledged all the same, as if the loss had come just after. For a store that dies or falls silent, that leaves
  at most 0.1 s, and one round of the log, which an election can lengthen. For a shard that goes from a store that lives on, it also leaves the rest of the question. A large commit in a busy folder may need a few more rounds to catch up. No older version is harmed: an older copy of the same bytes stays, and takes the lost pack's place.
- No write takes a file that came to its source after [its own question](bug-new-late-source.md). A large copy or move asks about such files alone, while its other answers age, and its folder's writers may wait for the last of those questions.
  A branch or transaction that is given a file after the question for its commit [waits among the large commits](bug-new-late-branch.md), and has all its files read again.
- A copy within a branch asks again up to 8 times, and is then `unavailable`, with nothing applied. So it is if it has much to read again, and that takes over 15 s. From the second time on its source's writers wait
  for its next attempt, for up to 3 s each time. For a copy of a large folder within a branch those are all the branch's writers.
- A small copy or move from the newest version whose source is replaced after its question asks again. From the second time on, the writers of its sources wait for its next attempt, or for 3 s. The fourth time, it waits its turn among the large commits.
  So copies of files that are written without pause end at [some tens a second](bug-new-late-source.md) in a namespace, and with 256 waiting the next, or a large commit, is `overloaded`. A copy from a numbered version does not wait.
- A question about many packs takes long, and its first answers age meanwhile. So a large commit's last question asks only whether the shards are there, and reads the first 64 MiB, if all were read
  a moment ago: no longer ago than that reading took, or a second.
- A rollback reads only the files that it changes, and [asks again](bug-new-overtaken-rollback.md) if another write adds to those. Its folder's writers may then wait for one question, for 20 s at most. It does not end while its questions take longer and its folder is written during each.
  A rollback in a branch or transaction that is overtaken reads its whole folder, and so is `unavailable`, and tried again, if any file of that is damaged.
- A large commit waits up to 5 minutes for each answer of a store that is alive and busy. Nothing rations these readings, so many at once slow other reads from the same disks, and small copies wait 16 s at most and may then be `unavailable`.
- A copy, move or rollback, and a transaction's commit, take as long as the stores need to read all their files. A new leader begins the reading again, and so does another gateway for a write to a branch or transaction.
  Stores read through the kernel's cache, which hides rot beneath it for as long as it has the bytes.
- An S3 copy or completion that takes over 20 s is kept alive, and its reply has no version ID. One request that uploads many gigabytes to a branch, or through S3, is silent while they are read back.
- A copy, move or rollback, and a transaction's commit, are `unavailable` while one of their files cannot be read. A snapshot or a branch of a version only names it, and asks no store.
- What is copied into a transaction or branch is asked about then, and again at its commit. What is uploaded to a transaction is read back only at its commit.

### Old disks

- If a group has no notaries, a majority of its disks is lost, and one of them has gone back unseen, commits can be lost: in a group of three, one emptied disk beside one rollback that no watcher knows of. No rule can [tell that](bug-new-emptied-beside-rolled-back.md) from one emptied disk.
- In a cluster of three machines a group has no notaries, and waits while one voter is away and another restarts. So does any group that lacks too many of its notaries as well. The first start after an upgrade from format 4.10 waits for every voter.
- A group with too few notaries decides nothing, though it has a majority. So four machines in three zones stop with their zone of two.
- On fewer than eight machines, voters that restart together wait for every machine that was not marked down before. After a power cut, one node that stays dead stops the groups until it returns or is removed.
- On four to six machines, the removal of a snapshot or a namespace stays pending while any machine is away.
- A notary that cannot save its notes is replaced within seconds of being needed, and otherwise within ten minutes. `ok-to-stop` has each notary save them, and counts none that fails.
- A group waits for a voter whose disk has failed while it alone had the newest entry, until that node restarts or its disk is replaced.
- On fewer than ten machines, a recovery mostly needs `--force`, since the silent voters may only be cut off. For a namespace, their `node rm` will do too.
- While the root is down, a namespace without notaries that has a replica in recovery also waits for a voter that is back on an empty disk, since only the root can admit it ([why](bug-new-rarer-waits.md)).
- A root that waits knows an empty disk only at its node's old address. One that moves as well needs `node rm`.
- A rolled-back node whose replica is needed, beside a voter that never returns, waits with its files untouched, until an operator takes it back.
- An image from before a change of members can take a removed voter that missed the change for its group, if no newer map reaches it within 3 s and the other voter that it knows has since lost its disk. That is the first of these limits again.
- A cluster of one or two meta nodes serves after a restart only with `--single-voter`, and to grow it takes a restart without that.
- On one machine or two, two running copies of a lone voter are two groups until a watcher finds one behind.
- A voter hears a node that has restarted only once it has saved that start's number. It keeps room for that. Where even to overwrite needs room and a removed file gives none back, or the disk was full before that room was kept, it is deaf to such nodes while the disk is full.
- The models have no change of members but one removal. Those rules rest on argument and on tests. The search of five voters with two rollbacks and a crash as well is too large to finish.

### Backups and lost majorities

- A namespace with no replica and no backup left can only be removed.
- Without a current backup, a snapshot that only the lost replicas knew of is gone, and its name can be given again. One whose removal only they knew of is back. So it is with keys and namespaces, for the root.
- Old replicas that run on behind a cut, with enough of their notaries and stores, acknowledge commits that are lost. If all of them run they need no notary, and a deletion needs no store. Stop them first.
- If no replica of the root survives, the names of namespaces whose tombstones had left the map are free again.
- A cluster has 899 eras.
- The count of snapshots in `ns show` does not wait for the backup.
- A base is one replica's word. None is taken from rows that are in dispute, but run `varve audit` after a recovery.
- Entries are counted by their bytes. So many large copies and deletions, which are small entries, make a recovery slower.

### Operating

- `ns create` needs as many meta nodes up as the namespace gets replicas, so in a cluster of three it is `unavailable` while one is down.
- A rolling upgrade goes up one level at a time, and every node must answer when it is finished. From 4.10 to 5.10 all nodes must stop together, and there is no way back. Older folders are refused; those of 2.10 and 3.10 can go through build f68191e, and format 1 through a mirror. The format's number is raised by hand.
- One `status` asks every node, above 64 by way of watchers. It calls a replica of every namespace, and then its leader if that is another, or all its other replicas if one is silent or down. What has not answered in 3 s is left out, and named.
- The weakest pack's margin is never too high for the namespaces that answered and the nodes that are marked down, but may be too low: it also counts the schemes of the settings, although no pack may have them yet.
- The time to finish repair goes by the pace of the last 5 to 10 s, and by the packs that are due, not by those that still wait for `--repair-after`.
- Only writes have an ID in the logs. Stores do not log it, since a batch's shards belong to many requests. A write that is refused before its commit begins is counted, and not logged.
- A node that its watchers reach, and some gateways do not, is never marked down, and counts in the margins. The `nodes` line calls it silent at once. `NODE_SILENT` takes two statuses through such a gateway, 30 s apart. Above 64 nodes neither does, since the watchers bring its report.
- For `--down-after` from a node's death, health is still `ok`, and only the `nodes` line shows it. While the root is down, `varve node ls` calls a node down if it is marked so, or gives that gateway no answer in 2 s.

### The console

- It previews only what browsers draw, so no TIFF. A diff names files, and does not show their lines.
- A citation lists the whole snapshot each time that it is shown, and anyone may ask for that of a public namespace.
- Signing out ends all the sessions of that key, in every browser. While the root is down it only removes the cookie, and says so. It also says if a gateway has not heard. Browsers send the cookie to every port of the host.
- Signing in at one node's name does not sign in at another's, and a page does not fail over. Put a load balancer in front for that.
- The plots begin when the page is opened. Each open cluster page costs a `status` every 2 s, and latency is known only to the bucket.
- A pin that ends as `unknown` is not settled: look at the list of snapshots. A download at a version does not keep that from expiring.
- Only Chromium has been tried.

### Security

- Every node holds the token, so whoever takes over one node has the cluster, and a node that was removed still knows it. To change the token, stop all nodes and start them
  with a new one. Keys keep their rights, and `varve config --access-key KEY` gives each its new secret and the new authority. That is also the way back in when a secret is lost.
- A gateway that cannot reach the root, or hear of it, goes on taking the keys that it knows, for all that needs no root. That lasts for an hour at most. `key rm`, a lowering of rights and signing out are pending for such gateways.
- A gateway that has not heard that the first admin key is revoked gives it `status` for as long as it is cut off. Once that key is revoked, so it is with any admin's.
- A reader's holds count among its namespace's transactions. Of those a key leaves an eighth of what the others have left, and always has four. Anonymous readers count as one key.
- A node's requests under way are shared in the same way, but the last twelfth is kept for keys that have none. While a few keys have all the rest, each other key has one at a time there.
- A flood of over 500 connections a second that show no key delays new connections, those of nodes too, though not those that are open.
- A cluster has room for about 4,000 keys with one right each, revoked ones included.
- A client that has neither a key nor a `cluster_id`, such as an anonymous S3 client, tells a second cluster with the same token from its own only over TLS, and only by its own cluster's `ca.pem`, which one from format 2.10 is not. Any key is denied there.
- Nothing is encrypted on disk.
- The simulation and the tests of nodes in one process run without a token. The faults on real processes run with one.

### The tables

- Rows that go wrong between a learner's consistency check and the end of its snapshot are copied as if they were confirmed. A group with two replicas that differ, and a third that is gone for good, stays so.
- A result or a client's read [waits for a second voter](bug-new-disputed-rows-are-read.md) to apply the log as far as the leader has. If none does within 6.5 s, reads are `unavailable` and writes `unknown`. While every other voter is away, lacks entries or is over 5 s behind, the leader answers alone after 250 ms. Every voter does each read's work. A count of packs, for repair, `ok-to-stop` or `node rm`, waits up to 3 s for an objection. So does each page of the shards that a commit, a crashed store's last check, a raise or the end of a fallback goes by.
- A get or an erasure can cost a store of 675,000 shards two to three times the CPU of an empty one's, where `make scale-bench` allows two, so that test can fail.
- A leader that is being drained tries one heir, and waits while that one has much to apply. One that is stopping hands over even to such a voter.
- Once a node's rows outgrow `--table-memory`, each that is not in memory costs a lookup in Pebble: about 40 µs, or a read of the disk.
- A row that lives longer than a generation, which is a few seconds on a busy node, is written to Pebble, and later its deletion too.
- The filters of a node have room for about 16 million rows, and for 60 million with more false answers. A group that gets none asks Pebble for every absent key.
- Deleted keys that lie thinly among living ones, fewer than about 30 in a row, slow a listing until other writes bring a compaction.
- A replica that restarts has cold caches and no filter. Under a load that needs most of its core it serves at once, but [catches up slowly](269-scale-before-the-target.md#a-full-store-and-a-large-namespace).

### A namespace's rows

- A piece of a large commit is 4,000 rows' work, eight times one of collection that is less than 2 s behind, and its namespace's other commits wait for it. A plain commit of 1,000 files is about 10,000, and
  three times that while expiry is behind.
- The index of outcomes is small only while requests are about as old as they say. A writer that spreads its IDs' births over the whole three minutes
  makes each replica hold about 50 bytes for every request of that time, and one that gives them all the same birth makes them slow to index after a restart.

### S3

- A write whose reply was lost is applied once if it comes from one of AWS's SDKs, which name each call, and is sent again within an hour. From other clients it makes a second version, or is refused because of itself.
- An SDK's retry of a write gets 500, which says "perhaps", in place of an error that cannot be made true of its earlier attempts: a missing bucket, a refused key or signature, an outage.
- A deleted bucket's name rests for about two hours. Until then S3 can neither create it nor write to a namespace that took it with `--reuse`.
- A `CreateMultipartUpload` whose reply was lost leaves an empty upload, until that expires. `revert` passes over folder markers.
- The SDKs for C++ (so pyarrow) and Rust have the same names in forked processes. Their retry of a write that was applied gets 500, which says "perhaps", if it has a condition or its key has been written since. So does a forked process's write that is just another's of the same second or a later one.
- A bucket that took a used name under format 2.10 refuses the bare version IDs that it has given, since its predecessor gave the same. The refusal of a read names the ID to use instead. So does every bucket that gave bare IDs, if the cluster passed 15,000 namespaces, deleted ones included, under format 2.10 or 3.10. `ListObjectVersions` is refused for a transaction or a branch.
- A key is a path: no part between slashes is empty, `.` or `..`. One that ends in a slash is a folder marker, and holds no bytes. Markers count as files in `ns show`, and are no part of a citation's digest.
- A bucket's name is a namespace's: at most 40 bytes, and no dot. It goes in the path. Under a wildcard name of the gateway's, a bucket that the caller cannot see looks like the gateway's own name, and the path is then read as usual. Its date of creation is given as 1970. Only a signed request reaches a bucket named `peer`.

- A multipart object's blocks end where its parts do. So it shares no blocks with the same bytes written whole, and has another native etag and citation digest.
  If it is lost, any upload of its content heals it. The gateway reads the new file back for that, so a large one heals a while after the answer.
- A conditional write that loses to one with the same ETag gets 409, where S3 might let it through.
- Signatures go by the wall clock. A gateway whose clock is more than 15 minutes from a client's answers it with 503. A signature has expired if the gateway's clock says so, or most of the clocks among its own and its watchers'. If just half do, the answer is 503. Until it has heard one of those after a start, it answers presigned URLs with 503, and judges signed headers alone.
- Version 2, by which boto3 presigns by default, does not sign a listing's parameters, and so opens no listing. Nor does it take a `response-…` parameter, since a file name in one could bring another. Ask for `signature_version="s3v4"`.
- `NextMarker` and `NextKeyMarker` are a key followed by the listing's version. A client that goes on from its last key instead begins a new listing there, at the newest version.
- `varve serve --insecure` has no secrets, and so cannot take bodies in signed chunks.

### Homes

- One node leads all of a home's namespaces. With many namespaces it works about 1.6 times as hard as a follower, so a cluster of just three meta nodes does not use them evenly.
- One or two meta nodes beyond a multiple of three hold no namespace until another fails.
- Load is counted in requests, whatever they cost, and a gateway's capacity goes by its cores and not by how busy it is. The weakest of a home's gateways sets the share of all.
- While the root is down, homes and their gateways stay as they are.
- Only the Go client hedges. Requests through S3 do not follow `Varve-Gateways`, and are served wherever they arrive, in smaller batches.
- A paused gateway costs each of its jobs one operation of over 200 ms. A `HedgeAfter` of 50 ms cuts that to about 70, but has not been shown to leave the tail of a hot namespace alone.
- A gateway that pauses while it is busy costs each of its jobs 1.5 s. One that is less than twice as slow as the others is not left.
- A node needs two peers with its roles, or in its home, to find that it is slow. It does not find a disk that is slow only to read, nor a link that only loses packets.
  Until it has found out, about 2 s, its requests wait for it.
- Listings, commits of transactions, snapshots, and publishes of more than 256 KiB are not hedged. A paused gateway costs one of them 4 seconds.
- A hedged publish uploads its bytes twice. The blocks then lie in whichever pack entered last, and the other is garbage.
- An added gateway is trusted if its certificate is. A `ca_file` that holds the authorities of two clusters, with the same private addresses, needs `only_endpoints`.

### Cells

- A store is repaired by the rest of its cell, so repair gets no faster beyond 39 machines.
- Old packs do not move when a namespace changes its home, or a cell is split or added. Only new writes even the cells out.
- A home's load is counted in requests. One that moves many bytes in few requests, among many other homes, has the bandwidth of its own cell until that grows fuller than the rest.
- Cells are compared by their free bytes, not by the part that is used. One whose disks are much smaller takes no writes until the others have filled to its level.
- A gateway that serves a namespace of another home, or reads a block that lies in another cell, dials when the request comes. In a very large network that request may be slow.
- A cell that cannot hold a scheme, being too small or lacking a zone, sends its packs of that scheme to all the others.
- When a zone fails, all the watchers of its nodes dial the root's voters within a second or two. So does every node after a restart of all.
- `status` asks every meta node, so a gateway that is asked for it keeps links to them all for two minutes. Poll it through one gateway.
- A store that joins wakes every namespace that has data, whatever its cell.

### Admission

- A flow's 48 places are on each gateway. On one that does fewer than about 1,400 commits a second, they alone make its other namespaces wait for more than 50 ms at the 99th percentile.
- While a key overloads many namespaces, its quiet ones wait in the same line, for up to a second. A new connection to a busy gateway may wait 750 ms, whatever its key.
- Short queues make smaller batches. A namespace that is held at 30 ms carries less than it would with long queues, by about a quarter where all nodes share a few cores. A load between those two rates stays behind once it has fallen behind; raise `--queue-delay` for it.
- An overload so mild that commits take under 120 ms on average opens no window, and neighbours on the same gateway share its delay.
- Each gateway that writes keeps up to a 64th of the cap as spare (at least 512 KiB). That counts as taken when the youngest transaction, or an upload of unknown size that has half of the cap, is told `full`.
- Under a hard cap, one job can hold all but the last thirty-second of a namespace's staging room. A key's several jobs leave a sixteenth of what they find, so a few keys together can take it all.
- A transaction that pauses for over 15 s looks abandoned, unless Go's `KeepAlive` or a Python `with` block renews it. If it holds more than the cap, its access key's other jobs cannot go beyond that until it is used again.
- Two flows that each keep sending large blocks at just over 64 KiB/s can hold all of a gateway's memory for those. Other uploads then wait 8 s once, and go by way of its disk. They are refused if that is full, or if the gateway's memory is set so low that it holds only one full block.
- A refused request loses its connection if its body has over 2 MiB (256 KiB through S3), or if it asked before sending (`Expect: 100-continue`). It has half a second to read the refusal first.
- Only the queue on the leader's side of a commit is seen. A follower that applies slowly does not slow admission until the log reaches its limit.

### Python

- One process moves about 450 MiB/s with TLS, however many workers it has. An upload of under 32 MiB, and a `put` or plain `publish` of any size, starts again if it breaks. So does a download of a file of up to 4 MiB.
- A pipe, and a file that is written through fsspec, need temporary space for all their bytes beyond 16 MiB.
- A file that is written through fsspec is published only by its `close`. A destructor outside Python calls that just as a writer does. Only pyarrow's are told apart, and only where the C library shows the stack, as glibc does. Give any other such stream a `with` block.
  A job that ends by a signal or by `os._exit` keeps its own status. So does one whose dask actor never closes a file: it is the worker that names the file, and exits with 1.
- An archive in a URL such as `zip://a::varve://…` is published once the members that `fsspec.open` names are closed. pandas' `to_parquet` opens its member otherwise, so make the `zip` file system yourself, and close it.
  xarray's `to_netcdf` opens any URL as text, which crashes HDF5. Give it `fs.open(path, "wb")` in a `with` block, or through a cache `"w+b"`.
- fsspec's caches, such as `simplecache::`, keep a file themselves. An append through one, or a change in the mode `r+`, raises `Conflict` if its copy is old. Each writer has a local file of its own, `varve-…` in the cache's folder, which stays there if its process is killed. A file `varve-writes-…` stays there for each path that was written, and grows by a byte with each write.
  A cache of whole files serves its copy however old that is, and its own `put`, `cp`, `mv` and `rm` pass it by. `blockcache::` asks the cluster at each `open` which contents a path has. With the option `compression`, fsspec decompresses a file only if it is `open` that fetches it, as for any file system.
  Two files for one path that are open at once in a cache's transaction make that fail. To hear how a file ends, the library wraps the caches' file, transaction, reads and `open_files`, and fsspec's compressors and `zip` file system.
- Downloads need a POSIX system. There is no `sync`, `--include` or `--exclude`. fsspec's `get` cannot save both `a` and `a/b`.
- `KeyboardInterrupt` during a write leaves it unknown. A slow request is not hedged, as Go's are. There is no asyncio interface, no HTTP proxy, and nothing for nodes or keys.

### Upkeep

- A slow upload keeps its gateway's lease open, and with it the garbage that was written under that lease.
- A publish waits for a lease to open if its gateway has not written to that namespace for three quarters of `--lease-life`.
- If both replicas that tell of some garbage fail to, and two of the group's nodes are not marked down or restarted within a minute, only the slow sweep finds it.
- Garbage that waits for a store which is down or silent does not count as overdue.
- A busy store's segments may waste a 64th of its disk's free room, or half a minute of its writes up to an eighth of that room, but at least a tenth and at most half of their live bytes, and a few seconds of its writes besides. At a tenth it may copy as much as it is given. A quiet one's may waste a 64th, or up to an eighth if they hold 4 GiB.

### Repair

- A leader's node repairs about 2,500 packs a second by default, so the homes of a cell, and not its stores, set the time for small packs.
- A count reads all of a namespace's layouts in one go, at about a microsecond each. Packs that are written while a whole zone is down may have a layout each.
- A pack that lacks three shards of a zone in an outage waits behind one that has lost two for good. After `--repair-after` the zone is repaired at full speed, even if it is only cut off.
- Every namespace that was ever written keeps a row for each node, and one with data is woken when a store joins. A drain wakes them all. A write-off puts a question to each that has nothing on that store. `status` puts one question to each.
- An inventory check and an audit read the start of each shard. On spinning disks with a cold cache that is a seek each, and a store that needs over 75 ms for one counts as silent.
- A folder of the log or the tables that cannot be read stops the node's replicas until it reads again, and they count as lost after two minutes. Its other roles run. It takes `fsck` or a new disk.
- A segment with a bad sector that a start has met keeps its room for as long as that lasts.
- A bad sector that a start meets in the Raft log or the tables stops all of the node's replicas, until it reads again or, after two minutes, the root lets the node set them aside. A group without notaries in which another voter restarts waits meanwhile. While some group needs that node, none of them runs. One that a scrub meets first is mended like other damage, in the tables once it has lasted two minutes.
- A query that cannot end its page, and needs over 10 s, fails once or twice before its gateway waits long enough. That is 40 s at most, and Go's client waits 20 unless `AnswerTimeout` says more. Upkeep and repair wait up to 30 minutes.
- A deletion is never refused for room, though it writes rows before it frees any. So each replica's disk keeps about 1 KiB for each file, and more for long paths. For those of format 3.10 or before it keeps no more than 512 bytes.
  If that room is not there, as when something else has filled the disk, a million files or so can use up the reserve, and then nothing changes until the disks have more room. Deleting in parts then helps only if each part's versions expire before the next. Remove whole namespaces, snapshots or old versions first.
- After a restart, the room that a large commit has yet to write in is guessed from 64 of its files. If those are unlike the rest, too little is kept, or others are `full` until it ends.
- `node rm` without `--force` has a minute to read the other shards of what the node still holds. A group that waits for the node cannot repair first, so a large one needs `--force`.
- `ok-to-stop` reads only the packs that seem to have no margin. If several shards of another have rotted unseen, a file may not read until the node is back. A stop erases nothing.
  A shard that is lost unnoticed after its store has read it is missed. The reading lives in one gateway, so a balancer in front must keep a caller with one.
- A file whose block only a fallback has can be read, but a copy or rollback of it is `unavailable` until the leader has moved the block again, or the file is put again. If the fallback's shards have rotted or vanished too, a large one may still be told that, where a read is told `damaged`.
- A group that writes over eight times `--max-log-bytes` during a snapshot has its writers slowed from the follower's third snapshot on, until that one keeps pace or gets no further. They get `overloaded`.
- A lost pack is tried again up to twice a minute, and `varve lost` reads all of a namespace's files while any pack is short of a shard.
- Repair and re-coding share a store's budget, but not its queue or its memory.
- An audit asks only the stores of the cells that the namespace writes to, or has had a pack in. It does not count an abandoned upload's shards elsewhere.

### Transfers and history

- An upload resumes by whole blocks, and only from 32 MiB on. With 64 MiB blocks, one of under 640 MiB may lose more than a tenth of itself. Standard input and `cp` between namespaces do not resume.
- A file that changes more often than it takes to upload cannot be published. Copy it first. One whose writer has stopped half-way for the whole upload is published as it is.
- A bare `tiles@v42` is version 42 of whichever namespace has the name now. To keep one, write `v42_id` and the namespace's ID, or make a snapshot.
- A date as a ref goes by the wall clocks of the nodes that led. It names the newest version whose time is not after it, however those clocks have jumped, and reads one more row for each later time that they went back. The first date among versions that format 2.10 made, or from before the first time that a clock went back, has the replicas read all their times, and is `unavailable` if that takes over 5 s, until they have. It finds no version that retention has passed, even if a snapshot names it.
- `du` reads the whole listing, and `revert` holds its commit's paths in memory.
- Only the command line asks before history is lost. The HTTP API and the libraries do as they are told.
- `varve dev` does not start nodes that were added by hand. If some are silent for 8 seconds, it writes `cluster.json` although the cluster may be waiting for them.

### Conflicts and branches

- A conflict lists 100 paths at a time. Conflicts go by path, not by content: two sides that wrote the same bytes, or both deleted a file, still contest it.
- Zarr's metadata is known by its name alone, so a group's `zarr.json` counts as an array's for the plain files beside it. A large commit to over 256 arrays of one group is checked again whenever that group's `zarr.json` changes meanwhile.
- `theirs` refuses a move's contested destination, even if the other side made the same move. A copy and a deletion, as S3 tools send for a move, are each decided by itself.
- A merge or a deletion without the branch's ID is refused for a day after an earlier branch of that name has ended. From then on it means the name's last branch.
  Each branch that has ended keeps one small row for good.
- A namespace has at most 1,000 branches. With more than about 250, its leader looks through them whenever it looks for idle leases.
- A read of a file that is replaced on its branch meanwhile is a `conflict`, and so is a listing whose later pages are written during it. So is a download or a copy of a folder, if one of its files is replaced between the listing and its turn; one that is deleted then is `not_found`.
- A branch's own files have no version, so `--if-version` cannot name them. `varve lost` lists them by their branch. It does not list those of an open transaction, whose commit is refused.
- A snapshot that retention has passed keeps two small rows for each file that has come and gone since, up to 100,000 in a namespace.
- A namespace sets version numbers aside for about 40,000 mirrors, and for 100 of one access key. Any more are refused.
- Until it ends, a branch keeps its base, every deletion since, the versions from which it has copied large folders, and the blocks of files of over 1,000 blocks that it has replaced.
- `cp` out of a branch sends the bytes again.

### Large blocks

- A block is not sent to the stores before all of it has arrived. One stream of single blocks is slower for it than many are.
- With a dozen stores on one disk, as in `varve dev`, small publishes beside large transfers have a p99 of 70 to 190 ms, and large writes then run at under half their speed. Nothing limits the CPU that large reads take.
- A small gateway that is busy with small publishes takes about 7 s over a 64 MiB block, instead of 2. Each block has its own pace, so several at once still delay the publishes, and downloads have none.
- A store that has had no small shard for 10 s does not go gently for its node's Raft log either.
- A gateway checks a large block's slices by XXH3, which finds accidents and not forgeries. `get` and `verify` check the SHA-256.
- Damage beyond its protection inside a large block's shards, or to any block but a read's first, breaks the reply off. The libraries resume and learn why; `curl` and S3 clients see only a body that falls short of its `Content-Length`, which they report as a failure.
- A slice of a lost shard is rebuilt from six others, so a block with one lost data shard costs nearly twice the bytes to read.

- A restarted replica applies again about 2 s of work, and then what it missed. While syncs take over 5 s, or from eight machines on over 2 s on voters and notaries alike, commits may end in `unknown`.
- Moving a namespace has each replica read all its rows at least four times. On small machines that are busy, it spoils the tail of both homes while it lasts.
- `varve-lab check` needs a `--rate` of 1,000 or more. With less its hot namespaces get no work, and it takes their silence for a breach.

## The command line

Nothing in a path is escaped. A path is UTF-8 of at most 1,024 bytes, without a NUL, and no part between slashes is
empty, `.` or `..`. A folder's final slash may be left out with `-r`, and in `ls`, `du`, `log`, `diff` and `verify`; `run1` then does not take in `run10/`.
Where a file has the folder's name, `ls` and `du` take the folder, `log` the file, and `diff` and `verify` both. A path at which there is nothing is `not_found`,
though `log` and `diff` know a deleted one for as long as its versions are kept. The libraries read an address in the same way. Only the newest version, a branch and an open transaction can be written.

A command moves to another gateway when one fails or falls silent, and backs off when it is told to. Progress bars
go to standard error, and only if that is a terminal. The first Ctrl-C ends a command in good order. It says `interrupted`, and exits 5 if nothing was applied, or 6 if that is not known.
Neither that nor `--timeout` waits for a pipe. A write that was applied, and could not be printed, exits 1.

One with no condition never ends in `conflict`, however busy its folder is: it acts on the files as they are just before its version (how).
`sync` and `revert` set conditions of their own, and an unfinished mirror answers every write with `conflict`.
A source such as `~1`, or a date, means the version that it names when the request arrives.

- `rollback varve://NS@REF[/FOLDER]`: Makes a new version in which the namespace, or that folder, is just what it was at `REF`. The versions between stay. It takes no condition but `--if-head`. A folder that exists neither then nor now is `not_found`.
- `revert varve://NS@REF[/PATH]`: Makes a new version that undoes that one commit, or its part under the path, and leaves later ones alone. If one of its files now differs from how the commit left it, that is a `conflict`.

- `--key KEY`: Repeated with the same key, the command applies once, and prints the same version with `"replayed": true`. The same key with other paths or contents is an error. For `cp` the addresses count, whatever has become of the source; between namespaces, only if the first run was at level 2.

A file of 64 KiB or more is hashed first, and only the blocks that the namespace lacks are sent; `"skipped_bytes"` tells how much that
saved. `cp` between namespaces of one block size does not even read the others. A block is skipped only if it is whole and as
strongly protected as asked, and its stores have just read it, so putting a damaged file again heals it. If it has gone by the time of the commit, everything is sent.

`sync` compares contents by their hashes, never by time, so it reads every local file that has the size of its counterpart. It treats
`DIR` as `put -r` does. It adds `{"changed", "added", "modified", "deleted", "unchanged"}` to its result, and with `--dry-run`,
`"differences"`. If nothing differs it makes no version, and prints the one that it compared. Each change is made on the condition that its
path is still as it was listed, so another writer's commit to one of them makes the sync a `conflict`; with `--if-head`, any commit does.
Its `--key` compares the address and all the local files, so a repeat is `replayed` whatever has been committed since. A sync that makes no version does not use its key up.

A `put` or `sync` that is cut off goes on where it stopped when it is repeated. If a gateway dies during an upload, the upload goes on through another. Standard input beyond 4 MiB cannot be
read twice, so there the put fails with `unavailable` instead.

A write into a transaction is held by that transaction. Any other gets one of its own, which `varve txn ls` shows with an author such as
`ada@lab3 (upload 5f1c09aa)`. That one writes no file, and ends once the commit is made. If the command fails, even with a `conflict`, it stays for as long as an
idle transaction does (`serve --txn-ttl`: an hour, or 10 seconds under `varve dev`). Until then the whole upload counts as staged, and the
namespace cannot be deleted. `varve txn abort` ends it sooner.

What is on its way to a gateway when a process dies is sent again, so that is kept to a twelfth of the upload, or one block if that is more. A gateway says when
a piece has arrived, and then stores it with or without the client, which goes on to the next ([journal 81](81-large-blocks-again.md)). `--send-all` sends one stream, and skips nothing.

Every byte of a local file is read at least twice: once for its hashes, and again as it is sent or skipped. If the readings differ, or the file's size or time changes between them,
the upload fails with `invalid`. So what is published is what the file held at one moment, even if it is replaced or rewritten meanwhile. Standard input is read once, as it comes.

A file grows under a name such as `.varve-8c1e….partial` in its folder, and gets its own name once every block's hash is right. The partial file stays if the command is
interrupted or the cluster cannot be reached. A repeat checks the blocks in it, fetches the rest, and fetches again any block that is wrong, so a leftover of
another version does no harm. Delete it if you like, though a download that is at work on it then fails; `put` and `sync` never upload it.
One that was killed beside another download of the same file may leave a second, which no repeat takes up. If another tool has uploaded such a file, it is downloaded after all the others. A download that has succeeded is synced to the disk.

A file that is there already, with the right hashes, is not fetched. Files of up to 256 KiB come hundreds to a request, also for `verify` and for a `cp -r` to another namespace.

Some file systems, as on macOS and on Windows shares, take `IMG.tif` and `img.tif` for one name, or the two Unicode forms of `é`. If two files of a download have such names, it tries
both spellings on an empty file in the folder. Where they are one, the later file is not saved: the command saves the others, names it, and exits 2. A dry run writes nothing, and so cannot tell.

A download makes the link, even one that points outside the folder, but writes nothing through any link below that folder:
files that would go there are refused, until you remove it or use `sync --delete`. Other permissions follow the umask. Owners, hard links, empty folders and the times of folders and links are not kept.

The command line and both libraries give a file the type of the extension that its path has in the namespace, in upper or lower case, on every machine.
To choose another, use `put --content-type`. A copy keeps its type. S3 tools and plain HTTP requests bring their own.

| extension | type |
| --- | --- |
| `tif`, `tiff`; `jpg`, `jpeg`; `png`, `gif`, `webp`, `jp2` | `image/tiff`; `image/jpeg`; `image/png` and so on |
| `json`, `pdf`, `xml`, `zip`, `yaml` | `application/json` and so on |
| `geojson`, `parquet`, `gz` | `application/geo+json`, `application/vnd.apache.parquet`, `application/gzip` |
| `csv`, `html`; `md`; `txt`, `log` | `text/csv`, `text/html`; `text/markdown`; `text/plain` |
| any other | none |

`--include` and `--exclude` may be repeated. A file is taken if it matches an `--include`, or there is none, and matches no `--exclude`. `sync --delete` deletes only among those. A link to a folder elsewhere is refused if a file in that would be taken, whatever its own name.

`put`, `sync`, `rm`, `cp` and `mv` write into it, and print `{"version": 0, "transaction"}`. Their conditions are read as it sees the
files; `-m`, `--key` and `--if-head` belong to its commit, and are refused. What it has written itself has version 0. `sync` is a `conflict` if another
writer in the same transaction has changed one of its paths since it listed them. A read of a file that is replaced meanwhile is a `conflict`, and so is a listing
whose later pages are written during it.

A write of up to 1,000 files is atomic, or is refused if it has over 6 MiB of names and metadata, or 100,000 blocks. One of more files goes in parts, and if a later part fails, the command exits 6 and says that
part of the write is in the transaction: write the rest or abort, but do not commit. `rm -r`, `cp -r` or `mv -r` of a large folder returns once
it is done, takes no condition, and other commands wait for it. If it cannot be carried out it says why, and leaves the transaction as it was.

A write answers only what the last conflict listed, as it was then. If the path changes once more, it is contested again. A conflict lists up to 100 paths, and the next lists the rest.
A deletion cannot be written again, so to insist on one, use `ours`. Nor does it answer a conflict to move the file away, or to delete one that the transaction had added or moved there.
To delete an absent path with `missing_ok`, as Zarr does for an empty chunk, is a write that can conflict too.

`ours` never overrides a condition. A path that was written with `--if-absent` or `--if-version`, or with S3's `If-Match` or `If-None-Match`, is still a conflict, and so is a
false `--if-head`. Write that path again without a condition, or leave it out with `theirs`.

`theirs` never leaves out half of a move. If a file of the base was moved to a contested path, that is still a conflict, since its source would be deleted and the file be nowhere.
Move it elsewhere or delete it in the transaction, and commit again.

All pages of a listing or a diff show a transaction or a branch as it was at the first. If something is written meanwhile in the part that is still to come, the page that meets it is a `conflict`.
It does no harm to write what has been listed already, or outside the prefix.

A chunk means nothing without its array's metadata. So a transaction also conflicts if the nearest `zarr.json` or `.zarray` above a path that it wrote or deleted has changed since its base, and the conflict lists that file.
Jobs that write different regions of one array all commit, and a change to a group's `zarr.json` does not disturb the arrays in it. A commit that is no transaction's never conflicts for this.

| the transaction | another commit came first and | result |
| --- | --- | --- |
| writes chunks | replaced, removed or resized the array, or changed its attributes in that file | a conflict on the metadata, also with `ours` or `theirs` |
| deletes the metadata, or overwrites it and writes chunks | wrote any file in the array's folder | a conflict on the metadata, also with `ours` or `theirs`, since an append looks just like a replacement |
| deletes or rolls back the folder, and has metadata there | wrote any file in it | a conflict on that file. `ours` makes the whole folder what the transaction sees, and `theirs` is a conflict on the metadata |
| only overwrites the metadata | wrote any file for which that is the nearest metadata | a conflict on the metadata, also with `ours` or `theirs`, since new attributes look just like a new grid |

After such a conflict, run the job again. If you know that the chunks of both fit one side's metadata, write that into the transaction and commit, which keeps them all. Chunks that come after the conflict contest it again.
`varve cp varve://tiles/a/zarr.json $T/a/zarr.json` takes the other side's.

A branch also conflicts with a file that was created and deleted since its base, even in versions that have expired. A namespace remembers 100,000 such deletions while a snapshot is older than they are.
Beyond that it remembers only their folders, and at last only that there were some. It has none of those that expired under an earlier release.

Where it cannot tell, the merge is a `conflict` that says "a file may have come and gone". That concerns only paths that neither the base nor the newest version has, and folders that the branch emptied or rolled back.
Any other conflict is reported first. So to go on, merge with `--on-conflict ours --if-head N`, where N is the error's head. But `theirs` reports no other, so after that write or delete each listed path on the branch. A path that was written on a condition must first be written again without one.
A Zarr array's metadata that came and went there is no conflict, since no chunk rests on it.

A name means the last branch that was given it. A write keeps to the branch that had the name when it began: if that ends, the rest of the write is refused, and none of it reaches a later one. But a merge or a `branch rm` may be the repeat of a job whose own branch has ended.
So **for a day after a branch has ended, a later one of its name is merged or removed only by its ID.** Without one the request is `invalid`, applies nothing, and prints the IDs of both branches and what became of each.

An idempotency key does not stand in for the ID. A merge whose key was answered for an earlier branch of the name is `invalid` without one, and the message names that version.
With the later branch's ID it is `invalid` too, unless that branch holds the very same changes, as when a whole job runs again. The branch is then ended, and the merge gets the key's version.

Each command reads one version throughout, even while others commit. If its namespace is deleted it ends with `not_found`, even if another has the name by then.
Where versions expire, it holds its version with a read-only
transaction, which `txn ls` shows until the command ends, or for 30 s if it is killed. A snapshot needs no hold. If none can be had
within 3 s, as when the namespace has no majority, the read goes ahead without one.

- `sync [--delete] [--dry-run] ADDRESS DIR`: Downloads what differs. With `--delete`, it then deletes the files that the address lacks, and refuses one with no files. If any download fails, it deletes nothing, but on a full disk the files go first that are no copy of a wanted one. What stands in a download's way waits until then under a name such as `.varve-K7….replaced`. as for `sync` upwards

`get`, `verify` and `cat` of a whole file check each block's SHA-256 on your machine. A range has no hash of its own, so
there the gateway checks the shards' checksums. `cat` writes no byte of a block before that block is checked; if it fails
after some output, its JSON error goes to standard error.

- `diff FROM [TO]`: Lists the files that were `added`, `deleted` or `modified`. The addresses differ only in their ref, which may be any. One address is compared with the newest version; without a ref it shows the last commit, and a branch or a transaction shows its own writes. A file that was written again with the same bytes, type and metadata does not differ, whatever its modification time. One of which only the type or metadata differs says so, and has `"same_bytes": true`. `[{"path", "kind", "size_before", "size_after"}]`

- `ns set NAME …`: Changes the settings that are given. Shortening retention asks first, or needs `--yes`; without that flag, a change of retention is a `conflict` if another overtakes it. `--public`, here or in `create`, lets anyone read. Raising protection re-codes the blocks that are already stored.

The root group counts the rest in eight steps, on timers and not by the time of day. A restart of all its nodes repeats the step that was under way, and an outage stops the count.
`varve serve --name-rest` sets the length, and should be the same on every meta node.

`tiles@v42` may be in a paper, so no number is given twice under one name. If the old namespace ended at version 42, the new one begins empty at 43, and its first commit is 44.
Versions 1 to 42 are `not_found` there, and `log`, `~N` and dates stop at 43. `@v0` means the empty version in every namespace, but `--if-head` takes the true number, here 43. The root keeps one small row for each freed name, for good.

That is why one replica can serve a numbered version without the root, in an outage. For the same reason `ns rm`, like `snapshot rm`, succeeds only once every replica has heard of it.
Until then the namespace is deleted and its name can be reused, but the answer is `unknown`, and names the nodes that may still serve its versions.

### Names from format 4.10 and before

- A name that was **freed** then does not rest. How far its versions had come was not kept, so its next owner begins far above any that they can have reached, at a multiple of 100,000.
- A namespace that **took a used name** then counted from 1, and keeps its numbers. A bare `tiles@v1` means its own version 1. Its S3 version IDs carry its ID, as in `v1_id9223372036854775901`, so that none of its predecessor's finds anything in it.

"Pin", "Download" and "Next page" are of the version that the page shows, whatever has been committed since. The plot of commits also counts
other writes, such as those into a transaction. If the page's own node stops answering, the health reads `unknown`, and the page links to other gateways.

The removal stands, and all other nodes obey it. `"unheard_by"` lists those that have not heard. Repeat the command when they are back, or stop them and run `varve node rm`;
that a node is written off is not enough. A repeat stays pending until then. After that it exits 0, or 4 if the snapshot or namespace was gone before it began.

## Python

An address is `varve://NAMESPACE[@REF]/PATH`, with or without its `varve://`. It means what it does at the command line: `run1` is the file or the folder of that name, and never `run10`.
`ls`, `log`, `diff` and `du` of a path that is absent raise `NoSuchFile`. A file gets the content type of its path's extension, as in every client, unless you give a `content_type`.

A file's content is bytes, an array, a `Path` or an open binary file. Files stream in both directions, in bounded memory. A local file or an array that changes meanwhile is `Invalid`, and so is a pipe or an open file that an earlier write has used up. `progress` is told the bytes done and the bytes in all.

`upload` and `download` are as the command line's transfers, over `workers` connections. Repeat one that was cut off, and it goes on where it stopped. They keep
times, executable bits and links. A link that leads out of the folder is refused, unless `follow_links=True` uploads what links point to, or `keep_links=True` the links themselves.
A download that returns is on the disk. One file goes into the pipe or device that you name, and through a link. A folder's download writes nothing outside it, and where a version has both `a` and `a/b` the file is saved as `a~1`. It saves nothing if two files would land on one name, as `IMG.tif` and `img.tif` do on macOS.
A download of over 16,000 small files starts up to `workers` further Python processes, which end with it. With `workers=1` it starts none.
`publish` resumes too with `resume=True` or several `workers`, and so do fsspec's `put` and `get`, which move only bytes.

So a recursive `rm` of a folder at a `txn.url(…)` or in `fs.transaction`, as Zarr's `mode="w"` makes, deletes the folder even if it is empty so far, and is no `FileNotFoundError`.

The client retries for 15 seconds from its first failure, and for as long as it makes progress. Each attempt at a write has its own request ID. When one gets no answer, the client asks the
log by `Settle`, which gives its outcome or cancels it for good, and only then tries again. A read that breaks off goes on through another gateway, with the same contents. A gateway that
shows no sign of life is left after a few seconds. Small requests go to the gateways that replies name for the namespace, and `overloaded` is waited out at the same gateway for as long as it says.

- Each call that writes (`put`, `pipe`, `cp`, `mv`, `rm`) is one commit, however many files it has, and `get`, `cat` and `cat_ranges` read one version. A move between namespaces, or into or out of a branch, is two commits, the copy first, and a failure of the second is `Unknown`. A move into a transaction from outside it is refused: copy, and delete once it has committed.
- A move of a folder takes effect at one moment. One of a pattern or of several folders is a `Conflict` if a file that it has listed changes meanwhile.
- `put`, `get`, `cp` and `mv` give every file a place of its own, or raise: for lists of unequal length, a listed folder whose files would stay behind, or a local folder that cannot be read or holds a pipe. A folder in a list brings its contents, inner folders included.
  `put` publishes what a link to a file points to, and refuses a link to a folder within its folder. As anywhere in fsspec, a folder alone is passed over without `recursive=True`.
- `pipe`, `put` and `open` take `content_type`, `metadata` and the conditions of a `Put`. Any other condition is refused.
- `mkdir` of a namespace's name makes it, and `makedirs(…, exist_ok=True)` never does, since fsspec calls that before each write.
- `fs.transaction` is one commit too, with a `message`, a `key` and `on_conflict` if you set them; set the key before the first call. A repeat finds what its first run did from its first write on. It reads its own writes, may write to one namespace, and cannot be nested. A forked child, or a worker that is handed the instance within the block, may write into it once its parent has. A write to a branch or to another transaction is refused in it, since that would outlive an abort. It covers that instance of the file system, which fsspec keeps for each thread.
  Zarr, pandas with its own options, and other processes make their own instances, so give those a `txn.url(…)`.
  The transaction of `filecache::`, `blockcache::` or `dir::` is that of the instance beneath. That of `simplecache::` holds back the files that are written, and refuses `put`, `cp`, `mv`, `rm` and other processes: for those use `cache.fs.transaction`.

  A file that is dropped, closed by a finalizer or by the destructor of a pyarrow stream, or left open at the exit is discarded, since it may be a half. A warning names it, the next call of fsspec or `commit` raises `Invalid`, and the process exits with status 1 even if that is caught.
  In a process pool, as of `multiprocessing`, `concurrent.futures` or joblib, the task fails too, and a file that a worker never closes gives the pool's owner that status. A task of dask's `distributed` fails if it leaves a file unclosed; only an actor may keep one. A thread does not say which task it works for, so a file that one drops fails every task that has been running on that worker since it was opened. One that is still held at the task's end can go unnoticed.
  If `close` or `commit` fails, write the file anew: a second call raises too.
  To give a file up, call its `discard()`. With `autocommit=False`, only its `commit()` publishes it. A transaction does not commit while a file that this process writes into it is unclosed.

| a part of the path has | `rm`, `mv` | `cat`, `open_files` | `cp`, `get`, `put` |
| --- | --- | --- | --- |
| `*` | a pattern; refused if it is also a name, and matches others | a pattern, unless it is a name | a pattern, unless it is a name |
| `?` or `[` beside a `*` | itself | itself, or a pattern if that finds nothing | the same; refused if that pattern would replace a file |
| `?` alone, or a range such as `[0-9]` | a name | a name | a pattern, as fsspec demands, unless it is a name; refused if it would replace a file |
| any other `[` | a name | a name | a name |

fsspec cuts a URL at `::`, so a path that holds that is refused there. The file system's own methods take it.

## S3

The bucket goes in the path, so set the client to path style. A request with its bucket in the host's name is refused: that is any host under one of the gateway's own names, or that is none of them and begins with what could be a bucket, as `proxy.example` does and `s3.example` does not.
The gateway's own are its addresses, those in its certificate, and those given by `--tls-host`. Give a proxy's name there too.

A bucket with a ref that cannot be found answers 410 `Gone`: its version has expired, its snapshot was removed, or its branch or transaction has ended or never began.
So does a version ID that has expired, unless a snapshot has that object. It is no 404, because Zarr would take that for a chunk that was never written, and read zeros.
Zarr 2 over s3fs does that for every error of S3's. So aiobotocore's read of one of Zarr's names, such as `0.12` or `.zattrs`, gets a header that is not UTF-8 with any 403, 410, 5xx or `NoSuchBucket`, and raises
`HTTPClientError: … can't decode byte 0xa7`. The AWS command line shows the real error. Zarr 2's `LRUStoreCache` hides every error, so do not use it.

- buckets: Create, head, list, delete, location, and reading the ACL, which says only whether the namespace is public. Creating one takes the admin right to its name, but is a success for a writer if it exists. One that keeps an object, an older version, a snapshot, a branch or a transaction is `BucketNotEmpty`; `varve ns rm` deletes it with its history. A deleted bucket's name rests for about two hours, and cannot be created or written to through S3 until then.

**A condition** is decided in the log. `If-None-Match: *` becomes "the path is absent". For `If-Match` the door first reads the object, and refuses at once if the ETag differs.
Otherwise the commit has the condition that the path is still at that version. Of several writers on one condition, one wins, and the others get 412.
A delete's condition on an absent object is false, so that holds of deletes too.

**A retry** from one of AWS's SDKs speaks for its whole call, though an earlier attempt may still wait in a paused gateway. So an answer that makes no commit, such as 412 or the delete of an absent key,
is given only once the log has shut out the other attempts, and has found that none was applied. A retry for which that cannot be done gets 500, with its own error in the message. All attempts to delete a bucket mean the same namespace, and no attempt reaches a later bucket of the name, since that rests first.

**A multipart upload** is a transaction that never commits, with a file for each part. So its parts are repaired like any other file, count as
staged bytes, and are collected if no part comes for `--txn-ttl` (an hour, and 10 s under `varve dev`). An upload into a transaction has that transaction's life, and each part renews both.
To complete it is one commit that names the parts' blocks, after any that have lost a shard are mended. No bytes move (journal 52). The same log entry ends the upload, so it is completed once or aborted, and a repeat gets the first answer. `varve txn ls` shows uploads too.

**A copy or a completion** waits while the stores check the object. After 20 s it answers 200 and sends spaces, as S3 does, and the document that follows may be an error. Such a reply has no `x-amz-version-id`.

**A transaction's idempotency key** compares each object's bytes, type, metadata and five headers, but not `mtime` or the kind of checksum. A key or a transaction's writes from before format 5.10 have no record of the headers, so there any will do.

**Names** in a listing of objects, versions, uploads or parts are all escaped if it asks for `encoding-type=url`: keys, prefixes, delimiters and markers. Without that, a key that XML cannot hold is refused.
In a query and in `x-amz-copy-source` a `+` is a space, as at S3. In the path it is a plus.

**A folder marker** is an empty object whose key ends in a slash, as Spark, GDAL and Arrow make. It exists only at this door: the others list a folder only while it holds a file. A recursive copy, move or delete there takes the markers along.

## The API

`if_version: 0` means that the path must be absent. The own files of a transaction or a branch have no version, so there a put or delete may have an `if_etag`.
Or it has `if_seen`, with the `version` and `written` that a listing gave (both 0 for an absent path); on a move it is of the source. That guards only against the transaction's other writers, so `ours` still works at its commit. A listing takes `"blocks": true` and `"metadata": true`. Its `at` names the version that it read; give it as `"ref": "v<at>"`, with `from`,
for the next page. Instead of a prefix, a listing takes up to 1,000 `paths`, and finds those files at one moment. In a transaction or a branch, give its `state` as the `from` of further listings:
each is then of that moment too, or a `conflict`.

A condition is obeyed, or refused as `invalid`; none is dropped. A GET obeys `If-Match`, `If-None-Match` and `If-Range` with etags, takes no query, and is sent with
`Cache-Control: no-cache`. A date cannot tell versions apart, so it is refused unless an etag overrules it; in `If-Range` it gets the whole file. A PUT takes its conditions only in its query.
A method and a publish take conditions and their idempotency key only in their bodies. Nothing takes `Content-Encoding`.

Its `contents` follow the order of the paths. A file that is absent, damaged or too large has an `error` of its own. A reply ends at about 4 MiB, sooner while its access key has much that is not yet taken,
or before a file that cannot be read just now. So ask for the remaining paths with `"ref": "v<at>"`. Like any request but a `Commit`, it may be 64 KiB long.

To make an upload resumable, send the missing blocks ahead, a few at a time, to `POST /v1/publish/<namespace>@<transaction>?hold=true`. That drops the
changes and keeps their blocks until the transaction ends, so `FindBlocks` finds them (transfers). Once the whole body has arrived, the gateway
goes on even if the client leaves. With `Expect: 100-continue` and `Prefer: processing` it says so, by a `102`.

One write to a transaction is atomic, and holds at most 1,000 changes, with 6 MiB of names and metadata. A recursive change to many files must be alone in its request, and must
not write where it reads. Every use renews a transaction, and so does `RenewTransaction`. `CommitTransaction` and `AbortTransaction` are safe to
repeat. One that is `read_only` takes no writes, and only keeps a version from expiring during a long read.

A diff to a branch or a transaction with `"contested": true` also lists the paths at which its merge would now stop. `more_contested` says that it gave up, after 10,000 paths or 5 s.

Wherever a version is read, its ref may also be `~1`, `paper-2027~3`, `2027-06-01` or `2027-06-01T12:00:00Z` (addresses). What
`~1` or a date means can change with the next commit, so go on at the version that the first answer names. To revert commit 7, diff `v6` and `v7`, and
commit a `delete` of each added path and a `copy` from `v6` of each other, with `if_version` 7, or 0 for a deleted path.

All are safe to repeat; for `RemoveNode` that needs the `incarnation`, lest a repetition meet a new disk of the same name. If there is one,
it stays, and the answer is `conflict`. Several `nodes` are judged together, and if one is refused none is removed. Remove a node once `GetDrain`
says `drained`. Once an attempt has had no answer, a refusal of the next says nothing of it: it may still arrive. So that such a late copy undoes nothing,
`DrainNode`, `UpdateKey` and `SetPublic` need a `seen_epoch`. Ask without one first: the `conflict` has the epoch to give as its `head`. If an attempt that had one got no answer, do not ask with a newer one: it may have been applied and undone since. Each call of `GetDrain` asks every namespace's leader, so ask seldom. `ListLost` comes in pages, as a diff does.

`RecoverNamespace` and `RecoverRoot` are for a lost majority. `RecoverRoot`, like `Init`, needs the token. After `unknown`, call again: a `conflict` then means that the group serves.

`RevokeKey` needs the access key, since a name may get a new owner. A name that only revoked keys have had is no error.

The simple way is an idempotency key: repeat the write until it has an answer, and it applies at most once. A caller that works its changes out from the newest version
would send others in a repeat. It gives a `key_digest` of what it means to do, which the key then compares instead. From level 2 on, a repeat that gives none is compared with the changes.
A repeat needs no room. But a publish names its key last, so one that is `full` must be sent again with the key in the header `Varve-Key-Ahead` too, encoded as in a URL's query. The Go and Python libraries do that.

An error with `in_progress` means that the namespace is at work on something large, so asking again is worth it however long it has taken. With
`overloaded`, send the request again, to the same gateway, and with a new ID if it also has `stale_request`. With `unknown`, that work is this very request: call `Settle`, which does not cancel it, until the answer is
another. A request without an ID cannot ask again, and is kept waiting instead.

Give a write to a branch or transaction a `write_name` in its options: 16 random bytes, the same in all its attempts. The stores' check of a large write then
goes on from one ID to the next, and serves no other write. The libraries do so.
Without a name the check ends with the request's ID, and the write is `invalid` if it takes over two minutes. Without an ID either, it ends with the connection, and a write that has sent no bytes is `unavailable` after 50 s.

## Operating

Without the setting it also admits no node while one of its `--join` addresses has an empty disk that was not there at `init`. With it, other nodes can join, and hold shards. The voter cannot be drained.
From three machines on it has notaries. On three it runs without one other machine, but after a restart it waits for both, until they return or are removed.

A quota counts distinct stored bytes, history and branches included, and what is set aside for uploads and transactions. It does not count copies, parity or metadata.
A write that would pass it is `full` (in S3, `InsufficientStorage`). Reads, deletes, moves, copies within the namespace and repair go on. To make room, delete files and let their versions expire, or remove snapshots, branches and transactions.
Each gateway that writes sets aside under 1% of what is left, so a refusal can come that much early. If you lower a quota, large uploads under way and transactions with a size keep the room that they have.
If a gateway dies, its uploads count for another minute.

A namespace with no quota may have fifteen bytes on the disks for each that is free there. So a cluster that fills up refuses its largest namespaces first, with `full`, while smaller ones write on:
with 10 TB free, only those of over 150 TB are refused. A quota exempts a namespace from this. Only the room counts that the namespace's packs can use, given that each needs several machines and zones. A disk that is over 93% full keeps no trash.

In `ns ls` and the console, *live* is the files of the newest version, and *history* those that only older versions and snapshots keep. *Stored* counts equal bytes once. A namespace that does not answer shows `?`.

- `REPLICAS_DIFFER`: error Replicas hold different rows, and no majority says which are right. Reads on which they disagree are refused. If they are the root's, the map may stand still. Bring the group's other replicas back. They compare once in `--compare-every` (6h). Two that agree may be a replica and its copy, which answer nothing without the third: stop its node and `varve node rm` it only if you trust them. If two count packs differently, `node rm` needs `--force`. Keep the logs, and report it.

Set up the new one with the old one's name and zone: it is then the same node with an empty disk. It is done when `repair` says `none due`. To do without it, `varve node rm NAME`.
That is refused while the node may hold the only copy of something, or a stalled backup may still need it. `--force` overrules that, and cannot be undone.
A new machine at another address waits for the same reasons, and its log says so. Under another name it joins at once.
Name several dead nodes in one command, as in `varve node rm n3 n7`. They are judged together: if one is refused, none is removed. A group that waits for two goes on only if both are named.

A node that is far slower than its peers marks itself **slow** within about 2 s, and work goes round it. `varve status` names it and the cause in the line `nodes`, `varve_nodes_slow` counts it, and its log has the figures. If it cannot be mended, retire it.

| cause | measured as | it is then slow as |
| --- | --- | --- |
| the processor | how late its timers are, or how long it waits for cores that other programs have | leader, store and gateway |
| the network | its shortest round trip to any peer | leader, store and gateway |
| the log's disk | the time of a sync | leader |
| the store's disk | the time of a sync | store, for small shards |

A slow leader hands its groups to the next node of their home, unless all voters are slow, and does not get them back. A slow store gets no new shards, and reads prefer the others. A slow gateway's clients are sent to others.
The node still votes, and serves whatever no other can. The mark ends 20 s after its cause (twice `--down-after`), or up to eight times as late if it keeps returning.

"Far slower" is 20 ms more than three times the delay of most peers, which are the other nodes of its home and a few with the same roles. So a trouble that all share marks nobody, nor does a node's own load.

Stores leave `--reserve-bytes` (1 GiB) free for the logs and tables, and compaction may borrow half of it. With under three quarters left on a namespace's leader, or on followers that it cannot do without, commits that add files are refused, also large ones that are under way,
even empty ones. A large copy or move in a transaction or branch has its room set aside before it begins to write. `META_DISK_FULL` means that all of it is gone. Remove whatever else is on that disk, or grow it, and the node goes on by itself.
Then raise the reserve. A leader that is low on room hands over within seconds, if most of its group's replicas have room.
Beyond about 400,000 files a node also counts as used what it would write to delete them, about 1 KiB each. So it is full sooner than `df` says.

The node stops, and never starts on that directory again. Its name can be used with an empty one. A node that is running must be drained first, even with `--force`.
Before a node that is down is removed, the other stores read and check their shards of each pack that it still holds. If that takes over a minute it is refused: let repair finish first.

`ok-to-stop` says no until the shards of the nodes that restarted last have been checked. Under load, expect about a minute after every second or third node.
It has the voters that stay call each other, asks the other stores for the shards of the node's packs, and has them read those of packs that could lose no more.
After 30 s of that it says no, and the same gateway goes on from there when you ask again. It does not count on a store whose scrub has taken over twice `--scrub-every`.
Beside a voter whose disk is low (`META_DISK_LOW`) or full, it says no for each node that the group then needs for its room, and waiting does not help: free that disk, or drain its node. The low node itself may stop.

This raises the level, and restarts nothing. Every namespace then rises too, even an idle one, and mends what the old rules had left wrong. From then on the old build opens no node's directory, and cannot join. It is refused while a node runs the old build or does not answer: upgrade that, or `varve node rm` it.
If a namespace's stripe has more parity than at its birth, copies that several files share may be re-coded to it, where that takes no more room: one of those files may have chosen it.

A gateway logs the writes that fail or take over a second, at most 20 a second. With `log-level: debug` it logs every write, and so does the namespace's leader.

### From earlier formats

**From format 4.10 (f68191e) to 5.10**, stop every node, and then start them all with the new binary. Then finish the upgrade, and upgrade the clients.
Versions, snapshots and their citations, branches, open transactions, multipart uploads, idempotency keys and access keys all stay, even if the old build crashed.
A cluster of one or two meta nodes must be given `single-voter: true` as it starts. Without that it refuses requests, and says so. `varve dev` sets it by itself.

```sh
for n in $NAMES; do scp bin/varve $n:/usr/local/bin/varve.new && ssh $n mv /usr/local/bin/varve.new /usr/local/bin/varve; done
for n in $NAMES; do ssh $n systemctl stop varve; done
for n in $NAMES; do ssh $n systemctl start varve; done
```

There is no way back: a node marks its directory as it starts, and the old binary refuses it from then on. Do not go node by node. The two builds refuse each other's links, so each takes the other's nodes for down,
as across a cut in the network, and `ok-to-stop` soon says no. If you have begun so, nothing is lost: restart all the rest with the new binary now. The same goes for a node that was off during the upgrade.

**From format 2.10 or 3.10**, first go to f68191e in the same way, and wait for `health ok`.

A node opens directories of format 4.10, of 5.10 and of its own. It refuses any other, and changes nothing in it. It joins only a cluster of de1d3e55 or later, at a level that it knows.
A build whose `varve version` names no format has format 1. To leave it, start a new cluster beside it, and mirror each namespace.

| | |
| --- | --- |
| versions | Every one that is retained, with its number, time, author, committer and message. What expires at the source before it is read has expired here too. |
| files | Their versions, times, types, metadata and S3 ETags, and folder markers. Blocks are never cut anew, and only those that the mirror lacks are sent. A file that is lost for good at the source comes as lost: the command asks for each again at the end and counts those, `varve lost` lists them, and an upload of the same content heals each. |
| snapshots | Each appears once its files have been compared with the source's. The names of removed ones stay taken. One that is removed there after it has come stays here. |
| branches | Their bases and files, as each was at one moment. One that is merged meanwhile comes as its merge. A merge meets the same conflicts. Their IDs are new. If both clusters are at level 2, the source's IDs hold too, and names that have ended rest here as there. If only this one is, every name rests for a day, so any removal of a branch needs `--branch-id`, as does the merge of one that is begun here. |
| settings | The block size and protection at once. Retention, the quota and the cap on staged bytes at the end. |
| idempotency keys | If both clusters are at level 2, so that a job which is repeated here is replayed. Otherwise, or if de1d3e55's command has made the mirror, it commits again; this build's command says so, also when it is repeated, and for a mirror of such a mirror. |
| not these | Access keys, `--public` and open transactions. |

A mirror of the same source can then have the name at once. Any other mirror is refused a name that has had its version numbers.
A root that has been recovered may have forgotten a name, so there a mirror needs `--reuse`. Give it only if no deleted namespace had that name.

The source also notes where each of its mirrors goes on, which is all that the command leaves there. With n of them, each has at least 10¹²/n numbers before another's, or before those of a source that is itself a mirror.
One access key gets 100 such places in a namespace. Beyond those, or while the source is full, a new mirror is refused.
At level 2, mirrors of mirrors get places that no other in the family gives, at least 10⁸ numbers apart. That holds for a source's first 99 mirrors, the first 14 of each of those, and fewer further down: a line of first mirrors may be five long.
Beyond that, or once the source has been recovered, a place is drawn by chance. An earlier release sets nothing aside, and its mirrors keep apart only by chance.

### From earlier releases

Those have no feed, so the command asks about each version and file, which is slower.

- They do not list removed snapshots, whose names must never be given again. So the command is refused until you name them, as in `--removed-snapshots draft-1,draft-2`, or say with `--removed-snapshots=` that there are none. It checks each with the source.
- They do not tell the deletions of expired versions, so a path's log may end with `perhaps deleted`. A branch whose base is older than those may need your decision to merge.
- They do not tell S3's ETags, folder markers, or what a branch has moved, deleted as a folder or written on a condition. Format 1 had none of those. From 2.10 to 4.10, upgrade the source first to keep them, and the names of removed snapshots.
- In format 1 a snapshot could be named like a day, such as `2027-06-01`. It keeps its name, which in that namespace means the snapshot and not the date.

New writes follow at once. If the new settings survive more losses, the namespace's leader also goes through all its packs, those of old versions and
snapshots too, and has each weaker block moved to a new pack, just as re-coding does. That includes blocks whose commit had asked for less. The old shards
are garbage only after the swap, and a new leader takes the work up again. Lowering protection leaves stored blocks as they are.
A stripe is also owed the namespace's present `--stripe`, and copies its present `--copies`, whatever the default protection is, since `put --protection` can choose either.
A block's row remembers each protection that a commit has asked of it, so one that chose `erasure` follows the stripe even after a raise has made copies of it.
Each block gets the strongest of those and the default, and the stripe if they are equal. `varve audit` reports any block that is weaker, unless it is being re-coded. If the cluster has too few zones or stores for the new stripe, an old one gets the default's parity meanwhile,
and `PROTECTION_RISING` stays. After an upgrade to level 2 there is one pass in each namespace that may have a weaker block.
Older rows do not say what was asked. So that pass also makes stripes of copies that were chosen in an `auto` or `erasure` namespace, and of a `replicated` one's blocks that an earlier raise has copied, where the stripe survives more losses and fits the cluster.
A later raise of either kind gives every older block that parity, in its own kind. Such a stripe is made narrower if it would leave no machine to repair onto.
If the new packs would survive a zone but for stores that are written off, it waits until those are back, replaced or removed.
If there are too few zones for that, the old copies stay, and so does `PROTECTION_RISING`, until another zone joins or the settings are lowered.

Copies that survive the loss of a zone are never traded for a stripe that would not. Nor does such a stripe stand in for them. If equal bytes are put once
as copies and once as that stripe, they are kept as copies, one more than the larger parity: four, for three copies and 6+3.

An upload takes the place of equal bytes that the namespace has. So a small file that has become a stripe is copies again if it is uploaded while nodes are away: three if that stripe is degraded,
and four if it counts as whole and no new one can be written. It then survives no fewer further losses than the stripe did, and is re-coded as any small file is.

A job that is still being written may be of any size: only the quota and the disks bound it. Once it has a sixteenth of the cap, or finds that full, it is *uncapped* until it ends.
It then takes no room from others. `ns show` gives such bytes apart, as `uncapped_bytes`. Without a quota, an uncapped upload counts by what has arrived, and not by the size that it announced.

An access key gets no further uncapped job while it has left too much idle. A transaction is idle 15 s after its last use. Too much is more than both the cap's free room and the key's part of half the cap, which the keys that have staged anything share evenly.
For example, a job dies with 800 GB in its transaction. Other keys go on as before, and its own key still has the cap. A new job of 800 GB with that key is `overloaded` until the old one expires, or you run `varve txn abort`.

So what is abandoned passes the cap only by jobs that were let in before their key had too much idle. With `--hard-cap` no further job is uncapped. That is the default if you set the cap below 16 GiB, and `--hard-cap=false` turns it off.

### Under the cap

These refusals apply to a job that cannot be uncapped.

- An upload of known size sets it all aside before its first byte is read, or is refused. One of over a 1,024th of the cap (16 MiB), or of unknown size, has a lease of its own, which ends with it.
- One of unknown size takes room as it goes. It is told `full` if it outgrows the cap, and `overloaded` if other uploads or transactions are in its way.
- What is larger than a hard cap lets in is `full` with no time to retry.
- A transaction can do the same: `varve txn begin NS --size 10GiB`. Its uploads then find room until it has used that, S3's multipart ones too. Leave some slack, since a file that is overwritten still counts.
- Other transactions take room as they go. If they fill the cap, the youngest is told `full`, and should be committed or aborted. The older ones are told `overloaded`, and get
  its room. Nothing that it has written is dropped until it ends or expires.
- A key that has room in several transactions or uploads leaves a sixteenth of what other keys have left it. At that share it is answered as at the cap. A lone one may have it all.
- The spare room of gateways gives way to an upload that would fit without it. That can take a few seconds of `overloaded`, or a minute if some have just stopped writing.
- The last sixteenth is kept for publishes of up to 256 KiB. Small writes to transactions may use half of that.
- Repair and re-coding have as much again, of their own.

Each keeper needs room for up to six times the compressed rows, and may use a sixteenth of `--reserve-bytes`.

| what fails | the backup | snapshots and collection | commits |
| --- | --- | --- | --- |
| one of the two stores | is current on the other; another store takes over once the first is written off | go on; a snapshot waits until a second store has the namespace's rows | go on |
| all candidates but one | is current on that one | go on; a snapshot waits until the root has recorded how far that store has come | go on |
| both | moves to the next of six candidates | wait until that has the namespace's rows | go on |
| all candidates | falls behind | wait until one returns, or all are removed; a snapshot ends as `unknown`, and can be repeated | go on |
| each is full, or else lies in the one zone that is down | is given up until one has room | a new snapshot is `full`; removals and collection go on | go on |
| each is failed or draining, or lies in the one zone or machine that is down | is given up until one returns | go on, guarded by the replicas alone | go on |

The root records that a backup is given up before anything goes past it, so no recovery takes it for current.
With or without a surviving replica, `ns recover` is refused, and names the store, if:

- a candidate is silent, or has been emptied, replaced or removed;
- one has lost part of its backup, or has a gap in it, and no other has as much;
- the backup was given up and has not caught up, or was never begun; or
- the root has just been recovered, and all candidates lie in one zone or machine, so that it may have been given up unheard.

`--force` goes on all the same, and may lose snapshots. Where no store could have a backup, as in a cluster of three, a survivor needs no `--force`, and the report says what may be lost.

| | after `ns recover` |
| --- | --- |
| versions, snapshots, branches, settings, idempotency keys | as the fullest surviving replica or backup had them. A replica that has rotted is taken only if there is nothing else |
| what that lacked | is lost: no snapshot that was acknowledged or seen, unless `--force` was given or no store could have a backup; and at most 2 s of commits, if the backup was current. The report says "nothing that was acknowledged" only if the group's notaries prove it. They cannot for a backup, or for a replica that has restarted since it last heard from its group, since its disk may be old. Nor can they on under nine machines with two voters gone, since theirs may be too |
| open transactions and multipart uploads | end, since they may lack writes |
| a merge that was being checked | is not made; its branch stays |
| files whose shards the lost log had erased | are listed, here and by `varve lost`, and read as `damaged` |
| the shards of lost commits | stay on the stores for a week. So do all others from before the recovery, so deleting them frees no room until then. |

The recovery makes one version with no changes, numbered by a multiple of 10,000,000,000,000. `log`, `~N` and retention step over the gap below it.
A version in the gap is `damaged`, with `lost_version` set, and never `not_found`. `ns show` lists the recoveries. If one follows another with no commit between, its report covers both.

### What the root keeps

Every node has the root's map on its disk, so `root recover` needs no surviving replica. It takes the newest map of any node that answers.
It loses only a change that none of them had heard of. A map spreads in milliseconds, and a change of names or keys is acknowledged only once nodes outside the root have synced it:
one in a cluster of 9 nodes, two from 11, and three from 13. A smaller cluster waits up to 3 s for every node that answers, and insists on three disks from four machines on. Namespaces keep their own logs, and tell the new root who their voters are.
A node that only the lost root had admitted joins again by itself.

Most of the nodes outside the root must answer, so that two sides of a cut cannot both recover. And the silent nodes must be too few to go on as the old root. `--force` waives both.
It is also the way out for a root that has its majority, but has lost a voter and too many notaries for good. With fewer than 11 nodes, three losses can do that.
Give it on one side only: two forced recoveries can give the same version numbers.

`VARVE_TOKEN` may hold the token in place of a file. The ID is the one that `init` prints; without `--cluster-id`, `varve config` asks the endpoints for it. With it, a client is refused by any other cluster
that comes to have one of its addresses, even one founded with the same token. S3 clients cannot send it, but access keys differ between clusters, the first admin key's too, so they are denied there.

A byte order mark, UTF-16 and the kind of line end make no difference to a token, a config, a node's settings, a manifest or a certificate. But a cluster that format 4.10 founded from a
file with a mark has the mark in its token, and keeps it: its nodes warn of that at each start. Give that very file to new nodes and to `varve config`, which ask the cluster. To save it without the mark is to
change the token.

A node without a token has no TLS and no keys. It starts only on a loopback address, unless it is given `--insecure`, and never in a directory that has been run with a token.
It answers only to addresses, to names without a dot, and to its own names and `--tls-host`, since a web page could point its own name at it.
With or without a token, no page of another site may send a node anything but a GET or a HEAD.

- **A revoked key stops within 10 seconds** on every gateway that can reach the root, and usually within milliseconds. The map travels from node to node, and those between may be
  cut off. So a gateway in use also asks the root every 3 s, in the background. After 8 s without asking, a request waits for the answer, for at most 250 ms, or 2 s on a node that has just started.
  `key rm` also tells every gateway itself, and is pending until all have answered. It names the others, which take the key for up to an hour while they are cut off,
  since to them the root is down. So it is with a right that is lowered, and a namespace that is no longer public.
- **A gateway trusts its map for an hour** (`--trust-for`) without word from the root. Either clock can end the hour, and a restart does. It then answers `unavailable` to every key,
  and public namespaces close too. Only the first admin key can still ask it for `status` and give `node` commands, so give people other keys. Once that key is revoked, any admin's can.
- **After a restart, other nodes can answer for the root.** The gateway's disk may be from before a revocation, so it takes the maps of all nodes that answer. Keys then work for the rest of another gateway's hour, if one of those nodes must have each change: of the nodes outside the root, the gateway included, fewer may be missing than a change is synced on.
  Otherwise, and so always in a small cluster, only the first admin key works, and only while the cluster has no other admin key. That takes a gateway that has run since it had word from the root, or else the maps of gateways on two other machines. So `key rm` of the first has every gateway sync its map.
  An old disk may not show that other key. So if a node has ever been removed or replaced, `key rm` of the first is `unknown` until the gateway that is asked has known another admin key for an hour, though every gateway refuses the first at once.
- **An order is checked again once the root has answered.** So a gateway that was cut off makes no key, and deletes no namespace, for a key that has lost the right meanwhile. While the root waits for a node, `node rm` goes by the maps of most of its replicas.
- **A long transfer ends with its key.** An upload is checked again before it commits, an S3 copy for its source too, and a download as it goes.

Once the node is a member, that file accepts no other cluster, even one with the same token, so give it to clients that have no key. So it is with the file that `varve dev` or `varve config` writes, unless that is given `--access-key` and no `--cluster-id`. One from format 2.10 accepts all of the token's.

- all connections: half of the node's file descriptors, and 65,536; the longest idle makes room, which can be a new one that has yet to send a request, but never a node's open link. Clients' requests under way may use three quarters, of which a twelfth is kept for keys that have none. Of the rest a key leaves an eighth of what the others have left, and anonymous callers count as one key. A cluster without keys keeps nothing back. A request that is refused a place, or shows a wrong key, counts as idle
- connections that have shown neither a key nor a certificate: 1,024; the one answered longest ago makes room, once it has had 2 s

Setting up, replacing a destroyed machine and upgrading were followed on eleven separate virtual machines, with the token, TLS and the systemd unit, under load. No call failed ([journal 87](87-deployment.md#on-separate-machines)).
Those machines do not boot with systemd, so it ran as the first process of a namespace on each: the unit's start at boot was not tried. The lines with `ssh` and `scp` were run on the machines themselves.
The image was built with Buildah, and a node ran from it in a chroot and joined a cluster. Docker itself was not tried, and the dashboard has not been opened in Grafana.
`make test` checks the alert rules with `promtool`, and that every metric which they and the dashboard use exists.

## A commit's way

3. **Verify.** It asks the stores again about receipts that are older than the request's end, and about blocks that the commit reuses.
   Each answer keeps its own time, and nothing is proposed while the oldest is over 0.1 s old. So a long question ends with a roll call, in which enough stores of every pack must answer within the same 50 ms. Only a store that has vouched for its shard counts.

A publish is *small* if it has at most 16 changes of single paths and 256 KiB, and is not a write to a transaction. It waits for the gateway's next beat, which comes every 8 ms (`serve --beat`).
The publishes to one namespace then become one pack and one log entry. All the beat's packs go to one set of stores, in one message to each. A store that is late has its shards sent elsewhere, and is passed over for longer each time.
An entry whose packs are stored waits at most 20 ms for the others of its beat.

A publish that meets anything rare in its batch goes on by itself, under the same request ID. Copies and deletions have no bytes to store, and join a batch until its entry leaves.
A copy first asks where its sources lie, and has the stores read them, so one that has just missed a long beat goes by itself. If a source is overwritten meanwhile, the log refuses it and says where the new file lies.

Three more things keep a small request cheap, and none changes an answer:

- Once a connection has had a small plain HTTP/1.1 request, `internal/doors/lean` serves the next ones on one goroutine. Anything unusual goes back to Go's server unread, so hostile clients meet the same limits.
- A busy door wakes its connections together, every 2 ms, and buffers are used again while they are still in the processor's cache. A node asks for huge pages for its heap and its code, unless `GODEBUG=disablethp=1`.
- `make build` optimises by a profile of the main job, which `make profile` renews. A plain `go build` does not.

Journal [60](60-batches-and-beats.md), [82](82-a-cheaper-commit.md), [142](142-the-links-beat.md) and [201](201-waking-by-the-beat.md) have the choices.

A replica that lags may serve a snapshot but not a branch, and can tell them apart because no name is both. [Journal 84](84-conflicts-and-branches.md) has the choices.

It is `invalid` if it would change over ten million paths more than twice what all earlier commits have, which no copy, move or rollback of one folder can.

1. Normally there is no limit. One begins when the mean delay has stood above four times `--queue-delay` (so 120 ms) for half a second, which a hiccup or an election does not do.
2. The window is then scaled towards a mean delay of 30 ms. Where busy times with no limit have been slower, it aims a third above those, at up to 75 ms. Its floor is 48, so a quiet flow is never held back.
   A window that stays at its floor halves it for a moment. If that does not shorten the delay, it aims at twice that delay. All gateways measure this at the same moments, so that a queue which they share shows too.
3. What does not fit waits in the flow's own line. Behind a tenth of a second's work, requests are refused by lot.
4. The refused are told to come back one at a time, since a refusal costs nearly as much as a small commit.
5. The limit is lifted once nothing has had to wait for a second.

Memory is shared by flow too. Of `--gateway-memory` (576 MiB), a flow may hold three times what it leaves free, so a newcomer finds room. A large block that has waited 8 s for memory arrives in a file instead.
If others still hold all the memory that bytes arrive in, a newcomer's blocks all take that way, at once. There is room for 84 such uploads.
A transfer has *stalled* when it keeps the gateway waiting for 4 s over 256 KiB. It is then dropped if others want its memory, and otherwise may be silent for a minute.

| what else is bounded | bound |
| --- | --- |
| bytes that are uploaded and not committed | the namespace's cap; for a job that is still being written, its quota and the disks |
| open transactions and leases of a namespace | 16,384, of which transactions cannot take the last 2,048 |
| of those, holds on versions | 8,192 |
| the transactions and holds of one access key | seven for each place that is still free, and always 4 |
| proposals and fresh reads in flight on a node | 32,768, and a quarter of the log's limit in bytes; a group may take half |
| a group's uncommitted entries | an eighth of the log's limit |
| the log that a node's groups share | `--max-log-bytes`, 256 MiB |

- **Nodes.** Meta nodes are put in triples, across machines and zones, those with most cores together. One or two that are left over are spares. A home changes one node at a time.
- **The leader.** The first node leads all the home's namespaces. A hand-over holds a group up for a round trip or two, and fails no commit.
  All three apply the same entries, so the time that takes compares their cores, and one that is plainly quicker becomes the first. So does another if the first is slow.
  A virtual machine whose host withholds much more of its cores than a peer's does gives up the lead too, and its place as a gateway if one is to spare.
- **Gateways.** A home gets as many as its peak needs, at once, and gives them up slowly. An idle home is wide, so that a sudden load finds its jobs spread.
  In a busy one each namespace keeps to one gateway if it can. A *standby* takes the jobs of a gateway that fails.
- **Hot homes.** From 1,000 requests a second, namespaces move to homes that bear plainly less. The busiest stays, so a hot namespace loses its active neighbours one by one, and keeps its leader.

A small request that has had no answer in `HedgeAfter` is **hedged**: sent to another gateway too, under the same request ID. The first final answer counts, and for a write only the log's record is final.
A hedge that has had no answer for longer than an election takes is hedged in its turn, since both gateways may lie behind one cut.
A hedge does not help if the gateway is only waiting for a leader, so that says so with `102 Processing`, to a request with `Prefer: processing` and a `TE` header, which a proxy drops. Under overload a hedge only adds work, so a gateway then sends `Varve-Busy: 1`.

If a gateway's answers are slow for a second, the client tries a few operations on another, and stays away while that is twice as quick. [Journal 61](61-homes.md) has the choices.

## The metadata

Every request must be looked up before it runs, and nearly every one is new. Outcomes are therefore sorted by the request's birth, and only the last seconds are indexed in memory.
What a replica has in memory changes no result, and no count of the work that bounds an entry, so replicas need not agree on it.

In memory a table is pages of records, which Go's collector skips, with a hash index. Its keys are sorted only when a scan needs that. A **view** sees a group as it was at one moment, and nothing is copied for it.

A **flush** appends what has changed to a redo log. Only a row that has not changed for half a minute is written into Pebble's sorted files, so one that dies sooner never costs a compaction.

- A crash leaves each group at some whole batch. A start replays the redo log, and then applies the later entries again, which is about 2 s of work.
- The Raft log is trimmed only up to an index that a finished flush has covered.
- No state shows a lease's end without the packs that came before it, so a crash cannot fake rule 5's proof.
- On a full disk the flush keeps trying. Commits then wait, and reads go on.
- The last eighth of the Raft log's last segment is kept for votes. Queued commands that find no other room for 0.4 s are discarded, and their replica starts again from its log.

When memory is full, the tables that spare the fewest lookups for their size leave it first, and one that is much sought is loaded in their place.
`--table-memory` bounds the memory. The default is 5/16 of a machine of under 3 GiB, 1.75 GiB of one of 4 to 64 GiB, and 5/16 of a twelfth of a larger one. A control group's limit counts as the machine's size.
Raise it on a large machine that runs one node, and lower it where several share a small one. A small file takes about 320 bytes on each replica. When memory is full, the rows that have spared the fewest seeks go first.
Journal [190](190-rows-in-hashed-pages.md) to [193](193-thirty-million-files.md) have the measurements.

A replica goes only forward, from learner to admitted to voter to leaving, so what a leader does on an old map is never wrong. Its node erases it only after the others have committed an entry without it.

3. A replica moves off a machine, and then a zone, that it shares with another, and off a disk that is low on room. A root that one zone could stop shrinks to three, if those bear any zone.
4. A replica moves to its namespace's home. In a hot home these go one at a time, with rests three times as long as the moves, unless they are made for the load.

From level 2 on, a voter and its successor share one vote until either is removed, so the loss of the zone that has both stops nothing. This is Raft's joint consensus, and `model/swap.pml` checks it.

A home whose node is away borrows one from another home. When its own returns, that takes its place again, so only the replicas that were replaced move back.

Nothing moves while the root is down. If a follower's snapshot is outrun, the leader lets the log grow to 16 times `--max-log-bytes`, and then slows the group's writers.

- **Every other voter has told it its term and last entry, twice, and has itself recovered and caught up.** Whoever holds a promise that it has forgotten is then among them.
  One round could go stale: a voter answers, then takes an entry, and the leader that sent it loses its disk before it is asked.
- **A majority has answered twice, and the group's notaries know of nothing more.** Voters answer while they recover themselves, and one that is silent is passed over after 2 s.
  A notary that knows of a later era does not answer for the old one.
- **A leader has committed a new entry without it.** That makes its old promises moot.

It then votes only in a later term than any that it was told, and for no log older than the newest.

The root counts each node's starts too. A new replica does without a recovery only if it was listed after its process had raised that count, and no other has raised it since.

A lone voter has nobody to ask, and its image may be from before its group grew. So after a restart it leads only in order to gain voters, unless it runs with `--single-voter`.
On four or more machines it then has notaries like any group, and asks them at each start. On three it has a set that bears one faulty disk, such as a copy of its own: a commit needs one other machine, and a start both.

Each node also keeps a counter, which the nodes that watch it keep too. A disk that is behind them joins again as a new incarnation, as an empty one does.
The counter lags, so it can show that a disk is old, and never that it is not. The root admits a new disk only while each of the node's groups has a majority without it, and until then nothing in the directory changes.
If the notaries know of commits that a group's other voters lack, the disk goes on as it was, and its counter begins again. So it does if a group of three voters that has notaries has no other way to a majority.

A restarted voter asks the set, unless every other voter answers and has itself recovered. Once all but *k* have answered, one of them holds each commit on a sound disk.
It goes on if a voter that answers has the entry which they noted. Otherwise disks have gone back, and it waits.
A disk that is known to be faulty is one of the two, and nobody waits for it. A voter is passed over beside one such disk at most.

Where a restart bears a zone, three holders must lie outside any one zone, or four if it bears one more. From eight machines on the voters are too few by themselves.
So every commit takes a second round trip and two more syncs, and every fresh read a second round trip. The groups of a home share those calls and syncs.
While a note is slow, reads overtake it by a question that waits for no disk, and later notes do not wait for it.

The leader chooses the set, and the choice is an entry in the log. It has up to 15 members, one on each machine, spread over the zones. Those that are marked down are left out while four others are up, and no restart waits for them then.
A namespace is founded with a set, which its record in the map keeps. One from a smaller cluster goes by the set that it would name, until it has named one, and meanwhile a restart asks every node. `status` says `GROUP_DEGRADED` while a choice is due.

A notary writes each note to two files in turn, so a torn write or one damaged file loses none. It answers after both, or after the first if that took over a second. If it loses both, it counts as faulty until the group's leader has renewed the note.

Once in `--compare-every`, and at once after a mismatch, the replicas hash all their rows at one entry. A row that an index in memory has lost does not count. A replica that a majority outvotes stops for good, and is replaced. It tells the others first, and they remind it if it restarts. If it restarts before the verdict, all are compared again.
A replica and its fresh copy have one vote between them. With no majority nothing stops, reads are answered only where the replicas agree, and `status` says `REPLICAS_DIFFER`.

The log and the tables are scrubbed as often. What is found costs as little as it can:

| found | done |
| --- | --- |
| a damaged segment of the log, while running | the tables are flushed and the segment is retired; nothing is lost |
| a damaged table that holds one group's rows | that replica stops for good, and the file goes with it |
| any other table or the manifest, or a damaged log at a start | both move to `meta/damaged-*`, and the node goes on in the same incarnation, with its shards and no replicas |
| a read of the log or the tables that fails at a start | the node serves its other roles and reads the file again every few seconds; if it reads the replicas open, and after two minutes both are set aside with the root's leave |
| a read that fails under one replica | that replica stops, and is replaced or started again: after 5 s, and then ever more seldom |
| a failed sync | the node's replicas stop until it restarts, and are replaced elsewhere; nothing is set aside |
| an empty or missing `log` or `tables` folder | the node does not start, since a volume may be unmounted |

A node that still runs sets nothing aside without the root's leave, which it gets only if each of its groups has a majority without it.

- A replica lets a store erase a shard only once the state that proves it garbage is backed up (rule 5).
- The creation or removal of a snapshot is acknowledged only once it is backed up. It is sent at once, so that costs one round trip and one sync. It waits for two keepers, or for the root to record how far the only one that works has come.
- So is it seen only then, by a read, a listing, a copy or a transaction. The leader then tells the log, and reads of that snapshot never wait again. A deleted namespace is `not_found` once its seal is backed up, or the root has its tombstone.
- A mirror is told its place among the version numbers only once that is backed up.

The root lists each namespace's candidates by their disks, and only those count. It forgets a disk, or that the backup was given up, once a listed keeper has caught up.

Every record has a checksum, and keepers read their files once in `--compare-every`. A store that is no longer a keeper deletes its copy once both keepers have as much.
`model/backup.pml` and `model/keepers.pml` check the rules, and journal [221](221-backup.md) and [270](270-what-waits-for-the-backup.md) have the choices.

### Eras

An operator's recovery from a lost majority begins an era, whose log indexes, terms, versions and epochs lie above all that an earlier one can reach. Leases are log indexes, so no shard's name is used twice either.

If half of the voters or more are silent, they may only be cut off. The recovery, of a namespace or of the root, then needs `--force`, unless they would lack holders even with two fenced nodes back on old images. The notes say which set they go by.

`Feed` gives a namespace's versions in order, each with the files that it wrote and the paths that it deleted. A reader's place is a version and a path, so the source keeps nothing for it.
Where versions have expired, it skips to one that is retained, with all that has changed. The deletions that it remembers of those come in pages of their own.
`FeedKeys` gives the SHA-256 of each idempotency key, with its row. A mirror keeps them under those digests. A page of what has been written to a branch lately comes with the bytes of its small files.

`Import` fills a mirror. It applies a version only to the one before it, so it applies once. Small versions are ordinary commits, up to a thousand in an entry. Any other is staged in a transaction, part by part.
Blocks come ahead as held uploads, and pass the gate like any others. One that the source has lost gets a pack whose shards are all marked as missing, which only an import may name. The code is in `internal/mirror`, and [journal 275](275-mirrors.md) has the choices.

## The storage

A home has one cell, and takes another if that plainly evens out the writes for each free byte. A cell that is much fuller than the rest takes no writes, so a huge namespace fills one after another.
Nodes keep links open to the stores of their cells, and close others two minutes after their last use. `varve status --json` gives each node's `cell`. [Journal 73](73-cells.md) has the chances of loss.

In such a cluster a gateway keeps to one copyset for a few seconds of small writes, so that its links stay in use. It leaves at once if one of those stores lags.

A small publish's sync waits for whatever the disk was given before it. So large shards take turns at the disk, and rest whenever a write had to queue.
The tables' files and the Raft log's next segment are written in small steps too, and backups are synced one file at a time. A busy store waits a moment for the other gateways' shards, so that one sync serves a beat ([journal 250](250-chores-give-way-to-syncs.md)).

A block is read in **slices** of 2 MiB. Each is checked against its own hash, which lies in the block's row, before any of it is sent. So a shard that is wrong under sound checksums is still found, and rebuilt from the others.
A reply that has begun can only break off, so the gateway first makes sure that the first block's shards are there. A long read pins its version.
Journal [65](65-bytes-against-minio.md) and [210](210-large-blocks-a-third-time.md) have the measurements.

A deletion leaves a tombstone while some pin is older, up to a bound, since a branch may yet begin there.

Repair keeps no previous copy, and [needs none](bug-new-replacements-without-a-fallback.md).

Copies that `auto` chose become stripes once they are `--recode-after` old. That touches no block's row: the row of the old pack says which parts of it lie in which stripes.
A node re-codes at the rate that keeps pace, so a backlog is worked off evenly. Where copies survive the loss of a zone and a stripe would not, they stay copies.
A block keeps its place in this queue whoever uploads it again. An `auto` commit cannot skip copies that are not in the queue, and sends its bytes.

Such bytes are written four and a half times in all. So a pack of 64 KiB, or half the block size, is written as a stripe at once if it comes from a large upload or a batch of several publishes.

- **A rotten inode** of a segment or a large shard counts as a file that is gone, so its shards are rebuilt and all else goes on. Only `fsck` frees its room. If that brings it back, the next start finds its shards: no segment is erased unread for having no rows.
  Any other file of a node then counts as damaged, and `NAME.anew` stands in for it, beside a mark `NAME.rotten`. A segment that a start cannot open, or not read in full, is left as it is, and the shards that it hides count as lacking. The node opens its store anew once it reads.
  A lock or the ledger gets a stand-in for such an error too, the ledger only at a start: a save that meets one fails, and is tried again. A folder of the store gets an empty successor in `anew/`: the index is rebuilt there, and the shards of `segments` or `large` are repaired, unless the node is the cluster's only one. A start takes back those that `fsck` has brought back.
  While `store` itself cannot be read, or a folder of shards gives an I/O error, the store counts as dead and the node's other roles run.
- **A dead disk** is one on which a write or a sync has failed. Lack of room, memory or file descriptors never counts. The node marks its own record, so repair begins at once. It erases nothing, and serves what still reads.
- **A hung disk** is one on which a call has been under way for a minute of the process's own time. A store then counts as dead, and replicas are replaced. Both are taken back by themselves once the disk answers.
  A hang is seen only when something calls the disk, and a node cannot stop cleanly during one.

The leader sends each job to the store that is to keep the new shard. That reads the others, checks every block's hash, and writes only what is missing. The receipt enters by compare-and-swap, through the gate.
A large stripe's shard that only moves is copied instead, and checked against a hash in its row. If that fails, or an earlier release wrote it, it is rebuilt.
What cannot be read or placed is tried again, and holds nothing else up. A lost pack is tried all the same, since shards that count as lost may still read.
Upkeep has staging room of its own, so no upload can block it.

A store keeps to `--repair-budget`, 64 MiB a second unless set, which is about 300 stripes of 32 KiB on one core. Re-coding and compaction come out of it too, but repair keeps at least half. A budget of 1 holds repair back.
A leader gives repair a fifth of a core, about 2,500 packs a second, and more if its node's budget is raised. Journal [26](26-repair.md), [76](76-layouts.md) and [77](77-repair-by-the-handful.md) have the measurements.
