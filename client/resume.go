package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// minResumedBytes is the least that is worth the extra requests.
	minResumedBytes = 32 << 20
	// What is in flight is lost with the process, so it is kept to this fraction of the upload, unless one block is more.
	inFlightFraction = 12
	maxInFlightBytes = 4 * maxBlockBytes
	piecesInFlight   = 3
	// What has arrived at a gateway is no longer in flight. With it, so many times as much may be without an answer.
	unansweredFactor   = 3
	maxUnansweredBytes = 6 * maxBlockBytes
)

// resumption uploads the blocks of a publish ahead of it, a piece at a time, for a transaction to hold. The publish
// then finds them as it would any that the namespace has, and so does a repeat. Nothing is kept on this machine.
type resumption struct {
	client  *Client
	options PublishOptions
	// holder is nil while there is none. If own is set, it exists only for this.
	holder  *Transaction
	own     bool
	release func()
	sent    atomic.Int64
	// repeat is set if the namespace has some of the blocks already.
	repeat bool
}

// publishResumably calls `publish` once little or nothing is left to send.
func (c *Client) publishResumably(ctx context.Context, to Address, changes []Change, options PublishOptions,
	publish func([]Change, PublishOptions) (Outcome, error),
) (Outcome, error) {
	fileBytes, _, once := measure(changes)
	worthResuming := options.Holder != nil || options.ResumeAs != "" && fileBytes >= minResumedBytes
	if !worthResuming || !options.SkipKnown || once {
		return publish(changes, options)
	}
	r := &resumption{client: c, options: options, holder: options.Holder, release: func() {}}
	defer func() { r.release() }()
	changes = slices.Clone(changes)
	if err := r.sendAhead(ctx, to, changes); err != nil {
		return Outcome{}, err
	}
	ahead := r.sent.Load()
	if progress := options.Progress; progress != nil {
		options.Progress = func(sent int64) { progress(ahead + sent) }
	}
	outcome, err := publish(changes, options)
	if err == nil && r.own {
		_ = r.holder.Abort(ctx) // Otherwise it expires.
	}
	outcome.SkippedBytes = max(0, outcome.SkippedBytes-ahead)
	return outcome, err
}

// sendAhead also gives each change its blocks, so that no file is hashed twice.
func (r *resumption) sendAhead(ctx context.Context, to Address, changes []Change) error {
	if err := r.findHolder(ctx, to); err != nil {
		return err
	}
	missing, err := r.findMissing(ctx, to.Namespace, changes)
	missingBytes, _, _ := measure(missing)
	worthSending, windowBytes := len(missing) >= 2 && missingBytes >= minResumedBytes, missingBytes/inFlightFraction
	if r.options.Holder != nil {
		// This write is itself a small part of its job.
		worthSending, windowBytes = len(missing) > 0, max(windowBytes, minResumedBytes)
	}
	if err != nil || !worthSending {
		return err
	}
	if r.holder == nil {
		var t *Transaction
		if t, err = r.client.Begin(ctx, to.Namespace, BeginOptions{Author: r.options.ResumeAs, Bytes: uint64(missingBytes)}); err == nil {
			r.holder, r.own, r.release = t, true, t.KeepAlive(ctx)
		}
	}
	if err == nil {
		err = r.sendPieces(ctx, missing, min(windowBytes, maxInFlightBytes))
	}
	switch Code(err) {
	case Unknown:
		return errs.New(Unavailable, "a piece of the upload got no answer")
	case Unavailable, Overloaded:
		return err
	}
	// If no transaction will hold the blocks, the publish sends them itself, or says why it cannot.
	return nil
}

// findHolder comes before the hashing, which may take longer than a transaction may idle.
func (r *resumption) findHolder(ctx context.Context, to Address) error {
	switch {
	case r.holder != nil:
		return nil
	case to.InTransaction():
		r.holder = r.client.Transaction(to.Namespace, to.Ref)
	default: // A branch would hold the blocks for as long as it lasts.
		earlier, err := r.client.earlierHolder(ctx, to.Namespace, r.options.ResumeAs)
		if earlier == nil {
			return err
		}
		r.holder, r.own = earlier, true
	}
	r.release = r.holder.KeepAlive(ctx)
	return nil
}

// earlierHolder returns nil if no upload of that name has left one.
func (c *Client) earlierHolder(ctx context.Context, namespace, name string) (*Transaction, error) {
	open, err := c.transactionsOf(ctx, namespace, name)
	i := slices.IndexFunc(open, func(t TransactionInfo) bool { return t.Author == name && t.Changes == 0 })
	if i < 0 {
		return nil, err
	}
	return c.Transaction(namespace, open[i].Ref), nil
}

