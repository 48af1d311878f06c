package machine

import (
	"runtime"
	"time"
)

const (
	// Below easyShare of their time in use, cores have work wait for little. From shortShare on, every saving counts.
	easyShare, shortShare = 0.6, 0.9
	// A process that uses less of one core has nothing to save, and is spared the look at the machine.
	negligibleShare = 0.05
)

// Strain tells how short of cores a process is. The zero value is ready, and it is for one goroutine.
type Strain struct {
	last  coreTimes
	share float64
}

// coreTimes are sums since some start. The machine's are of the cores that the process may use, and are 0 if they were not read.
type coreTimes struct {
	at                    time.Time
	ran                   time.Duration
	busyTicks, totalTicks int64
}

// Measure returns 0 if cores have been plentiful over the last few calls, and up to 1 if they were short. It is 1 where the system does not say.
func (s *Strain) Measure() float64 {
	now, known := coreTimes{at: time.Now()}, false
	now.ran, known = processTime()
	if !known {
		return 1
	}
	if float64(now.ran-s.last.ran) >= negligibleShare*float64(now.at.Sub(s.last.at)) {
		now.busyTicks, now.totalTicks = allowedCoreTicks()
	}
	return s.note(now, runtime.GOMAXPROCS(0))
}

// note goes by the machine's cores, which other processes and the kernel's sending use too, or by the process's own if those are fewer.
func (s *Strain) note(now coreTimes, processors int) float64 {
	share := float64(now.ran-s.last.ran) / float64(processors) / float64(max(now.at.Sub(s.last.at), 1))
	if ticks := now.totalTicks - s.last.totalTicks; s.last.totalTicks > 0 && ticks > 0 {
		share = max(share, float64(now.busyTicks-s.last.busyTicks)/float64(ticks))
	}
	s.last, s.share = now, (s.share+min(share, 1))/2
	return min(max((s.share-easyShare)/(shortShare-easyShare), 0), 1)
}
