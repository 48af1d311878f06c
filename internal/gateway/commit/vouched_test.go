package commit

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestReplicasVouchForAVersionThatTheyHaveAndNeverForItsAbsence(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	r.put(Destination{}, "a", random(100))
	ns := r.maps.Map().Namespace(tiles)
	vouched := func(ref string) *pb.Answer {
		answer, _ := r.meta.QueryVouched(t.Context(), ns, &pb.Query{Ref: ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "a"}}})
		return answer
	}
	r.eventually("the replicas vouch for v1", func() bool { return vouched("v1").GetLocated().GetFile().GetSize() == 100 })
	if answer := vouched("v2"); answer != nil {
		t.Errorf("for a version that is still to come they say %v", answer)
	}
	if _, err := r.Peek(t.Context(), read.Address{Namespace: tiles, Ref: "v2", Path: "a"}); !errs.Is(err, errs.NotFound) {
		t.Errorf("a read of it gave %v", err)
	}
}

// The leader's unconfirmed word is then often of another file than its confirmed one.
func TestAReadOfAFileThatIsBeingOverwrittenHasTheBytesOfTheVersionThatItNames(t *testing.T) {
	t.Parallel()
	const versions, size = 40, 50_000
	r := newRig(t, nil, 0)
	content := func(version uint64) []byte { return bytes.Repeat([]byte{byte(version)}, size) }
	r.put(Destination{}, "a", content(1))
	written := make(chan struct{})
	go func() {
		defer close(written)
		for version := uint64(2); version <= versions; version++ {
			r.put(Destination{}, "a", content(version))
		}
	}()
	defer func() { <-written }()
	for at := uint64(0); at < versions && !t.Failed(); {
		d, err := r.Open(t.Context(), read.Address{Namespace: tiles, Path: "a", Range: read.Range{Offset: 1000, Length: 2000}})
		must(t, err)
		var got bytes.Buffer
		must(t, d.Send(t.Context(), &got))
		d.Close()
		at = d.File.Version
		if !bytes.Equal(got.Bytes(), content(at)[:2000]) {
			t.Fatalf("version %d has the bytes of version %d", at, got.Bytes()[0])
		}
	}
}
