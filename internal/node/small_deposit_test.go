package node_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func TestInASmallClusterAChangeOfNamesIsOnEveryDiskWhenItIsAcknowledged(t *testing.T) {
	s := newSite(t)
	s.adjustFounded = func(c *node.Config) { c.DownAfter = timeout } // Unasked, a node then saves its map four times a second at most.
	nodes := s.found("abcd")
	c, created := s.client(nodes[0]), 0
	// A node that stalls is done without, so a run may have to begin again.
	s.await("ten names in a row are on every disk", func() bool {
		for range 10 {
			created++
			name := fmt.Sprint("tiles-", created)
			_, err := c.CreateNamespace(t.Context(), name, copiesOn(2))
			must(t, err)
			for _, p := range nodes {
				if membership.LoadMap(p.FS, p.Dir, s.id, p.Log).Map().Namespace(name) == nil {
					return false
				}
			}
		}
		return true
	})
	must(t, nodes[3].stop())
	_, err := c.CreateNamespace(t.Context(), "without-one", copiesOn(2))
	must(t, err)
}

func TestInAClusterOfThreeAnAcknowledgedChangeOutlastsTheRootsMajority(t *testing.T) {
	s := newSalvaging(t, "abc", 2)
	c := s.client(s.nodes[0])
	s.cutOffTogether(s.nodes[2].Advertise)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := c.CreateNamespace(ctx, "early", copiesOn(2)); client.Code(err) != client.Unknown {
		t.Fatalf("a name that only two disks have got %v", err)
	}
	s.await("commits go on", func() bool { return s.publishes(c) })

	s.heal()
	_, err := c.CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)
	s.lose(s.nodes[:2]...)
	_, err = s.client(s.nodes[2]).RecoverRoot(t.Context(), client.RecoverRootOptions{Force: true})
	must(t, err)
	if s.mapAt(s.nodes[2]).Namespace("later") == nil {
		t.Error("an acknowledged name is lost with two of three nodes")
	}
}

func TestOnFourMachinesAChangeOfNamesIsNotAcknowledgedWhileOnlyTwoDisksHaveIt(t *testing.T) {
	o := newOutageWith(t, "abcd", timeout)
	saveMaps := func(outcome error) {
		for _, name := range []string{"n3", "n4"} {
			o.nodes[name].FS.(*disktest.FS).SetHook(func(_ disktest.Op, path string) error {
				if strings.HasPrefix(path, "/node/map") {
					return outcome
				}
				return nil
			})
		}
	}
	saveMaps(syscall.EIO)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := o.client(o.nodes["n1"]).CreateNamespace(ctx, "early", copiesOn(2)); err == nil {
		t.Fatal("it is acknowledged")
	}
	saveMaps(nil)
	_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "later", copiesOn(2))
	must(t, err)
}
