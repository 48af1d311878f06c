package upgrade

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// stockToMirror uses only what format 1 has.
func (s *site) stockToMirror(name string) namespace {
	n := s.create(name, object{"block_size": 4096})
	noted := object{"path": "noted", "put": object{"content": []byte("text"), "content_type": "text/plain", "metadata": object{"lab": "7"}}}
	n.do("Commit", object{"changes": []object{noted, put("a", "one"), put("empty", "")}, "options": object{"author": "ada", "message": "first"}})
	n.upload("blocks", []byte(strings.Repeat("0123456789", 1000)))
	n.do("CreateSnapshot", object{"name": "paper"})
	n.do("CreateSnapshot", object{"name": "retracted"})
	n.do("DeleteSnapshot", object{"name": "retracted"})
	n.commit(put("a", "one")) // No diff shows this.
	n.commit(put("a", "two"), deletion("empty"))
	var many []object
	for i := range 1100 {
		many = append(many, put(fmt.Sprint("many/", i), fmt.Sprint(i%50)))
	}
	n.commit(many...)
	n.do("CreateSnapshot", object{"name": "wide"})
	n.commit(put("many/7", "other"), deletion("many/8"))
	n.do("CreateSnapshot", object{"name": "wide-again"})
	n.commit(with(deletion("many/"), "recursive", true))
	n.commit(object{"path": "moved", "copy": object{"from": "blocks", "move": true}})
	n.commit(noted)
	n.commit(object{"path": "", "recursive": true, "restore": object{"from_ref": "v9"}})
	return n
}

// covers reports whether an answer has all that an older build's has.
func covers(got, want any) bool {
	switch want := want.(type) {
	case object:
		fields, _ := got.(object)
		for name := range want {
			if name != "message" || want["code"] == nil { // An error's words may differ.
				if !covers(fields[name], want[name]) {
					return false
				}
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		for i := range min(len(items), len(want)) {
			if !covers(items[i], want[i]) {
				return false
			}
		}
		return len(items) == len(want)
	}
	return reflect.DeepEqual(got, want)
}

func (n namespace) wantSame(old namespace, method string, request object) {
	n.t.Helper()
	request["namespace"] = n.name
	got, want := n.try(method, request), old.try(method, request)
	newer, older := got, want
	if n.build == lastRelease {
		newer, older = want, got
	}
	if !covers(newer, older) {
		n.t.Errorf("%s %v gives\n%.1000s\nand at %s\n%.1000s", method, request, fmt.Sprint(got), old.build, fmt.Sprint(want))
	}
}

func (s *site) wantRefused(words string, args ...string) {
	s.t.Helper()
	if output, err := s.commandLine(args).CombinedOutput(); err == nil || !strings.Contains(string(output), words) {
		s.t.Fatalf("varve %v: %v, want %q in\n%s", args, err, words, output)
	}
}

// commandsOf returns the same cluster, as an operator with another build's command line has it.
func (s *site) commandsOf(by build) *site {
	operator := *s
	operator.build = by
	return &operator
}

func mirrorCreate(source namespace) []string {
	return []string{"mirror", "create", source.name, "--from", source.ConfigFile(), "--once"}
}

// mirror brings a namespace that stockToMirror has filled, and compares the two.
func (s *site) mirror(old namespace, by build) namespace {
	for range 2 {
		s.commandsOf(by).command(mirrorCreate(old)...)
	}
	return s.wantMirrorOf(old)
}

func (s *site) wantMirrorOf(old namespace) namespace {
	s.wantRefused("never used again", "snapshot", "create", "varve://"+old.name, "retracted")
	n := namespace{s, old.name}
	for version := range old.head() + 2 {
		ref := fmt.Sprint("v", version)
		n.wantSame(old, "List", object{"ref": ref, "recursive": true, "blocks": true, "limit": 2000})
		n.wantSame(old, "Stat", object{"ref": ref, "path": "noted"})
		for _, path := range []string{"", "a", "noted"} {
			n.wantSame(old, "Log", object{"ref": ref, "path": path})
		}
	}
	n.wantSame(old, "ListSnapshots", object{})
	for _, snapshot := range objects(old.call("ListSnapshots", object{"namespace": old.name})["snapshots"]) {
		cite := []string{"snapshot", "cite", old.name, snapshot["name"].(string)}
		if got, want := s.command(cite...), old.command(cite...); !covers(got, want) {
			s.t.Errorf("the citation is %v, and was %v", got, want)
		}
		n.wantSame(old, "List", object{"ref": snapshot["name"], "limit": 2000})
		s.command("verify", fmt.Sprint("varve://", old.name, "@", snapshot["name"]))
	}
	return n
}

func keyedJob() object {
	return object{"changes": []object{put("keyed", "1")}, "options": object{"idempotency_key": "job"}}
}

func (n namespace) wantJobReplayed() {
	n.t.Helper()
	if outcome := n.call("Commit", with(keyedJob(), "namespace", n.name)); outcome["replayed"] != true {
		n.t.Errorf("a write that the source has applied gives %v", outcome)
	}
}

func TestMirrorsGoFromAndIntoTheLastReleaseByEitherCommand(t *testing.T) {
	t.Parallel()
	for _, way := range []struct{ from, to, by build }{
		{lastRelease, thisBuild, thisBuild}, {lastRelease, thisBuild, lastRelease}, {thisBuild, lastRelease, thisBuild}, {thisBuild, lastRelease, lastRelease},
	} {
		t.Run(fmt.Sprintf("from %s to %s by %s", way.from, way.to, way.by), func(t *testing.T) {
			t.Parallel()
			old, s := start(t, way.from, 1), start(t, way.to, 1)
			whole, expiring := old.stockToMirror("whole"), old.stockToMirror("expiring")
			whole.do("Commit", keyedJob())
			whole.do("BeginTransaction", object{"branch": "nightly"})
			whole.do("AbortTransaction", object{"transaction": "nightly"})
			whole.do("BeginTransaction", object{"branch": "nightly"})
			expiring.do("BeginTransaction", object{"branch": "draft", "ref": "v3"})
			expiring.do("Commit", object{"transaction": "draft", "changes": []object{put("a", "drafted"), deletion("noted")}})
			expiring.do("UpdateNamespace", object{"settings": object{"keep_versions": 3}})
			harness.Eventually(t, "the versions to expire", func() error {
				if oldest := old.call("GetNamespace", object{"name": "expiring"})["oldest"]; oldest != "8" {
					return fmt.Errorf("the oldest is %v", oldest)
				}
				return nil
			})

			mirrored := s.mirror(whole, way.by)
			s.mirror(expiring, way.by).wantSame(expiring, "Diff", object{"from_ref": "v3", "to_ref": "draft"})
			old.KillDev()
			mirrored.wantJobReplayed()
			for _, repeated := range []string{"rm", "merge"} { // Either may mean the branch that has ended.
				s.wantRefused("--branch-id", "branch", repeated, "varve://whole@nightly")
			}
			mirrored.wantFile("moved", strings.Repeat("0123456789", 1000))
			mirrored.commit(put("a", "three"))
			s.crashInto(thisBuild)
			s.wantSound()
		})
	}
}
