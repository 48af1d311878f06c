package membership

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const testDownAfter = 10 * time.Second

// withPair runs a test on two members that have long watched each other, for several gaps between their rounds.
func withPair(t *testing.T, test func(t *testing.T, mesh *transporttest.Mesh, a, b *Member)) {
	for _, gap := range []time.Duration{time.Millisecond, 400 * time.Millisecond, 999 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			mesh := transporttest.InMemory(t, 2)
			start := func(id uint32) *Member {
				maps := cluster.NewCache()
				maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Nodes: []*clusterpb.Node{{Id: 1, Incarnation: 1, Epoch: 1}, {Id: 2, Incarnation: 1, Epoch: 1}}})
				m := NewMember(Config{DownAfter: testDownAfter, Log: slog.New(slog.DiscardHandler)}, Parts{Net: mesh.Net(id), Maps: maps})
				go m.watch(t.Context())
				return m
			}
			a := start(1)
			time.Sleep(gap)
			b := start(2)
			time.Sleep(time.Minute + 100*time.Millisecond)
			test(t, mesh, a, b)
		})
	}
}

func TestPeersThatHearEachOtherSendOneMessageEachInARound(t *testing.T) {
	withPair(t, func(t *testing.T, _ *transporttest.Mesh, a, b *Member) {
		before := a.Net.Messages() + b.Net.Messages()
		for range 300 {
			time.Sleep(a.round)
			if synctest.Wait(); a.silenceOf(b) > 1 || b.silenceOf(a) > 1 {
				t.Fatal("one has missed the other")
			}
		}
		if sent := a.Net.Messages() + b.Net.Messages() - before; sent != 600 {
			t.Errorf("they have sent %d in 300 rounds", sent)
		}
	})
}

func TestAPeerThatIsCutOffOrOnlyDeafIsSilentAfterDownAfter(t *testing.T) {
	for _, fault := range []func(*transporttest.Mesh){
		func(mesh *transporttest.Mesh) { mesh.Cut(2) },
		func(mesh *transporttest.Mesh) {
			mesh.Net(2).Handle(kindPing, func(transport.Peer, []byte, transport.Reply) {})
		},
	} {
		withPair(t, func(t *testing.T, mesh *transporttest.Mesh, a, b *Member) {
			fault(mesh)
			if time.Sleep(testDownAfter - a.round); a.hearing(b.self, false) != membershippb.Hearing_HEARING_LATELY {
				t.Error("it is silent too soon")
			}
			if time.Sleep(2 * a.round); a.hearing(b.self, false) != membershippb.Hearing_HEARING_SILENT {
				t.Error("it is not silent yet")
			}
		})
	}
}

func TestAPeerWhoseOwnPingsAreLostIsHeardByItsAnswers(t *testing.T) {
	withPair(t, func(t *testing.T, _ *transporttest.Mesh, a, b *Member) {
		var lost atomic.Int32
		a.Net.Handle(kindPing, func(transport.Peer, []byte, transport.Reply) { lost.Add(1) })
		for lost.Load() < 30 {
			time.Sleep(a.round / 4)
			if synctest.Wait(); a.silenceOf(b) >= suspectRounds {
				t.Fatal("it is a suspect")
			}
		}
	})
}

func (m *Member) silenceOf(peer *Member) (rounds int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.watched[peer.self].silentRounds
}
