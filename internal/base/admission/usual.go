package admission

import "time"

// usualAnswers is the least that an epoch needs to tell what is usual.
const usualAnswers = 2500

// usual is the mean delay of the last busy epoch in which no work met a window. Between slow machines that is above the target
// with no queue at all. A window that aimed below it would shrink to its floor, and the backlog would keep it there (journal 268).
type usual struct {
	mean time.Duration

	began   time.Time
	answers int
	delays  time.Duration
}

func (u *usual) note(now time.Time, delay time.Duration, limited bool) {
	if u.answers, u.delays = u.answers+1, u.delays+delay; !limited && now.Sub(u.began) < epoch {
		return
	}
	if !limited && u.answers >= usualAnswers {
		u.mean = u.delays / time.Duration(u.answers)
	}
	*u = usual{mean: u.mean, began: now}
}

// leastAim leaves room to work a backlog off. It is bounded, since a queue that grows slowly comes to seem usual.
func (u *usual) leastAim(target time.Duration) time.Duration { return min(u.mean*4/3, target*5/2) }
