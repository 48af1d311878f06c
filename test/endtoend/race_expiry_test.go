package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// raceExpiry writes "source" and deletes it, over and over, and has `claim` ask for the version that had it. It
// waits longer after each success and less after each refusal, which keeps the claims close to the expiry. It
// returns the bytes of the rounds that succeeded, once there have been some of each.
func raceExpiry(s *scene.Scene, claim func(round int, source uint64, data []byte) error) (won map[int][]byte) {
	s.T.Helper()
	const each, step = 8, 60 * time.Millisecond
	won = map[int][]byte{}
	var wait time.Duration
	for round, lost := 0, 0; len(won) < each || lost < each; round++ {
		if round == 20*each {
			s.T.Fatalf("%d claims came in time, and %d too late", len(won), lost)
		}
		data := scene.Content(fmt.Sprint("round", round), 10*kib)
		source := s.Commit(scene.InlinePut("source", data))
		s.Commit(scene.Deletion("source"))
		time.Sleep(wait)
		err := claim(round, source, data)
		switch e, _ := errors.AsType[*client.Error](err); {
		case err == nil:
			won[round], wait = data, wait+step
		case e.GetCode() == client.NotFound || e.GetSendBytes():
			lost, wait = lost+1, wait-step
		default:
			s.T.Fatalf("round %d: %v", round, err)
		}
	}
	return won
}

func snapshotting(s *scene.Scene, version uint64, name string) *varvepb.CreateSnapshotRequest {
	return &varvepb.CreateSnapshotRequest{Namespace: "tiles", Ref: client.VersionRef(version), Name: name, RequestId: s.NewID()}
}

func TestASnapshotThatArrivesAfterItsVersionExpiredIsRefusedAndTakesNoName(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	version, shards := s.Place("a", scene.Content("first", 2*mib))
	release := s.Withhold("CreateSnapshot", scene.Encoded(t, snapshotting(s, version, "paper")))
	scene.Put(t, s.C, "tiles/a", []byte("second"))
	s.AwaitPurged(shards)

	scene.WantSays(t, "the snapshot", release().Failure(), client.NotFound, "expired")
	scene.WantCode(t, "a read of it", s.Get("tiles@paper/a").Failure(), client.NotFound)
	scene.Snapshot(t, s.C, "tiles", "paper")
	scene.WantFile(t, s.C, "tiles@paper/a", []byte("second"))
	s.WantClean()
}

func TestASnapshotTakenJustBeforeExpiryKeepsItsVersionUntilItIsRemoved(t *testing.T) {
	s := scene.New(t, 4, client.Settings{}, scene.Hasty()...)
	_, before := s.Place("a", scene.Content("before", 2*mib))
	cited, needed := s.Place("a", scene.Content("cited", 2*mib))
	_, after := s.Place("a", scene.Content("after", 2*mib))
	scene.Put(t, s.C, "tiles/a", []byte("newest"))
	must(t, s.Call("CreateSnapshot", snapshotting(s, cited, "paper"), &varvepb.Outcome{}))
	s.Keep(1)
	s.AwaitPurged(append(before, after...))
	s.Collect()
	s.WantKept(needed)
	scene.WantFile(t, s.C, "tiles@paper/a", scene.Content("cited", 2*mib))
	s.WantClean()

	// A second name for a version that only the first one keeps.
	_, err := s.C.CreateSnapshot(t.Context(), "tiles", "paper", "erratum")
	must(t, err)
	must(t, s.C.DeleteSnapshot(t.Context(), "tiles", "paper"))
	s.Collect()
	s.WantKept(needed)
	scene.WantFile(t, s.C, "tiles@erratum/a", scene.Content("cited", 2*mib))
	must(t, s.C.DeleteSnapshot(t.Context(), "tiles", "erratum"))
	s.AwaitPurged(needed)
	s.WantClean()
}

func TestASnapshotThatRacesExpiryIsEitherRefusedOrKept(t *testing.T) {
	s := scene.New(t, 4, scene.Keeping(1), scene.Hasty()...)
	won := raceExpiry(s, func(round int, source uint64, _ []byte) error {
		return s.Call("CreateSnapshot", snapshotting(s, source, fmt.Sprint("round", round)), &varvepb.Outcome{})
	})
	s.Collect()
	for round, data := range won {
		scene.WantFile(t, s.C, fmt.Sprint("tiles@round", round, "/source"), data)
	}
	if got := s.Show().Snapshots; got != uint64(len(won)) {
		t.Fatalf("%d rounds succeeded, and there are %d snapshots", len(won), got)
	}
	s.WantClean()
}

// slowReadBytes is far more than sockets buffer, and in blocks of 1 MiB more than a gateway reads ahead.
const slowReadBytes = 48 * mib

func slowReadScene(t *testing.T, blockBytes uint32) (s *scene.Scene, data []byte, shards []harness.Shard) {
	t.Helper()
	s = scene.New(t, 5, client.Settings{KeepVersions: new(uint64(1)), BlockSize: blockBytes}, scene.Hasty()...)
	data = scene.Content("slow", slowReadBytes)
	_, shards = s.Place("slow", data)
	return s, data, shards
}

// stall reads a file's first bytes, and returns what reads on and returns all that came.
func stall(s *scene.Scene, file string) (finish func() ([]byte, error)) {
	s.T.Helper()
	request, err := http.NewRequestWithContext(s.T.Context(), http.MethodGet, s.Endpoint()+"/v1/files/"+file, nil)
	must(s.T, err)
	response, err := harness.HTTP().Transport.RoundTrip(request) //nolint:bodyclose // finish closes it.
	must(s.T, err)
	first := make([]byte, kib)
	if _, err := io.ReadFull(response.Body, first); err != nil || response.StatusCode != http.StatusOK {
		s.T.Fatalf("the read of %s began with %d, %v", file, response.StatusCode, err)
	}
	return func() ([]byte, error) {
		defer response.Body.Close()
		rest, err := io.ReadAll(response.Body)
		return append(first, rest...), err
	}
}

