//go:build linux

package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// measure is one run of one row.
type measure struct {
	bytes                           int64
	operations, seconds, cpuSeconds float64
}

func (m measure) unit() string {
	if m.bytes >= mib {
		return "MiB/s"
	}
	return "a second"
}

func (m measure) rate() float64 {
	if m.bytes >= mib {
		return m.operations * float64(m.bytes) / mib / m.seconds
	}
	return m.operations / m.seconds
}

// cost is the servers' CPU: seconds for a GiB, or milliseconds for a small operation.
func (m measure) cost() float64 {
	if m.bytes >= mib {
		return m.cpuSeconds / (m.operations * float64(m.bytes) / gib)
	}
	return m.cpuSeconds * 1000 / m.operations
}

func figure(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

// table keeps every run, by row and system, in the order in which they first came.
type table struct {
	rows, systems []string
	runs          map[[2]string][]measure
}

func (t *table) add(row, system string, m measure) {
	if t.runs == nil {
		t.runs = map[[2]string][]measure{}
	}
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	if !slices.Contains(t.systems, system) {
		t.systems = append(t.systems, system)
	}
	t.runs[[2]string{row, system}] = append(t.runs[[2]string{row, system}], m)
}

// print writes Markdown. A cell has each run's rate, and in brackets the median cost.
func (t *table) print(to io.Writer) {
	if len(t.rows) == 0 {
		return
	}
	text := "| work × streams | " + strings.Join(t.systems, " | ") + " |\n" + strings.Repeat("| --- ", len(t.systems)+1) + "|\n"
	for _, row := range t.rows {
		cells := []string{row}
		for _, system := range t.systems {
			cells = append(cells, cell(t.runs[[2]string{row, system}]))
		}
		text += "| " + strings.Join(cells, " | ") + " |\n"
	}
	_, _ = io.WriteString(to, text) // There is nowhere else to say that it failed.
}

func cell(runs []measure) string {
	if len(runs) == 0 {
		return ""
	}
	var rates []string
	var costs []float64
	for _, m := range runs {
		rates, costs = append(rates, figure(m.rate())), append(costs, m.cost())
	}
	slices.Sort(costs)
	return fmt.Sprintf("%s (%s)", strings.Join(rates, "; "), figure(costs[len(costs)/2]))
}
