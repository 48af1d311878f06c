package processes

import (
	"context"
	"encoding/json"
	"net"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/lab/rig"
)

// EndedWith begins the line on which a rigged node gives the error that ended it.
const EndedWith = "ended with: "

// A rigged node reads orders from one descriptor, and writes a byte to the other for each that is in force.
const ordersDescriptor, receiptsDescriptor = 3, 4

// order is all that is wrong with a node. Nodes are known by their number, from 0.
type order struct {
	Self, FirstPort int
	Seed            uint64
	Disk            rig.Disk
	// Links lead away from the node. Those that are sound are left out.
	Links map[int]rig.Link
}

// Seams are a rigged node's disk, listener and dialler.
type Seams struct {
	net.Listener
	FS *rig.FS

	self, firstPort int
	wires           [maxNodes]*rig.Wire
}

// A node dials from an address of its own, 127.0.1.N, which tells the other end whose wire its replies take.
// Clients come from 127.0.0.1, and meet no fault.
func source(number int) net.IP { return net.IPv4(127, 0, 1, byte(number+1)) }

// Obey is the rigged node's side. Its first order is in force before it opens anything.
func Obey(listen string) (*Seams, error) {
	orders, receipts := json.NewDecoder(os.NewFile(ordersDescriptor, "orders")), os.NewFile(receiptsDescriptor, "receipts")
	var first order
	if err := orders.Decode(&first); err != nil {
		return nil, err
	}
	s := &Seams{FS: rig.NewFS(vfs.Default, first.Seed), self: first.Self, firstPort: first.FirstPort}
	for i := range s.wires {
		s.wires[i] = rig.NewWire(first.Seed + uint64(i))
	}
	s.apply(order{}, first)
	go func() {
		for last := first; ; {
			var next order
			if _, err := receipts.Write([]byte{0}); err != nil || orders.Decode(&next) != nil {
				return
			}
			s.apply(last, next)
			last = next
		}
	}()
	var err error
	s.Listener, err = new(net.ListenConfig).Listen(context.Background(), "tcp", listen)
	return s, err
}

func (s *Seams) apply(last, next order) {
	if next.Disk != last.Disk {
		s.FS.Set(next.Disk)
	}
	for i, wire := range s.wires {
		if next.Links[i] != last.Links[i] {
			wire.Set(next.Links[i])
		}
	}
}

// Accept puts the replies to another node on the wire to it.
func (s *Seams) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for i, wire := range s.wires {
		if from, ok := conn.RemoteAddr().(*net.TCPAddr); ok && from.IP.Equal(source(i)) {
			return wire.Wrap(conn), nil
		}
	}
	return conn, nil
}

// Dial reaches only the site's own nodes.
func (s *Seams) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	number := to.Port - s.firstPort
	if number < 0 || number >= maxNodes {
		return nil, &net.AddrError{Err: "not a node of this site", Addr: address}
	}
	if err := s.wires[number].Pass(ctx); err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source(s.self)}}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return s.wires[number].Wrap(conn), nil
}
