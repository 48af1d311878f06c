package cli

import (
	"bufio"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// FuzzArguments wants what a flag accepts to mean what it says, with no overflow, and any path to take one line of a
// manifest, from which it can be read back.
func FuzzArguments(f *testing.F) {
	for _, text := range []string{"64MiB", "8388607 TiB", "30d", "1h30m", "6+3", "5-9", "-3", "7-", "v42", "varve://tiles@txn-a/a b\\\n", "tiles@v1"} {
		f.Add(text)
	}
	for _, ref := range []string{"fix", "fix~0", "fix~1", "v1", "~1", "2027-06-01"} {
		f.Add("varve://tiles@" + ref)
	}
	digits, escape := regexp.MustCompile(`^\d+`), regexp.MustCompile(`\\0[0-7]{3}`)
	// ParseRef shares code with what it judges here, so versions, dates and counts back are also known by their looks.
	noName := regexp.MustCompile(`^v\d+$|^\d{4}-\d\d-\d\d(T|$)|~`)
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := parseSize(text); err == nil {
			want, _ := new(big.Int).SetString(digits.FindString(text), 10)
			if unit := strings.IndexAny(text, "KMGT"); unit >= 0 {
				want.Lsh(want, uint(10+10*strings.IndexByte("KMGT", text[unit])))
			}
			if want.Cmp(big.NewInt(size)) != 0 {
				t.Fatalf("it is read as %d bytes", size)
			}
		}
		if d, err := parseDuration(text); err == nil && d < 0 {
			t.Fatalf("it is read as %v", d)
		}
		if r, err := parseRange(text); err == nil && (r.Length < 0 || r.Offset+r.Length < r.Offset || r.Offset < 0 != strings.HasPrefix(text, "-")) {
			t.Fatalf("it is read as %+v", r)
		}
		if s, err := parseStripe(text); err == nil && s.Data == 0 {
			t.Fatalf("it is read as %+v", s)
		}
		if a, err := parseTarget(text); err == nil && a.Ref != "" && !a.InTransaction() {
			// A branch has a bare name, which only the cluster can tell from a snapshot's.
			if ref, err := names.ParseRef(a.Ref); err != nil || ref != (names.Ref{Snapshot: a.Ref}) || noName.MatchString(a.Ref) {
				t.Fatalf("%v may be written", a)
			}
		}
		if v, err := parseVersion(text); err == nil && strings.TrimLeft(text, "v0") != strings.TrimLeft(fmt.Sprint(v), "0") {
			t.Fatalf("it is read as version %d", v)
		}
		if a, err := parseFile(text); err == nil && (a.String() != text || isFolder(a.Path)) {
			t.Fatalf("it is read as the file %+v", a)
		}
		if name, err := parseNamespace(text); err == nil && strings.TrimSuffix(strings.TrimPrefix(text, client.Scheme), "/") != name {
			t.Fatalf("it is read as the namespace %q", name)
		}

		var manifest strings.Builder
		w := bufio.NewWriter(&manifest)
		cite.WriteLines(w, cite.File{Path: "/" + text})
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		fields := strings.Fields(manifest.String())
		path := escape.ReplaceAllStringFunc(fields[3], func(octal string) string {
			b, _ := strconv.ParseUint(octal[1:], 8, 8)
			return string([]byte{byte(b)})
		})
		if fmt.Sprintln(fields[0], fields[1], fields[2], fields[3]) != manifest.String() || path != "/"+text {
			t.Fatalf("the manifest is %q", manifest.String())
		}
	})
}
