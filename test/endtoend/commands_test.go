package endtoend

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestEverydayCommands(t *testing.T) {
	cluster := scene.Start(t, 12, scene.KeepCopies)
	for name, test := range map[string]func(*testing.T, shell){
		"history": readsAtAnyVersion, "conditions": conditionsAreConflicts, "stat": statDescribesBlocks, "ranges": catTakesRanges,
		"folders": foldersAreCopiedMovedAndRemoved, "snapshots": snapshotsNeverChange, "namespaces": namespacesComeAndGo,
		"links": getStaysInItsFolder, "usage": badUsageIsInvalid, "pages": pagesStayAtOneVersion, "http": curlIsEnough,
	} {
		t.Run(name, func(t *testing.T) {
			wantJSON(t, cluster.Varve("ns", "create", name), object{"name": name})
			test(t, shell{t, cluster, name})
		})
	}
}

func readsAtAnyVersion(t *testing.T, s shell) {
	s.wantListing(nil, "~")
	wantCommit(t, s.put("one", "~/a", "-m", "first"), 1, false)
	wantCommit(t, s.put("two!", "~/a"), 2, false)
	wantCommit(t, s.put("", "~/b"), 3, false)
	wantCommit(t, s.run("rm", "~/a"), 4, false)
	wantCommit(t, s.put("three", "~/a"), 5, false)
	s.wantText("one", "~@v1/a")
	s.wantText("two!", "~@v3/a")
	s.wantText("three", "~/a")
	s.wantText("", "~/b")
	s.wantListing([]string{"a 4 2", "b 0 3"}, "~@v3")
	s.wantListing([]string{"b 0 3"}, "~@v4")
	wantJSON(t, s.run("stat", "~@v3/a"), object{"path": "a", "size": 4, "version": 2})
	wantJSON(t, s.run("verify", "~@v3"), object{"version": 3, "files": 2, "bytes": 4})
	for _, args := range [][]string{
		{"cat", "~@v4/a"}, {"cat", "~@v6/a"}, {"ls", "~@v6"}, {"stat", "~@v1/b"}, {"rm", "~/absent"}, {"cat", "varve://nowhere/a"},
		{"get", "~/absent", t.TempDir()}, {"verify", "~/absent"},
	} {
		s.run(args...).Fails(t, client.NotFound)
	}
	s.put("past", "~@v1/a").Fails(t, client.Invalid)
	wantJSON(t, s.run("ns", "show", s.namespace), object{"head": 5})
}

func conditionsAreConflicts(t *testing.T, s shell) {
	wantCommit(t, s.put("one", "~/tile.tif", "--if-absent", "--if-head", "0"), 1, false)
	wantCommit(t, s.put("other", "~/other"), 2, false)
	if result := s.put("two", "~/tile.tif", "--if-absent"); result.Fails(t, client.Conflict) == "" || !strings.Contains(result.Stdout, "tile.tif") {
		t.Errorf("the conflict does not name the path: %v", result)
	}
	s.put("two", "~/tile.tif", "--if-version", "2").Fails(t, client.Conflict)
	s.put("two", "~/tile.tif", "--if-head", "1").Fails(t, client.Conflict)
	s.run("rm", "~/tile.tif", "--if-version", "2").Fails(t, client.Conflict)
	s.run("cp", "~/other", "~/tile.tif", "--if-absent").Fails(t, client.Conflict)
	s.run("mv", "~/other", "~/tile.tif", "--if-absent").Fails(t, client.Conflict)
	s.run("put", "-r", tree{"new": 10, "other": 10}.write(t), "~/", "--if-absent").Fails(t, client.Conflict)
	s.wantListing([]string{"other 5 2", "tile.tif 3 1"}, "~")

	// A key is spent only by success, and is looked up before any condition.
	s.put("two", "~/tile.tif", "--if-version", "2", "--key", "job").Fails(t, client.Conflict)
	wantCommit(t, s.put("two", "~/tile.tif", "--if-version", "1", "--key", "job"), 3, false)
	wantCommit(t, s.put("two", "~/tile.tif", "--if-version", "1", "--key", "job"), 3, true)
	wantCommit(t, s.run("mv", "~/other", "~/moved", "--key", "move"), 4, false)
	wantCommit(t, s.run("mv", "~/other", "~/moved", "--key", "move"), 4, true)

	plain := s.cluster.Run(harness.Command{Args: []string{"rm", "--if-head", "1", "varve://" + s.namespace + "/moved"}})
	if plain.Exit != 3 || plain.Stdout != "" || !strings.Contains(strings.ToLower(plain.Stderr), "nothing was applied") {
		t.Errorf("a conflict, told to a person: %v", plain)
	}
}

