package check

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// quietFolders are written only by transactions, so that long ones can win.
	quietFolders = 24
	usualTTL     = 8 * time.Second
	shortTTL     = time.Second
	// endless stands for the life of a branch.
	endless = 1_000_000 * time.Hour
	// Transactions write the chunks of a Zarr array, and plain commits its metadata.
	arrayFolder   = "q/"
	arrayMetadata = arrayFolder + ".zarray" // The library would give zarr.json a type, and the other doors none.
)

// open is a transaction as its jobs know it.
type open struct {
	id   int
	ref  string
	base uint64
	// spoiled says that a write may or may not be in it. No one then knows what it holds, so it is not committed.
	spoiled atomic.Bool
	// onConflict, if set, is how it commits again after it has lost.
	onConflict client.Resolution
	// state is that of its review, if it has had one.
	state string
}

// begin returns nil if it was not acknowledged. A transaction that takes writes is signed at once.
func (j *job) begin(ctx context.Context, w Write) *open {
	ack, _ := j.submit(ctx, w)
	if ack == nil {
		return nil
	}
	txn := &open{id: ack.Write, ref: ack.Ref, base: ack.Version}
	if !w.ReadOnly && !j.stage(ctx, txn) {
		txn.spoiled.Store(true)
	}
	return txn
}

func (j *job) stage(ctx context.Context, txn *open, changes ...Change) bool {
	ack, failed := j.submit(ctx, Write{In: txn.id, Ref: txn.ref, Changes: changes})
	if ack == nil && !failed {
		txn.spoiled.Store(true)
	}
	return ack != nil
}

// view reads a file or lists a folder.
func (j *job) view(ctx context.Context, call Call) *Call { return j.viewThrough(ctx, j.door(), call) }

func (j *job) viewThrough(ctx context.Context, d Door, call Call) *Call {
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	switch {
	case call.Path == sheafFolder:
		return j.List(ctx, d, 0, call)
	case call.Path == "" || isFolder(call.Path):
		return j.List(ctx, d, 2+j.random.IntN(60), call)
	case isSheaf(call.Path):
		call.Member = j.random.IntN(sheafFiles)
	}
	return j.Read(ctx, d, call)
}

func (txn *open) at(path string) Call { return Call{In: txn.id, Ref: txn.ref, Path: path} }

// end sends one call. An abort is sent with no request ID, so it is never settled.
func (j *job) end(ctx context.Context, txn *open, how string) {
	w, d := j.declare(Write{In: txn.id, Ref: txn.ref, End: how}), j.door()
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	j.send(ctx, d, j.newRequest(w), Call{Kind: kindWrite})
}

// finish commits most transactions. Some are abandoned or aborted, and some get an abort after their commit, or before it.
func (j *job) finish(ctx context.Context, txn *open) {
	spoiled := txn.spoiled.Load()
	switch n := j.random.IntN(12); {
	case n == 0, spoiled && n < 6:
	case n == 1, spoiled:
		j.end(ctx, txn, endAbort)
	case n == 2:
		j.end(ctx, txn, endAbort)
		j.end(ctx, txn, endCommit)
	default:
		if !j.commit(ctx, txn) || n == 3 {
			j.end(ctx, txn, endAbort)
		}
	}
}

// commit reports whether it was acknowledged. One that has lost is still open, so it is read, and may be committed again.
func (j *job) commit(ctx context.Context, txn *open) bool {
	w := Write{In: txn.id, Ref: txn.ref, End: endCommit, IfState: txn.state}
	ack, failed := j.submit(ctx, w)
	if ack == nil && failed && txn.onConflict != "" && j.hasLost(txn) {
		j.view(ctx, txn.at(""))
		w.OnConflict = string(txn.onConflict)
		ack, _ = j.submit(ctx, w)
	}
	return ack != nil
}

// hasLost looks among the recent calls for a commit of the transaction that met a conflict.
func (r *Recorder) hasLost(txn *open) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.Calls[max(0, len(r.Calls)-1000):], func(call *Call) bool {
		return call.isWrite() && call.Code == client.Conflict && r.Writes[call.Write].In == txn.id && r.Writes[call.Write].End == endCommit
	})
}

