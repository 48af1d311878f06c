package mutants

import "slices"

// The signs that several bugs share. A read-back that merely fails, or a cluster that merely does not heal, is none of them.
func lostBytes() []sign {
	return []sign{{"true-errors", `"Code":"damaged"`}, {"durable", `"Code":"damaged"`}, {"heals", "PACKS_LOST"}}
}

func lostShard() []sign { return []sign{{"heals", "has no clean audit"}, {"clean-audit", ""}} }

func lostCommit() []sign {
	return []sign{{"durable", "beyond the head"}, {"durable", "acknowledged"}, {"linearizable", ""}, {"linearizable-by-search", ""}}
}

// catalogue lists the mutants, by the rule of docs/architecture.md that each breaks.
func catalogue() []mutant {
	return []mutant{
		nameByHash(),                                     // 1
		receiptBeforeSync(),                              // 2
		oneShardShort(),                                  // 2
		noLeaseCheck(),                                   // 3
		noIncarnationCheck(),                             // 3
		batchIgnoresGate(),                               // 3
		eraseOnNoAnswer(),                                // 5
		expiryIgnoresPins(),                              // 5
		evictedTableStaysWhole(), redoForgetsDeletions(), // 5
		swapWithoutComparing(), // 6
		sliceWithoutProof(),    // 6
		slicesGoEarly(),        // 6
		readWithoutReadIndex(), // 7
		absenceFromAFollower(), // 7
		logAcksBeforeSync(),    // 8
		voteFromOldDisk(),      // 8
		passOverUnasked(),      // 8
		forgetOutcome(),        // 9
		neighboursResult(),     // 9
		spareBeyondQuota(),     // 10
		// These break a feature's promise.
		mergeIgnoresItsState(), logIgnoresItsLabels(), folderShownOthersMessages(),
	}
}

// nameByHash makes a gateway's packs of equal bytes one thing to a store. The hash takes the writer's place in the name,
// and a purge takes every shard with that hash, unless a replica has a row for it. The lease stays in the name, since
// nothing would be collected without it.
func nameByHash() mutant {
	return mutant{"name-shards-by-hash", slices.Concat(lostBytes(), lostShard()), []edit{
		{"internal/storage/packs/write.go", "\t\tshardBytes := block.ShardBytes(u.Pack.Scheme, len(u.Data))\n", `
		u.Pack.Id.Writer = 0
		for _, b := range block.Describe(u.Data).Sha256[:5] {
			u.Pack.Id.Writer = u.Pack.Id.Writer<<8 | uint64(b)
		}
		§`},
		{"internal/metadata/namespace/blocks/garbage.go", "\t\tverdicts = append(verdicts, verdict)\n", `
		if row, _ := findShard(rows, name); row != nil {
			verdict = pb.Verdict_VERDICT_KEEP
		}
		§`},
		{"internal/upkeep/collect/trash.go", "\t\terase.add(ruling.erase)\n", `§
		all, _ := c.Store.List(namespaceOf(batch[0]), 1<<16)
		for _, twin := range all {
			name := twin.Name
			if !twin.Trashed && name.Writer>>40 == 0 && slices.ContainsFunc(ruling.erase, func(old block.ShardName) bool {
				return old.Namespace == name.Namespace && old.Writer == name.Writer
			}) {
				if word := c.judges.firstWord(ctx, []block.ShardName{name}); word != nil && word[0] != verdictKeep {
					c.trash([]block.ShardName{name})
					erase.add([]block.ShardName{name})
				}
			}
		}
		`},
	}}
}

// receiptBeforeSync has a store give its receipts for small shards, and sync straight afterwards.
func receiptBeforeSync() mutant {
	return mutant{"receipt-before-sync", lostBytes(), []edit{
		{"internal/storage/store/tail.go", "\tif err := t.disk.sync(t.file.SyncData); err != nil {\n\t\treturn err\n\t}\n", ""},
		{"internal/storage/store/appender.go", "\t\tparcels = parcels[n:]\n", `§
		if t.file != nil {
			_ = w.disk.sync(t.file.SyncData)
		}
		`},
	}}
}

