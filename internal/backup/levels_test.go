package backup

import "testing"

func TestABaseFromBeforeARiseIsReplacedThoughTheNamespaceIsIdle(t *testing.T) {
	r := newRig(t)
	r.awaitHeld(r.commit(1), r.ranked[:2]...)
	baseOn := func(node uint32) uint64 {
		bases, err := r.keepers[node].Bases()
		if err != nil {
			t.Fatal(err)
		}
		return bases[tiles]
	}
	rise := r.commit(1) + 1
	r.leastBase.Store(rise)
	r.commit(1)
	for _, node := range r.ranked[:2] {
		r.await("the base is replaced", func() bool { return baseOn(node) >= rise })
		r.expectRestored(node)
	}
}
