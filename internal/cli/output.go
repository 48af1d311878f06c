package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"
)

// page is text for people, in which tabs make columns.
type page struct{ w io.Writer }

// line adds a line. An error in writing sticks, and comes out when the page is flushed.
func (p page) line(format string, args ...any) {
	_, _ = fmt.Fprintln(p.w, harmless(fmt.Sprintf(format, args...)))
}

// print writes a command's result: the value under --json, and else what `text` makes of it.
func (a *app) print(value any, text func(page)) error {
	if a.json {
		return writeJSON(a.output(a.stdout), value)
	}
	buffer := bufio.NewWriter(a.output(a.stdout))
	columns := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	text(page{columns})
	if err := columns.Flush(); err != nil {
		return err
	}
	return buffer.Flush()
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printable quotes a name that would otherwise break a line or drive the terminal.
func printable(name string) string {
	if strings.ContainsFunc(name, unicode.IsControl) {
		return strconv.Quote(name)
	}
	return name
}

// harmless escapes all that could drive a terminal, in text that has names within it. Its lines and tabs stay.
func harmless(text string) string {
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		letter := text[:size]
		if unicode.IsControl(r) && r != '\n' && r != '\t' || r == utf8.RuneError && size == 1 {
			letter = strings.Trim(strconv.Quote(letter), `"`)
		}
		out.WriteString(letter)
		text = text[size:]
	}
	return out.String()
}

func formatBytes[N int64 | uint64 | uint32](n N) string {
	if n < 1024 {
		return fmt.Sprintf("%d B", n)
	}
	value, unit := float64(n)/1024, 0
	for ; value >= 1024; unit++ {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", value, "KMGTPE"[unit])
}

func formatTime(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(time.DateTime)
}

func count[N int | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