// oneShardShort publishes without the last receipt, eight of nine, if that store lags or fails.
func oneShardShort() mutant {
	return mutant{"publish-one-shard-short", append(lostShard(), sign{"protected", "cannot have given a receipt"}), []edit{
		{"internal/storage/packs/write.go", "\t\tw.markLate()\n", `§
		if i := slices.Index(w.winners, nil); w.settled() == w.width-1 {
			if last := w.sends[i][len(w.sends[i])-1]; last.pending && last.late || last.err != nil {
				w.winners[i] = last
				return nil
			}
		}
		`},
	}}
}

// noLeaseCheck lets packs in whose lease has ended.
func noLeaseCheck() mutant {
	return mutant{"skip-the-lease-check", slices.Concat(lostBytes(), lostShard()), []edit{
		{"internal/metadata/namespace/blocks/gate.go", "\tcase lease == nil || lease.Transaction != nil:\n", "\tcase lease == nil:\n\t\treturn nil\n§"},
		{"internal/metadata/namespace/leases/leases.go", "\tlease.PublishedBytes += bytes\n", "\tif lease == nil {\n\t\treturn\n\t}\n§"},
	}}
}

// noIncarnationCheck takes a receipt from a disk that the log knows to be gone.
func noIncarnationCheck() mutant {
	return mutant{"skip-the-incarnation-check", append(lostShard(), sign{"heals", "PACKS_DEGRADED"}), []edit{
		{"internal/metadata/namespace/blocks/receipts.go", "case store.incarnation != shard.Incarnation:", "case false:"},
	}}
}

// eraseOnNoAnswer takes a replica's silence for its word to erase. The trash and the second word are still there.
func eraseOnNoAnswer() mutant {
	return mutant{"erase-on-no-answer", slices.Concat(lostBytes(), lostShard()), []edit{
		{"internal/upkeep/collect/verdicts.go", "time.Now().Add(shunFor)\n\t}\n\treturn nil, late\n",
			"time.Now().Add(shunFor)\n\t}\n\treturn slices.Repeat([]pb.Verdict{verdictErase}, len(judge.Names)/block.ShardNameBytes), false\n"},
	}}
}

// expiryIgnoresPins keeps dead files only for the bases of transactions that write, and so not for snapshots.
func expiryIgnoresPins() mutant {
	return mutant{"expiry-ignores-snapshots", []sign{{"held", ""}, {"fixed-snapshots", ""}, {"whole-commits", `"Snapshot":`}}, []edit{
		{"internal/metadata/namespace/tree/expiry.go", "s.pins.keeps(path, dead.Birth, death)", "(&Pins{versions: s.pins.bases}).covers(dead.Birth, death)"},
		{"internal/metadata/namespace/tree/expiry.go", "s.pins.keeps(changed.Path, file.Birth, death)", "(&Pins{versions: s.pins.bases}).covers(file.Birth, death)"},
	}}
}

// swapWithoutComparing moves a block to upkeep's pack, wherever it lies by now.
func swapWithoutComparing() mutant {
	return mutant{"swap-without-comparing", []sign{{"never-weaker", ""}}, []edit{
		{"internal/metadata/namespace/blocks/swap.go", " || old.name != from.from || old.parity > pack.Scheme.Parity", ""},
	}}
}

// sliceWithoutProof re-codes a pack by slices, although some of the blocks may have died or moved since they were read.
func sliceWithoutProof() mutant {
	return mutant{"slice-without-proof", append(lostBytes(), lostShard()...), []edit{
		{"internal/metadata/namespace/blocks/slices.go", "uint64(0), noneIsDead(from)", "uint64(0), true"},
		{"internal/metadata/namespace/blocks/packs.go", "\tif blockBytes == 0 {\n", "\tblockBytes = min(blockBytes, row.liveBytes)\n§"},
	}}
}

// slicesGoEarly forgets where a pack was re-coded to when the first of its blocks dies, and not the last.
func slicesGoEarly() mutant {
	return mutant{"slices-go-early", append(lostBytes(), lostShard()...), []edit{
		{"internal/metadata/namespace/blocks/slices.go", "row.slicedBytes == 0 {", "blockBytes > 0 {"},
	}}
}

