package stages

import "time"

// Watch follows one request through stages that come in a row. The zero Watch notes nothing.
type Watch struct {
	times *Times
	stage Stage
	since time.Time
}

// Begin starts a watch in its first stage.
func (t *Times) Begin(first Stage, now time.Time) Watch { return Watch{t, first, now} }

// HasEnded reports whether a stage lies behind it.
func (w *Watch) HasEnded(stage Stage) bool { return w.stage > stage }

// End ends a stage, unless that is over already. Any before it that were not seen to end do so too, and the first of them gets the time.
func (w *Watch) End(stage Stage, now time.Time) {
	for ; w.stage <= stage; w.stage++ {
		w.times.Note(w.stage, now.Sub(w.since))
		w.since = now
	}
}
