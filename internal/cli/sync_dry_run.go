package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/client"
)

// runDifferences are sorted in memory at a time.
const runDifferences = 4 * manyFiles

// differences are those that a dry run finds, in any order. It gives them in the order of their paths, by merging sorted runs.
// The zero value is empty. It must be closed.
type differences struct {
	unsorted []client.Difference
	runs     []*spool[client.Difference]
}

func (d *differences) add(difference client.Difference) {
	d.unsorted = append(d.unsorted, difference)
	if len(d.unsorted) == runDifferences {
		d.endRun()
	}
}

func (d *differences) endRun() {
	slices.SortFunc(d.unsorted, func(x, y client.Difference) int { return strings.Compare(x.Path, y.Path) })
	run := new(spool[client.Difference])
	for _, difference := range d.unsorted {
		run.add(difference)
	}
	d.runs, d.unsorted = append(d.runs, run), d.unsorted[:0]
}

// finish says whether all could be kept. It comes after the last add.
func (d *differences) finish() (err error) {
	d.endRun()
	for _, run := range d.runs {
		err = cmp.Or(err, run.finish())
	}
	return err
}

func (d *differences) close() {
	for _, run := range d.runs {
		run.close()
	}
}

// runCursor is at the first difference that is left of a run, if `more` is set.
type runCursor struct {
	next  func() (client.Difference, error, bool)
	first client.Difference
	more  bool
}

func (c *runCursor) advance() (err error) {
	c.first, err, c.more = c.next()
	return err
}

// visit is given them in order, some thousands at a time.
func (d *differences) visit(visit func([]client.Difference) error) error {
	cursors := make([]*runCursor, len(d.runs))
	for i, run := range d.runs {
		next, stop := iter.Pull2(run.all())
		defer stop()
		cursors[i] = &runCursor{next: next}
		if err := cursors[i].advance(); err != nil {
			return err
		}
	}
	var chunk []client.Difference
	for {
		cursors = slices.DeleteFunc(cursors, func(c *runCursor) bool { return !c.more })
		if len(cursors) == 0 {
			return visit(chunk)
		}
		if len(chunk) == itemsAtOnce {
			if err := visit(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		least := slices.MinFunc(cursors, func(x, y *runCursor) int { return strings.Compare(x.first.Path, y.first.Path) })
		chunk = append(chunk, least.first)
		if err := least.advance(); err != nil {
			return err
		}
	}
}

func (a *app) printDryRun(s *syncer) error {
	if err := s.differences.finish(); err != nil {
		return err
	}
	if a.json {
		return a.printDryRunAsJSON(s)
	}
	err := s.differences.visit(func(chunk []client.Difference) error {
		return a.print(nil, func(p page) { describeDifferences(p, chunk) })
	})
	if err != nil {
		return err
	}
	return a.print(nil, func(p page) { p.line("dry run: %s", s.report.counts()) })
}

// printDryRunAsJSON writes what writeJSON would, if the report had all its differences.
func (a *app) printDryRunAsJSON(s *syncer) error {
	const inList, listEnd, end = "\n    ", "\n  ", "]\n}\n"
	var text bytes.Buffer
	report := s.report
	report.Differences = []client.Difference{}
	if err := writeJSON(&text, report); err != nil {
		return err
	}
	out := bufio.NewWriter(a.output(a.stdout)) // An error in writing sticks.
	_, _ = out.Write(bytes.TrimSuffix(text.Bytes(), []byte(end)))
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent(inList[1:], "  ")
	before, after := inList, ""
	err := s.differences.visit(func(chunk []client.Difference) error {
		for _, difference := range chunk {
			text.Reset()
			text.WriteString(before)
			if err := encoder.Encode(difference); err != nil {
				return err
			}
			_, _ = out.Write(bytes.TrimSuffix(text.Bytes(), []byte("\n")))
			before, after = ","+inList, listEnd
		}
		return out.Flush()
	})
	if err != nil {
		return err
	}
	_, _ = out.WriteString(after + end)
	return out.Flush()
}
