package harness

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// As much of a link's format as a tap must know. internal/base/transport/frame.go has the rest.
const (
	linkRequest      = "GET /peer/link "
	frameHeaderBytes = 22
	frameSend        = 1
	frameCall        = 2
	frameResponse    = 5
	framePong        = 9
	tapBufferBytes   = 64 << 10
)

// Tap restarts every node behind a proxy, so that traps can see and delay what nodes say to each other. The nodes keep
// their addresses in the map; their endpoints change, and lead past the proxies. So call it before making clients, and
// use ConfigFor in place of ConfigFile. What a node says to itself, and shards that travel as streams, are not seen.
func (c *Cluster) Tap() {
	c.t.Helper()
	nodes, names := c.Nodes(), map[string]string{}
	c.Stop(c.Names()...)
	port := Ports(c.t, len(nodes))
	for _, node := range nodes {
		names[node.Address()] = node.Name
	}
	for i, node := range nodes {
		listener, err := net.Listen("tcp", node.Address())
		c.must(err)
		c.t.Cleanup(func() { _ = listener.Close() })
		hidden := loopback(port + i)
		go (&tap{traps: &c.traps, names: names, node: node.Name, address: hidden}).serve(AsNode().Port(nil).Listener(listener))
		nodes[i].Command = append(slices.Clone(node.Command), "--listen", hidden, "--advertise", node.Address())
		nodes[i].Endpoint, nodes[i].Metrics = "https://"+hidden, "http://"+hidden+"/metrics"
	}
	c.mu.Lock()
	c.nodes = nodes
	c.mu.Unlock()
	c.Restart(c.Names()...)
	c.AwaitRecovery()
}

// tap stands before one node, and holds the token, so it reads through TLS. Its connections end when the processes at their ends do.
type tap struct {
	traps *traps
	// names has the nodes' names by their addresses in the map.
	names         map[string]string
	node, address string
}

func (t *tap) serve(listener net.Listener) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go t.relay(caller)
	}
}

func (t *tap) relay(caller net.Conn) {
	defer caller.Close()
	node, err := AsNode().Dial(nil)(context.Background(), t.address)
	if err != nil {
		return
	}
	defer node.Close()
	l := &link{tap: t, awaited: map[uint64]awaited{}}
	head := bufio.NewReader(caller)
	name := t.callerOf(head)
	up, down := newFlow(severable{head, t.traps, name, t.node}, node), newFlow(severable{node, t.traps, name, t.node}, caller)
	ended := make(chan struct{}, 2)
	start, _ := up.from.Peek(len(linkRequest))
	if string(start) != linkRequest {
		go func() { _, _ = io.Copy(node, up.from); ended <- struct{}{} }()
		go func() { _, _ = io.Copy(caller, down.from); ended <- struct{}{} }()
		<-ended
		return
	}
	greeting, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(up.copyGreeting())))
	if err != nil || !bytes.HasPrefix(down.copyGreeting(), []byte("HTTP/1.1 101")) {
		return
	}
	l.caller = t.names[transport.CallerAddress(greeting)]
	go func() { up.copyFrames(l.request); ended <- struct{}{} }()
	go func() { down.copyFrames(l.answer); ended <- struct{}{} }()
	<-ended
}

// flow is one direction of a link.
type flow struct {
	from *bufio.Reader
	// held counts the frames that traps have taken out, and not yet let go.
	held sync.WaitGroup

	mu sync.Mutex
	to *bufio.Writer
}

func newFlow(from io.Reader, to io.Writer) *flow {
	return &flow{from: bufio.NewReaderSize(from, tapBufferBytes), to: bufio.NewWriterSize(to, tapBufferBytes)}
}

// write leaves a failure for the opposite flow to find, which reads the same connection.
func (f *flow) write(data []byte, flush bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, _ = f.to.Write(data); flush {
		_ = f.to.Flush()
	}
}

func (f *flow) copyGreeting() (greeting []byte) {
	for !bytes.HasSuffix(greeting, []byte("\r\n\r\n")) {
		line, err := f.from.ReadBytes('\n')
		if err != nil {
			return nil
		}
		greeting = append(greeting, line...)
	}
	f.write(greeting, true)
	return greeting
}

// copyFrames returns once the sender has gone and no frame is held: what a node said before it died may still arrive.
func (f *flow) copyFrames(taken func(f *flow, frame []byte) bool) {
	defer f.held.Wait()
	defer f.write(nil, true)
	for {
		header, err := f.from.Peek(frameHeaderBytes)
		if err != nil {
			return
		}
		frame := make([]byte, frameHeaderBytes+binary.LittleEndian.Uint32(header))
		if _, err := io.ReadFull(f.from, frame); err != nil {
			return
		}
		if taken(f, frame) {
			frame = nil
		}
		f.write(frame, f.from.Buffered() == 0)
	}
}

// link shows the frames between a caller and the tapped node to the traps.
type link struct {
	*tap
	caller string

	mu sync.Mutex
	// awaited has the calls whose answers some trap wants, by their IDs.
	awaited map[uint64]awaited
}

type awaited struct {
	message Message
	traps   []*Trap
}

func callID(frame []byte) uint64 { return binary.LittleEndian.Uint64(frame[6:]) }

func (l *link) request(f *flow, frame []byte) bool {
	// A Peer is no node, and passes every trap.
	if l.caller == "" || frame[4] != frameSend && frame[4] != frameCall {
		return false
	}
	message := Message{From: l.caller, To: l.node, Kind: transport.Kind(frame[5]), Request: frame[frameHeaderBytes:]}
	// A trap for the answer counts if it is set by the time that the request is delivered.
	delivering := func() {
		if traps := l.traps.matching(Answers, message); len(traps) > 0 && frame[4] == frameCall {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.awaited[callID(frame)] = awaited{message, traps}
		}
	}
	if spring(l.traps.matching(Requests, message), message, heldFrame{f, frame, delivering}) {
		return true
	}
	delivering()
	return false
}

func (l *link) answer(f *flow, frame []byte) bool {
	if frame[4] == framePong {
		return false
	}
	l.mu.Lock()
	call := l.awaited[callID(frame)]
	delete(l.awaited, callID(frame))
	l.mu.Unlock()
	call.message.Answer, call.message.Failed = frame[frameHeaderBytes:], frame[4] != frameResponse
	return spring(call.traps, call.message, heldFrame{f, frame, func() {}})
}