// runTransactions runs one after another. Each job of the crew has a folder to itself within the transaction, so what
// it must read there is certain. One in five is slow enough to meet a fault, and one in ten is left idle to expire.
// Of those with the usual life, one in three is a branch. Two in three resolve a conflict, if they meet one.
func (j *job) runTransactions(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, j.load.Rest) {
		ttl, pace := usualTTL, j.load.Rest
		switch n := j.random.IntN(10); {
		case n < 2:
			pace = time.Second
		case n < 4:
			ttl, pace = shortTTL, shortTTL/5
		}
		begin := Write{TTL: ttl}
		if ttl == usualTTL && j.oneIn(3) {
			begin = Write{TTL: endless, Branch: fmt.Sprintf("work-%x", j.random.Uint64())}
		}
		txn := j.begin(ctx, begin)
		if txn == nil {
			continue
		}
		txn.onConflict = []client.Resolution{"", client.Ours, client.Theirs}[j.random.IntN(3)]
		var crew sync.WaitGroup
		for i, n := range j.random.Perm(quietFolders)[:1+j.random.IntN(len(j.crew))] {
			member, folder := j.crew[i], fmt.Sprintf("t%d/", n)
			if i == 0 && j.oneIn(4) {
				folder = fmt.Sprintf("d%d/", n%folders)
			} else if i == 0 && j.oneIn(6) {
				folder = j.raceArray(ctx)
			}
			crew.Go(func() {
				for steps := 1 + member.random.IntN(4); steps > 0 && member.rest(stop, pace); steps-- {
					member.workIn(ctx, txn, folder)
				}
			})
		}
		crew.Wait()
		if !txn.spoiled.Load() {
			j.view(ctx, txn.at(""))
		}
		if ttl == shortTTL && j.oneIn(2) {
			j.rest(stop, 3*shortTTL/2)
		}
		if j.load.LevelThree && begin.Branch != "" && !txn.spoiled.Load() && !j.oneIn(4) {
			j.mergeReviewed(ctx, txn)
		} else {
			j.finish(ctx, txn)
		}
	}
}

// raceArray returns the folder of an array, which half the time it has just replaced.
func (j *job) raceArray(ctx context.Context) string {
	if j.oneIn(2) {
		j.submit(ctx, Write{Changes: []Change{{Path: arrayMetadata, Content: j.drawContent()}}})
	}
	return arrayFolder
}

// workIn makes a write within the folder, and reads there.
func (j *job) workIn(ctx context.Context, txn *open, folder string) {
	if txn.spoiled.Load() {
		return
	}
	j.seen = &Call{Version: txn.base}
	names := j.random.Perm(filesPerFolder)
	a, b := fmt.Sprintf("%sf%d", folder, names[0]), fmt.Sprintf("%sf%d", folder, names[1])
	choices := [][]Change{
		{{Path: a, Content: j.drawContent()}},
		{{Path: a, Content: j.drawContent()}},
		{{Path: a, Content: j.drawContent()}, {Path: b, Content: j.drawContent()}},
		{{Path: a, Content: j.drawContent()}, {Path: b}},
		{{Path: a, From: b, Move: true}},
		{{Path: a, From: j.drawPath(), FromVersion: j.drawVersion()}},
		{{Path: folder}, {Path: a, Content: j.drawContent()}},
	}
	j.stage(ctx, txn, choices[j.random.IntN(len(choices))]...)
	if j.load.LevelThree && !txn.spoiled.Load() && j.oneIn(3) {
		if change, _, ok := j.appendTo(ctx, txn.at(a)); ok {
			j.stage(ctx, txn, change)
		}
	}
	for _, path := range []string{a, []string{b, folder}[j.random.IntN(2)]} {
		if !txn.spoiled.Load() {
			j.view(ctx, txn.at(path))
		}
	}
}

// runSheaves puts, moves and deletes sheaves, in one request or in a transaction, and watches for a part of one.
func (j *job) runSheaves(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, 20*j.load.Rest) {
		names := j.random.Perm(3)
		a, b := fmt.Sprint(sheafFolder, names[0]), fmt.Sprint(sheafFolder, names[1])
		put := Change{Path: a, Content: &Content{Seed: j.random.Uint64(), Size: 16 + j.random.Int64N(200)}}
		change := []Change{put, put, {Path: a, From: b, Move: true}, {Path: a}}[j.random.IntN(4)]
		switch n := j.random.IntN(6); {
		case n < 3:
			j.view(ctx, Call{Path: sheafFolder})
			j.view(ctx, Call{Path: a})
		case n < 5:
			j.submit(ctx, Write{Changes: []Change{change, {Path: j.drawPath(), Content: j.drawContent()}}})
		default:
			// Only the Go client writes into a transaction in parts.
			writer := j.crew[1]
			if txn := j.begin(ctx, Write{TTL: usualTTL}); txn != nil {
				if writer.stage(ctx, txn, change) && !txn.spoiled.Load() {
					j.view(ctx, txn.at(sheafFolder))
					j.view(ctx, txn.at(a))
				}
				j.finish(ctx, txn)
			}
		}
	}
}
