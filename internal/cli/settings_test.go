package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFlagOverridesTheEnvironmentAndThatTheFile(t *testing.T) {
	t.Setenv("VARVE_NAME", "from-the-environment")
	t.Setenv("VARVE_DIR", "/from/the/environment")
	flags := new(app).serveCommand().Flags()
	must(t, flags.Parse([]string{"--dir", "/from/a/flag"}))
	must(t, applySettings(flags, "../../deploy/node.yaml"))
	for name, want := range map[string]string{
		"dir": "/from/a/flag", "name": "from-the-environment", "zone": "rack-1", "join": "[store-1:9400,store-2:9400,store-3:9400]", "repair-after": "0s",
	} {
		if got := flags.Lookup(name).Value.String(); got != want {
			t.Errorf("%s is %q, not %q", name, got, want)
		}
	}
}

func TestSettingsThatMakeNoSenseAreRefusedByName(t *testing.T) {
	for text, words := range map[string]string{
		"repair_after: 1m":         `"repair_after", which is no setting`,
		"repair-after: 10":         "repair-after in ",
		"join: {a: b}":             "line 1: join",
		"zone: a\nzone: b":         "already defined",
		"zone: [a, b]":             "line 1: zone must be a plain value",
		"join: [a:1, ~]":           "line 1: join must be a list of plain values",
		"roles: []":                "line 1: roles is an empty list",
		"zone: !env ZONE":          "line 1: zone has the tag !env",
		"zone: a\n---\nmachine: b": "line 3: a second document",
		"zone: a\n~: b":            "line 2: a setting has no name",
		"- a":                      "cannot read the settings",
	} {
		file := filepath.Join(t.TempDir(), "node.yaml")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		var output strings.Builder
		if exit := Run(t.Context(), []string{"serve", "--config", file}, nil, &output, &output); exit != 2 || !strings.Contains(output.String(), words) {
			t.Errorf("%q gave exit %d: %s", text, exit, &output)
		}
	}
}

func TestASettingMeansWhatYAMLSays(t *testing.T) {
	for text, want := range map[string]string{
		"":                                   "",
		"machine:":                           "",
		"machine: null":                      "",
		"machine: ~":                         "",
		"machine: NULL\njoin: null\ntick: ~": "",
		"zone: &none null\nmachine: *none":   "",
		`machine: "null"`:                    "null",
		"machine: 010":                       "010",
		"name: &host m1\nmachine: *host":     "m1",
		"<<: {machine: m1}\njoin: []":        "m1",
		"---\nmachine: m1\n---\n# The end.":  "m1",
	} {
		file := filepath.Join(t.TempDir(), "node.yaml")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		flags := new(app).serveCommand().Flags()
		err := applySettings(flags, file)
		if machine, join := flags.Lookup("machine").Value.String(), flags.Lookup("join").Value.String(); err != nil || machine != want || join != "[]" {
			t.Errorf("%q gives the machine %q, the members %s, and %v", text, machine, join, err)
		}
	}
}
