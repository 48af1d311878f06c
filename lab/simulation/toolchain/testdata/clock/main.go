// Clock computes, sleeps, and then has a data race. It prints the milliseconds of the first two, by its own clock and by the machine's.
package main

import (
	"fmt"
	"syscall"
	"time"
)

func machineMs() int64 {
	var now syscall.Timeval
	_ = syscall.Gettimeofday(&now)
	return now.Nano() / 1e6
}

func measure(work func()) {
	began, machineBegan := time.Now(), machineMs()
	work()
	fmt.Println(time.Since(began).Milliseconds(), time.Now().UnixMilli()-began.UnixMilli(), machineMs()-machineBegan)
}

func main() {
	measure(func() {
		for end := machineMs() + 1000; machineMs() < end; {
		}
	})
	measure(func() { time.Sleep(time.Second) })

	shared, done := 0, make(chan struct{})
	time.AfterFunc(0, func() { shared++; close(done) })
	shared++
	<-done
}
