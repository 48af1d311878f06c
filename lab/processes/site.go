// Package processes owns the faults.Site of real processes on one machine, and the runs that `make faults` makes on it.
//
// Each node is a process of ./rigged, which is node.Run with lab/rig in its seams, so the shipped binary has no switch
// for any fault. It promises to need no root, to listen only on loopback, and that no process outlives the site.
// It cannot cut the power: what a killed process wrote stays in the page cache.
package processes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/faults"
	"github.com/tidewater-imaging/varve/lab/processes/child"
	"github.com/tidewater-imaging/varve/lab/rig"
)

const (
	// maxNodes counts those that were removed too.
	maxNodes  = 40
	zones     = "abcd"
	logFolder = "logs"
	// joinCount nodes, the newest, are named to a node that starts, beside as many of the oldest.
	joinCount = 4
)

// Build makes the rigged node in dir. `replace` lays files over the source, for a mutant.
func Build(dir string, race bool, replace map[string]string) (binary string, err error) {
	const rigged = "github.com/tidewater-imaging/varve/lab/processes/rigged"
	return child.Build{Package: rigged, Race: race, Replace: replace}.WithShiftableClock(dir)
}

// Site is a cluster of processes.
type Site struct {
	binary, dir string
	seed        uint64
	firstPort   int
	ports       io.Closer
	token       trust.Token
	identity    *trust.Identity
	transport   http.RoundTripper
	admin       client.Config

	mu    sync.Mutex
	nodes []*node
}

