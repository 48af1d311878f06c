package endtoend

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func awaitDiskUnder(s *scene.Scene, bytes int64) {
	s.T.Helper()
	harness.Eventually(s.T, "disk space to return", func() error {
		return unless(s.StoreBytes() <= bytes, "the stores' files have %d bytes, not at most %d", s.StoreBytes(), bytes)
	})
}

func TestWhatIsAbandonedInAnyWayIsCollected(t *testing.T) {
	s := scene.New(t, 5, client.Settings{Protection: "replicated"}, scene.Hasty()...)
	_, kept := s.Place("kept", scene.Content("kept", 2*mib))
	used, upload := s.StoreBytes(), func(seed string) scene.PublishBody {
		return scene.PublishBody{}.File(seed, scene.Content(seed, 2*mib)).Commit()
	}
	stage := func(ttl time.Duration, path string) string {
		txn := s.Begin(ttl)
		s.Write(txn, scene.InlinePut(path, scene.Content("staged as "+path, 2*mib)))
		return txn
	}
	var garbage []harness.Shard
	for _, abandon := range []func(){
		func() { s.Abort(stage(scene.LongTTL, "aborted")) },
		func() { stage(2*time.Second, "expired") },
		func() {
			conditional := scene.InlinePut("kept", scene.Content("refused", 2*mib))
			conditional.IfVersion = new(uint64(0))
			_, err := s.Try("", conditional)
			scene.WantCode(t, "a put whose condition fails", err, client.Conflict)
		},
		func() { s.Withhold("publish/tiles", upload("gateway killed")) },
	} {
		garbage = append(garbage, s.Stored(3, abandon)...)
	}
	s.Kill(s.Gateway)
	s.Restart(s.Gateway)
	s.AwaitMap()
	body := upload("client gone")
	conn := scene.SendRaw(t, s.Node(s.Gateway), fmt.Appendf(nil, "POST /v1/publish/tiles HTTP/1.1\r\nHost: varve\r\nContent-Length: %d\r\n\r\n", len(body)))
	garbage = append(garbage, s.Stored(3, func() { _, _ = conn.Write(body[:len(body)-1]) })...)
	must(t, conn.Close())

	s.AwaitPurged(garbage)
	awaitDiskUnder(s, used+mib)
	s.WantKept(kept)
	scene.WantTree(t, s.C, "tiles", 1, "kept")
	harness.Eventually(t, "nothing to be staged", func() error { return unless(s.Show().StagedBytes == 0, "%v", s.Show()) })
	if report := s.Audit(); !report.Clean || report.GarbageShards > 0 || report.Shards != 3 || s.Metric("varve_collected_bytes_total") < 2*mib {
		t.Fatalf("%v bytes were collected, and the audit says %v", s.Metric("varve_collected_bytes_total"), report)
	}
}

func TestAMostlyDeadPackIsRewrittenAndItsDiskSpaceReturns(t *testing.T) {
	const files, size = 600, 20 * kib
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	var puts, deletions []*varvepb.Change
	empty := s.StoreBytes()
	for i := range files {
		if puts = append(puts, scene.InlinePut(fmt.Sprint(i), scene.Content(fmt.Sprint(i), size))); i%10 != 0 {
			deletions = append(deletions, scene.Deletion(fmt.Sprint(i)))
		}
		if len(puts) == 10 {
			s.Commit(puts...)
			puts = nil
		}
	}
	s.Commit(deletions...)
	const needed = 3 * files / 10 * size
	harness.Eventually(t, "the packs to be rewritten", func() error {
		for i := 0; i < files; i += 10 {
			scene.WantFile(t, s.C, fmt.Sprint("tiles/", i), scene.Content(fmt.Sprint(i), size))
		}
		report := s.Audit()
		if !report.Clean {
			t.Fatalf("the audit is not clean while packs are rewritten: %v", report)
		}
		return unless(report.ShardBytes+report.GarbageBytes <= needed*11/10, "%d bytes are needed, and the audit says %v", needed, report)
	})
	awaitDiskUnder(s, empty+2*needed)
}

