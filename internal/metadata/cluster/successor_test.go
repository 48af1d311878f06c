package cluster_test

import "testing"

func TestANamespaceIsASuccessorIfItsNameWasGivenBeforeAndItsEntryAsks(t *testing.T) {
	r := newRoot(t)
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
