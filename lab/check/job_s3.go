package check

import (
	"context"
	"fmt"

	"github.com/tidewater-imaging/varve/client"
)

// latchPath is what S3's jobs compete for. No content is put there twice, so there an ETag stands for one version.
const latchPath = "latch"

func (j *job) anyS3Door() Door {
	return s3Door{j.anyGateway().(rawDoor), j.run.config.Credentials, j.NamespaceID}
}

// runS3 does through the S3 door what it can, among the other jobs' files. Each commit has to sign its version. A put does so by its
// content type, but where versions expire only a ledger lasts, and a deletion cannot sign at all: those go into transactions.
func (j *job) runS3(ctx context.Context, stop <-chan struct{}) {
	for j.rest(stop, j.load.Rest) {
		switch n := j.random.IntN(10); {
		case n < 1:
			j.look(ctx)
		case n < 2:
			j.viewByS3(ctx, Call{})
		case n < 6:
			j.readThrough(ctx, j.anyS3Door())
		case j.expires():
			j.transactByS3(ctx)
		case n < 8:
			j.writeByS3(ctx, Write{Changes: []Change{{Path: j.drawPath(), Content: j.drawContent()}}})
		default:
			j.raceForLatch(ctx)
		}
	}
}

func (j *job) viewByS3(ctx context.Context, call Call) *Call {
	return j.viewThrough(ctx, j.anyS3Door(), call)
}

func (j *job) writeByS3(ctx context.Context, draft Write) *Call {
	draft.S3, draft.Multipart = true, draft.Changes[0].Content != nil && j.oneIn(4)
	d := j.anyS3Door()
	ctx, cancel := j.timeout(ctx, d)
	defer cancel()
	return j.send(ctx, d, j.newRequest(j.declare(draft)), Call{Kind: kindWrite})
}

// raceForLatch replaces it if it is as it was read, and waits in between so that another job may come first.
func (j *job) raceForLatch(ctx context.Context) {
	seen := j.viewByS3(ctx, Call{Path: latchPath})
	put := Change{Path: latchPath, Content: &Content{Seed: j.random.Uint64() | uniqueSeeds, Size: 16 + j.random.Int64N(4<<10)}, IfVersion: new(uint64(0))}
	var etag string
	switch {
	case seen.Code == CodeOK && j.oneIn(4):
		j.submit(ctx, Write{Changes: []Change{{Path: latchPath}}})
	case seen.Code == CodeOK:
		put.IfVersion, etag = &seen.Files[0].Version, seen.etag
	case seen.Code != client.NotFound:
		return
	}
	j.rest(ctx.Done(), 2*j.load.Rest)
	j.writeByS3(ctx, Write{Changes: []Change{put}, IfMatch: etag})
}

// transactByS3 puts some files into a transaction, may delete the first few again, and reads what is there.
func (j *job) transactByS3(ctx context.Context) {
	txn := j.begin(ctx, Write{TTL: usualTTL})
	if txn == nil {
		return
	}
	defer j.finish(ctx, txn)
	stage := func(changes ...Change) bool {
		if txn.spoiled.Load() {
			return false
		}
		call := j.writeByS3(ctx, Write{In: txn.id, Ref: txn.ref, Changes: changes})
		txn.spoiled.Store(call.inDoubt())
		return call.Code == CodeOK
	}
	folder := fmt.Sprintf("t%d/", j.random.IntN(quietFolders))
	var deletions []Change
	for _, n := range j.random.Perm(filesPerFolder)[:1+j.random.IntN(3)] {
		if path := fmt.Sprintf("%sf%d", folder, n); stage(Change{Path: path, Content: j.drawContent()}) {
			deletions = append(deletions, Change{Path: path})
		}
	}
	if len(deletions) > 1 && j.oneIn(2) {
		stage(deletions[1:]...)
	}
	if !txn.spoiled.Load() {
		j.viewByS3(ctx, txn.at(folder))
		j.viewByS3(ctx, txn.at(fmt.Sprintf("%sf%d", folder, j.random.IntN(filesPerFolder))))
	}
}
