package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// placesShown is how many of the worst the text names.
const placesShown = 4

// Way is where an operation went. Any name may be empty.
type Way struct{ Gateway, Home, Namespace string }

// Places has the figures of the judged groups, by gateway, by home or by namespace.
type Places map[string]*Figures

func (p *Places) at(name string) *Figures {
	f := (*p)[name]
	if f == nil {
		f = (&Figures{})
		if *p == nil {
			*p = Places{}
		}
		(*p)[name] = f
	}
	return f
}

func (p *Places) add(other Places) {
	for name, f := range other {
		p.at(name).add(f)
	}
}

func (p Places) whole() bool { return !slices.Contains(slices.Collect(maps.Values(p)), nil) }

func (p Places) derive(spanS float64) {
	for _, f := range p {
		f.derive(spanS)
	}
}

// text is one line, with the longest tails and the median one.
func (p Places) text(kind string) string {
	if len(p) == 0 {
		return ""
	}
	names := slices.SortedFunc(maps.Keys(p), func(a, b string) int { return cmp.Or(cmp.Compare(p[b].P99Ms, p[a].P99Ms), cmp.Compare(a, b)) })
	var worst []string
	for _, name := range names[:min(len(names), placesShown)] {
		worst = append(worst, fmt.Sprintf("%s %.1f ms (%d of %d late)", name, p[name].P99Ms, p[name].Missed, p[name].Due))
	}
	return fmt.Sprintf("p99 by %s: %s; the median of %d is %.1f ms\n", kind, strings.Join(worst, ", "), len(names), p[names[len(names)/2]].P99Ms)
}
