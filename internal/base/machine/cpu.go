package machine

import (
	"fmt"
	"os"
	"strings"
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

// CorePool returns a name for the cores that the process may run on, which no other machine's have. It is empty where the system does not say.
func CorePool() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Then the name is empty.
	status, _ := os.ReadFile("/proc/self/status")             // Likewise.
	_, rest, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	cores, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(string(boot)) + cores
}

// HostTimes returns how long all of the machine's cores have run, and how long they were ready to run while the host of a
// virtual machine ran something else. Both are 0 where the kernel does not say.
func HostTimes() (given, withheld time.Duration) {
	const tick = 10 * time.Millisecond
	text, _ := os.ReadFile("/proc/stat") // Then nothing is found in it.
	var label string
	var user, nice, system, idle, ioWait, irq, softIRQ, steal int64
	if _, err := fmt.Sscan(string(text), &label, &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal); err != nil {
		return 0, 0
	}
	return time.Duration(user+nice+system+irq+softIRQ) * tick, time.Duration(steal) * tick
}
