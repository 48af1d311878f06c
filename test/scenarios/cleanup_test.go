package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// A client's commit times out, so it and its gateway let go of what they can. But the commit had been applied, or is
// still on its way to the leader and arrives afterwards.
func TestACleanUpAfterACommitThatSucceededTakesNothing(t *testing.T) {
	s := tapped(t, 4, client.CreateOptions{Settings: scene.Keeping(1)}, keepTrash)
	for _, d := range []doubtful{
		{folder: "one-request", files: 2},
		{folder: "spilled", files: schema.MaxPieceChanges + 1},
		{folder: "transaction", files: 2, inTransaction: true},
	} {
		d.Scene = s
		d.in("applied/").loseTheAnswer()
		d.in("delayed/").delayTheRequest()
	}
	s.WantClean()
}

// doubtful is a commit of some files into a folder, whose name is also its message, so that a trap knows it.
type doubtful struct {
	*scene.Scene
	folder        string
	files         int
	inTransaction bool
}

func (d doubtful) in(parent string) doubtful {
	d.folder = parent + d.folder + "/"
	return d
}

func (d doubtful) message() string { return "commit of " + d.folder }

func (d doubtful) isCommit(m harness.Message) bool {
	return m.Kind == kindPropose && bytes.Contains(m.Request, []byte(d.message()))
}

func (d doubtful) path(i int) string { return fmt.Sprint(d.folder, i) }

func (d doubtful) shown() int { return len(scene.Paths(d.T, d.C, "tiles/"+d.folder)) }

// giveUp starts the commit, and cuts it off at a moment. It returns what came of aborting the transaction, if there is one.
func (d doubtful) giveUp(awaitMoment func()) (abortErr error) {
	t, c, options := d.T, d.Client(d.Gateway), client.PublishOptions{Message: d.message()}
	var changes []client.Change
	for i := range d.files {
		changes = append(changes, client.Put(d.path(i), client.Bytes(scene.Content(d.path(i), 100))))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	commit, cleanUp := func() (client.Outcome, error) { return c.Publish(ctx, "tiles", changes, options) }, func(context.Context) error { return nil }
	if d.inTransaction {
		txn := c.Transaction("tiles", d.Begin(scene.LongTTL))
		_, err := txn.Publish(ctx, changes, client.PublishOptions{})
		must(t, err)
		commit, cleanUp = func() (client.Outcome, error) { return txn.Commit(ctx, options) }, txn.Abort
	}
	done := make(chan error, 1)
	go func() { _, err := commit(); done <- err }()
	awaitMoment()
	cancel()
	scene.WantCode(t, d.message(), <-done, client.Unknown)
	return cleanUp(t.Context())
}

func (d doubtful) loseTheAnswer() {
	answers := d.Hold(d.T, harness.Answers, d.isCommit)
	abortErr := d.giveUp(func() {
		harness.Eventually(d.T, "the "+d.message(), func() error { return unless(d.shown() > 0, "it is not applied") })
	})
	if d.inTransaction {
		scene.WantSays(d.T, "the abort of a transaction that has committed", abortErr, client.Conflict, "already committed")
	}
	condemn(d.Scene)
	answers.Drop()
	d.wantWhole()
}

// With no transaction there is nothing to abort, so the commit may still be applied. Then it must be whole.
func (d doubtful) delayTheRequest() {
	requests, answers := d.Hold(d.T, harness.Requests, d.isCommit), d.Watch(d.T, harness.Answers, d.isCommit)
	must(d.T, d.giveUp(func() { awaitCaught(d.T, requests, "the "+d.message()) }))
	requests.Release()
	awaitCaught(d.T, answers, "the late "+d.message()+" to be answered")
	condemn(d.Scene)
	switch shown := d.shown(); {
	case shown == 0:
		d.T.Logf("the %s was not applied", d.message())
	case d.inTransaction:
		d.T.Fatalf("%d files of a transaction that was aborted have appeared", shown)
	default:
		d.wantWhole()
	}
}

func (d doubtful) wantWhole() {
	d.T.Helper()
	if shown := d.shown(); shown != d.files {
		d.T.Fatalf("%s has %d of its %d files", d.folder, shown, d.files)
	}
	// The first and the last lie in different pieces of an implicit transaction.
	for _, i := range []int{0, d.files - 1} {
		d.WantKept(d.Layout("", d.path(i)))
		scene.WantFile(d.T, d.C, "tiles/"+d.path(i), scene.Content(d.path(i), 100))
	}
}
