package node_test

import (
	"bytes"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// firstFormat is that of every record of the builds which wrote no `formats`, and the only one that they read.
const firstFormat = 1

func TestADirectoryFromBeforeFormatsWereRecordedIsRefusedAndLeftAsItIs(t *testing.T) {
	s := newSite(t)
	p := s.foundAlone()[0]
	must(t, p.stop())
	old := fuzztest.TakeImage(t, p.FS, p.Dir)
	delete(old, "/node/formats")
	for _, file := range old.Files() {
		if data := old[file]; recordIn(file) != nil {
			if data[0] == firstFormat {
				t.Errorf("an older build would take %s for its own", file)
			}
			old[file] = record(firstFormat, data[1:len(data)-4])
		}
	}
	for _, rotten := range [][]string{nil, {"/node/identity"}, {"/node/identity", "/node/identity.spare"}} {
		before, config := maps.Clone(old), p.Config
		for _, file := range rotten {
			before[file] = []byte("rot")
		}
		config.FS = before.Restore(t)
		s.expectEnd(s.start(config), "holds data of an older format")
		if !maps.EqualFunc(before, fuzztest.TakeImage(t, config.FS, p.Dir), bytes.Equal) {
			t.Errorf("with %q damaged, the refusal changed the directory", rotten)
		}
	}

	t.Log("A directory of this build's may lose the record.")
	must(t, p.FS.Remove("/node/formats"))
	s.awaitSettled([]*process{s.start(p.Config)})
}

func TestANodeJoinsNoClusterOfAnotherFormat(t *testing.T) {
	s := newSite(t)
	for _, formats := range []string{"", node.Formats() + "0"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		member := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != membership.GreetPath {
				t.Errorf("the node asked for %s", r.URL.Path)
			}
			_, _ = w.Write(record(firstFormat, fuzztest.Encode(&membershippb.Standing{ClusterId: "other", Epoch: 9, Formats: formats})))
		})}
		go func() { _ = member.Serve(listener) }()
		t.Cleanup(func() { _ = member.Close() })
		s.mu.Lock()
		s.ports["member:1"] = listener.Addr().String()
		s.mu.Unlock()
		s.expectEnd(s.start(blank("n2", "b", "member:1")), "another data format")
	}
}

func TestAClusterAdmitsNoNodeOfAnotherFormat(t *testing.T) {
	s := newSite(t)
	p := s.found("a")[0]
	for _, formats := range []string{"", node.Formats() + "0"} {
		join := &clusterpb.Join{NewestLevel: level.Newest, Node: &clusterpb.Node{Name: "n2", Address: "n2:1", Zone: "b", DiskId: "disk", Store: true}}
		body := record(firstFormat, fuzztest.Encode(&membershippb.Application{ClusterId: s.id, Join: join, Formats: formats}))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+p.Advertise+membership.JoinPath, bytes.NewReader(body))
		must(t, err)
		response, err := s.transport().RoundTrip(request)
		must(t, err)
		answer, err := io.ReadAll(response.Body)
		must(t, err)
		must(t, response.Body.Close())
		// Only this code stops an older build from asking again.
		refusal := &errs.Error{}
		if refusal.UnmarshalVT(answer[1:len(answer)-4]) != nil || refusal.Code != errs.Invalid || !strings.Contains(refusal.Message, "another data format") {
			t.Errorf("a node of format %q was answered with %s", formats, response.Status)
		}
	}
	if nodes := s.mapAt(p).Nodes(); len(nodes) != 1 {
		t.Errorf("the nodes are %v", nodes)
	}
}
