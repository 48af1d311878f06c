// Package faults owns what is done to a cluster while lab/check watches it: the catalogue of faults, the schedule that
// a seed draws from it, and the operator's few duties.
//
// It promises that between two healings no more is lost than the protection covers, so that any loss is Varve's;
// that it helps the cluster only in the waits that docs/architecture.md names; and that a run fails if a node
// panics, ends unasked or never heals. It opens no socket or file of its own, and waits only on channels and
// timers, so that it runs unchanged in the simulation.
package faults

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// Site is a place where a cluster runs: real processes, or the simulation. It is handed over with its cluster founded
// and every node a member. Nodes are known by name. Methods may be called at once for different nodes.
// An error means that the site itself has failed, or that a node did not do what it was asked.
type Site interface {
	// Traits does not change.
	Traits() Traits
	// Nodes lists every node that there has been, in the order in which they were added.
	Nodes() []Node
	// Transport is the clients' way to the nodes' URLs, which no Link affects. Nil means TCP.
	Transport() http.RoundTripper
	// Credentials have the key that S3 requests are signed with. They are empty where the nodes ask for none.
	Credentials() client.Config

	// Add makes a blank node that is told of the others, and does not start it. It may fail with ErrNoRoom.
	Add(zone string) (Node, error)
	// Start runs a node that is not running, and does not wait for it to serve.
	Start(node string) error
	// Stop asks a running node to end cleanly, and returns when it has, or fails when ctx ends. Kill may follow.
	Stop(ctx context.Context, node string) error
	// Kill ends a node at once, even a paused or hung one. What it wrote stays. It does nothing to one that has ended.
	Kill(node string) error
	// PowerOff is Kill, but unsynced writes are dropped and the last may be torn.
	PowerOff(node string) error
	// Pause freezes a running node while its clocks go on and its connections stay open. Resume undoes it.
	Pause(node string) error
	Resume(node string) error
	// Ended returns, and forgets, the nodes that have panicked or ended unasked. One that has ended may be started again.
	Ended() []Ending

	// SetLink, SetDisk and ShiftClock hold until they are set again, through restarts too.
	SetLink(from, to string, link rig.Link) error
	SetDisk(node string, disk rig.Disk) error
	// ShiftClock sets how far the node's wall clock is from the true one. Its monotonic clock is left alone.
	ShiftClock(node string, shift time.Duration) error

	// Wipe empties the disk of a node that is not running.
	Wipe(node string) error
	// Image copies a node's disk as it is in one moment, running or not, in the place of the node's last image.
	Image(node string) error
	// Restore puts the image in the place of the disk of a node that is not running. The image stays.
	Restore(node string) error
	// Files returns the node's directory as it is now, beneath any rig.Disk.
	Files(node string) (files vfs.FS, dir string)
}

// blankTeller is a Site that knows whether a node has been wiped, and has neither served nor been restored since.
type blankTeller interface {
	Blank(node string) bool
}

// ErrNoRoom says that a site has had all the nodes that it can.
var ErrNoRoom = errors.New("the site has room for no more nodes")

// Node is a node with all three roles, on a machine of its own.
type Node struct{ Name, Zone, URL string }

// Ending is a node's end that nobody asked for.
type Ending struct {
	Node string
	// Panicked says that it did not end in good order. It may still run, if the panic was recovered from.
	Panicked bool
	// UnreadableLog says that the panic was Raft's way to report that, and has stopped only one replica.
	UnreadableLog bool
	// NeverServed says that its process ended before it first served. A site that cannot tell leaves it false.
	NeverServed bool
	// Why is its error, or the panic with its stack.
	Why string
}

// Traits say what a site can do, and how its nodes are set.
type Traits struct {
	// The schedule leaves out what a site cannot do.
	PowerOff, Pause, ShiftClock bool
	// ExactTime says that nothing is slow unless it is made so.
	ExactTime bool
	// These are the nodes' settings of the same names. The schedule takes its lengths from them.
	Tick, DownAfter, LeaseLife, RepairAfter, ReplaceAfter, HungAfter, TrashFor time.Duration
	// ReserveBytes is their setting too, or 0 if the site does not know it.
	ReserveBytes uint64
	// Timeout bounds the wait for what must happen, but has no promised time. It allows for a busy machine.
	Timeout time.Duration
}