func statDescribesBlocks(t *testing.T, s shell) {
	zones := map[any]string{}
	for _, node := range scene.Status(t, s.cluster.Client()).Nodes {
		zones[node.Name] = node.Zone
	}
	for i, want := range []struct {
		asked, protection   string
		size, shards, crowd int
	}{
		{"auto", "3x", mib - 1, 3, 2}, {"auto", "6+3", mib, 9, 3}, {"erasure", "6+3", 1, 9, 3}, {"replicated", "3x", 2 * mib, 3, 2},
		// These are the bytes of the first file, whose three copies are weaker than what is now asked.
		{"erasure", "6+3", mib - 1, 9, 3},
	} {
		data, file := scene.Content("stat", want.size), fmt.Sprint("~/", i)
		s.put(string(data), file, "--protection", want.asked, "--content-type", "image/tiff", "--meta", "sensor=ünï =&", "--meta", "Band=4").OK(t)
		stat := wantJSON(t, s.run("stat", file), object{
			"path": fmt.Sprint(i), "size": want.size, "version": i + 1, "blocks": nil,
			"content_type": "image/tiff", "metadata": object{"sensor": "ünï =&", "Band": "4"},
		})
		block := stat["blocks"].([]any)[0]
		wantFields(t, block, object{"sha256": fmt.Sprintf("%x", sha256.Sum256(data)), "size": want.size, "protection": want.protection})
		nodes, inZone := map[any]bool{}, map[string]int{}
		for _, node := range block.(object)["nodes"].([]any) {
			nodes[node] = true
			inZone[zones[node]]++
		}
		if len(nodes) != want.shards || inZone[""] > 0 || slices.Max(slices.Collect(maps.Values(inZone))) > want.crowd {
			t.Errorf("%v lies in the zones %v", block, inZone)
		}
		s.wantText(string(data), file)
	}
	s.run("cp", "~/0", "~/copy").OK(t)
	s.run("mv", "~/copy", "~/moved").OK(t)
	wantJSON(t, s.run("stat", "~/moved"), object{"content_type": "image/tiff", "metadata": object{"sensor": "ünï =&", "Band": "4"}})
}

func catTakesRanges(t *testing.T, s shell) {
	s.run("ns", "create", "blocks", "--block-size", "64KiB").OK(t)
	const file, size = "varve://blocks/a", 3*64*kib + 17
	text := string(scene.Content("ranges", size))
	s.put(text, file).OK(t)
	for spec, want := range map[string]string{
		"0-0": text[:1], "5-9": text[5:10], "65535-65536": text[65535:65537], "10000-190000": text[10000:190001],
		"196608-": text[196608:], "-20": text[size-20:], "196624-999999": text[size-1:], "-999999": text,
	} {
		s.wantText(want, "--range="+spec, file)
	}
	for _, spec := range []string{"196625-", "9-5", "a-b", "", "1-2,4-5"} {
		s.run("cat", "--range="+spec, file).Fails(t, client.Invalid)
	}
}

func foldersAreCopiedMovedAndRemoved(t *testing.T, s shell) {
	files := tree{"a": 1, "sub/b": 2, "sub/deep/c": 2 * mib}
	wantCommit(t, s.run("put", "-r", files.write(t), "~/set/"), 1, false)
	// Its name starts like the folder's, and it is not in it.
	wantCommit(t, s.put("x", "~/settings"), 2, false)
	s.wantListing([]string{"set/", "settings 1 2"}, "~")
	s.wantListing([]string{"set/a 1 1", "set/sub/"}, "~/set/")

	wantCommit(t, s.run("cp", "-r", "~/set/", "~/copy/"), 3, false)
	wantCommit(t, s.run("mv", "-r", "~/set", "~/moved"), 4, false)
	s.wantListing([]string{"copy/", "moved/", "settings 1 2"}, "~")
	files.wantAt(t, s.cluster, "varve://folders/moved/")
	wantCommit(t, s.run("rm", "-r", "~/moved/sub"), 5, false)
	s.wantListing([]string{"moved/a 1 4"}, "-r", "~/moved/")
	files.wantAt(t, s.cluster, "varve://folders/copy/")
	for _, args := range [][]string{{"rm", "~/copy"}, {"rm", "-r", "~/set/"}, {"cp", "~/set/a", "~/b"}, {"mv", "-r", "~/set/", "~/b/"}} {
		s.run(args...).Fails(t, client.NotFound)
	}

	wantCommit(t, s.run("rm", "-r", "~/"), 6, false)
	s.wantListing(nil, "-r", "~")
	wantCommit(t, s.run("cp", "-r", "~@v1/set/", "~/restored/"), 7, false)
	files.wantAt(t, s.cluster, "varve://folders/restored/")
	s.run("ns", "create", "abroad").OK(t)
	wantCommit(t, s.run("cp", "-r", "~/restored/", "varve://abroad/"), 1, false)
	files.wantAt(t, s.cluster, "varve://abroad")
}

