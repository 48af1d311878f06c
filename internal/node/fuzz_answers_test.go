package node_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

// What a tap needs to know of the transport's frames.
const (
	frameHeaderBytes         = 22
	frameCall, frameResponse = 2, 5
)

// liar edits the answers that come back on links, and gives them good checksums.
type liar struct {
	// users has a bit for each user of the transport, by its kinds' sixteen, whose answers are edited.
	users  atomic.Uint32
	mu     sync.Mutex
	random *rand.Rand
}

type tappedCall struct {
	kind transport.Kind
	root bool
	// bare is set for a Get whose answer is only bytes.
	bare bool
}

// answerTo returns the message that answers a call. For the meta role that is the one within a Reply.
func answerTo(c tappedCall) fuzztest.Message {
	switch {
	case c.root && c.kind == transport.KindMeta:
		return &clusterpb.Result{}
	case c.root && c.kind == transport.KindMeta+1:
		return &clusterpb.Delta{}
	}
	return map[transport.Kind]fuzztest.Message{
		transport.KindConsensus + 8: &consensuspb.Digest{},
		transport.KindStore:         &storepb.Receipt{}, transport.KindStore + 1: &storepb.Pieces{}, transport.KindStore + 4: &storepb.Listing{},
		transport.KindStore + 5: &storepb.ManyPieces{}, transport.KindStore + 8: &storepb.Lacking{},
		transport.KindMeta: &pb.Result{}, transport.KindMeta + 1: &pb.Answer{}, transport.KindFleet + 1: &fleetpb.Report{},
		transport.KindMembership: &membershippb.Ping{}, transport.KindMembership + 1: &clusterpb.Delta{},
		transport.KindMembership + 3: &membershippb.Testimony{}, transport.KindUpkeep + 1: &upkeeppb.Moved{},
		transport.KindWitness: &witnesspb.Memory{}, transport.KindWitness + 2: &witnesspb.Waits{},
		transport.KindRepair: &repairpb.Outcomes{}, transport.KindFleet: &fleetpb.Replicas{}, transport.KindLimp: &fleetpb.Pace{},
	}[c.kind]
}

// edit leaves half of all answers alone, so that work gets far enough to ask the later questions.
func (l *liar) edit(c tappedCall, payload []byte) []byte {
	l.mu.Lock()
	choices := binary.LittleEndian.AppendUint64(nil, l.random.Uint64())
	l.mu.Unlock()
	answer, reply, s := answerTo(c), &metapb.Reply{}, fuzztest.NewScript(choices, 1+fuzztest.EditBytes)
	if answer == nil || l.users.Load()&(1<<(c.kind/16)) == 0 || s.Byte()%2 == 0 {
		return payload
	}
	if c.bare {
		// They are cut short, or go on with other bytes to the same length or beyond.
		cut := len(payload) * int(s.Byte()) / 256
		return append(payload[:cut], make([]byte, int(s.Byte()%3)*(len(payload)-cut))...)
	}
	if c.kind == transport.KindStore+1 {
		// Pieces lies between its length and its bytes.
		end := 4 + binary.LittleEndian.Uint32(payload)
		_ = answer.UnmarshalVT(payload[4:end])
		edited := fuzztest.Encode(fuzztest.Edited(s, answer))
		return append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(edited))), edited...), payload[end:]...)
	}
	if c.kind != transport.KindMeta && c.kind != transport.KindMeta+1 {
		_ = answer.UnmarshalVT(payload) // A node wrote it.
		return fuzztest.Encode(fuzztest.Edited(s, answer))
	}
	_ = reply.UnmarshalVT(payload)
	_ = answer.UnmarshalVT(reply.Body)
	reply.Body = fuzztest.Encode(fuzztest.Edited(s, answer))
	return fuzztest.Encode(reply)
}

func (l *liar) tap(conn net.Conn) net.Conn {
	near, far := net.Pipe()
	var calls sync.Map
	go relay(conn, far, "GET /peer/link", func(header, payload []byte) []byte {
		if request := new(metapb.Request); header[4] == frameCall {
			_ = request.UnmarshalVT(payload) // It is looked at only for the kinds that it is.
			kind, get := transport.Kind(header[5]), new(storepb.Get)
			bare := kind == transport.KindStore+1 && get.UnmarshalVT(payload) == nil && get.Bare
			calls.Store(string(header[6:14]), tappedCall{kind, request.Group == cluster.RootGroup, bare})
		}
		return payload
	})
	go relay(far, conn, "HTTP/1.1 101", func(header, payload []byte) []byte {
		if c, ok := calls.LoadAndDelete(string(header[6:14])); ok && header[4] == frameResponse {
			return l.edit(c.(tappedCall), payload)
		}
		return payload
	})
	return near
}

