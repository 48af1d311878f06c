package mirror_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// statusOfMethod asks the API as a program does that has never heard of folders' snapshots.
func (s site) statusOfMethod(method, body string) int {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+s.address+"/v1/"+method, strings.NewReader(body))
	must(s.t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	must(s.t, err)
	must(s.t, response.Body.Close())
	return response.StatusCode
}

func TestAClientThatKnowsNoFoldersSnapshotsIsNotShownOneAsAWholeTree(t *testing.T) {
	s := newSites(t, 1)[0]
	s.create()
	s.commit(put("2027/june/a", "tile"), put("2027/july/a", "tile"), put("model", "checkpoint"))
	s.must(s.CreateFolderSnapshot(t.Context(), at("", "2027/june/"), "cited"))
	hold, err := s.Begin(t.Context(), "tiles", client.BeginOptions{ReadOnly: true, Ref: "cited"})
	must(t, err)
	for prefix, isWithin := range map[string]bool{"": false, "2027/": false, "2027/july/": false, "2027/june/": true, "2027/june/a": true} {
		for _, asked := range [][2]string{
			{"List", `"ref": "cited"`}, {"List", `"ref": "` + hold.Ref + `"`}, {"Diff", `"from_ref": "cited"`}, {"Diff", `"from_ref": "v0", "to_ref": "cited"`},
		} {
			status := s.statusOfMethod(asked[0], `{"namespace": "tiles", "prefix": "`+prefix+`", `+asked[1]+"}")
			if isWithin && status != http.StatusOK || !isWithin && status != http.StatusBadRequest {
				t.Errorf("%s of %q is answered with %d", asked, prefix, status)
			}
		}
		for _, kind := range []string{"list-type=2", "delimiter=/", "versions"} {
			status := s.statusOf("--cited?" + kind + "&prefix=" + prefix)
			if isWithin && status != http.StatusOK || !isWithin && status != http.StatusForbidden {
				t.Errorf("S3's listing with %s of %q is answered with %d", kind, prefix, status)
			}
		}
	}
	if status := s.statusOfMethod("List", `{"namespace": "tiles", "ref": "cited", "prefix": "/"}`); status != http.StatusOK {
		t.Errorf("the question for its version is answered with %d", status)
	}
	if paths := s.paths("cited"); len(paths) != 1 {
		t.Errorf("this build's client lists %v", paths)
	}
}

// citeFolders makes a history in which files come and go between the snapshots of folders, of which some lie within others.
func (s site) citeFolders(random *rand.Rand) (folders map[string]string) {
	folders = map[string]string{}
	has := map[string]bool{}
	for i := range 24 {
		changes := []client.Change{put("a/b/always", fmt.Sprint(i)), put("c/always", strings.Repeat(fmt.Sprint(i), 2*blockBytes))}
		for _, path := range []string{"a/1", "a/2", "a/b/1", "a/b/2", "ab", "c/1"} {
			switch n := random.IntN(5); {
			case n == 0 && has[path]:
				changes, has[path] = append(changes, client.Delete(path)), false
			case n == 1:
				changes, has[path] = append(changes, put(path, fmt.Sprint(path, i))), true
			}
		}
		// A skip from one whole snapshot to the next makes these seem to have lived in between.
		for _, path := range []string{"a/b/brief", "c/brief"} {
			if i%8 == 3 {
				changes = append(changes, put(path, fmt.Sprint(i)))
			} else if i%8 == 4 {
				changes = append(changes, client.Delete(path))
			}
		}
		s.commit(changes...)
		if i%8 == 3 {
			s.snapshot(fmt.Sprint("whole-", i))
		}
		for twin := range random.IntN(3) {
			name, folder := fmt.Sprint("part-", i, "-", twin), []string{"a/", "a/b/", "c/"}[random.IntN(3)]
			s.must(s.CreateFolderSnapshot(s.t.Context(), at("", folder), name))
			folders[name] = folder
		}
	}
	return folders
}

func TestFoldersSnapshotsComeWithoutTheirVersionsAndGoWithAllTheirBytes(t *testing.T) {
	t.Parallel()
	sites, ctx := newSites(t, 3), t.Context()
	from := sites[0]
	from.create()
	folders := from.citeFolders(rand.New(rand.NewPCG(1, 2)))
	from.commit(put("last", "1"))
	from.keep(1)
	for i, to := range sites[1:] {
		imports := 0
		for !to.bringUntil(sites[i], func() bool { imports++; return imports%17 == 0 }) {
			to.wantClean()
		}
		to.wantSame(from)
	}
	to := sites[1]
	for name, folder := range folders {
		for _, s := range []site{from, to} {
			s.commit(client.Restore(folder, name), client.Copy(folder, "copy/"+name+"/").Recursive().FromRef(name))
		}
		wantEqual(t, "the tree after a rollback to "+name, from, to, func(s site) (contents []string) {
			for _, file := range s.files("") {
				contents = append(contents, fmt.Sprint(file.Path, file.Blocks))
			}
			return contents
		})
		wantEqual(t, "S3's versions of "+name, from, to, func(s site) int {
			return strings.Count(s.s3("GET", "--"+name+"?versions&prefix="+folder, ""), "<Version>")
		})
		hold, err := to.Begin(ctx, "tiles", client.BeginOptions{ReadOnly: true, Ref: name})
		must(t, err)
		must(t, to.DeleteSnapshot(ctx, "tiles", name))
		if got, want := fmt.Sprint(to.paths(hold.Ref)), fmt.Sprint(from.paths(name)); got != want {
			t.Errorf("a hold on %s, which has been removed, has %s, want %s", name, got, want)
		}
		to.wantClean()
		must(t, hold.Abort(ctx))
	}
	for _, name := range []string{"whole-3", "whole-11", "whole-19"} {
		must(t, to.DeleteSnapshot(ctx, "tiles", name))
	}
	to.commit(client.Delete("").Recursive())
	to.await("the release of every block", func(client.Namespace) bool {
		audit, err := to.Audit(ctx, "tiles")
		return err != nil || !audit.Clean || audit.Blocks == 0
	})
	to.wantClean()
}

func TestAFoldersSnapshotComesAfterTheMirrorsOwnRetentionHasPassedItsVersion(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("june/a", "old"), put("june/b/c", "old"))
	from.commit(put("june/a", "new"), client.Delete("june/b/c"))
	to.catchUp(from)
	to.keep(1)
	from.must(from.CreateFolderSnapshot(t.Context(), at("v1", "june/"), "late"))
	to.awaitLevel()
	to.wantSameAt(from, "late")
	to.must(to.promote(true))
	_, err := to.CreateFolderSnapshot(t.Context(), at("late", "june/b/"), "part")
	wantError(t, err, client.Invalid, "without its version")
	to.must(to.CreateFolderSnapshot(t.Context(), at("late", "june/"), "again"))
	must(t, to.DeleteSnapshot(t.Context(), "tiles", "late"))
	if data, _, err := to.Read(t.Context(), at("again", "june/b/c"), client.ReadOptions{}); err != nil || string(data) != "old" {
		t.Errorf("a second name for it gives %q and %v", data, err)
	}
	to.wantClean()
}
