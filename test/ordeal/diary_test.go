package ordeal

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// diary is a namespace that keeps every version, with a record of each commit that was acknowledged. Every commit adds
// a page, and no page ever changes, so the record says exactly what is stale or lost.
type diary struct {
	*stage
	t  *testing.T
	c  *client.Client
	ns client.Namespace

	mu sync.Mutex
	// pages are in the order of their versions.
	pages []page
}

type page struct {
	version uint64
	path    string
	data    []byte
}

func (p page) String() string {
	return fmt.Sprintf("%s (v%d, %d bytes)", p.path, p.version, len(p.data))
}

// newDiary has a first page. Its blocks are large enough for shards that are files of their own.
func (s *stage) newDiary(t *testing.T, name string, replicas uint32) *diary {
	t.Helper()
	c := s.Client()
	ns, err := c.CreateNamespace(t.Context(), name, client.CreateOptions{Replicas: replicas})
	must(t, err)
	s.peer.Namespace(ns.ID)
	d := &diary{stage: s, t: t, c: c, ns: ns}
	d.write("replicated", 100)
	return d
}

// write has a key, so that refusals and doubts cost only time.
func (d *diary) write(protection string, size int) page {
	d.t.Helper()
	p := page{path: rand.Text(), data: randomBytes(size)}
	await(d.t, "a commit to "+d.ns.Name, func() error {
		options := client.PublishOptions{Key: p.path, Protection: protection}
		outcome, err := d.c.Publish(d.t.Context(), d.ns.Name, []client.Change{client.Put(p.path, client.Bytes(p.data))}, options)
		if err != nil && !costsOnlyTime(err) {
			d.t.Fatal(err)
		}
		p.version = outcome.Version
		return err
	})
	must(d.t, d.record(p))
	return p
}

func (d *diary) record(p page) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	i, taken := slices.BinarySearchFunc(d.pages, p.version, func(p page, version uint64) int { return int(p.version) - int(version) })
	if taken {
		return fmt.Errorf("one version was acknowledged for both %v and %v", d.pages[i], p)
	}
	d.pages = slices.Insert(d.pages, i, p)
	return nil
}

func (d *diary) newest() page {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.pages[len(d.pages)-1]
}

func (d *diary) all() []page {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.pages)
}

// written returns the pages that have bytes.
func (d *diary) written() []page {
	return slices.DeleteFunc(d.all(), func(p page) bool { return len(p.data) == 0 })
}

func (d *diary) address(p page) client.Address {
	return client.Address{Namespace: d.ns.Name, Ref: client.VersionRef(p.version), Path: p.path}
}

// patiently allows something to cost time, but not to fail in any other way.
func (d *diary) patiently(what string, try func() error) {
	d.t.Helper()
	await(d.t, what, func() error {
		err := try()
		if err != nil && !costsOnlyTime(err) {
			d.t.Fatalf("%s: %v", what, err)
		}
		return err
	})
}

func eachPage(pages []page, check func(page) error) error {
	var checks errgroup.Group
	checks.SetLimit(readsPerNamespace)
	for _, p := range pages {
		checks.Go(func() error { return check(p) })
	}
	return checks.Wait()
}

// wantPages reads pages at their own versions, which needs no majority.
func (d *diary) wantPages(c *client.Client, pages []page) {
	d.t.Helper()
	d.patiently("the pages of "+d.ns.Name, func() error {
		return eachPage(pages, func(p page) error { return reads(d.t.Context(), c, d.address(p), p.data) })
	})
}

// wantAll requires the head to have every acknowledged commit, under the version that it was given.
func (d *diary) wantAll() {
	d.t.Helper()
	pages, versions := d.all(), map[string]uint64{}
	d.patiently("a listing of "+d.ns.Name, func() error {
		for file, err := range d.c.Files(d.t.Context(), client.Address{Namespace: d.ns.Name}, client.ListOptions{Recursive: true}) {
			if err != nil {
				return err
			}
			versions[file.Path] = file.Version
		}
		return nil
	})
	for _, p := range pages {
		if versions[p.path] != p.version {
			d.t.Fatalf("%v was acknowledged, and the head has it at version %d", p, versions[p.path])
		}
	}
	d.wantPages(d.c, d.written())
}

// awaitSoundShards waits until every shard of every page reads, whole, from the disk that its row names.
func (d *diary) awaitSoundShards() {
	d.t.Helper()
	ctx := d.t.Context()
	await(d.t, "every shard of "+d.ns.Name+" to be sound", func() error {
		zones := runningZones(d.t, d.Cluster)
		return eachPage(d.written(), func(p page) error {
			stat, err := d.c.Stat(ctx, d.address(p))
			if err != nil {
				return err
			}
			places, err := d.peer.Places(ctx, d.ns.ID, p.path)
			for _, place := range places {
				for _, shard := range place.Pack.Shards {
					if _, err := d.peer.Fetch(ctx, d.ns.ID, place.Pack, shard); err != nil || shard.Faulty {
						return fmt.Errorf("%v: faulty: %v, %w", p, shard.Faulty, err)
					}
				}
			}
			if err != nil {
				return err
			}
			return protected(stat, zones, true)
		})
	})
}

// seat is one of a diary's replicas.
type seat struct {
	id   uint64
	node string
}

// seats returns the replicas, or an error if any is on its way in or out.
func (d *diary) seats() (seats []seat, err error) {
	m, err := d.peer.Map(d.t.Context())
	if err != nil {
		return nil, err
	}
	seating := m.ReplicaSet(d.ns.ID)
	for _, s := range seating.Replicas {
		node := m.Current(consensus.ReplicaID(s.Id).Peer())
		if node == nil || s.Lost || s.Stage != clusterpb.Stage_STAGE_VOTER || len(seating.Replicas) != int(seating.Size) {
			return nil, fmt.Errorf("the seats of %s are %v", d.ns.Name, seating)
		}
		seats = append(seats, seat{s.Id, node.Name})
	}
	return seats, nil
}

// awaitSeats returns the replicas, the leader first, once each has the newest page in its own rows.
func (d *diary) awaitSeats() (seats []seat) {
	d.t.Helper()
	newest := d.newest()
	await(d.t, "the replicas of "+d.ns.Name, func() error {
		ns, err := d.c.GetNamespace(d.t.Context(), d.ns.Name)
		if err != nil {
			return err
		}
		if seats, err = d.seats(); err != nil {
			return err
		}
		for i, s := range slices.Clone(seats) {
			if err := d.has(d.t.Context(), s, newest); err != nil {
				return err
			}
			if s.node == ns.Leader {
				seats[0], seats[i] = seats[i], seats[0]
			}
		}
		return unless(seats[0].node == ns.Leader, "%s leads, and has no seat", ns.Leader)
	})
	return seats
}

// has asks one replica about a page. A page is one block at most.
func (d *diary) has(ctx context.Context, s seat, p page) error {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	places, err := d.peer.PlacesOn(ctx, s.id, d.ns.ID, p.version, p.path)
	if err != nil {
		return fmt.Errorf("the replica on %s, about %v: %w", s.node, p, err)
	}
	if hash := sha256.Sum256(p.data); len(p.data) > 0 && (len(places) != 1 || !slices.Equal(places[0].Block.Sha256, hash[:])) {
		d.t.Errorf("the replica on %s says that %v is %v", s.node, p, places)
	}
	return nil
}

func (s *stage) incarnation(t *testing.T, name string) (incarnation uint32) {
	t.Helper()
	await(t, "the map", func() error {
		m, err := s.peer.Map(t.Context())
		incarnation = m.NodeNamed(name).GetIncarnation()
		return err
	})
	return incarnation
}
