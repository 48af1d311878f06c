package commit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	maxReadings = 256
	// A reading ends when nobody has asked for it in this long, which is many times a client's longest pause.
	readingLife = 15 * time.Second
	// An ID that has waited for this long is given up, well before the log would refuse it.
	oldRequestMs = 60_000
	// A write without a name has only its ID to be known by, and so its reading must end while the log would still take that.
	namelessReadingLimit = 2 * time.Minute
	// A client that cannot be told to ask again waits so long for stores that are alive and say nothing.
	longestSilence = 40 * time.Second
	// One that could have given an ID waits so long for a reading, and so has its answer within 75 s.
	longestReading = 50 * time.Second
)

type noRequestIDsKey struct{}

// WithNoRequestIDs is for a door whose clients have no way to give one. To refuse their long readings would be to refuse them for ever.
func WithNoRequestIDs(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRequestIDsKey{}, true)
}

// readings are the stores' read-backs for large writes to branches and transactions, which cannot wait in the log as commits do. Their clients
// are told to ask again, and a reading goes on meanwhile. It serves that write alone, since it is older than any later one.
type readings struct {
	mu   sync.Mutex
	open map[readingKey]*reading
}

type readingKey struct {
	namespace  uint64
	references [sha256.Size]byte
	// write is the write's name, or else its ID's nonce.
	write string
}

type reading struct {
	key    readingKey
	began  time.Time
	ctx    context.Context
	cancel context.CancelFunc
	expiry *time.Timer
	// These are the first attempt's. A later one's own would say that its source had not changed.
	asked      moment
	references *pb.ListReferences
	holds      map[string]*bind.Held
	lastVerification
	// last asks whether the stores still have it all. The lock of the readings guards it.
	last *lastVerification
}

// question has its answer once done is closed.
type lastVerification struct {
	done         chan struct{}
	verification packs.Verification
	unconfirmed  *errs.Error
	err          error
}

func (q *lastVerification) answered() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

// joined is a reading, with the references as one attempt has them.
type joined struct {
	*reading
	given *pb.ListReferences
}

// sourceRef returns where a copy or a rollback has its ref.
func sourceRef(c *pb.Change) *string {
	if from := c.Change.GetCopy(); from != nil {
		return &from.FromRef
	}
	return &c.Change.GetRestore().FromRef
}

// joinReading begins one if there is none. It goes by the refs as they were given, since each attempt finds another head.
func (p *Publish) joinReading(request *request, asked *pb.ListReferences) (*reading, error) {
	pl, name := p.pl, asked.CloneVT()
	for _, c := range name.Changes {
		if c.DatedRef != "" {
			*sourceRef(c) = c.DatedRef
		}
	}
	encoded, err := name.MarshalVT()
	if err != nil {
		return nil, err
	}
	all, key := &pl.readings, readingKey{request.ns.Id, sha256.Sum256(encoded), cmp.Or(string(request.writeName), string(request.id.Nonce))}
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := all.open[key]; r != nil {
		return r, nil
	}
	if len(all.open) == maxReadings {
		return nil, errs.New(errs.Overloaded, "too many large writes are being checked; nothing was applied")
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &reading{key: key, began: time.Now(), ctx: ctx, cancel: cancel, asked: p.asked, references: asked.CloneVT()}
	r.done, r.holds, p.sourceHolds = make(chan struct{}), p.sourceHolds, nil
	asker := pl.asker
	if !p.mayAskAgain(request) {
		asker = asker.ForAtMost(pl.longestSilence)
	}
	r.expiry, all.open[key] = time.AfterFunc(readingLife, func() { all.end(r) }), r
	go func() {
		defer close(r.done)
		r.unconfirmed, r.err = asker.Sound(ctx, request.ns, r.references)
		if ctx.Err() != nil {
			r.err = errGivenUp()
		}
	}()
	return r, nil
}

func errGivenUp() error {
	return errs.New(errs.Unavailable, "the stores' check of its bytes was given up; nothing was applied")
}

func (all *readings) end(r *reading) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r.cancel()
	if all.open[r.key] == r {
		delete(all.open, r.key)
		releaseAll(r.holds)
	}
}

// awaitReading has the stores read all of some references. A client that has sent bytes, or has no way to ask again, is kept waiting.
func (p *Publish) awaitReading(r *request, asked *pb.ListReferences) error {
	reading, err := p.joinReading(r, asked)
	if err != nil {
		return err
	}
	p.readings = append(p.readings, joined{reading, asked})
	for i, c := range asked.Changes {
		if c.DatedRef != "" {
			*sourceRef(c) = *sourceRef(reading.references.Changes[i])
		}
	}
	for {
		p.renewReadings()
		select {
		case <-reading.done:
			p.unconfirmed, p.asked = reading.unconfirmed.CloneVT(), reading.asked
			p.verifiedRefs.join(verifiedRefs{[]*pb.ListReferences{asked}, reading.began})
			return errs.Copy(reading.err)
		case <-p.ctx.Done():
			if !r.askable && len(r.writeName) == 0 {
				return errGivenUp()
			}
			p.readings = nil // Its client may only have timed out.
		case <-time.After(p.pl.readingTimeout):
			if !r.askable && time.Since(reading.began) > longestReading && !p.sentBytes() && p.ctx.Value(noRequestIDsKey{}) == nil {
				return errs.New(errs.Unavailable, "the stores need longer to check the bytes that it names than a call may last; "+
					"give the write a request_id and a write_name, so that it can ask again; nothing was applied")
			} else if !p.mayAskAgain(r) {
				continue
			}
		}
		return p.errStillReading(r, reading)
	}
}

func (p *Publish) mayAskAgain(r *request) bool { return r.askable && !p.sentBytes() }

func (p *Publish) sentBytes() bool { return p.upload != nil && p.upload.Began() }

func (p *Publish) renewReadings() {
	for _, each := range p.readings {
		each.expiry.Reset(readingLife)
	}
}

// awaitLastVerification lets that go on between attempts too. But only an answer that comes while one waits is new enough for it.
func (p *Publish) awaitLastVerification(ctx context.Context, r *reading, verification *packs.Verification) (unconfirmed *errs.Error, _ error) {
	pl, ns := p.pl, p.ns
	pl.readings.mu.Lock()
	q := r.last
	if q == nil || q.answered() {
		q = &lastVerification{done: make(chan struct{})}
		r.last = q
		go func() {
			defer close(q.done)
			q.unconfirmed, q.err = pl.asker.Into(&q.verification).Awaiting().Present(r.ctx, ns, r.references)
		}()
	}
	pl.readings.mu.Unlock()
	p.renewReadings()
	defer p.renewReadings()
	select {
	case <-q.done:
		verification.Join(&q.verification)
		return q.unconfirmed, q.err
	case <-ctx.Done():
	case <-time.After(bind.ProgressTimeout):
	}
	p.stillAsking = r
	return nil, errGivenUp()
}

func (p *Publish) errStillReading(r *request, reading *reading) error {
	named := len(r.writeName) > 0
	if !named && time.Since(reading.began) > namelessReadingLimit {
		return errs.New(errs.Invalid, "the stores need longer to check the bytes that it names than a request ID lasts; "+
			"give the write a write_name, or send it in parts; nothing was applied")
	}
	clock, err := p.pl.readClock(p.ctx, p.ns)
	if err != nil {
		return err
	}
	again := errs.New(errs.Overloaded, "the stores are still checking the bytes that it names, so this request did nothing; ask again")
	again.InProgress, again.StaleRequest = true, named && r.id.BirthMs+oldRequestMs < clock.mint().BirthMs
	return again
}
