package node_test

import (
	"context"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

func (s salvaging) history(via *process) (entries []client.LogEntry) {
	for entry, err := range s.client(via).Log(s.t.Context(), client.Address{Namespace: "tiles"}, client.LogOptions{}) {
		must(s.t, err)
		entries = append(entries, entry)
	}
	return entries
}

// keepOne goes on from the first node alone.
func (s salvaging) keepOne() {
	s.lose(s.nodes[1:]...)
	s.await("the root is recovered", func() bool {
		_, err := s.client(s.nodes[0]).RecoverRoot(s.t.Context(), client.RecoverRootOptions{Force: true})
		return err == nil || s.mapAt(s.nodes[0]).Era() > 0
	})
	s.recoverWith(s.nodes[0], client.RecoverNamespaceOptions{Force: true})
}

func needsForce(err error) bool {
	return client.Code(err) == client.Conflict && strings.Contains(err.Error(), "has been recovered") && strings.Contains(err.Error(), "--force")
}

func TestAMirrorOfARecoveredSourceIsItselfRecovered(t *testing.T) {
	source := newSalvaging(t, "abc", 3)
	source.keepOne()
	source.removeByForce(source.nodes[0], source.nodes[1:]...) // A place for a mirror would wait for their backups.
	want := source.history(source.nodes[0])
	for name, finished := range map[string]bool{"before it is finished": false, "after it is finished": true} {
		t.Run(name, func(t *testing.T) {
			s := salvaging{site: newSite(t)}
			withoutBackup(s.site) // The finish would wait for the two stores that are lost.
			s.nodes = s.found("abc")
			c := s.client(s.nodes[0])
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			options := mirror.Options{From: source.client(source.nodes[0]), To: c, Source: "tiles", Name: "tiles", Create: copiesOn(3)}
			if _, err := mirror.Once(ctx, options); !needsForce(err) {
				t.Fatalf("the source may have forgotten the places of its mirrors, and a new one ends with %v", err)
			}
			options.Force = true
			if !finished {
				options.Begun, options.Create = stop, copiesOn(1)
			}
			if _, err := mirror.Once(ctx, options); finished != (err == nil) {
				t.Fatal(err)
			}
			next := mirror.Options{From: c, To: c, Source: "tiles", Name: "next", Create: copiesOn(1)}
			if finished { // The recovery that it lists is its source's. The place that it drew may have none of its own to give.
				_, err := mirror.Once(t.Context(), next)
				if err != nil && !strings.Contains(err.Error(), "no more version numbers of its own") {
					t.Fatal(err)
				}
			}
			s.awaitSettled(s.nodes)
			s.awaitReplicated(s.nodes[0])
			s.keepOne()
			s.removeByForce(s.nodes[0], s.nodes[1:]...) // Its new era would wait for their disks.
			s.await("the mirror is finished", func() bool {
				_, err := mirror.Once(t.Context(), options)
				t.Log("a run ends with", err)
				return err == nil
			})
			outcome, err := c.Publish(t.Context(), "tiles", []client.Change{client.Delete("a")}, client.PublishOptions{})
			must(t, err)
			got := s.history(s.nodes[0])
			if era.Offset(outcome.Version) < era.Start(1)/2 || len(got) <= len(want) || !reflect.DeepEqual(got[len(got)-len(want):], want) {
				t.Errorf("the mirror's log is %v, and the source's %v", got, want)
			}
			next.Name = "after-its-own-recovery"
			if _, err := mirror.Once(t.Context(), next); !needsForce(err) {
				t.Errorf("a mirror of the recovered mirror ends with %v", err)
			}
		})
	}
}
