package collect

import (
	"slices"
	"testing"
)

// The test takes the pushers' turns itself, so that no order can be merely late.
func TestAProofOfGarbageBecomesNoOrderUntilItIsBackedUp(t *testing.T) {
	for name, stalls := range map[string]bool{"the backup stalls": true, "none is made": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.backsUp = stalls
			var pushers []*pusher
			for id := uint32(firstMeta); id < firstStore; id++ {
				r.stopServer(id)
				r.startServer(id)
				pushers = append(pushers, newPusher(r.config(id)))
			}
			ns := r.create("tiles", 1<<20)
			r.commit(ns, files{"a": random(1000)})
			r.endLease(ns, r.packOf(ns, "", "a"))
			r.commit(ns, files{"a": nil})
			var speaker *pusher
			r.eventually("a replica has proved the file's shards garbage", func() bool {
				for _, speaker = range pushers {
					for group, garbage := range speaker.Server.TakeGarbage() {
						speaker.push(group, garbage)
					}
					if slices.ContainsFunc(speaker.proofs, func(one *proof) bool { return len(one.garbage) > 0 }) {
						return true
					}
				}
				return false
			})
			speaker.releaseProofs()
			if orders := speaker.outbox.take(); (len(orders) == 0) != stalls || (len(speaker.proofs) > 0) != stalls {
				t.Errorf("%d stores get an order, and %d proofs wait", len(orders), len(speaker.proofs))
			}
		})
	}
}
