// This takes the place of the program for one seed. Each seed tries one thing that the simulation counts on.
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"
)

var kernel runtime.Simulation

func main() {
	done := make(chan struct{})
	kernel.Seed(1, 0)
	kernel.Go(1, func() {
		defer close(done)
		map[string]func(){"1": stopProcesses, "2": deadlock, "3": spin, "4": crash, "5": stray}[os.Getenv("SEED")]()
	})
	<-done
}

func stopProcesses() {
	began, ticks, fired := time.Now(), 0, 0
	var ahead time.Duration
	kernel.ShiftClock(2, int64(time.Hour))
	kernel.Go(2, func() {
		defer func() { fired += 100 }()
		ahead = time.Now().Round(0).Sub(began.Round(0)) - time.Since(began)
		time.AfterFunc(15*time.Second, func() { fired++ })
		time.AfterFunc(35*time.Second, func() { fired++ })
		for range time.Tick(time.Second) {
			ticks++
		}
	})
	time.Sleep(time.Second / 2)
	var seen []int
	for _, step := range []func(int){kernel.Pause, kernel.Resume, kernel.Kill, func(int) {}} {
		time.Sleep(10 * time.Second)
		seen = append(seen, ticks, fired)
		step(2)
		runtime.GC()
	}
	fmt.Printf(`{"Trace": "%v %v"}`, ahead, seen)
}

func deadlock() {
	var mu sync.Mutex
	mu.Lock()
	mu.Lock()
}

func spin() {
	for began := time.Now(); time.Since(began) == 0; {
		runtime.Gosched()
	}
}

func crash() {
	kernel.Go(2, func() { panic("a node's bug") })
	time.Sleep(time.Second)
}

// stray takes something from outside the simulation.
func stray() { fmt.Printf(`{"Trace": "%d %d"}`, rand.Int(), os.Getpid()) }
