package check

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ReadFaults takes the place of the record's faults with all those that fell from outside. Each line is
//
//	START END KIND NODE,NODE,…
//
// with the times in Unix seconds, each true to within the slack. Blank lines, and those that start with #, are passed over.
// Under the kinds kill, stop, power, pause and destroy, the nodes ran no code from START to END; a node that was destroyed is out
// until it has been replaced or removed. Any other kind is drawn and counted, and excuses a namespace from carrying on.
func (r *Record) ReadFaults(text io.Reader, slack time.Duration) error {
	var faults []Fault
	lines := bufio.NewScanner(text)
	for number := 1; lines.Scan(); number++ {
		fields := strings.Fields(lines.Text())
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		fault, ok := r.parseFault(fields, slack)
		if !ok {
			return fmt.Errorf("line %d is not START END KIND NODE,NODE with times in order, in Unix seconds", number)
		}
		for _, node := range fault.Nodes {
			if _, known := r.Zones[node]; fault.Dead && !known {
				return fmt.Errorf("line %d: the cluster had no node %s", number, node)
			}
		}
		// One that missed the load tests nothing, and is not counted.
		if fault.Ended > 0 && fault.Begun < r.LoadEnded {
			faults = append(faults, fault)
		}
	}
	r.Faults, r.AllNoted = faults, true
	return lines.Err()
}

func (r *Record) parseFault(fields []string, slack time.Duration) (Fault, bool) {
	if len(fields) != 4 {
		return Fault{}, false
	}
	var times [2]time.Duration
	for i := range times {
		seconds, err := strconv.ParseFloat(fields[i], 64)
		if err != nil || !(seconds > 0 && seconds < 1<<33) {
			return Fault{}, false
		}
		times[i] = time.UnixMilli(int64(seconds * 1000)).Sub(r.Epoch)
	}
	fault := Fault{Kind: fields[2], Nodes: strings.Split(fields[3], ","), Begun: times[0] - slack, Ended: times[1] + slack}
	fault.Dead = slices.Contains([]string{"kill", "stop", "power", "pause", "destroy"}, fault.Kind)
	if fault.Dead && times[0]+slack < times[1]-slack {
		fault.From, fault.Until = times[0]+slack, times[1]-slack
	}
	return fault, times[0] <= times[1]
}
