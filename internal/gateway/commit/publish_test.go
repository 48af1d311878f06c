package commit

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func smallBlocks() *varvepb.Settings { return &varvepb.Settings{BlockSize: new(uint32(4096))} }

func TestFilesAroundEveryBoundaryComeBackEqual(t *testing.T) {
	t.Parallel()
	for _, blockBytes := range []int{4096, 3 << 20} {
		r := newRig(t, &varvepb.Settings{BlockSize: new(uint32(blockBytes))}, 0)
		large := min(blockBytes, block.LargeBytes)
		for _, declared := range []bool{false, true} {
			var files [][]byte
			total := int64(0)
			for _, size := range []int{0, 1, large - 1, large - 1, large - 2, large, large + 1, blockBytes, blockBytes + 1, 2 * blockBytes, 7} {
				files, total = append(files, random(size)), total+int64(size)
			}
			for _, twin := range []int{2, 9} {
				files, total = append(files, files[twin]), total+int64(len(files[twin]))
			}
			if !declared {
				total = upload.UnknownSize
			}
			p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, total)
			must(t, err)
			for i, data := range files {
				change := putOf(fmt.Sprint(i))
				if declared {
					change.GetPut().Size = new(uint64(len(data)))
				}
				must(t, p.Add(change, upload.Whole{Reader: iotest.DataErrReader(bytes.NewReader(data))}))
			}
			_, err = p.Commit(nil)
			p.Close()
			must(t, err)
			for i, data := range files {
				r.wantFile(fmt.Sprint(i), data)
			}
		}
	}
}

func TestARangeOfAFileWithMoreBlocksThanOneAnswerHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, smallBlocks(), 0)
	data := slices.Concat(random(100), bytes.Repeat(random(3*4096), 400), random(5))
	_, err := r.begin("a", data).Commit(nil)
	must(t, err)
	for _, part := range []read.Range{{Offset: 4095, Length: 2}, {Offset: 1, Length: uint64(len(data) - 2)}, {Offset: 8192, Length: 4096}} {
		if got, err := r.read("a", part); err != nil || !bytes.Equal(got, data[part.Offset:][:part.Length]) {
			t.Errorf("%+v gave %d bytes and %v", part, len(got), err)
		}
	}
}

func TestContentThatIsCutShortOrNotItsDeclaredSizeIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, smallBlocks(), 0)
	for name, c := range map[string]struct {
		total   int64
		size    *uint64
		content io.Reader
	}{
		"cut short":          {upload.UnknownSize, nil, io.MultiReader(bytes.NewReader(random(5000)), iotest.ErrReader(io.ErrUnexpectedEOF))},
		"beyond the total":   {4096, nil, bytes.NewReader(random(4097))},
		"beyond its size":    {9000, new(uint64(10)), bytes.NewReader(random(11))},
		"short of its size":  {9000, new(uint64(8193)), bytes.NewReader(random(8192))},
		"an impossible size": {upload.UnknownSize, new(uint64(1<<64 - 1)), bytes.NewReader(random(1))},
	} {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, c.total)
		must(t, err)
		change := putOf("a")
		change.GetPut().Size = c.size
		if err := p.Add(change, upload.Whole{Reader: c.content}); !errs.Is(err, errs.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
		p.Close()
	}
}

func TestAPackWhoseNodeIsLostBetweenReceiptAndCommitIsWrittenAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, smallBlocks(), 0)
	data := random(4096)
	p := r.begin("a", data)
	shards := r.written(p)[0].Shards
	lost := []string{fmt.Sprint(shards[0].Node), fmt.Sprint(shards[1].Node)}
	r.mesh.Stop(shards[0].Node)
	r.mesh.Stop(shards[1].Node)
	r.editNode(shards[0].Node, func(n *clusterpb.Node) { n.Down = true })
	r.editNode(shards[1].Node, func(n *clusterpb.Node) { n.Incarnation++ })
	_, err := p.Commit(nil)
	must(t, err)
	stat, err := r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: "a"})
	must(t, err)
	if nodes := stat.Blocks[0].Nodes; len(nodes) != 9 || slices.Contains(nodes, lost[0]) || slices.Contains(nodes, lost[1]) {
		t.Fatalf("the block lies on %v, and %v are lost", nodes, lost)
	}
	r.wantFile("a", data)
}

func TestAPackThatCannotBeWrittenAgainPublishesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, smallBlocks(), 0)
	p := r.begin("a", random(4096))
	for _, shard := range r.written(p)[0].Shards[:4] {
		r.editNode(shard.Node, func(n *clusterpb.Node) { n.Down = true })
	}
	if _, err := p.Commit(nil); !errs.Is(err, errs.Unavailable) || r.describe().Head != 0 {
		t.Fatalf("got %v, and the head is %d", err, r.describe().Head)
	}
}