func snapshotsNeverChange(t *testing.T, s shell) {
	s.put("one", "~/a").OK(t)
	wantJSON(t, s.run("snapshot", "create", "~", "paper-2027"), object{"name": "paper-2027", "version": 1})
	wantCommit(t, s.put("two", "~/a"), 2, false)
	s.run("rm", "~/a").OK(t)
	wantJSON(t, s.run("snapshot", "create", "~@v2", "draft"), object{"version": 2})
	s.wantText("one", "~@paper-2027/a")
	s.wantText("two", "~@draft/a")
	s.wantListing([]string{"a 3 1"}, "~@paper-2027")
	wantJSON(t, s.run("verify", "~@paper-2027"), object{"version": 1, "files": 1})

	wantJSON(t, s.run("snapshot", "create", "~@v1", "paper-2027"), object{"version": 1})
	s.run("snapshot", "create", "~", "paper-2027").Fails(t, client.Conflict)
	s.run("snapshot", "create", "~@v9", "future").Fails(t, client.NotFound)
	s.put("forged", "~@paper-2027/a").Fails(t, client.Invalid)
	s.run("rm", "~@paper-2027/a").Fails(t, client.Invalid)
	s.run("ns", "rm", s.namespace, "--yes").Fails(t, client.Conflict)
	s.wantText("one", "~@paper-2027/a")

	// A citation may come to mean nothing, but never other bytes.
	s.run("snapshot", "rm", s.namespace, "draft", "--yes").OK(t)
	s.run("cat", "~@draft/a").Fails(t, client.NotFound)
	s.run("snapshot", "create", "~", "draft").Fails(t, client.Conflict)
	var left []object
	if s.run("snapshot", "ls", s.namespace).JSON(t, &left); len(left) != 1 {
		t.Fatalf("the snapshots are %v", left)
	}
	wantFields(t, left[0], object{"name": "paper-2027", "version": 1})
	s.run("snapshot", "rm", s.namespace, "paper-2027", "--yes").OK(t)
	s.run("ns", "rm", s.namespace, "--yes").OK(t)
	s.run("ns", "create", s.namespace, "--reuse").Fails(t, client.Conflict)
}

func namespacesComeAndGo(t *testing.T, s shell) {
	listed := func() bool {
		var all []object
		s.run("ns", "ls").JSON(t, &all)
		return slices.ContainsFunc(all, func(ns object) bool { return ns["name"] == s.namespace })
	}
	shown := wantJSON(t, s.run("ns", "show", s.namespace), object{"name": s.namespace, "head": 0, "leader": nil, "replicas": nil, "staged_bytes": 0})
	if replicas := shown["replicas"].([]any); len(replicas) != 3 || !slices.Contains(replicas, shown["leader"]) || !listed() {
		t.Errorf("a new namespace is %v, and listed is %v", shown, listed())
	}
	s.run("ns", "create", s.namespace).Fails(t, client.Conflict)
	s.put("before", "~/a").OK(t)
	s.run("ns", "set", s.namespace, "--protection", "erasure", "--keep-versions", "5", "--yes").OK(t)
	// Every gateway must follow the change, and then the deletion, whatever it has cached.
	for _, gateway := range s.cluster.Names() {
		c := s.cluster.Client(gateway)
		scene.Put(t, c, s.namespace+"/"+gateway, []byte(gateway))
		scene.OnlyBlock(t, c, s.namespace+"/"+gateway, "6+3", 9)
	}
	s.run("ns", "rm", s.namespace, "--yes").OK(t)
	s.run("ns", "show", s.namespace).Fails(t, client.NotFound)
	s.put("x", "~/a").Fails(t, client.NotFound)
	if listed() {
		t.Error("a deleted namespace is listed")
	}

	if why := s.run("ns", "create", s.namespace).Fails(t, client.Conflict); !strings.Contains(why, "--reuse") {
		t.Errorf("the refusal of a name that rests is %q", why)
	}
	origin := uint64(len(s.cluster.Names()) + 2)
	wantJSON(t, s.run("ns", "create", s.namespace, "--reuse", "--replicas", "5"), object{"head": origin})
	for i, gateway := range s.cluster.Names() {
		s.run("--endpoint", s.cluster.Node(gateway).Endpoint, "cat", "~/a").Fails(t, client.NotFound)
		wantCommit(t, s.put("x", "~/b", "--config", s.cluster.ConfigFor(gateway)), origin+uint64(i+1), false)
	}
	s.run("cat", "~@v1/a").Fails(t, client.NotFound)
	var log []object
	if s.run("log", "~").JSON(t, &log); len(log) != len(s.cluster.Names()) {
		t.Errorf("the successor's log is %v", log)
	}
	s.run("audit", s.namespace).OK(t)
	if ns := scene.Describe(t, s.cluster.Client(), s.namespace); len(ns.Replicas) != 5 {
		t.Errorf("five replicas were asked for: %v", ns.Replicas)
	}
}

