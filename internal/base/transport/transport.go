// Package transport owns the links between nodes. It carries one-way messages and calls in batches
// over a connection for each lane, and bulk bytes as streams over connections of their own.
//
// It promises that:
//   - a message reaches a handler at most once, and only on the incarnation of the node of the
//     cluster that it names;
//   - a call ends exactly once, and with ErrNotSent only if no handler has seen it or ever will;
//   - sending never blocks, and every queue is bounded in bytes;
//   - a peer that goes silent is noticed within seconds, and dialled again when it is next needed;
//   - no open link is silent for long, and one that is neither used nor wanted is closed.
//
// Messages on one link arrive in order. When a link is replaced, the last messages of the old one may
// be lost, or be overtaken by those of the new.
package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
)

// Peer names one incarnation of a node. As a destination, incarnation 0 means whichever answers.
type Peer struct{ Node, Incarnation uint32 }

// String returns the peer as it is written in greetings and errors: "7.2" is node 7's second incarnation.
func (p Peer) String() string { return fmt.Sprintf("%d.%d", p.Node, p.Incarnation) }

// admits reports whether a message addressed to p may be given to actual.
func (p Peer) admits(actual Peer) bool {
	return p.Node == actual.Node && (p.Incarnation == 0 || p.Incarnation == actual.Incarnation)
}

// Lane chooses a connection, so that one sort of traffic never queues behind another.
type Lane uint8

const (
	Control Lane = iota // Raft and watching
	Calls               // small shards, proposals and queries, which on a busy node wait for its beat
)

// Kind names a handler.
type Kind uint8

// Each user of the transport has sixteen kinds, starting at its constant.
const (
	KindConsensus  Kind = 16
	KindStore      Kind = 32
	KindMeta       Kind = 48
	KindMembership Kind = 64
	KindUpkeep     Kind = 80
	KindAudit      Kind = 96
	KindWitness    Kind = 112
	KindReplicas   Kind = 128
	KindRepair     Kind = 144
	KindFleet      Kind = 160
	KindLimp       Kind = 176
	KindBackup     Kind = 224
	KindSalvage    Kind = 240
)

// Message is what vtprotobuf generates. A nil Message is an empty one.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Raw is a Message that is already bytes.
type Raw []byte

// SizeVT returns the number of bytes.
func (r Raw) SizeVT() int { return len(r) }

// MarshalToSizedBufferVT copies the bytes to the end of buffer.
func (r Raw) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(r):], r), nil
}

// MaxMessageBytes bounds a request, a response and a stream's header. The largest map must fit. One of level 2 fits the
// 20 MiB of the release before.
const MaxMessageBytes = 21 << 20

// ErrNotSent is within the error of a call or stream that no handler has seen or ever will. An
// *errs.Error is the handler's own answer. Any other error leaves the outcome in doubt.
var ErrNotSent = errors.New("not sent")

var errClosed = errors.New("the transport is closed")

// notSent and inDoubt keep only the words of their cause, so that nothing within it can pass for a
// handler's answer.
func notSent(to Peer, cause any) error { return fmt.Errorf("%w to node %v: %v", ErrNotSent, to, cause) }
func inDoubt(to Peer, cause any) error { return fmt.Errorf("no answer from node %v: %v", to, cause) }

// Reply answers a call. err crosses the wire as an *errs.Error, with the code unavailable if it has none.
type Reply func(response Message, err error)

type handler = func(from Peer, request []byte, reply Reply)

// Config says who a Net is and how it reaches the others.
type Config struct {
	ClusterID string
	Self      Peer
	// Screen, if set, may refuse a peer's link or stream. It is told where the peer says that it listens, and must not block.
	Screen func(peer Peer, address string) error
	// Address is asked at each dial.
	Address func(node uint32) (address string, ok bool)
	// Dial opens a connection, and gives up when ctx ends. Nil means TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Broken, if set, hears that a link to a node broke or that a dial failed. It must not block.
	Broken func(node uint32)
	// Silent, if set, hears that a call has timed out with nothing heard from the node. It must not block either.
	Silent func(node uint32)
	// Strain, if set, is asked a few times a second what Net.Strain is to say.
	Strain func() float64
	Log    *slog.Logger
}

// Net is one node's end of all its links and streams. It is safe for concurrent use.
type Net struct {
	config         Config
	handlers       [256]atomic.Pointer[handler]
	streamHandlers [256]atomic.Pointer[streamHandler]
	beat           beat
	local          *pipeServer
	ctx            context.Context // ends at Close
	stop           context.CancelFunc
	running        sync.WaitGroup // added to only under mu, before ctx ends
	serving        atomic.Int64   // links and streams that others have opened
	rewarm         atomic.Bool    // the wanted links have changed

	mu       sync.RWMutex
	wanted   []Path
	remotes  map[uint32]*remote
	links    map[route]*link
	accepted map[*acceptedLink]struct{}
}

// New returns a Net that has dialled nobody yet. Mount it at /peer/ to let others reach it.
func New(config Config) *Net {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	n := &Net{
		config:   config,
		remotes:  map[uint32]*remote{},
		links:    map[route]*link{},
		accepted: map[*acceptedLink]struct{}{},
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.local = servePipes(n)
	n.running.Go(n.sweepUntilClosed)
	return n
}

// Self returns the peer that this Net speaks as.
func (n *Net) Self() Peer { return n.config.Self }

// Close ends every call, link and stream, and waits for the handlers that are running. So it must not
// be called from a handler or a callback.
func (n *Net) Close() {
	n.mu.Lock()
	n.stop()
	n.mu.Unlock()
	n.running.Wait()
	n.local.shutDown()
	for _, r := range n.allRemotes() {
		r.pool.CloseIdleConnections()
	}
}

// Handle sets the handler for a kind. It runs on the link's reading goroutine, in order, must not
// block, and owns request, which it may recycle, as a caller may its response. reply is nil for a Send; otherwise
// it must be called exactly once, from any goroutine. Until a kind has a handler, calls of that kind fail with ErrNotSent.
func (n *Net) Handle(kind Kind, h func(from Peer, request []byte, reply Reply)) {
	n.handlers[kind].Store(&h)
}

// dial connects to a node, within connectTimeout.
func (n *Net) dial(ctx context.Context, node uint32) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if node == n.config.Self.Node {
		return n.local.dial(ctx)
	}
	address, ok := n.config.Address(node)
	if !ok {
		return nil, errors.New("its address is not known")
	}
	return n.config.Dial(ctx, address)
}
