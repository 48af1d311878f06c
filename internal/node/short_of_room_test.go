package node_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func (s *site) change(c *client.Client, changes ...client.Change) error {
	_, err := c.Publish(s.t.Context(), "tiles", changes, client.PublishOptions{})
	return err
}

func (s *site) awaitFull(c *client.Client) {
	s.await("an empty file is refused", func() bool { return client.Code(s.change(c, client.Put("new", client.Bytes(nil)))) == client.Full })
}

func TestAFullClusterDeletesWhileOthersKeepTryingToAdd(t *testing.T) {
	s := newSite(t)
	c, availableBytes := s.foundOnGauge()
	const files = 40
	var puts []client.Change
	for i := range files {
		puts = append(puts, client.Put(fmt.Sprint(i), client.Bytes(nil)))
	}
	must(t, s.change(c, puts...))
	availableBytes.Store(600 << 20)
	s.awaitFull(c)
	var stopped atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopped.Store(true)
	for range 8 {
		writers.Go(func() {
			for !stopped.Load() {
				_ = s.change(c, client.Put("new", client.Bytes(nil)))
			}
		})
	}
	for i := range files {
		must(t, s.change(c, client.Delete(fmt.Sprint(i))))
	}
}

func TestWorkThatWasAdmittedLeavesRoomForDeleting(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	c, availableBytes := s.foundOnGauge()
	must(t, s.change(c, client.Put("old/0", client.Bytes(nil))))
	txn, err := c.Begin(ctx, "tiles", client.BeginOptions{})
	must(t, err)
	_, err = txn.Publish(ctx, []client.Change{client.Copy("old/", "copy/").Recursive()}, client.PublishOptions{})
	must(t, err)
	availableBytes.Store(1 << 20)
	s.awaitFull(c)
	if _, err = txn.Commit(ctx, client.PublishOptions{}); client.Code(err) != client.Full {
		t.Fatalf("with only the room that is kept for deleting, the commit of a copy gave %v", err)
	}
	availableBytes.Store(3 << 30)
	s.await("the transaction commits once there is room", func() bool {
		_, err := txn.Commit(ctx, client.PublishOptions{})
		return err == nil
	})
}

func TestCommitsLeaveFollowersRoomForDeleting(t *testing.T) {
	s := newSite(t)
	gauges := map[*process]*atomic.Uint64{}
	var nodes []*process
	for i, zone := range "abc" {
		config, gauge := blank(fmt.Sprint("n", i+1), string(zone), "n1:1"), new(atomic.Uint64)
		gauge.Store(3 << 30)
		config.FS = gaugedFS{config.FS, gauge}
		nodes = append(nodes, s.start(config))
		gauges[nodes[i]] = gauge
	}
	c := s.client(nodes[0])
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	s.publishCopies(c, 1)
	s.await("commits that add files are refused by a leader that has room, since its followers have none", func() bool {
		leader := s.leaderOfTiles(c, nodes)
		for p, gauge := range gauges {
			if p == leader {
				gauge.Store(3 << 30)
			} else {
				gauge.Store(1 << 20)
			}
		}
		err := s.change(c, client.Put("new", client.Bytes(nil)))
		if client.Code(err) != client.Full {
			must(t, err)
		}
		return err != nil && s.leaderOfTiles(c, nodes) == leader
	})
	// One follower that is short is gone round.
	leader := s.leaderOfTiles(c, nodes)
	for _, gauge := range gauges {
		gauge.Store(3 << 30)
	}
	gauges[nodes[(slices.Index(nodes, leader)+1)%len(nodes)]].Store(1 << 20)
	s.await("commits are taken again", func() bool { return s.change(c, client.Put("new", client.Bytes(nil))) == nil })
}
