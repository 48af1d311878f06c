package report

import "fmt"

// Counts are the servers' costs. But for CPU, they are the same on every machine.
type Counts struct {
	// Messages are writes to the links between nodes. A client's request and its answer are not among them.
	Messages    float64 `json:"messages"`
	Syncs       float64 `json:"syncs"`
	TableReads  float64 `json:"table_reads"`
	TableWrites float64 `json:"table_writes"`
	CPUUs       float64 `json:"cpu_us"`
}

func (c Counts) plus(d Counts) Counts {
	return Counts{c.Messages + d.Messages, c.Syncs + d.Syncs, c.TableReads + d.TableReads, c.TableWrites + d.TableWrites, c.CPUUs + d.CPUUs}
}

func (c Counts) per(commits float64) Counts {
	if commits == 0 {
		return Counts{}
	}
	return Counts{
		round(c.Messages / commits), round(c.Syncs / commits), round(c.TableReads / commits), round(c.TableWrites / commits), round(c.CPUUs / commits),
	}
}

func (c Counts) String() string {
	return fmt.Sprintf("%.1f messages, %.2f syncs, %.1f reads and %.1f writes of tables, %.0f µs of CPU",
		c.Messages, c.Syncs, c.TableReads, c.TableWrites, c.CPUUs)
}
