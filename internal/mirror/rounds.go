package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// holdLife is how long a hold at the source outlasts a run that is killed.
	holdLife = 10 * time.Minute
	// releaseTimeout is all that a run loses over a source that has gone.
	releaseTimeout = 3 * time.Second
)

// pass brings the versions up to one head of the source, in as many rounds as changes call for.
type pass struct {
	*job
	target uint64
	// oldest is how far the source's retention has come toward the target.
	oldest uint64
	// held releases the last two versions that it has skipped to: the one that it reads, and the one that it compares that with.
	held [2]func()
}

// catchUp holds the source's head, so that it gets there however fast the versions before it expire.
func (j *job) catchUp(ctx context.Context) error {
	if j.following {
		at, err := j.source.backedUp(ctx)
		if err != nil {
			return err
		}
		return j.reach(ctx, at.Head)
	}
	source, err := j.source.describe(ctx)
	if err != nil {
		return err
	}
	target, release, err := j.hold(ctx, source, "")
	if err != nil {
		return err
	}
	defer release()
	return j.reach(ctx, max(target, source.Head))
}

// reach brings the versions up to one that the source keeps meanwhile.
func (j *job) reach(ctx context.Context, target uint64) error {
	p := &pass{job: j, target: target, held: [2]func(){func() {}, func() {}}}
	defer func() { p.held[0](); p.held[1]() }()
	j.reached = p.target
	return j.persist(ctx, func() error { return p.round(ctx) })
}

// hold keeps a version of the source from expiring. Without an access key, it does without.
func (j *job) hold(ctx context.Context, source *pb.Namespace, ref string) (version uint64, release func(), _ error) {
	if source.Settings.GetKeepVersions() == 0 && source.Settings.GetKeepForMs() == 0 {
		return 0, func() {}, nil
	}
	ctx = j.source.bind(ctx)
	t, err := j.From.Begin(ctx, j.Source, client.BeginOptions{ReadOnly: true, Ref: ref, TTL: holdLife, Author: "mirror"})
	if errs.Is(err, errs.Denied) || errs.Is(err, errs.Full) {
		return 0, func() {}, nil
	} else if err != nil {
		return 0, nil, j.source.blamed(err)
	}
	stop := t.KeepAlive(ctx)
	return t.Base, func() {
		stop()
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = t.Abort(brief) // Otherwise it expires.
	}, nil
}

// round goes on from wherever the mirror is.
func (p *pass) round(ctx context.Context) error {
	source, mirror, err := p.describe(ctx)
	if err != nil {
		return err
	}
	if oldest := min(source.Oldest, p.target); oldest > p.oldest {
		p.oldest = oldest
		p.steps.Add(1)
	}
	t, err := p.resume(ctx, source, mirror)
	if err == nil && t.head < p.oldest {
		err = p.skipExpired(ctx, t, source)
	}
	if err == nil && t.head < p.target {
		after, from := t.head, t.stagedUpTo(t.nextVersion())
		err = t.run(ctx, func(ctx context.Context, give sink) error { return p.readCommits(ctx, after, from, p.target, give) })
	}
	if err != nil || p.following { // Each round would list the busy part of the tree. Its snapshots are compared, and all is at its promotion.
		return err
	}
	return p.compare(ctx, p.target)
}

// resume takes up the version that was being staged, unless its transaction has ended.
func (p *pass) resume(ctx context.Context, source, mirror *pb.Namespace) (*transfer, error) {
	t, state := &transfer{job: p.job, head: mirror.Head}, mirror.Mirror
	if state.Staged == nil || hasLost(source, state.Staged.Entry.GetVersion()) {
		return t, nil
	}
	open, err := p.mirror.listTransactions(ctx, false)
	if err != nil || !slices.ContainsFunc(open, func(each *pb.Transaction) bool { return each.Ref == state.Transaction }) {
		return t, err
	}
	t.transaction, t.staged = state.Transaction, state.Staged
	if t.staged.Next == "" {
		return t, t.commit(ctx)
	}
	return t, nil
}

// skipExpired brings the versions that snapshots and branches have kept, and then the oldest that retention has. A skip lets all
// before it expire in the mirror too, so whatever keeps those must be there first.
func (p *pass) skipExpired(ctx context.Context, t *transfer, source *pb.Namespace) error {
	_, release, err := p.hold(ctx, source, client.VersionRef(p.oldest))
	if err != nil {
		return err
	}
	p.held[0]()
	p.held = [2]func(){p.held[1], release}
	named, err := p.source.listNamed(ctx)
	if err == nil {
		named.kept, err = p.source.listKept(ctx, source)
	}
	if err != nil {
		return err
	}
	if p.OnMissed != nil && p.following && t.head != source.GetOrigin() && p.oldest > t.head+1 {
		p.OnMissed(t.head, p.oldest)
	}
	defer func() { t.skips = false }()
	for _, version := range append(named.between(t.head, p.oldest), p.oldest) {
		if err := p.keep(ctx, named.take(t.head), t.head); err != nil {
			return err
		}
		after, from := t.head, t.stagedUpTo(version)
		t.skips = version > after+1
		if err := t.run(ctx, func(ctx context.Context, give sink) error { return p.readSkip(ctx, after, from, version, give) }); err != nil {
			return err
		}
	}
	return p.bringDeletions(ctx, p.oldest, nil) // At once, since the source forgets them as its retention moves on.
}

func (p *pass) keep(ctx context.Context, n named, head uint64) error {
	if err := p.bringSnapshots(ctx, n.snapshots, head); err != nil {
		return err
	}
	if err := p.bringKept(ctx, n.kept, head); err != nil {
		return err
	}
	present, err := p.mirror.listTransactions(ctx, true)
	if err != nil {
		return err
	}
	for _, branch := range n.branches {
		if p.following && hasBranch(present, branch) {
			continue
		}
		if _, err := p.beginBranch(ctx, branch); err != nil {
			return err
		}
	}
	return nil
}
