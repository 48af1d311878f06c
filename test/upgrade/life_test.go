package upgrade

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestWhatTheLastReleaseStoredStaysRightAsItIsOverwrittenRepairedAndRecovered(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 9, "--recode-after=1s", "--trash-for=1s", "--lease-life=3s", "--down-after=3s")
	c := newChronicle(s.create("tiles", with(with(striped(), "keep_versions", 40), "stripe", scheme(3, 2))))
	c.goOn(120)
	open, base := c.begin("", put("late", "bytes")), maps.Clone(c.newest())
	c.pinned[open] = maps.Clone(base)
	c.pinned[open]["late"] = "bytes"
	c.goOn(20)
	load := s.create("busy", striped()).startLoad()
	load.await(300)
	s.KillDev()
	load.writers.Wait()

	s.startAs(thisBuild)
	c.wantAll()
	c.goOn(25) // Old and new rows now lie side by side.
	c.wantAll()
	c.goOn(100)
	s.crashInto(thisBuild)
	c.wantAll()
	load.wantAll()

	c.do("CommitTransaction", object{"transaction": open})
	delete(c.pinned, open)
	c.record(strconv.Itoa(c.head()), func(t tree) { t["late"] = "bytes" })
	c.loseAStore()
	for range 2 {
		c.goOn(60)
		c.cite(len(c.versions) - 1)
		c.loseEveryReplica()
		c.wantAll()
	}
	c.goOn(60)
	c.wantAll()
}

// tree has the files' contents by their paths.
type tree map[string]string

// chronicle makes random changes to a few paths, and knows what each version holds.
type chronicle struct {
	namespace
	dice     *rand.Rand
	versions []string
	trees    []tree
	pinned   map[string]tree
}

func newChronicle(n namespace) *chronicle {
	return &chronicle{n, rand.New(rand.NewPCG(1, 2)), []string{"0"}, []tree{{}}, map[string]tree{}}
}

func (c *chronicle) newest() tree { return c.trees[len(c.trees)-1] }

func (c *chronicle) record(version string, change func(tree)) {
	next := maps.Clone(c.newest())
	change(next)
	c.versions, c.trees = append(c.versions, version), append(c.trees, next)
}

func (c *chronicle) cite(i int) {
	name := fmt.Sprint("paper-", c.dice.Uint32())
	c.do("CreateSnapshot", object{"name": name, "ref": "v" + c.versions[i]})
	c.pinned[name] = c.trees[i]
}

func (c *chronicle) goOn(steps int) {
	for range steps {
		path, other := fmt.Sprint("f/", c.dice.IntN(5)), fmt.Sprint("f/", c.dice.IntN(5))
		past := max(0, len(c.versions)-1-c.dice.IntN(30))
		switch draw := c.dice.IntN(30); {
		case draw == 0:
			c.cite(past)
		case draw == 1:
			if names := slices.Sorted(maps.Keys(c.pinned)); len(names) > 2 && strings.HasPrefix(names[1], "paper-") {
				c.do("DeleteSnapshot", object{"name": names[1]})
				delete(c.pinned, names[1])
			}
		case draw == 2 && c.newest()[path] != "":
			c.record(c.commit(deletion(path)), func(t tree) { delete(t, path) })
		case draw < 6 && c.trees[past][other] != "":
			copied := object{"path": path, "copy": object{"from": other, "from_ref": "v" + c.versions[past]}}
			c.record(c.commit(copied), func(t tree) { t[path] = c.trees[past][other] })
		default:
			content := string(scene.Content(fmt.Sprint(c.dice.Uint64()), 1+c.dice.IntN(40<<10)))
			c.record(c.commit(put(path, content)), func(t tree) { t[path] = content })
		}
	}
}

// wantAll lists, reads and compares all that is retained or pinned.
func (c *chronicle) wantAll() {
	c.t.Helper()
	refs := maps.Clone(c.pinned)
	for i := len(c.versions) - 40; i < len(c.versions); i++ {
		refs["v"+c.versions[i]] = c.trees[i]
	}
	for ref, want := range refs {
		c.wantTree(ref, want)
	}
	if audit := c.call("Audit", object{"namespace": c.name}); audit["clean"] != true || c.t.Failed() {
		c.t.Fatalf("the audit says %v", audit)
	}
}

func (c *chronicle) wantTree(ref string, want tree) {
	c.t.Helper()
	files := objects(c.call("List", object{"namespace": c.name, "ref": ref, "recursive": true})["files"])
	if len(files) != len(want) {
		c.t.Errorf("%s lists %d files, want %d", ref, len(files), len(want))
	}
	for _, file := range files {
		namespace{c.site, c.name + "@" + ref}.wantFile(file["path"].(string), want[file["path"].(string)])
	}
	differing := maps.Clone(want)
	maps.Copy(differing, c.newest())
	maps.DeleteFunc(differing, func(path, _ string) bool { return want[path] == c.newest()[path] })
	var got []string
	for _, change := range objects(c.call("Diff", object{"namespace": c.name, "from_ref": ref})["differences"]) {
		got = append(got, change["path"].(string))
	}
	if paths := slices.Sorted(maps.Keys(differing)); !slices.Equal(got, paths) {
		c.t.Errorf("%s differs from the head at %v, want %v", ref, got, paths)
	}
}

func (c *chronicle) replicas() (names []string) {
	for _, name := range c.call("GetNamespace", object{"name": c.name})["replicas"].([]any) {
		names = append(names, name.(string))
	}
	return names
}

func (c *chronicle) loseAStore() {
	store := scene.Without(c.Names(c.gateway), c.replicas()...)[0]
	c.Kill(store)
	c.Wipe(store)
	c.Restart(store)
	c.AwaitRecovery()
}

// loseEveryReplica starts their nodes again after the recovery, with the old era still on their disks.
func (c *chronicle) loseEveryReplica() {
	lost := c.replicas()
	c.gateway = c.Names(lost...)[0]
	c.Kill(lost...)
	via := c.ConfigFor(c.gateway)
	harness.Eventually(c.t, "the recovery", func() error {
		// Three nodes of nine may be the root's majority too, or a voter and its notaries. Otherwise this is refused. Either may need force.
		root := c.Varve("--config", via, "root", "recover", "--yes")
		if _, message := root.Failure(); strings.Contains(message, "If it waits for") || strings.Contains(message, "may only be cut off") {
			root = c.Varve("--config", via, "root", "recover", "--yes", "--force")
		}
		code, message := c.Varve("--config", via, "ns", "recover", c.name, "--yes").Failure()
		if strings.Contains(message, "may only be cut off") {
			code, message = c.Varve("--config", via, "ns", "recover", c.name, "--yes", "--force").Failure()
		}
		if code != "" {
			return fmt.Errorf("%s: %s, after %v", code, message, root)
		}
		return nil
	})
	c.record(strconv.Itoa(c.head()), func(tree) {})
	c.Restart(lost...)
	c.AwaitRecovery()
}
