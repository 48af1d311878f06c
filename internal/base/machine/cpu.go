package machine

import (
	"fmt"
	"os"
	"time"
)

// CPUTimes returns for how long the process's threads have run, and have waited for a core. Both are 0 where the system does not say.
func CPUTimes() (ran, waited time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task") // Then there are none to add up.
	for _, thread := range threads {
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat") // Then nothing is found in it.
		var running, waiting int64
		if _, err := fmt.Sscan(string(text), &running, &waiting); err == nil {
			ran, waited = ran+time.Duration(running), waited+time.Duration(waiting)
		}
	}
	return ran, waited
}
