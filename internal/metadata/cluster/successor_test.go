package cluster_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

func TestANamespaceIsASuccessorIfItsNameWasGivenBeforeAndItsEntryAsks(t *testing.T) {
	r := newRootAt(t, level.Zero)
	for i, c := range []struct {
		name        string
		asks, wants bool
	}{{"tiles", true, false}, {"tiles", false, false}, {"tiles", true, true}, {"models", true, false}} {
		id := uint64(100 + i)
		command := create(id, c.name, 0)
		command.GetCreateNamespace().MarkSuccessor = c.asks
		r.expect("", command)
		if r.reopen(); r.cache.Map().Namespace(c.name).Successor != c.wants {
			t.Errorf("%+v: got %v", c, r.cache.Map().Namespace(c.name))
		}
		r.expect("", bury(id, 7, false))
	}
}

func TestSuccessorsInheritRetriedCallsAndTheOldestListsMakeRoom(t *testing.T) {
	const successors, listBytes, lists = 20, 6 << 10, 16
	r := newRootAt(t, level.Zero)
	for i := range uint64(successors) {
		name, deletion := fmt.Sprint("tiles-", i), bury(100+i, 7, false)
		deletion.GetDeleteNamespace().Retried = make([]byte, 2*listBytes)
		r.expect("", create(100+i, name, 0))
		r.expect("", deletion)
		r.expect("", create(200+i, name, 0))
	}
	r.reopen()
	for i := range uint64(successors) {
		want := listBytes
		if i < successors-lists {
			want = 0
		}
		if got := len(r.cache.Map().NamespaceByID(200 + i).Retried); got != want {
			t.Errorf("successor %d has %d bytes, want %d", i, got, want)
		}
	}
}