func getStaysInItsFolder(t *testing.T, s shell) {
	s.put("planted", "~/folder/file").OK(t)
	s.put("planted", "~/file").OK(t)
	for _, link := range []string{"folder", "file"} {
		outside, target := tree{"file": 10}, t.TempDir()
		dir := outside.write(t)
		must(t, os.Symlink(map[string]string{"folder": dir, "file": filepath.Join(dir, "file")}[link], filepath.Join(target, link)))
		// It may refuse the link, or replace it.
		s.run("get", "-r", "~", target)
		outside.wantIn(t, dir)
	}
}

func badUsageIsInvalid(t *testing.T, s shell) {
	file, folder := scene.LocalFile(t, "usage", 10), tree{"a": 1}.write(t)
	for _, args := range [][]string{
		{"frobnicate"}, {"ns"}, {"put", file}, {"put", "--frobnicate", file, "~/a"}, {"put", file, "tiles/a"}, {"put", file, "varve://"},
		{"put", file + ".absent", "~/a"}, {"put", folder, "~/a"}, {"put", file, "~/../a"}, {"put", file, "~/a//b"},
		{"put", file, "~/a", "--if-absent", "--if-version", "1"}, {"put", file, "~/a", "--if-head", "-1"}, {"put", file, "~/a", "--protection", "none"},
		{"cat", "~@/a"}, {"cat", "~@No_Ref/a"}, {"ls", "~", "--timeout", "soon"}, {"ls", "~", "--config", file},
		{"ns", "create", "a--b"}, {"ns", "create", "fine", "--replicas", "4"}, {"snapshot", "create", "~", "v7"},
	} {
		s.run(args...).Fails(t, client.Invalid)
	}
	scene.WantTree(t, s.cluster.Client(), s.namespace, 0)
}

func TestStatusExitsZeroWhateverTheHealth(t *testing.T) {
	cluster := scene.Start(t, 12, "--repair-after=1h")
	c := cluster.Client()
	scene.Create(t, c, "tiles", client.CreateOptions{})
	scene.Put(t, c, "tiles/a", scene.Content("a", 2*mib))
	healthy := object{"health": "ok", "nodes_up": 12, "nodes_down": 0, "packs_degraded": 0, "packs_lost": 0}
	wantJSON(t, cluster.Varve("status"), healthy)

	victim := scene.OnlyBlock(t, c, "tiles/a", "6+3", 9).Nodes[0]
	cluster.Kill(victim)
	cluster.AwaitMap()
	wantProblem(t, cluster, "warn", victim)
	wantJSON(t, cluster.Varve("status"), object{"nodes_up": 11, "nodes_down": 1, "packs_degraded": 1, "packs_lost": 0})
	scene.Revive(t, cluster, victim)
	wantJSON(t, cluster.Varve("status"), healthy)

	// Frozen gateways take connections and say nothing, and --timeout must still hold.
	cluster.Pause(cluster.Names()...)
	if result := cluster.Varve("--timeout=1s", "status"); result.Fails(t, client.Unavailable) == "" || result.Took > 10*time.Second {
		t.Error(result)
	}
	cluster.Kill(cluster.Names()...)
	cluster.Varve("--retry-for=1s", "put", scene.LocalFile(t, "b", 10), "varve://tiles/b").Fails(t, client.Unavailable)
}