func TestASlowReadHoldsItsVersionAgainstExpiryAndThenLetsItGo(t *testing.T) {
	for _, ref := range []string{"", "@v1", "@paper"} {
		t.Run("tiles"+ref, func(t *testing.T) {
			s, data, shards := slowReadScene(t, mib)
			scene.Snapshot(t, s.C, "tiles", "paper")
			finish := stall(s, "tiles"+ref+"/slow")
			must(t, s.C.DeleteSnapshot(t.Context(), "tiles", "paper"))
			scene.Put(t, s.C, "tiles/slow", []byte("newer"))
			for began := time.Now(); time.Since(began) < 2*scene.LeaseLife; {
				s.Collect()
			}
			s.WantKept(shards)
			if got, err := finish(); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("the read gave %d bytes of %d, or wrong ones: %v", len(got), len(data), err)
			}
			s.AwaitPurged(shards)
			s.WantClean()
		})
	}
}

func TestASlowReadOfFewBlocksIsWholeThoughTheyArePurgedMeanwhile(t *testing.T) {
	s, data, shards := slowReadScene(t, 4*mib)
	before := s.BytesRead()
	finish := stall(s, "tiles/slow")
	// No hold is taken for so few blocks: the gateway fetches them all, however little the client takes.
	harness.Eventually(t, "the gateway to fetch the file", func() error {
		got := s.BytesRead() - before
		return unless(got >= slowReadBytes, "the stores have read %d bytes", got)
	})
	scene.Put(t, s.C, "tiles/slow", []byte("newer"))
	s.AwaitPurged(shards)
	if got, err := finish(); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the read gave %d bytes of %d, or wrong ones: %v", len(got), len(data), err)
	}
}

// outlastHold reads "slow" through a gateway that is frozen until the file has been overwritten, and purged from all
// other stores. The gateway's own store was frozen too, so it wakes with all the copies that it had.
func outlastHold(s *scene.Scene, shards []harness.Shard) ([]byte, error) {
	s.T.Helper()
	finish := stall(s, "tiles/slow")
	scene.Put(s.T, s.C, "tiles/slow", scene.Content("newer", slowReadBytes))
	s.Pause(s.Gateway)
	s.AwaitPurged(slices.DeleteFunc(shards, func(shard harness.Shard) bool { return shard.Node == s.Gateway }))
	s.Resume(s.Gateway)
	return finish()
}

// Four copies on five nodes leave one node without the last block, so that no read through it can be whole.
func TestASlowReadWhoseHoldRanOutBreaksOffAndGivesNoOtherBytes(t *testing.T) {
	s, data, shards := slowReadScene(t, mib)
	stat, err := s.C.Stat(t.Context(), scene.Address(t, "tiles/slow"))
	must(t, err)
	lacking := s.Names(stat.Blocks[len(stat.Blocks)-1].Nodes...)[0]
	if got, err := outlastHold(s.Through(lacking), shards); err == nil || !bytes.HasPrefix(data, got) {
		t.Fatalf("want a part of the old file and an error; got %d bytes, right: %v, and %v", len(got), bytes.HasPrefix(data, got), err)
	}
}

// The read races the collector of the gateway's own store, and either may win.
func TestASlowReadWhoseHoldRanOutGivesNoOtherBytesThoughItsGatewayHasEveryBlock(t *testing.T) {
	s := scene.New(t, 4, client.Settings{KeepVersions: new(uint64(1)), BlockSize: mib, Protection: "replicated", Copies: 4}, scene.Hasty()...)
	data := scene.Content("slow", slowReadBytes)
	_, shards := s.Place("slow", data)
	if got, err := outlastHold(s, shards); !bytes.HasPrefix(data, got) || (err == nil) != (len(got) == len(data)) {
		t.Fatalf("want the old file, or a part of it and an error; got %d bytes, right: %v, and %v", len(got), bytes.HasPrefix(data, got), err)
	}
}

func TestASlowReadGoesOnThroughAnotherGatewayThoughItsVersionIsNoLongerTheNewest(t *testing.T) {
	s := scene.New(t, 6, client.Settings{KeepVersions: new(uint64(1)), BlockSize: mib}, "--trash-for", "500ms")
	data := scene.Content("slow", slowReadBytes)
	version, _ := s.Place("slow", data)
	gateways, asked := s.Names(s.Tiles.Replicas...), make(chan string, 100)
	c := s.ClientWith(client.Config{Endpoints: s.Endpoints(gateways...), Transport: tap(func(r *http.Request) error {
		if r.URL.Path == "/v1/files/tiles/slow" {
			asked <- r.URL.Host
		}
		return nil
	})})
	reader, err := c.Open(t.Context(), scene.Address(t, "tiles/slow"), client.ReadOptions{})
	must(t, err)
	defer reader.Close()
	s.Commit(scene.Deletion("slow"))
	harness.Eventually(t, "retention to pass the version", func() error { return unless(s.Show().Oldest > version, "it has not") })
	serving := <-asked
	s.Kill(gateways[slices.IndexFunc(gateways, func(name string) bool { return s.Node(name).Address() == serving })])
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the read gave %d bytes of %d, or wrong ones: %v", len(got), len(data), err)
	}
}

// tap is a client's transport that is shown each request first, and may hold it up or fail it.
type tap func(*http.Request) error

func (see tap) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := see(r); err != nil {
		return nil, err
	}
	own := harness.Keyless()
	own.DisableKeepAlives = true
	return own.RoundTrip(r)
}
