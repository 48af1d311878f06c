package consensus

import (
	"testing"
	"time"
)

func (b *busyNode) slowLogs(sync time.Duration, nodes ...int) {
	for _, n := range nodes {
		b.nodes[n].fs.SetHook(slowSyncs("/log", sync))
	}
}

func TestALeaderWhoseLogTrailsItsFollowersHandsOverWithinASecond(t *testing.T) {
	for _, sync := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, time.Second, 3 * time.Second} {
		onBusyNode(t, func(b *busyNode) {
			b.slowLogs(sync, 1)
			time.Sleep(soonTicks * defaultTick)
			b.wantMoved(len(b.groups))
		})
	}
}

func TestALeaderWhoseLogTrailsHandsOverThoughOneFollowerHasLatelyBeenSlow(t *testing.T) {
	onBusyNode(t, func(b *busyNode) {
		b.slowLogs(time.Second, 2)
		time.Sleep(time.Second)
		b.nodes[2].fs.SetHook(nil)
		time.Sleep(2 * time.Second)
		b.slowLogs(time.Second, 1)
		time.Sleep(soonTicks * defaultTick)
		b.wantMoved(len(b.groups))
	})
}

func TestNoLeaderHandsOverForSyncsThatAreBriefOrShared(t *testing.T) {
	for name, trouble := range map[string]func(*busyNode){
		"the leader's is held up once": func(b *busyNode) {
			release := b.hangSyncs(1)
			time.Sleep((trailTicks - 1) * defaultTick)
			release()
		},
		"a follower's are slow too": func(b *busyNode) { b.slowLogs(time.Second, 1, 2) },
		"all are slow":              func(b *busyNode) { b.slowLogs(time.Second, 1, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			onBusyNode(t, func(b *busyNode) {
				trouble(b)
				time.Sleep(4 * time.Second)
				b.wantMoved(0)
			})
		})
	}
}