// relay passes one direction of a connection on. If its greeting begins as a link's does, each frame goes through change.
func relay(to, from net.Conn, opening string, change func(header, payload []byte) []byte) {
	defer to.Close()
	r := bufio.NewReader(from)
	if first, _ := r.Peek(len(opening)); string(first) != opening {
		_, _ = io.Copy(to, r)
		return
	}
	var greeting string
	for !strings.HasSuffix(greeting, "\r\n\r\n") {
		line, err := r.ReadString('\n')
		if greeting += line; err != nil {
			return
		}
	}
	for _, err := io.WriteString(to, greeting); err == nil; {
		header := make([]byte, frameHeaderBytes)
		if _, err = io.ReadFull(r, header); err != nil {
			return
		}
		payload := make([]byte, binary.LittleEndian.Uint32(header))
		if _, err = io.ReadFull(r, payload); err == nil {
			payload = change(header, payload)
			binary.LittleEndian.PutUint32(header, uint32(len(payload)))
			binary.LittleEndian.PutUint32(header[14:], uint32(xxh3.Hash(payload)))
			binary.LittleEndian.PutUint32(header[18:], uint32(xxh3.Hash(header[:18])))
			_, err = to.Write(append(header, payload...))
		}
	}
}

// chores are what clients do while peers lie. Their outcomes may be anything.
func chores(ctx context.Context, c *client.Client) []func(round int) {
	file := client.Address{Namespace: "tiles", Path: "a"}
	change := func(round int) []client.Change {
		return []client.Change{client.Put("new", client.Bytes(yardFile()[round%999:]))}
	}
	return []func(int){
		func(round int) {
			_, _ = c.Publish(ctx, "tiles", change(round), client.PublishOptions{SkipKnown: round%2 == 0})
		},
		func(round int) {
			if transaction, err := c.Begin(ctx, "tiles", client.BeginOptions{}); err == nil {
				_, _ = transaction.Publish(ctx, change(round), client.PublishOptions{})
				_, _ = transaction.Renew(ctx)
				_, _ = transaction.Commit(ctx, client.PublishOptions{})
			}
		},
		func(int) { _, _, _ = c.Read(ctx, file, client.ReadOptions{Offset: 7}); _, _ = c.Stat(ctx, file) },
		func(int) { _, _ = c.List(ctx, file, client.ListOptions{}); _, _ = c.GetNamespace(ctx, "tiles") },
		func(int) { _, _ = c.ListSnapshots(ctx, "tiles"); _, _ = c.ListTransactions(ctx, "tiles") },
		func(int) { _, _ = c.Status(ctx); _, _ = c.OkToStop(ctx, "n2"); _, _ = c.GetDrain(ctx, "n4") },
		func(int) { _, _ = c.Audit(ctx, "tiles"); _, _ = c.UpdateNamespace(ctx, "tiles", client.Settings{}) },
	}
}

// FuzzPeerAnswers edits, under good checksums, the answers that four nodes give each other while they serve clients,
// re-code, compare digests and drain one of them. Nothing may panic, and every node must stop when it is asked to. If
// only the stores lie, no read may give a wrong byte. Timing decides which answer meets which edit, so a failure may not
// come back with its input: go by its stack.
func FuzzPeerAnswers(f *testing.F) {
	const stores = 1 << (transport.KindStore / 16)
	// The engine throws away what its worker prints as it dies, so scripts/fuzz.sh names a file for that.
	if file, err := os.OpenFile(os.Getenv("VARVE_FUZZ_CRASHES"), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		check(f, errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close()))
	}
	f.Add(uint64(1), uint16(stores))
	closeSoon := yardCloser(f)
	f.Fuzz(func(t *testing.T, seed uint64, users uint16) {
		l := &liar{random: rand.New(rand.NewPCG(seed, uint64(users)))}
		y := &yard{wrap: l.tap, busy: true}
		defer closeSoon(y)
		y.build(t, client.Stripe{Data: 2, Parity: 1}, "n1", "n2", "n3", "n4")
		check(t, y.client.DrainNode(t.Context(), "n4"))
		doubter := y.stranger(t)
		if users != stores {
			users = uint16(l.random.Uint32()) // Few inputs fit in a run, so each must count.
		}
		l.users.Store(uint32(users))
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		var clients sync.WaitGroup
		defer clients.Wait()
		for _, gateway := range []string{"n1:1", "n4:1"} {
			for _, chore := range chores(ctx, y.clientOf(t, gateway)) {
				clients.Go(func() {
					for round := 0; ctx.Err() == nil; round++ {
						chore(round)
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
		}
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if users == stores {
				_ = y.read(ctx, t, "")
			}
			// A doubt has the root's leader ask for testimony.
			doubter.net.Send(transport.Peer{Node: 1}, transport.Control, transport.KindMembership+2, &membershippb.Doubt{Node: 3, Incarnation: 1})
		}
		clients.Wait()
		l.users.Store(0)
		y.checkCalm(t)
	})
}
