package node_test

import (
	"bytes"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func TestADirectoryOfTheFormerFormatIsMarkedBeforeItIsOpened(t *testing.T) {
	former := &fleetpb.Formats{Data: 4, Entries: 10}
	s := newSite(t)
	p := s.foundAlone()[0]
	_, err := s.client(p).CreateNamespace(t.Context(), "tiles", copiesOn(1))
	must(t, err)
	must(t, s.change(s.client(p), client.Put("kept", client.Bytes([]byte("bytes")))))
	must(t, p.stop())
	must(t, membership.SaveRecord(p.FS, p.Dir, "formats", former))

	t.Log("If the mark cannot be written, the former build may still open it, so nothing else is.")
	before, config := fuzztest.TakeImage(t, p.FS, p.Dir), p.Config
	var roomy atomic.Bool
	waits := &phrase{}
	waits.words.Store(&[]string{"waits for room", "raise the format"})
	s.overhear, config.SingleVoter = waits, true
	config.FS = errorfs.Wrap(p.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "/node/formats.new" && !roomy.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	p = s.start(config)
	s.await("the node waits for room", waits.heard.Load)
	if !maps.EqualFunc(before, fuzztest.TakeImage(t, p.FS, p.Dir), bytes.Equal) {
		t.Error("the directory has changed")
	}

	roomy.Store(true)
	s.awaitSettled([]*process{p})
	must(t, s.change(s.client(p), client.Delete("kept")))
	found := &fleetpb.Formats{}
	if must(t, membership.LoadRecord(p.FS, p.Dir, "formats", found)); found.Data <= former.Data {
		t.Errorf("the former build would open a directory of %v", found)
	}
}

// A directory that is carried over is a member's already, so no join keeps the two builds apart.
func TestAMemberOfTheFormerFormatGetsNoLink(t *testing.T) {
	s := newSite(t)
	p := s.foundAlone()[0]
	for _, wire := range []string{"1", "2", "3"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+p.Advertise+"/peer/link", nil)
		must(t, err)
		request.Header = http.Header{
			"Varve-Wire": {wire}, "Varve-Cluster": {s.id}, "Varve-From": {"2.1"}, "Varve-To": {"1.1"}, "Connection": {"Upgrade"}, "Upgrade": {"varve-link"},
		}
		response, err := s.transport().RoundTrip(request)
		must(t, err)
		must(t, response.Body.Close())
		if why := response.Header.Get("Varve-Refused"); !strings.Contains(why, "wire format") {
			t.Errorf("wire version %s was answered with %s, %q", wire, response.Status, why)
		}
	}
}