func TestNsShowTellsLiveHistoricalStagedAndReclaimableBytes(t *testing.T) {
	s := scene.New(t, 4, client.Settings{Protection: "replicated"}, scene.Hasty()...)
	want := func(live, historical, staged, stored, reclaimable uint64) {
		t.Helper()
		harness.Eventually(t, "ns show to tell the bytes", func() error {
			var ns client.Namespace
			s.Varve("ns", "show", "tiles").JSON(t, &ns)
			got := [...]uint64{ns.Bytes, ns.HistoricalBytes, ns.StagedBytes, ns.StoredBytes, ns.ReclaimableBytes, ns.RawBytes}
			want := [...]uint64{live, historical, staged, stored, reclaimable, 3 * (stored + reclaimable)}
			return unless(got == want, "live, historical, staged, stored, reclaimable and raw are %v, not %v", got, want)
		})
	}
	// The small file is too small a part of its pack to be worth a rewriting.
	s.Commit(scene.InlinePut("large", scene.Content("large", 500_000)), scene.InlinePut("small", scene.Content("small", 1000)))
	s.Commit(scene.Copying("large", "", "twin"))
	want(1_001_000, 0, 0, 501_000, 0)
	s.Commit(scene.Deletion("small"))
	want(1_000_000, 1000, 0, 501_000, 0)
	txn := s.Begin(scene.LongTTL)
	s.Write(txn, scene.InlinePut("draft", scene.Content("draft", 70_000)))
	want(1_000_000, 1000, 70_000, 571_000, 0)
	s.Keep(1)
	want(1_000_000, 0, 70_000, 570_000, 1000)
	s.Abort(txn)
	want(1_000_000, 0, 0, 500_000, 1000)
}

func TestNsRmIsRefusedWhileAnythingIsHeldAndThenReturnsTheDiskSpace(t *testing.T) {
	// On fewer machines a removal is pending while any is away.
	s := scene.New(t, 7, client.Settings{Protection: "replicated"}, scene.Hasty()...)
	scene.Create(t, s.C, "other", client.CreateOptions{})
	scene.Put(t, s.C, "other/a", scene.Content("0", 3*mib))
	used := s.StoreBytes()
	shards := s.Stored(3, func() {
		for i := range 40 {
			scene.Put(t, s.C, fmt.Sprint("tiles/", i), scene.Content(fmt.Sprint(i), []int{3 * mib, 200 * kib}[min(1, i%8)]))
		}
	})
	txn := s.Begin(scene.LongTTL)
	s.Varve("ns", "rm", "tiles", "--yes").Fails(t, client.Conflict)
	s.Abort(txn)
	scene.Snapshot(t, s.C, "tiles", "paper")
	s.Varve("ns", "rm", "tiles", "--yes").Fails(t, client.Conflict)
	scene.Put(t, s.C, "tiles/unsealed", []byte("a refusal seals nothing"))
	s.Varve("snapshot", "rm", "tiles", "paper", "--yes").OK(t)
	late := s.Withhold("publish/tiles", scene.PublishBody{}.File("late", scene.Content("late", 2*mib)).Commit())

	// This store hears of the deletion only after the namespace's group is gone.
	away := s.Names(append(s.Tiles.Replicas, s.Gateway)...)[0]
	s.Kill(away)
	s.Varve("ns", "rm", "tiles", "--yes").OK(t)
	scene.WantCode(t, "a publish that began before", late().Failure(), client.NotFound, client.Unavailable)
	s.Varve("ns", "show", "tiles").Fails(t, client.NotFound)
	s.Restart(away)
	s.AwaitPurged(shards)
	harness.Eventually(t, "the last shards to go", func() error { return unless(len(s.Shards()) == 0, "there are %v", s.Shards()) })
	awaitDiskUnder(s, used+2*mib)
	scene.WantFile(t, s.C, "other/a", scene.Content("0", 3*mib))
	s.Varve("audit", "other").OK(t)
}

func TestAnAuditFindsAShardThatWasRemovedByHand(t *testing.T) {
	s := scene.New(t, 4, client.Settings{Protection: "replicated"}, scene.Hasty(scene.NoRepair)...)
	_, shards := s.Place("a", scene.Content("a", 2*mib))
	s.Place("b", []byte("b"))
	var report client.Audit
	s.Varve("audit", "tiles").JSON(t, &report)
	if !report.Clean || report.Files != 2 || report.Blocks != 2 || report.Shards != 6 || report.ShardBytes != 3*(2*mib+1) {
		t.Fatalf("the audit says %+v", report)
	}
	var files []string
	harness.Eventually(t, "whatever a late send has left to be collected", func() error {
		files = scene.StoreFiles(s.Cluster, shards[0].Node, "large")
		return unless(len(files) == 1, "the store has the large shards %v", files)
	})
	must(t, os.Remove(files[0]))
	if r := s.Varve("audit", "tiles"); r.Exit == 0 {
		t.Fatal(r)
	}
	if report := s.Audit(); report.Clean || report.MissingShards != 1 || len(report.Faults) == 0 {
		t.Fatalf("the audit says %v", report)
	}
	scene.WantFile(t, s.C, "tiles/a", scene.Content("a", 2*mib))
}
