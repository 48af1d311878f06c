package machine

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func processTime() (_ time.Duration, known bool) {
	var usage unix.Rusage
	err := unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}

func allowedCoreTicks() (busy, total int64) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // Then no core counts.
	text, _ := os.ReadFile("/proc/stat")   // Then nothing is found in it.
	return coreTicks(string(text), allowed.IsSet)
}

// coreTicks counts a wait for a disk as idle, and what a virtual machine's host withholds as busy.
func coreTicks(stat string, allowed func(core int) bool) (busy, total int64) {
	const idleColumn, diskWaitColumn, columns = 3, 4, 8
	for line := range strings.Lines(stat) {
		rest, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			break
		}
		number, rest, _ := strings.Cut(rest, " ")
		if core, err := strconv.Atoi(number); err != nil || !allowed(core) {
			continue
		}
		fields := strings.Fields(rest)
		for column, field := range fields[:min(len(fields), columns)] {
			ticks, _ := strconv.ParseInt(field, 10, 64) // Then it adds nothing.
			total += ticks
			if column != idleColumn && column != diskWaitColumn {
				busy += ticks
			}
		}
	}
	return busy, total
}