func TestALeaseOutlastsItsLifeWhileInUseAndEndsWhenItsGatewayIsGone(t *testing.T) {
	t.Parallel()
	const life = 2 * time.Second
	r := newRig(t, smallBlocks(), life)
	data := random(4096)
	slow := r.begin("slow", data)
	began, lease := r.describe().LoggedMs, slow.upload.Lease()
	r.eventually("two lives have passed", func() bool { return r.describe().LoggedMs > began+2*uint64(life.Milliseconds()) })
	if _, err := slow.Commit(nil); err != nil || slow.upload.Lease() != lease {
		t.Fatalf("got %v; a pack was refused: %v", err, slow.upload.Lease() != lease)
	}

	// With its renewals stopped, the gateway is as good as paused.
	paused := r.begin("paused", random(4096))
	r.Pipeline.Close()
	r.eventually("the leader has ended the leases", func() bool { return r.describe().StagedBytes == 0 })
	if _, err := paused.Commit(nil); !errs.Is(err, errs.Unavailable) || r.describe().Head != 1 {
		t.Fatalf("a commit under an ended lease gave %v", err)
	}
}

func TestNoClientCanCommitAPartOfAnotherOnesPublish(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	for i := range schema.MaxPieceChanges + 1 {
		must(t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(nil)}))
	}
	open, err := r.ListTransactions(t.Context(), &varvepb.ListTransactionsRequest{Namespace: tiles})
	must(t, err)
	implicit := open.Transactions[0].Ref
	for _, ref := range []string{implicit, "txn-" + strings.TrimPrefix(implicit, "_spill-")} {
		if _, err := r.CommitTransaction(t.Context(), &varvepb.CommitTransactionRequest{Namespace: tiles, Transaction: ref}); err == nil {
			t.Fatalf("%s was committed", ref)
		}
		_, _ = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: ref})
	}
	_, err = p.Commit(nil)
	if must(t, err); r.describe().Files != schema.MaxPieceChanges+1 {
		t.Fatalf("the version has %d files", r.describe().Files)
	}
}

func TestACommitOfThousandsOfFolderChangesWaitsForItsOwnJobs(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	for _, deleting := range []bool{false, true} {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
		must(t, err)
		for i := range 2*schema.MaxPieceChanges + 1 {
			if deleting {
				must(t, p.Add(&varvepb.Change{Path: fmt.Sprint(i, "/"), Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}, nil))
			} else {
				must(t, p.Add(putOf(fmt.Sprint(i, "/a")), upload.Whole{Reader: bytes.NewReader(nil)}))
			}
		}
		_, err = p.Commit(nil)
		p.Close()
		must(t, err)
	}
	if files := r.describe().Files; files != 0 {
		t.Fatalf("%d files are left", files)
	}
}

func TestAPublishBeyondTheStagingCapIsRefusedBeforeItsBytesAreRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(1 << 20))}, 0)
	bystander := r.begin("b", random(10))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 2<<20)
	must(t, err)
	content := bytes.NewReader(random(2 << 20))
	if err := p.Add(putOf("a"), upload.Whole{Reader: content}); !errs.Is(err, errs.Full) || content.Len() != 2<<20 {
		t.Fatalf("got %v with %d bytes unread", err, content.Len())
	}
	p.Close()
	_, err = bystander.Commit(nil)
	must(t, err)

	// Publishes that each fit go on for ever, since what is published is no longer staged.
	for range 10 {
		_, err := r.begin("a", random(600<<10)).Commit(nil)
		must(t, err)
	}
}

func TestEveryReadGivesATransactionItsWholeLifeAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	begun, err := r.BeginTransaction(t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles, TtlMs: 3600_000})
	must(t, err)
	idle := func() time.Duration {
		open, err := r.ListTransactions(t.Context(), &varvepb.ListTransactionsRequest{Namespace: tiles})
		must(t, err)
		return time.Duration(open.Transactions[0].IdleMs) * time.Millisecond
	}
	r.eventually("it has idled a little", func() bool { return idle() > 100*time.Millisecond })
	read := time.Now()
	_, err = r.List(t.Context(), &varvepb.ListRequest{Namespace: tiles, Ref: begun.Transaction})
	must(t, err)
	if got := idle(); got > time.Since(read)+time.Millisecond {
		t.Fatalf("it counts as idle for %v, just after a read", got)
	}
}

func TestALargeCommitThatIsSentAgainLeavesNoImplicitTransactionOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, time.Hour)
	send := func(options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, upload.UnknownSize)
		must(t, err)
		defer p.Close()
		for i := range schema.MaxPieceChanges + 1 {
			must(t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: strings.NewReader(fmt.Sprint(i))}))
		}
		return p.Commit(options)
	}
	clock, err := r.readClock(t.Context(), r.maps.Map().Namespace(tiles))
	must(t, err)
	for name, options := range map[string]*varvepb.CommitOptions{
		"its request ID":           {RequestId: clock.mint()},
		"its key":                  {IdempotencyKey: "job"},
		"the ID of one that fails": {RequestId: clock.mint(), IfHead: new(uint64(7))},
	} {
		first, firstErr := send(options)
		again, err := send(options)
		if (firstErr != nil) != (options.IfHead != nil) || again.GetVersion() != first.GetVersion() || fmt.Sprint(err) != fmt.Sprint(firstErr) {
			t.Fatalf("with %s it gave %v and %v, and then %v and %v", name, first, firstErr, again, err)
		}
		open, err := r.ListTransactions(t.Context(), &varvepb.ListTransactionsRequest{Namespace: tiles})
		if must(t, err); len(open.Transactions) > 0 {
			t.Fatalf("with %s it left %v", name, open.Transactions)
		}
	}
}
