package mirror

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// roundEvery is about how often the source is backed up, so sooner rounds would find little.
	roundEvery = time.Second
	// contactEvery is how often the mirror hears that the program lives, and how old an idle mirror's last round may get.
	contactEvery = 5 * time.Second
	longestPause = 10 * time.Second
)

// follower keeps a mirror level with its source, a round at a time (follow_round.go), and tells the mirror how that goes.
type follower struct {
	*job
	hold *sourceHold
	// seen spares a round the work that the last one has done.
	seen seen

	// mu is held while a contact is on its way, so that none overtakes a later one.
	mu      sync.Mutex
	trouble string
}

// halt is an error that no repeat would cure.
type halt struct{ error }

func (h halt) Unwrap() error { return h.error }

func halts(err error) bool {
	_, isHalt := errors.AsType[halt](err)
	return isHalt || errs.Is(err, errs.Invalid) || errs.Is(err, errs.Denied)
}

// Follow makes the mirror or goes on with it, and keeps it level with its source. It waits out any fault on either side.
// It returns nil once the mirror has been promoted. Any other end is the context's, or one that needs an operator.
func Follow(ctx context.Context, options Options) error {
	f := &follower{job: newJob(options)}
	f.following, f.hold = true, &sourceHold{job: f.job}
	if err := f.start(ctx); err != nil {
		return err
	}
	if f.Begun != nil {
		f.Begun()
	}
	alive, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { f.keepContact(alive) })
	err := f.keepLevel(ctx)
	stop()
	beside.Wait()
	if ctx.Err() != nil {
		return stopped(ctx) // The hold stays for the next run.
	}
	if err == nil || errors.Is(err, errMirrorGone) {
		f.hold.release(ctx)
	} else {
		_ = f.tell(ctx, err, true) // Otherwise its silence shows.
	}
	return err
}

// start waits for a source that is away only if there is a mirror of it, so that a wrong address is an error.
func (f *follower) start(ctx context.Context) error {
	for {
		mirror, err := f.open(ctx)
		switch {
		case err == nil && mirror.Mirror == nil:
			return errs.New(errs.Conflict, "namespace %s exists already, and is no mirror, or has been promoted; give the new mirror another name", f.Name)
		case err == nil:
			f.hold.ref = mirror.Mirror.Following.GetContact().GetSourceHold()
			return f.tell(ctx, nil, false)
		case ctx.Err() != nil:
			return err
		}
		mirror, mirrorErr := f.mirror.describe(ctx)
		if mirrorErr != nil || mirror.Mirror.GetFollowing() == nil {
			return err
		}
		f.source.id, f.hold.ref = mirror.Mirror.SourceId, mirror.Mirror.Following.GetContact().GetSourceHold()
		f.sourceHead.Store(mirror.Mirror.Following.GetContact().GetSourceHead())
		mayPass := errs.Is(err, errs.Unavailable) || errs.Is(err, errs.Overloaded) || errs.Is(err, errs.Damaged)
		if !mayPass {
			return err
		}
		_ = f.tell(ctx, err, false) // The next attempt tells it again.
		background.Sleep(ctx, roundEvery)
	}
}

func (f *follower) keepLevel(ctx context.Context) error {
	for pause := roundEvery; ctx.Err() == nil; {
		began := time.Now()
		err := f.round(ctx)
		if metChange(err) {
			var ended bool
			ended, err = f.explainChange(ctx, err)
			if ended {
				return err
			}
		}
		if halts(err) || ctx.Err() != nil {
			return err
		}
		if err == nil {
			pause = roundEvery
		} else {
			pause = min(2*pause, longestPause)
		}
		if f.isNews(err) {
			_ = f.tell(ctx, err, false) // The next contact tells it again.
		}
		background.Sleep(ctx, pause-time.Since(began))
	}
	return stopped(ctx)
}

var errMirrorGone = errors.New("the mirror has been removed")

// explainChange looks behind a conflict or a not_found, for the end of either namespace.
func (f *follower) explainChange(ctx context.Context, met error) (ended bool, _ error) {
	mirror, err := f.mirror.describe(ctx)
	switch {
	case errs.Is(err, errs.NotFound):
		return true, errors.Join(errs.New(errs.NotFound, "the mirror %s has been removed", f.Name), errMirrorGone)
	case err == nil && mirror.Mirror == nil:
		return true, nil
	}
	if _, err := f.source.describe(ctx); errs.Is(err, errs.NotFound) {
		return true, errs.New(errs.NotFound, "the source has been deleted. The mirror keeps all that it has, and `varve mirror promote %s --force` makes it writable", f.Name)
	}
	return false, met
}

// keepContact goes on beside a round, which may take days.
func (f *follower) keepContact(ctx context.Context) {
	for {
		background.Sleep(ctx, contactEvery)
		if ctx.Err() != nil {
			return
		}
		_ = f.contact(ctx)  // Otherwise its silence shows.
		_ = f.tendHold(ctx) // A round meets the same fault, and tells of it.
	}
}

// tendHold has the mirror record a new hold at once, so that the next run can end it.
func (f *follower) tendHold(ctx context.Context) error {
	moved, err := f.hold.tend(ctx)
	if moved {
		return f.contact(ctx)
	}
	return err
}

func (f *follower) isNews(err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trouble != troubleOf(err)
}

func troubleOf(err error) string {
	const mostRunes = 1000
	if err == nil {
		return ""
	}
	message := []rune(errs.From(err, errs.Unavailable).Message)
	return string(message[:min(len(message), mostRunes)])
}

// tell takes how the last round has ended.
func (f *follower) tell(ctx context.Context, err error, hasStopped bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trouble = troubleOf(err)
	if err != nil && !hasStopped && f.OnTrouble != nil {
		f.OnTrouble(err)
	}
	return f.send(ctx, hasStopped)
}

func (f *follower) contact(ctx context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.send(ctx, false)
}

func (f *follower) send(ctx context.Context, hasStopped bool) error {
	contact := &pb.ImportContact{Trouble: f.trouble, Stopped: hasStopped, SourceHead: f.sourceHead.Load(), SourceHold: f.hold.current()}
	_, err := f.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Contact{Contact: contact}})
	return err
}
