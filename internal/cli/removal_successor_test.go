package cli

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// succeed gives the name "tiles" to a new namespace, which has a file.
func (s shell) succeed() {
	err := s.client.DeleteNamespace(s.t.Context(), "tiles")
	if err == nil {
		_, err = s.client.CreateNamespace(s.t.Context(), "tiles", client.CreateOptions{Reuse: true})
	}
	if err != nil {
		s.t.Error(err)
	}
	s.put("a", "new")
}

// idOfTiles is the flag that means the name's present owner.
func (s shell) idOfTiles() string {
	ns, err := s.client.GetNamespace(s.t.Context(), "tiles")
	must(s.t, err)
	return fmt.Sprint("--namespace-id=tiles=", ns.ID)
}

func TestARemovalThatGivesANamespacesIDSparesItsSuccessor(t *testing.T) {
	s := newShell(t)
	old := s.idOfTiles()
	s.succeed()
	s.want(4, "ns", "rm", "tiles", old, "--yes")
	s.want(4, "ns", "rm", "tiles", old)
	s.holds("varve://tiles/", "a=new")
	s.want(0, "ns", "rm", "tiles", s.idOfTiles(), "--yes")
}

// The first look is the one by which it knows whether to ask, and the question may stand for any time.
func TestARemovalSparesTheSuccessorOfTheNamespaceThatItLookedAt(t *testing.T) {
	s := newShell(t)
	var looks atomic.Int32
	s.meddled(func(route string) {
		if route == "GetNamespace" && looks.Add(1) == 2 {
			s.succeed()
		}
	}).want(4, "ns", "rm", "tiles")
	s.holds("varve://tiles/", "a=new")
}

func TestASuccessorIsNotMadePublicInPlaceOfTheNamespaceThatWasMeant(t *testing.T) {
	s := newShell(t)
	old := s.idOfTiles()
	s.succeed()
	s.want(4, "ns", "set", "tiles", "--public", old)
	if result[client.Namespace](s, "ns", "show", "tiles").Public {
		t.Fatal("the successor is public")
	}
	if !result[client.Namespace](s, "ns", "set", "tiles", "--public", s.idOfTiles()).Public {
		t.Fatal("its own ID does not make it public")
	}
}

// Its first look found nothing to ask about, and files came after that.
func TestARemovalThatHasNotAskedDeletesNoFile(t *testing.T) {
	for name, absent := range map[string]bool{"empty": false, "absent": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			if absent {
				must(t, s.client.DeleteNamespace(t.Context(), "tiles"))
			}
			var looks atomic.Int32
			s.meddled(func(route string) {
				if route != "GetNamespace" || looks.Add(1) != 2 {
					return
				}
				if absent {
					if _, err := s.client.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Reuse: true}); err != nil {
						t.Error(err)
					}
				}
				s.put("a", "new")
			}).want(3, "ns", "rm", "tiles")
			s.holds("varve://tiles/", "a=new")
		})
	}
}