// Holder returns a transaction to hold the blocks of a job of many writes. A repeat of the job gets the same one by the same name,
// and so finds its blocks, and is not kept waiting for the room that they take. Keep it alive, and abort it once the job has succeeded.
func (c *Client) Holder(ctx context.Context, namespace, name string) (*Transaction, error) {
	earlier, err := c.earlierHolder(ctx, namespace, name)
	if earlier != nil || err != nil {
		return earlier, err
	}
	return c.Begin(ctx, namespace, BeginOptions{Author: name})
}

// findMissing returns a put for each distinct block that the namespace lacks.
func (r *resumption) findMissing(ctx context.Context, namespace string, changes []Change) (missing []Change, err error) {
	ns, err := r.client.GetNamespace(ctx, namespace)
	if err != nil || ns.Limited { // A folder's key may name no block, so the publish would send them all again.
		return nil, err
	}
	hashed, err := hashSources(ctx, changes, int64(ns.Settings.BlockSize), func(s *Source) bool { return s.size > 0 })
	if err != nil {
		return nil, err
	}
	noteBlocks(changes, hashed)
	var blocks []*Block
	var puts []Change
	seen := map[string]bool{}
	for i := range changes {
		var offset int64
		for _, b := range hashed[i] {
			if !seen[b.SHA256] {
				blocks, puts = append(blocks, &b), append(puts, Put(changes[i].path, changes[i].source.section(offset, b.Size).WithBlocks([]Block{b})))
			}
			seen[b.SHA256], offset = true, offset+b.Size
		}
	}
	if err := r.client.keepAllFound(ctx, namespace, r.options.Protection, blocks); err != nil {
		return nil, err
	}
	for i, b := range blocks {
		if !isKnown(*b) {
			missing = append(missing, puts[i])
		}
	}
	// The first that are missing may be those that a gateway is still storing for an earlier try, so they go last.
	if r.repeat = len(missing) < len(puts); r.repeat {
		slices.Reverse(missing)
	}
	return missing, nil
}

func (r *resumption) sendPieces(ctx context.Context, puts []Change, windowBytes int64) error {
	group, sending := errgroup.WithContext(ctx)
	window, unanswered := semaphore.NewWeighted(windowBytes), semaphore.NewWeighted(min(unansweredFactor*windowBytes, maxUnansweredBytes))
	for len(puts) > 0 {
		n, size := 1, puts[0].source.size
		for ; n < min(len(puts), maxPartChanges) && size+puts[n].source.size <= windowBytes/piecesInFlight; n++ {
			size += puts[n].source.size
		}
		piece, weight := puts[:n], min(size, windowBytes)
		if puts = puts[n:]; unanswered.Acquire(sending, weight) != nil || window.Acquire(sending, weight) != nil {
			break
		}
		group.Go(func() error {
			defer unanswered.Release(weight)
			arrived := sync.OnceFunc(func() { window.Release(weight) })
			defer arrived()
			return r.sendPiece(sending, piece, size, arrived)
		})
	}
	if err := group.Wait(); err != nil || ctx.Err() == nil {
		return err
	}
	return errs.New(Unavailable, "stopped early: %v", context.Cause(ctx))
}

func (r *resumption) sendPiece(ctx context.Context, piece []Change, size int64, arrived func()) (err error) {
	var counted int64
	count := func(sent int64) {
		total := r.sent.Add(sent - counted)
		if counted = sent; r.options.Progress != nil {
			r.options.Progress(total)
		}
	}
	options := PublishOptions{Protection: r.options.Protection, Progress: count}
	u := &upload{client: r.client, to: r.holder.Address(""), changes: piece, options: options, fileBytes: size, arrived: arrived}
	if r.repeat {
		// A piece with no bytes left to hold would be refused, which would end all the others.
		if u.known, err = r.client.findKnown(ctx, u.to, piece, options.Protection); err != nil || u.known.bytes() == size {
			return err
		}
	}
	_, err = u.run(ctx)
	return err
}

// section returns a part of a source.
func (s Source) section(offset, size int64) Source {
	return Opener(size, func() (io.ReadCloser, error) {
		r, err := s.reader()
		if err != nil {
			return nil, err
		}
		if seeker, ok := r.(io.Seeker); ok {
			_, err = seeker.Seek(offset, io.SeekStart)
		} else {
			_, err = io.CopyN(io.Discard, r, offset)
		}
		if err != nil {
			return nil, cmp.Or(err, r.Close())
		}
		return struct {
			io.Reader
			io.Closer
		}{io.LimitReader(r, size), r}, nil
	})
}
