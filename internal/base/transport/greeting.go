package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Every link and stream starts with an HTTP request and a response. Each says in its headers who sent
// it and who it is for, and each side checks the other's.
const (
	// wireVersion keeps apart the members of one cluster whose builds would apply one log differently.
	wireVersion = "4"

	wireHeader    = "Varve-Wire"
	clusterHeader = "Varve-Cluster"
	addressHeader = "Varve-Address"
	fromHeader    = "Varve-From"
	toHeader      = "Varve-To"
	laneHeader    = "Varve-Lane"
	// refusedHeader gives the reason why a request was turned away before any handler saw it.
	refusedHeader = "Varve-Refused"

	linkPath     = "/peer/link"
	streamPath   = "/peer/stream"
	linkProtocol = "varve-link"

	maxGreetingBytes = 8 << 10
	// connectTimeout is short because TCP's own retries slow down, and a fresh dial's do not.
	connectTimeout  = 2 * time.Second
	greetingTimeout = 3 * time.Second
)

// errOtherIncarnation means that the node is alive, but is not the one that the message was for.
var errOtherIncarnation = errors.New("the node has another incarnation")

// Greeting returns the cluster that a request to /peer/ comes from. It is for a node that is in no
// cluster yet, and so has no Net, to see who calls.
func Greeting(r *http.Request) (clusterID string, ok bool) {
	clusterID = r.Header.Get(clusterHeader)
	if clusterID == "" || r.Header.Get(wireHeader) != wireVersion {
		return "", false
	}
	return clusterID, true
}

// CallerAddress returns where the sender of a greeting says that it listens, or "".
func CallerAddress(r *http.Request) string { return r.Header.Get(addressHeader) }

func (n *Net) greet(h http.Header, to Peer) {
	if n.config.Address != nil {
		address, _ := n.config.Address(n.config.Self.Node)
		h.Set(addressHeader, address)
	}
	h.Set(wireHeader, wireVersion)
	h.Set(clusterHeader, n.config.ClusterID)
	h.Set(fromHeader, n.config.Self.String())
	h.Set(toHeader, to.String())
}

// readGreeting returns who sent a greeting and who it is for, if it is of this format and cluster.
func (n *Net) readGreeting(h http.Header) (from, to Peer, err error) {
	if version := h.Get(wireHeader); version != wireVersion {
		return from, to, fmt.Errorf("wire format %.20q is not %q", version, wireVersion)
	}
	if cluster := h.Get(clusterHeader); cluster != n.config.ClusterID {
		return from, to, fmt.Errorf("cluster %.80q is not %q", cluster, n.config.ClusterID)
	}
	if from, err = parsePeer(h.Get(fromHeader)); err != nil {
		return from, to, err
	}
	to, err = parsePeer(h.Get(toHeader))
	return from, to, err
}

func parsePeer(s string) (Peer, error) {
	before, after, _ := strings.Cut(s, ".")
	node, nodeErr := strconv.ParseUint(before, 10, 32)
	incarnation, incarnationErr := strconv.ParseUint(after, 10, 32)
	if nodeErr != nil || incarnationErr != nil {
		return Peer{}, fmt.Errorf("%.30q names no peer", s)
	}
	return Peer{uint32(node), uint32(incarnation)}, nil
}

// checkCaller returns who sent a request, if it was meant for this very peer.
func (n *Net) checkCaller(r *http.Request) (Peer, error) {
	from, to, err := n.readGreeting(r.Header)
	if err == nil && !to.admits(n.config.Self) {
		err = fmt.Errorf("this is node %v, not %v", n.config.Self, to)
	}
	return from, err
}

// checkAnswerer returns who sent a response, if it is the peer that was asked and it did not refuse.
func (n *Net) checkAnswerer(response *http.Response, asked Peer) (Peer, error) {
	from, _, err := n.readGreeting(response.Header)
	switch {
	case response.Header.Get(wireHeader) == "":
		return from, fmt.Errorf("what listens there is no member of a cluster (HTTP %d)", response.StatusCode)
	case err != nil:
		return from, err
	case from.Node != asked.Node:
		return from, fmt.Errorf("node %v has that address", from)
	case !asked.admits(from):
		return from, fmt.Errorf("%w, %d", errOtherIncarnation, from.Incarnation)
	case response.Header.Get(refusedHeader) != "":
		return from, errors.New(response.Header.Get(refusedHeader))
	}
	return from, nil
}

// upgrade turns a fresh connection into a link, and returns who accepted it. No frame is written
// before it has succeeded.
func (n *Net) upgrade(ctx context.Context, conn net.Conn, r route) (Peer, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	from, err := n.exchangeGreetings(ctx, conn, r)
	if !keep() {
		return from, fmt.Errorf("waiting for its greeting: %w", ctx.Err())
	}
	return from, err
}

func (n *Net) exchangeGreetings(ctx context.Context, conn net.Conn, r route) (Peer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://peer"+linkPath, nil)
	if err != nil {
		return Peer{}, err
	}
	n.greet(request.Header, r.to)
	request.Header.Set(laneHeader, strconv.Itoa(int(r.lane)))
	askUpgrade(request.Header)
	if err := request.Write(conn); err != nil {
		return Peer{}, err
	}
	// The other side writes no frame before it has read one, so this buffer can swallow none.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxGreetingBytes)), request)
	if err != nil {
		return Peer{}, err
	}
	defer response.Body.Close()
	from, err := n.checkAnswerer(response, r.to)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("it answered HTTP %d", response.StatusCode)
	}
	return from, err
}

func laneOf(r *http.Request) Lane {
	if r.Header.Get(laneHeader) == strconv.Itoa(int(Calls)) {
		return Calls
	}
	return Control
}

func askUpgrade(h http.Header) {
	h.Set("Connection", "Upgrade")
	h.Set("Upgrade", linkProtocol)
}
