package upgrade

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"reflect"
	"slices"

	"github.com/tidewater-imaging/varve/client"
)

// A fact is what a release answered to a question. Every later build must give the same answer.
type fact struct {
	question string
	ask      func() any
	answer   any
}

func (s *site) note(question string, ask func() any) any {
	s.facts = append(s.facts, fact{fmt.Sprintf("%s, as %s answered", question, s.build), ask, ask()})
	return s.facts[len(s.facts)-1].answer
}

func (s *site) noteCall(method string, request object) object {
	return s.note(fmt.Sprint(method, request), func() any { return s.call(method, request) }).(object)
}

func (s *site) noteRead(file string) int { return s.noteReadBy(nil, file) }

// noteReadBy notes what the holder of an access key, or else the admin, gets for a file, and returns the status.
func (s *site) noteReadBy(key *client.Config, file string) int {
	return s.note("a read of "+file, func() any {
		status, reply := s.sendUntilAnswered(*cmp.Or(key, new(s.admin())), http.MethodGet, "files/"+file, nil)
		if status != http.StatusOK {
			return object{"status": status}
		}
		return object{"status": status, "sha256": fmt.Sprintf("%x", sha256.Sum256(reply))}
	}).(object)["status"].(int)
}

// wantFacts asks every question again.
func (s *site) wantFacts() {
	s.t.Helper()
	for _, f := range s.facts {
		if difference := differs(f.answer, f.ask()); difference != "" {
			s.t.Errorf("%s: in %s, %s", f.question, s.build, difference)
		}
	}
	if s.t.Failed() {
		s.t.FailNow()
	}
}

// differs says where an answer lacks something of an earlier one. It may have fields that are new.
func differs(old, now any) string {
	// These change with time, with repair, or with other writes.
	passing := []string{"idle_ms", "nodes", "protection", "at", "staged_bytes"}
	switch old := old.(type) {
	case object:
		fields, _ := now.(object)
		for name, value := range old {
			if difference := differs(value, fields[name]); difference != "" && !slices.Contains(passing, name) {
				return "." + name + difference
			}
		}
	case []any:
		items, _ := now.([]any)
		if len(items) != len(old) {
			return fmt.Sprintf(" was %v, and is %v", old, now)
		}
		for i := range old {
			if difference := differs(old[i], items[i]); difference != "" {
				return fmt.Sprintf("[%d]%s", i, difference)
			}
		}
	default:
		if !reflect.DeepEqual(old, now) {
			return fmt.Sprintf(" was %v, and is %v", old, now)
		}
	}
	return ""
}

// survey notes all that can be read of the namespace, up to its present version.
func (n namespace) survey() {
	n.t.Helper()
	described := n.note("the namespace "+n.name, func() any {
		all := n.call("GetNamespace", object{"name": n.name})
		settings := all["settings"].(object)
		return object{"id": all["id"], "public": all["public"], "oldest": all["oldest"], "settings": settings, "default": settings["protection"]}
	}).(object)
	oldest, head, seen := 0, n.head(), map[string]bool{}
	_, _ = fmt.Sscan(fmt.Sprint(described["oldest"]), &oldest) // JSON may leave out a 0.
	for version := oldest; version <= head; version++ {
		n.surveyRef(fmt.Sprint("v", version), seen)
	}
	n.noteCall("Log", object{"namespace": n.name, "ref": fmt.Sprint("v", head), "limit": 1000})
	n.noteCall("Diff", object{"namespace": n.name, "from_ref": fmt.Sprint("v", oldest), "to_ref": fmt.Sprint("v", head)})
	for _, snapshot := range objects(n.noteCall("ListSnapshots", object{"namespace": n.name})["snapshots"]) {
		n.surveyRef(snapshot["name"].(string), seen)
		cite := []string{"snapshot", "cite", n.name, snapshot["name"].(string)}
		n.note(fmt.Sprint(cite), func() any { return n.command(cite...) })
	}
	for _, branches := range []bool{false, true} {
		for _, open := range objects(n.noteCall("ListTransactions", object{"namespace": n.name, "branches": branches})["transactions"]) {
			if open["state"] != "upload" {
				n.surveyRef(open["ref"].(string), seen)
			}
		}
	}
}

// surveyRef notes a ref's listing, and the bytes of each file that has not been seen.
func (n namespace) surveyRef(ref string, seen map[string]bool) {
	n.t.Helper()
	listing := n.noteCall("List", object{"namespace": n.name, "ref": ref, "recursive": true, "blocks": true, "metadata": true})
	for _, file := range objects(listing["files"]) {
		if seen[fmt.Sprint(file)] {
			continue
		}
		seen[fmt.Sprint(file)] = true
		n.noteCall("Stat", object{"namespace": n.name, "ref": ref, "path": file["path"]})
		if status := n.noteRead(fmt.Sprintf("%s@%s/%s", n.name, ref, file["path"])); status != http.StatusOK {
			n.t.Fatalf("%s lists %s at %s, and answers a read with %d", n.build, file["path"], ref, status)
		}
	}
}
