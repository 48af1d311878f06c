package cite

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// OfPublication returns the citation of a snapshot that is published, whose digest was worked out then.
func OfPublication(p *varvepb.Publication) *Citation {
	credits := p.GetCredits()
	return &Citation{
		Address: "varve://" + p.Namespace + "@" + p.Snapshot + "/" + p.Folder, Namespace: p.Namespace, Snapshot: p.Snapshot, Folder: p.Folder, Version: p.Version,
		Date: time.UnixMilli(p.CommittedUnixMs).UTC(), Files: int(p.Files), Bytes: int64(p.Bytes), Digest: p.Digest,
		URL: p.Url, Title: credits.GetTitle(), Creators: credits.GetCreators(), License: credits.GetLicense(), DOI: credits.GetDoi(),
	}
}

// Name is the title, or else made of the names.
func (c *Citation) Name() string { return cmp.Or(c.Title, c.Namespace+", snapshot "+c.Snapshot) }

func (c *Citation) publishedText() string {
	var text strings.Builder
	for _, line := range [][2]string{{"title", c.Title}, {"creators", strings.Join(c.Creators, "; ")}, {"licence", c.License}, {"doi", c.DOI}, {"url", c.URL}} {
		if line[1] != "" {
			_, _ = fmt.Fprintf(&text, "%-8s %s\n", line[0], line[1])
		}
	}
	return text.String()
}

// escapeTeX has no bare brace in what it writes for one, since BibTeX counts even those that follow a backslash.
func escapeTeX(text string) string {
	return strings.NewReplacer(`\`, `\textbackslash{}`, `{`, `\textbraceleft{}`, `}`, `\textbraceright{}`, `~`, `\textasciitilde{}`, `^`, `\textasciicircum{}`,
		`&`, `\&`, `%`, `\%`, `$`, `\$`, `#`, `\#`, `_`, `\_`).Replace(text)
}

func (c *Citation) publishedBibTeX() string {
	var authors []string
	for _, creator := range c.Creators {
		name := escapeTeX(creator)
		if strings.Contains(strings.ToLower(name), " and ") || strings.Count(name, ",") > 2 {
			name = "{" + name + "}" // BibTeX would take it for several.
		}
		authors = append(authors, name)
	}
	note := fmt.Sprintf(`Version %d, %s. Manifest SHA-256: \texttt{%s}`, c.Version, c.countFiles(), c.Digest)
	var text strings.Builder
	_, _ = fmt.Fprintf(&text, "@misc{%s:%s,\n", c.Namespace, c.Snapshot)
	for _, field := range [][2]string{
		{"title", "{" + escapeTeX(c.Name()) + "}"},
		{"author", strings.Join(authors, " and ")},
		{"howpublished", `\url{` + c.URL + `}`},
		{"url", c.URL},
		{"doi", c.DOI},
		{"license", c.License},
		{"version", fmt.Sprint(c.Version)},
		{"year", fmt.Sprint(c.Date.Year())},
		{"date", c.Date.Format(time.DateOnly)},
		{"note", note},
	} {
		if field[1] != "" {
			_, _ = fmt.Fprintf(&text, "  %-13s = {%s},\n", field[0], field[1])
		}
	}
	return text.String() + "}"
}
