package cli

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/test/harness"
)

var referenceFile = flag.String("reference", "", "write the reference to this file")

// reference is docs/reference.md in the making.
type reference struct {
	strings.Builder
	t *testing.T
}

func (r *reference) line(format string, args ...any) { fmt.Fprintf(r, format+"\n", args...) }

func (r *reference) row(cells ...string) {
	for _, cell := range cells {
		fmt.Fprintf(r, "| %s ", strings.ReplaceAll(cell, "|", `\|`))
	}
	r.line("|")
}

func (r *reference) table(heads ...string) {
	r.line("")
	r.row(heads...)
	r.row(slices.Repeat([]string{"---"}, len(heads))...)
}

func (r *reference) read(path string) string {
	text, err := os.ReadFile("../../" + path)
	must(r.t, err)
	return string(text)
}

func TestTheReferenceCanBeMadeAndCoversWhatTheGuideAndTheAlertsUse(t *testing.T) {
	s, r := newShell(t), &reference{t: t}
	r.line("# Reference\n\n<!-- `make reference` writes this page. -->\n")
	r.line("[Commands](#commands) · [Settings of a node](#settings-of-a-node) · [API](#api) · [Health codes](#health-codes) · [Metrics](#metrics)")
	root := new(app).rootCommand()
	r.line("\n## Commands\n\n[The user's guide](guide.md) explains them, their JSON and their exits. These flags go with every one.")
	r.flags(root.PersistentFlags(), false)
	r.commands(root)
	serve, _, err := root.Find([]string{"serve"})
	must(t, err)
	r.line("\n## Settings of a node\n\n%s", settingsHelp)
	r.flags(serve.LocalNonPersistentFlags(), true)
	r.api()
	r.healthCodes()
	s.put("a", "so that there is a pack")
	r.line("\n## Metrics\n\nEvery node has `/metrics`, with Go's and the process's usual figures too. No label names a namespace, a key or a path.")
	r.metrics(s.endpoint + "/metrics")
	r.line("\nA gateway also has the status as `/v1/metrics`, for any key.")
	r.metrics(s.endpoint + "/v1/metrics")

	for _, name := range regexp.MustCompile(`varve_\w+`).FindAllString(r.read("deploy/alerts.yaml")+r.read("deploy/dashboard.json"), -1) {
		if !strings.Contains(r.String(), "`"+strings.TrimSuffix(strings.TrimSuffix(name, "_bucket"), "_count")+"`") {
			t.Errorf("an alert or a panel uses %s, which no node has", name)
		}
	}
	if *referenceFile != "" {
		must(t, os.WriteFile(*referenceFile, []byte(r.String()), 0o644))
	}
}

func (r *reference) commands(command *cobra.Command) {
	if !command.HasSubCommands() {
		command.DisableFlagsInUseLine = true
		r.line("\n### `%s`\n\n%s.", command.UseLine(), command.Short)
		if command.Name() != "serve" {
			r.flags(command.LocalNonPersistentFlags(), false)
		}
	}
	for _, child := range command.Commands() {
		r.commands(child)
	}
}

func (r *reference) flags(flags *pflag.FlagSet, asSettings bool) {
	if asSettings {
		r.table("setting", "variable", "meaning")
	} else if flags.HasFlags() {
		r.table("flag", "meaning")
	}
	flags.VisitAll(func(f *pflag.Flag) {
		value, usage := pflag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) && !strings.Contains(f.DefValue, "/") {
			usage += " (default " + f.DefValue + ")"
		}
		name := strings.TrimSpace(prefixed("-", f.Shorthand) + " --" + f.Name + " " + strings.ToUpper(value))
		if asSettings {
			r.row("`"+name+"`", "`"+settingVariable(f.Name)+"`", usage)
		} else {
			r.row("`"+name+"`", usage)
		}
	})
}

func (r *reference) api() {
	r.line("\n## API\n\nEach method is `POST /v1/METHOD`. [api.md](api.md) has examples and the routes for bytes, and [varve.proto](../proto/varvepb/varve.proto) every field.")
	r.table("method", "request", "reply", "notes")
	method := regexp.MustCompile(`((?:  //.*\n)*)  rpc (\w+)\((\w+)\) returns \((\w+)\)`)
	for _, m := range method.FindAllStringSubmatch(r.read("proto/varvepb/varve.proto"), -1) {
		r.row("`"+m[2]+"`", m[3], m[4], strings.Join(strings.Fields(strings.ReplaceAll(m[1], "//", "")), " "))
	}
}

func (r *reference) healthCodes() {
	r.line("\n## Health codes\n\n[When things break](troubleshooting.md#health-codes) says what each means.")
	r.table("code", "remedy")
	guide := r.read("docs/troubleshooting.md")
	for _, remedy := range admin.Remedies() {
		if r.row("`"+remedy.Code+"`", remedy.Text); !strings.Contains(guide, "| `"+remedy.Code+"` |") {
			r.t.Errorf("troubleshooting.md has no row for %s", remedy.Code)
		}
	}
}

func (r *reference) metrics(url string) {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, url, nil)
	must(r.t, err)
	reply, err := harness.HTTP().Do(request)
	must(r.t, err)
	defer reply.Body.Close()
	page, err := io.ReadAll(reply.Body)
	must(r.t, err)
	r.table("metric", "type", "labels", "meaning")
	for _, m := range regexp.MustCompile(`# HELP (varve_\w+) (.*)\n# TYPE \w+ (\w+)\n(.*)`).FindAllStringSubmatch(string(page), -1) {
		var labels []string
		for _, label := range regexp.MustCompile(`(\w+)="`).FindAllStringSubmatch(m[4], -1) {
			labels = append(labels, label[1])
		}
		r.row("`"+m[1]+"`", m[3], strings.Join(labels, ", "), m[2])
	}
}
