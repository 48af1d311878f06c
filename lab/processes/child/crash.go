package child

import (
	"regexp"
	"strings"
)

const crashLines = 60

// Crash returns the start of the first panic or race report in a program's output, or "".
// It also finds the panics that net/http recovers from.
func Crash(output string) string {
	at := regexp.MustCompile(`(?m)^panic: |^fatal error: |http: panic serving|WARNING: DATA RACE`).FindStringIndex(output)
	if at == nil {
		return ""
	}
	lines := strings.SplitN(output[at[0]:], "\n", crashLines+1)
	return strings.Join(lines[:min(len(lines), crashLines)], "\n")
}
