package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestRemovedSnapshotsAreFoundByPadding(t *testing.T) {
	for _, first := range []build{format1, format4} {
		t.Run(string(first), func(t *testing.T) {
			old, s := start(t, first, 1), start(t, thisBuild, 1)
			source := old.create("tiles", object{})
			source.commit(put("a", "1"))
			source.do("CreateSnapshot", object{"name": "paper"})
			source.do("CreateSnapshot", object{"name": "retracted"})
			source.do("DeleteSnapshot", object{"name": "retracted"})
			old.create("scratch", object{}).commit(put("a", "1"))
			try := func(on *site, args ...string) string {
				began := time.Now()
				output, err := on.commandLine(args).CombinedOutput()
				t.Logf("%v took %v: %v %.400s", args, time.Since(began), err, output)
				return string(output)
			}
			try(s, "mirror", "create", "tiles", "--from", old.ConfigFile(), "--once")
			try(s, "snapshot", "create", "varve://tiles", "retracted")
			try(s, "mirror", "create", "tiles", "--from", old.ConfigFile(), "--once")
			try(s, "mirror", "create", "scratch", "--from", old.ConfigFile(), "--once")
			try(old, "ns", "rm", "scratch", "--yes")
			try(old, "ns", "create", "scratch", "--reuse")
			try(old, "ns", "create", "scratch")
			if first == format1 {
				return
			}
			key, config := old.command("key", "create", "reader", "--read", "tiles"), object{}
			text, err := os.ReadFile(old.ConfigFile())
			must(t, err)
			must(t, json.Unmarshal(text, &config))
			config["access_key"], config["secret_key"] = key["access_key"], key["secret_key"]
			text, err = json.Marshal(config)
			must(t, err)
			file := filepath.Join(t.TempDir(), "reader.json")
			must(t, os.WriteFile(file, text, 0o600))
			try(s, "mirror", "create", "copy", "--source", "tiles", "--from", file, "--once")
		})
	}
}