// Open founds a cluster in four zones, whose disks and logs lie in dir.
func Open(ctx context.Context, binary, dir string, nodes int, seed uint64) (site *Site, err error) {
	s := &Site{binary: binary, dir: dir, seed: seed}
	if err := os.MkdirAll(s.LogDir(), 0o700); err != nil {
		return nil, err
	}
	if err := s.secure(); err != nil {
		return nil, err
	}
	s.firstPort, s.ports, err = child.Ports(maxNodes)
	if err != nil {
		return nil, err
	}
	for i := range nodes {
		_, addErr := s.Add(string(zones[i%len(zones)]))
		err = errors.Join(err, addErr)
	}
	for _, n := range s.Nodes() {
		err = errors.Join(err, s.Start(n.Name))
	}
	if err == nil {
		err = s.found(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// secure gives the site a token, and its clients the first admin key.
func (s *Site) secure() error {
	s.token = trust.NewToken()
	authority, err := trust.NewAuthority(s.token)
	if err != nil {
		return err
	}
	admin := client.Config{AccessKey: trust.FirstAccessKey, SecretKey: authority.Secret(trust.FirstAccessKey), CAFile: filepath.Join(s.dir, "ca.pem")}
	if err := os.WriteFile(admin.CAFile, authority.PEM(), 0o600); err != nil {
		return err
	}
	s.identity, s.admin = authority.Identity(), admin
	s.transport, err = check.NewTransport(admin)
	return err
}

// TokenHolder reaches the nodes' addresses with the cluster's token. TLS lies beneath it.
func (s *Site) TokenHolder() http.RoundTripper { return s.identity.Transport() }

func (s *Site) found(ctx context.Context) error {
	nodes := s.Nodes()
	founder, err := client.New(client.Config{Endpoints: []string{s.all()[0].address}, Transport: s.identity.Transport(), RetryBudget: child.Timeout})
	if err != nil {
		return err
	}
	first, err := client.New(client.Config{Endpoints: []string{nodes[0].URL}, Transport: s.transport, RetryBudget: child.Timeout})
	if err != nil {
		return err
	}
	// After `unknown`, the status tells.
	if _, err := founder.Init(ctx, client.InitOptions{Force: true}); err != nil && client.Code(err) != client.Unknown {
		return fmt.Errorf("found the cluster: %w", err)
	}
	var status client.Status
	for deadline := time.Now().Add(child.Timeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(s.Traits().Tick) {
		status, err = first.Status(ctx)
		if err == nil && status.NodesUp == len(nodes) && status.Health == "ok" {
			return nil
		}
	}
	return fmt.Errorf("the new cluster did not become whole: %v, %v", status.Problems, err)
}

// Close kills the nodes, and leaves their files.
func (s *Site) Close() {
	for _, n := range s.all() {
		_ = n.kill() // The kernel ends what is left when this process does.
	}
	(&http.Client{Transport: s.transport}).CloseIdleConnections()
	_ = s.ports.Close()
}

// LogDir has a file for each node.
func (s *Site) LogDir() string { return filepath.Join(s.dir, logFolder) }

// Traits has timers that are about as short as a busy machine allows.
func (s *Site) Traits() faults.Traits {
	return faults.Traits{
		Pause: true, ShiftClock: true, Tick: 50 * time.Millisecond, DownAfter: 2 * time.Second, LeaseLife: 5 * time.Second,
		RepairAfter: 4 * time.Second, ReplaceAfter: 4 * time.Second, HungAfter: 6 * time.Second,
		// A trash hides an erase that comes a little early, so half of the seeds have next to none.
		TrashFor: []time.Duration{time.Millisecond, 2 * time.Second}[s.seed%2],
		Timeout:  child.Timeout,
	}
}

// command gives the node its node.Config as JSON.
func (s *Site) command(n *node) []string {
	var join []string
	all := s.all()
	for i, other := range all {
		if i < joinCount || i >= len(all)-joinCount {
			join = append(join, other.address)
		}
	}
	t := s.Traits()
	config, _ := json.Marshal(map[string]any{ // These all encode.
		"Listen": n.address, "Name": n.Name, "Zone": n.Zone, "Join": join, "Token": s.token,
		"Tick": t.Tick, "DownAfter": t.DownAfter, "LeaseLife": t.LeaseLife, "RepairAfter": t.RepairAfter,
		"ReplaceAfter": t.ReplaceAfter, "HungAfter": t.HungAfter, "TrashFor": t.TrashFor,
		"TransactionLife": 10 * time.Second, "RecodeAfter": 3 * time.Second, "ScrubEvery": 6 * time.Second, "CompareEvery": 4 * time.Second,
		// A short log is cut often, so that those who fall behind need snapshots.
		"MaxLogBytes": []int64{4 << 20, 32 << 20}[s.seed/2%2], "ReserveBytes": 64 << 20,
	})
	return []string{s.binary, "--dir", n.dir, string(config)}
}

func (s *Site) all() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[:len(s.nodes):len(s.nodes)]
}

// node panics at a name that Nodes never gave.
func (s *Site) node(name string) *node {
	for _, n := range s.all() {
		if n.Name == name {
			return n
		}
	}
	panic("there is no node " + name)
}

// Nodes is faults.Site's, as are the methods that follow.
func (s *Site) Nodes() (nodes []faults.Node) {
	for _, n := range s.all() {
		nodes = append(nodes, n.Node)
	}
	return nodes
}

// Transport is TCP, with TLS and an admin's key.
func (s *Site) Transport() http.RoundTripper { return s.transport }

// Credentials are that admin's.
func (s *Site) Credentials() client.Config { return s.admin }

// Add takes the next port.
func (s *Site) Add(zone string) (faults.Node, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := len(s.nodes)
	if number == maxNodes {
		return faults.Node{}, faults.ErrNoRoom
	}
	name, address := fmt.Sprint("n", number+1), child.Loopback(s.firstPort+number)
	n := &node{
		Node: faults.Node{Name: name, Zone: zone, URL: "https://" + address}, address: address,
		dir: filepath.Join(s.dir, name), log: filepath.Join(s.LogDir(), name+".log"),
		order: order{Self: number, FirstPort: s.firstPort, Seed: s.seed<<16 + uint64(number)<<8, Links: map[int]rig.Link{}},
	}
	s.nodes = append(s.nodes, n)
	return n.Node, nil
}

// Start returns once the process has taken its orders.
func (s *Site) Start(name string) error {
	n := s.node(name)
	return n.start(s.command(n))
}

// Stop is SIGTERM.
func (s *Site) Stop(ctx context.Context, name string) error { return s.node(name).stop(ctx) }

// Kill is SIGKILL.
func (s *Site) Kill(name string) error { return s.node(name).kill() }

// PowerOff is beyond a process.
func (s *Site) PowerOff(string) error { return errors.ErrUnsupported }

// Pause is SIGSTOP.
func (s *Site) Pause(name string) error { return s.node(name).setPaused(true) }

// Resume is SIGCONT.
func (s *Site) Resume(name string) error { return s.node(name).setPaused(false) }

// Ended goes by the processes and their logs.
func (s *Site) Ended() (endings []faults.Ending) {
	for _, n := range s.all() {
		endings = append(endings, n.takeEndings()...)
	}
	return endings
}

// SetLink returns once the sender obeys, unless that is paused.
func (s *Site) SetLink(from, to string, link rig.Link) error {
	number := s.node(to).order.Self
	return s.node(from).amend(func(o *order) {
		o.Links[number] = link
		if link == (rig.Link{}) {
			delete(o.Links, number)
		}
	})
}

// SetDisk returns once the node obeys, unless it is paused.
func (s *Site) SetDisk(name string, disk rig.Disk) error {
	return s.node(name).amend(func(o *order) { o.Disk = disk })
}

// ShiftClock has whole seconds.
func (s *Site) ShiftClock(name string, shift time.Duration) error {
	return s.node(name).shiftClock(shift)
}

// Wipe removes the directory.
func (s *Site) Wipe(name string) error { return os.RemoveAll(s.node(name).dir) }

// Image pauses a running node for as long as the copy takes.
func (s *Site) Image(name string) error {
	n := s.node(name)
	return n.whileStill(func() error { return replaceFolder(n.dir+".image", n.dir) })
}

// Restore copies the image back.
func (s *Site) Restore(name string) error {
	n := s.node(name)
	return replaceFolder(n.dir, n.dir+".image")
}

// Files are on the real disk.
func (s *Site) Files(name string) (vfs.FS, string) { return vfs.Default, s.node(name).dir }

func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if err := os.MkdirAll(from, 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}