// readWithoutReadIndex lets a replica that believes that it leads answer without asking the others.
func readWithoutReadIndex() mutant {
	return mutant{"read-without-read-index", []sign{{"linearizable", ""}, {"linearizable-by-search", ""}, {"needs-majority", "answered without"}, {"needs-majority", `"Code":"ok"`}}, []edit{
		{"internal/metadata/consensus/fresh.go", "rd.round, rd.index = round, r.commit", "rd.round, rd.index = 0*round, 0"},
	}}
}

// logAcksBeforeSync leaves entries to the log's late sync, 200 ms on. Terms and votes are still synced.
func logAcksBeforeSync() mutant {
	return mutant{"log-acks-before-sync", lostCommit(), []edit{
		{"internal/metadata/consensus/raftlog/write.go", "frame, mustSync = appendEntry(frame, recordEntry, r.Group, e), true", "frame = appendEntry(frame, recordEntry, r.Group, e)"},
	}}
}

// voteFromOldDisk does without recovery after a restart. The watchers' counter still finds most old disks.
func voteFromOldDisk() mutant {
	return mutant{"vote-from-an-old-disk", lostCommit(), []edit{
		{"internal/node/node.go", "!n.newborn && !n.resumed", "false"},
	}}
}

// passOverUnasked has a restarted voter do without a silent one after a time-out, with no word from the notaries.
func passOverUnasked() mutant {
	return mutant{"pass-over-on-a-time-out", lostCommit(), []edit{
		{"internal/metadata/consensus/passover.go", "return r.askNotaries(sets, missing, q.soundlyAnswers) && !r.newestOfThoseWhoAnswer().Before(q.noted.Last)", "return q == r.inquiry"},
	}}
}

// forgetOutcome forgets an outcome after 20 s, and does not raise the floor.
func forgetOutcome() mutant {
	return mutant{"forget-an-outcome", []sign{{"applied-once", ""}, {"refused-is-final", ""}}, []edit{
		{"internal/metadata/namespace/once.go", "if result := s.requests.Recorded(id); result != nil {",
			"if result := s.requests.Recorded(id); result != nil && s.Header.LoggedMs < id.BirthMs+20_000 {"},
	}}
}

// evictedTableStaysWhole has readers take a row that memory has dropped for one that does not exist.
func evictedTableStaysWhole() mutant {
	return mutant{"miss-evicted-rows", slices.Concat(lostBytes(), lostShard(), lostCommit(), []sign{{"replicas-agree", ""}}), []edit{
		{"internal/metadata/tables/memory.go", "\t\t\te.forest.setWhole(&t.whole, false)\n", ""},
	}}
}

// redoForgetsDeletions has a start replay only the puts of the tables' redo log, so that deleted rows come back.
func redoForgetsDeletions() mutant {
	return mutant{"redo-forgets-deletions", slices.Concat(lostBytes(), lostShard(), lostCommit(), []sign{{"replicas-agree", ""}}), []edit{
		{"internal/metadata/tables/redo.go", "\t\t\te.add(&waiting, first, rest[:secondBytes])\n", "if secondBytes > 0 {\n§}\n"},
	}}
}

// batchIgnoresGate lets a batch's packs in although the gate turned them away. A commit by itself is still refused.
func batchIgnoresGate() mutant {
	return mutant{"batch-ignores-the-gate", slices.Concat(lostBytes(), lostShard(), []sign{{"heals", "PACKS_DEGRADED"}}), []edit{
		{"internal/metadata/namespace/blocks/gate.go", "s.gateShared(shared) != nil:", "s.gateShared(shared) != nil && false:"},
		{"internal/metadata/namespace/leases/leases.go", "\tlease.PublishedBytes += bytes\n", "\tif lease == nil {\n\t\treturn\n\t}\n§"},
	}}
}

// neighboursResult has a gateway give each member of a batch the result of the next one.
func neighboursResult() mutant {
	return mutant{"batch-answers-the-neighbour", append(lostCommit(), sign{"applied-once", "was told another"}), []edit{
		{"internal/gateway/commit/entry.go", "m := untried[0]", "m := e.members[(len(e.members)-len(untried)+1)%len(result.Versions)]"},
	}}
}
