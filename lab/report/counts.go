package report

import "fmt"

// Counts are the servers' costs. But for CPU, they are the same on every machine.
type Counts struct {
	// Messages are writes to the links between nodes. A client's request and its answer are not among them.
	Messages    float64 `json:"messages"`
	Syncs       float64 `json:"syncs"`
	TableReads  float64 `json:"table_reads"`
	TableWrites float64 `json:"table_writes"`
	// TableSeeks is nil if no server counts them, since 0 is a figure worth having.
	TableSeeks *float64 `json:"table_seeks"`
	Cost
}

// Cost is what a Go process has spent.
type Cost struct {
	Allocations float64 `json:"allocations"`
	CPUUs       float64 `json:"cpu_us"`
}

func (c Counts) plus(d Counts) Counts {
	sum := Counts{c.Messages + d.Messages, c.Syncs + d.Syncs, c.TableReads + d.TableReads, c.TableWrites + d.TableWrites, d.TableSeeks, c.Cost.plus(d.Cost)}
	if c.TableSeeks != nil {
		sum.TableSeeks = new(*c.TableSeeks)
		if d.TableSeeks != nil {
			*sum.TableSeeks += *d.TableSeeks
		}
	}
	return sum
}

func (c Cost) plus(d Cost) Cost { return Cost{c.Allocations + d.Allocations, c.CPUUs + d.CPUUs} }

func (c Counts) per(commits float64) Counts {
	if commits == 0 {
		return Counts{}
	}
	each := Counts{round(c.Messages / commits), round(c.Syncs / commits), round(c.TableReads / commits), round(c.TableWrites / commits), nil, c.Cost.per(commits)}
	if c.TableSeeks != nil {
		each.TableSeeks = new(round(*c.TableSeeks / commits))
	}
	return each
}

func (c Cost) per(commits float64) Cost {
	if commits == 0 {
		return Cost{}
	}
	return Cost{round(c.Allocations / commits), round(c.CPUUs / commits)}
}

func (c Counts) String() string {
	seeks := "seeks not counted"
	if c.TableSeeks != nil {
		seeks = fmt.Sprintf("%.2f of them seeks", *c.TableSeeks)
	}
	return fmt.Sprintf("%.1f messages, %.2f syncs, %.1f reads (%s) and %.1f writes of tables, %v",
		c.Messages, c.Syncs, c.TableReads, seeks, c.TableWrites, c.Cost)
}

func (c Cost) String() string {
	return fmt.Sprintf("%.0f allocations, %.0f µs of CPU", c.Allocations, c.CPUUs)
}
