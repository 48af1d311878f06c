package check

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	// A chart is so many units wide, and a row so high.
	chartWidth, rowHeight = 1000, 14
	slots                 = 250
	// pictured is how many breaches get a close-up, and neighbours how many calls it shows beside each that is evidence.
	pictured, neighbours = 6, 14
	maxFaultRows         = 12
)

//go:embed picture.html
var pictureTemplate string

// chart is rows of bars over a stretch of the record's time.
type chart struct {
	from, until time.Duration
	Bars        []bar
	Labels      []bar
	Ticks       []bar
	Height      int
}

// bar is a rectangle or a text.
type bar struct {
	X, Y, Width, Height float64
	Class, Text         string
}

type closeUp struct {
	Breach
	Chart *chart
	View  string
}

func newChart(from, until time.Duration) *chart {
	c := &chart{from: from, until: max(until, from+time.Millisecond)}
	for i := range time.Duration(10) {
		at := from + i*(c.until-from)/10
		c.Ticks = append(c.Ticks, bar{X: c.x(at), Text: fmt.Sprintf("%.3f s", at.Seconds())})
	}
	return c
}

func (c *chart) x(at time.Duration) float64 {
	return float64(int(10*chartWidth*float64(min(max(at, c.from), c.until)-c.from)/float64(c.until-c.from))) / 10
}

// row adds one, and returns its top.
func (c *chart) row(label, class string, height int) float64 {
	top := float64(c.Height)
	c.Labels = append(c.Labels, bar{Y: top + rowHeight - 3, Text: label, Class: class})
	c.Height += height
	return top
}

func (c *chart) span(top float64, from, until time.Duration, class, text string) {
	c.Bars = append(c.Bars, bar{c.x(from), top + 2, max(2, c.x(until)-c.x(from)), rowHeight - 3, class, text})
}

// addFaults gives each of a few faults a row, and else each kind.
func (c *chart) addFaults(faults []Fault) {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { from, until := f.span(); return until < c.from || from > c.until })
	rows := map[string]float64{}
	for _, fault := range faults {
		from, until := fault.span()
		text := fmt.Sprintf("%s %s, %.1f to %.1f s", fault.Kind, strings.Join(fault.Nodes, ","), from.Seconds(), until.Seconds())
		label := text
		if len(faults) > maxFaultRows {
			label = fault.Kind
		}
		if _, ok := rows[label]; !ok {
			rows[label] = c.row(label, "", rowHeight)
		}
		c.span(rows[label], from, until, "fault", text)
	}
}

// addTraffic shows how many calls were answered over time, and on top of them how many were not.
func (c *chart) addTraffic(h *History) {
	var answered, failed [slots]int
	most := 1
	for _, call := range h.Calls {
		if slot := int(c.x(call.End)) * slots / (chartWidth + 1); call.Final {
			continue
		} else if call.isAnswered() {
			answered[slot]++
			most = max(most, answered[slot])
		} else {
			failed[slot]++
		}
	}
	const height, width = 2*rowHeight - 3, chartWidth / slots
	bottom := c.row(h.Name, "", 2*rowHeight) + height
	for slot := range slots {
		good := height * answered[slot] / most
		bad := min(height-good, (height*failed[slot]+most-1)/most)
		c.Bars = append(c.Bars, bar{X: float64(slot * width), Y: bottom - float64(good), Width: width, Height: float64(good), Class: "ok"},
			bar{X: float64(slot * width), Y: bottom - float64(good+bad), Width: width, Height: float64(bad), Class: "failed"})
	}
}

// overview shows the whole run.
func (v Verdict) overview() *chart {
	end := v.record.LoadEnded
	for _, h := range v.record.Namespaces {
		if len(h.Calls) > 0 {
			end = max(end, h.Calls[len(h.Calls)-1].End)
		}
	}
	c := newChart(0, end)
	top := c.row("breaches", "", rowHeight)
	for _, breach := range v.Breaches {
		c.span(top, breach.At, breach.At, "evidence", breach.Promise+" in "+breach.Namespace)
	}
	c.addFaults(v.record.Faults)
	for _, h := range v.record.Namespaces {
		c.addTraffic(h)
	}
	return c
}

// closeUp shows the calls that are evidence, those that ended just before and after each, and the faults and leaders of that time.
func (v Verdict) closeUp(breach Breach) *chart {
	i := slices.IndexFunc(v.record.Namespaces, func(h *History) bool { return h.Name == breach.Namespace })
	if i < 0 || len(breach.calls) == 0 {
		return nil
	}
	h, evidence := v.record.Namespaces[i], breach.calls[:min(len(breach.calls), 4)]
	var calls []*Call
	from, until := never, time.Duration(0)
	for at, call := range h.Calls {
		if !slices.Contains(evidence, call) {
			continue
		}
		for _, near := range h.Calls[max(0, at-neighbours):min(len(h.Calls), at+neighbours/2)] {
			if from, until = min(from, call.Start, near.End), max(until, near.End); !slices.Contains(calls, near) {
				calls = append(calls, near)
			}
		}
	}
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
	c := newChart(from-(until-from)/20, until+(until-from)/20)
	c.addFaults(v.record.Faults)
	for i, seat := range h.Seats {
		if i+1 == len(h.Seats) && seat.End < from || i+1 < len(h.Seats) && seat.End < until && h.Seats[i+1].End > from && (seat.End < from || h.Seats[max(0, i-1)].Leader != seat.Leader) {
			c.row(fmt.Sprintf("at %.1f s %s led %v", seat.End.Seconds(), seat.Leader, seat.Replicas), "", rowHeight)
		}
	}
	for _, call := range calls {
		class := map[bool]string{true: "ok", false: "failed"}[call.isAnswered()]
		if slices.Contains(evidence, call) {
			class = "evidence"
		}
		c.span(c.row(h.describe(call), class, rowHeight), call.Start, call.End, class, fmt.Sprintf("%v to %v %s", call.Start, call.End, call.Message))
	}
	return c
}

// describe says in a line what was asked, of whom, and what came of it.
func (h *History) describe(call *Call) string {
	what := []string{cmp.Or(call.Gateway, "client") + ":", call.Kind, call.Path}
	if call.isWrite() {
		w := h.Writes[call.Write]
		what = append(what, fmt.Sprint("#", w.ID), w.End, w.Snapshot, w.Ref)
		for _, change := range w.Changes {
			what = append(what, change.Path)
		}
	} else if ref := cmp.Or(call.Ref, call.Snapshot, versionRef(call.Pin)); ref != "" {
		what = append(what, "@"+ref)
	}
	return strings.Join(strings.Fields(strings.Join(append(what, "→", call.Code, versionRef(call.Version)), " ")), " ")
}

// draw writes one page that needs nothing else. It shows the first breach of each promise before any second one.
func (v Verdict) draw(page io.Writer) error {
	var firsts, others []closeUp
	for _, breach := range v.Breaches {
		if slices.ContainsFunc(firsts, func(c closeUp) bool { return c.Promise == breach.Promise }) {
			others = append(others, closeUp{Breach: breach})
		} else {
			firsts = append(firsts, closeUp{Breach: breach, View: breach.view})
		}
	}
	closeUps := append(firsts, others...)
	closeUps = closeUps[:min(len(closeUps), max(len(firsts), pictured))]
	for i := range closeUps {
		closeUps[i].Chart = v.closeUp(closeUps[i].Breach)
	}
	layout, err := template.New("picture").Parse(pictureTemplate)
	if err != nil {
		return err
	}
	return layout.Execute(page, map[string]any{"Verdict": v, "Record": v.record, "Overview": v.overview(), "CloseUps": closeUps})
}
