package ordeal

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// In each race the real worker has written its shards, and its receipts are held back from the real leader while the
// other side has its way. Each has a namespace of its own, so they run side by side.
func TestALayoutIsSwappedWhileItsBlockIsCollectedReferencedAgainOrRead(t *testing.T) {
	t.Parallel()
	stage := newStage(t)
	load := startLoad(t, stage.Cluster, 20*time.Second)
	var races sync.WaitGroup
	for name, w := range map[string]work{"a replacement": repairOfAReportedShard(), "a re-coding": recoding()} {
		for what, other := range map[string]func(*race, *harness.Trap) error{
			"the whole pack is collected":                packIsCollected,
			"one of its blocks is collected":             blockIsCollected,
			"the block is collected and uploaded again":  blockIsCollectedAndUploadedAgain,
			"the block is copied as its file expires":    blockIsCopied,
			"the block is uploaded again, more strongly": blockIsUploadedMoreStrongly,
			"the block is being read":                    blockIsBeingRead,
		} {
			races.Go(func() {
				t.Run(name+" while "+what, func(t *testing.T) {
					force(t, func(t *testing.T) error { return swapAgainst(stage.newScene(t, w.protection), w, other) })
				})
			})
		}
	}
	races.Go(func() {
		t.Run("a replacement while another shard is reported", func(t *testing.T) { reportAsEachReplacementLands(stage.newScene(t, "erasure")) })
	})
	races.Wait()
	load.finish()
	awaitHealed(t, stage.Cluster)
}

func swapAgainst(s *scene, w work, other func(*race, *harness.Trap) error) error {
	r, missed := s.prepare(w)
	if missed == nil {
		var receipts *harness.Trap
		if receipts, missed = r.untilWritten(); missed == nil {
			missed = other(r, receipts)
		}
		receipts.Release()
	}
	r.orders.Release()
	s.settle(anyShard)
	return missed
}

func packIsCollected(r *race, receipts *harness.Trap) error {
	r.remove(subject, neighbour)
	r.awaitPurged(r.before)
	missed := r.propose(receipts)
	r.settle(anyShard)
	if ns := r.show(); ns.RawBytes != 0 || ns.StoredBytes != 0 {
		r.t.Errorf("nothing is left, but the namespace counts %d bytes, and %d raw", ns.StoredBytes, ns.RawBytes)
	}
	return missed
}

func blockIsCollected(r *race, receipts *harness.Trap) error {
	r.remove(subject)
	r.awaitStored(raceFileBytes)
	missed := r.propose(receipts)
	r.awaitReplaced(neighbour, r.before[:1])
	r.awaitStored(raceFileBytes)
	return missed
}

// awaitStored waits until just so many bytes of blocks have rows.
func (r *race) awaitStored(bytes uint64) {
	r.t.Helper()
	await(r.t, "blocks to lose their rows", func() error {
		ns := r.show()
		return unless(ns.StoredBytes == bytes && ns.HistoricalBytes == 0, "%d bytes are stored, and %d are of dead files", ns.StoredBytes, ns.HistoricalBytes)
	})
}

// The entry then finds a row for the block's hash, but it is another's.
func blockIsCollectedAndUploadedAgain(r *race, receipts *harness.Trap) error {
	data := r.files[subject]
	r.remove(subject, neighbour)
	r.awaitPurged(r.before)
	r.put("", map[string][]byte{subject: data})
	return r.propose(receipts)
}

// No file that named the block when the worker read it is left.
func blockIsCopied(r *race, receipts *harness.Trap) error {
	r.commit(client.PublishOptions{}, client.Copy(subject, "copy"))
	r.files["copy"] = r.files[subject]
	r.remove(subject)
	r.awaitStored(2 * raceFileBytes)
	missed := r.propose(receipts)
	now := r.awaitReplaced("copy", r.before[:1])
	return cmp.Or(missed, unless(slices.ContainsFunc(now, r.isNew), "another order's shards were taken"))
}

func blockIsUploadedMoreStrongly(r *race, receipts *harness.Trap) error {
	_, err := r.c.UpdateNamespace(r.t.Context(), r.ns.Name, client.Settings{Stripe: client.Stripe{Data: 6, Parity: 4}})
	must(r.t, err)
	r.put("erasure", map[string][]byte{"stronger": r.files[subject]})
	missed := r.propose(receipts)
	r.awaitReplaced(neighbour, r.before[:1])
	for _, path := range []string{subject, "stronger"} {
		if shards := r.layout(path); len(shards) != 10 {
			r.t.Errorf("%s was asked to be 6+4, and has %v", path, shards)
		}
	}
	return missed
}

// The gateway has looked the block up, and its requests to the stores are held until so many of those shards have been
// purged that the rest are of no use. It is asked once, in plain HTTP, so that no library tries again for it.
func blockIsBeingRead(r *race, receipts *harness.Trap) error {
	// After the first replacement the worker has a shard of the pack, so it is given no more of this work, whose reads would be held.
	gateway, gone := r.worker, r.before[:min(4, len(r.before))]
	if slices.Contains(nodesOf(r.before), gateway) {
		gateway = r.Names(nodesOf(r.before)...)[0]
	}
	isFetch := func(m harness.Message) bool {
		return m.From == gateway && m.Kind == kindGet &&
			slices.ContainsFunc(r.before, func(shard harness.Shard) bool { return bytes.Contains(m.Request, shard.Name.Append(nil)) })
	}
	// Otherwise the shards could outlast the gateway's timeout.
	await(r.t, "the upload's lease to end", func() error { return unless(!r.leaseIsOpen(r.before[0]), "it is open") })
	fetches, answers := r.Hold(r.t, harness.Requests, isFetch), r.Watch(r.t, harness.Answers, isFetch)
	read := make(chan error, 1)
	go func() { read <- r.readOnce(gateway, subject) }()
	missed := cmp.Or(sprung(fetches, "the gateway asked no store"), r.propose(receipts))
	if missed == nil {
		r.awaitReplaced(subject, gone[:1])
		r.report(gone[1:])
		r.awaitPurged(gone)
		missed = unless(len(read) == 0, "the read had ended before the shards were purged")
	}
	fetches.Release()
	// Where the swap did not come, the gateway has only met silent stores.
	if err := <-read; err != nil && (missed == nil || !errors.Is(err, errNoAnswerYet)) {
		r.t.Errorf("the read through %s: %v", gateway, err)
	}
	refused := slices.ContainsFunc(answers.Caught(), func(m harness.Message) bool { return m.Failed })
	return cmp.Or(missed, unless(refused, "no store told the gateway that its shard was gone"))
}

func (r *race) readOnce(gateway, path string) error {
	body, err := r.send(http.MethodGet, gateway, "files/"+r.ns.Name+"/"+path, nil)
	return cmp.Or(err, unless(bytes.Equal(body, r.files[path]), "it gave %d bytes that are not the file", len(body)))
}

// Each report follows the last one's replacement so closely that the namespace seems to have one faulty pack throughout.
func reportAsEachReplacementLands(s *scene) {
	const reports = 40
	r := &race{scene: s}
	s.put("", map[string][]byte{subject: randomBytes(raceFileBytes)})
	for i := range reports {
		faulty := s.layout(subject)[i%stripeShards:][:1]
		r.report(faulty)
		r.awaitReplaced(subject, faulty)
	}
	s.settle(anyShard)
}
