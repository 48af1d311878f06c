package endtoend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/scene"
)

// An expired key is revoked when its name is taken, so a revocation shows the same without a wait.
func TestAKeyInheritsNothingFromAnEarlierOneOfItsName(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	earlier := newKey(t, s.admin, "ingest", client.KeyOptions{Rights: map[string]client.Right{"tiles/open/": client.WriteRight, "tiles/hidden/": client.WriteRight}})
	s.as(earlier, "cp", "varve://tiles/open/a", "varve://tiles/open/g", "--message", "hidden").OK(t)
	_, reply := s.send(earlier, "POST /v1/BeginTransaction", `{"namespace": "tiles"}`)
	var begun struct{ Transaction string }
	must(t, json.Unmarshal([]byte(reply), &begun))
	s.transaction = begun.Transaction
	if status, reply := s.send(earlier, "PUT /v1/files/tiles@TXN/hidden/a", "staged"); status != http.StatusOK || s.transaction == "" {
		t.Fatalf("staging gives %d %s", status, reply)
	}
	must(t, s.admin.RevokeKey(t.Context(), "ingest"))
	later := newKey(t, s.admin, "ingest", rightIn("tiles/open/", client.WriteRight))

	_, reply = s.send(later, "POST /v1/Log", `{"namespace": "tiles", "path": "open/g"}`)
	if leaks(reply, "") {
		t.Errorf("its log has the earlier key's message: %s", reply)
	}
	if status, reply := s.send(later, "POST /v1/CommitTransaction", `{"namespace": "tiles", "transaction": "TXN"}`); status != http.StatusForbidden {
		t.Errorf("its commit of what the earlier key staged in another folder gives %d %s", status, reply)
	}
	s.as(later, "cp", "varve://tiles/open/a", "varve://tiles/open/g", "--message", "its own").OK(t)
	if _, reply = s.send(later, "POST /v1/Log", `{"namespace": "tiles", "path": "open/g"}`); !strings.Contains(reply, "its own") || leaks(reply, "") {
		t.Errorf("after a commit of its own, its log is %s", reply)
	}
}

// The names of branches and of whole snapshots are within its limit, since it opens its folder in those.
func TestAFoldersKeyCannotTellAnotherFoldersSnapshotFromAnUnusedName(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	for _, name := range []string{"theirs", "purged"} {
		s.Varve("snapshot", "create", "varve://tiles/open-not/", name).OK(t)
	}
	must(t, s.admin.DeleteSnapshot(t.Context(), "tiles", "purged"))
	varying := regexp.MustCompile(`theirs|purged|unused|<(RequestId|HostId)>[^<]*`)
	try := func(who kind, request, name string) string {
		line, body, _ := strings.Cut(strings.ReplaceAll(request, "NAME", name), "|")
		status, reply := s.send(s.keys[who], line, body)
		return fmt.Sprint(status, varying.ReplaceAllString(reply, ""))
	}
	for _, request := range []string{
		`POST /v1/List|{"namespace": "tiles", "ref": "NAME", "prefix": "open/"}`, `POST /v1/List|{"namespace": "tiles", "ref": "NAME", "prefix": "/"}`,
		`POST /v1/List|{"namespace": "tiles", "ref": "NAME~1", "paths": ["open/a"]}`, `POST /v1/Stat|{"namespace": "tiles", "ref": "NAME", "path": "open/a"}`,
		`POST /v1/Diff|{"namespace": "tiles", "from_ref": "NAME", "prefix": "open/"}`, `POST /v1/Diff|{"namespace": "tiles", "from_ref": "v1", "to_ref": "NAME", "prefix": "open/"}`,
		`POST /v1/Log|{"namespace": "tiles", "ref": "NAME", "path": "open/"}`, `POST /v1/ReadFiles|{"namespace": "tiles", "ref": "NAME", "paths": ["open/a"]}`,
		`POST /v1/Commit|{"namespace": "tiles", "changes": [{"path": "open/", "recursive": true, "restore": {"from_ref": "NAME"}}]}`,
		`POST /v1/Commit|{"namespace": "tiles", "changes": [{"path": "open/b", "copy": {"from": "open/a", "from_ref": "NAME"}}]}`,
		`POST /v1/Commit|{"namespace": "tiles", "transaction": "NAME", "changes": [{"path": "open/a", "delete": {}}]}`,
		`POST /v1/BeginTransaction|{"namespace": "tiles", "ref": "NAME"}`, `POST /v1/BeginTransaction|{"namespace": "tiles", "ref": "NAME", "read_only": true}`,
		`POST /v1/RenewTransaction|{"namespace": "tiles", "transaction": "NAME"}`, `POST /v1/AbortTransaction|{"namespace": "tiles", "transaction": "NAME"}`,
		"GET /v1/files/tiles@NAME/open/a", "PUT /v1/files/tiles@NAME/open/a|a", "DELETE /v1/files/tiles@NAME/open/a",
		"GET /tiles--NAME/open/a", "GET /tiles--NAME/open", "GET /tiles--NAME?prefix=open/", "GET /tiles--NAME?versions&prefix=open/", "HEAD /tiles--NAME",
		"PUT /tiles--NAME/open/a|a", "POST /tiles--NAME/open/b?uploads", "PUT /tiles/open/b /tiles--NAME/open/a",
	} {
		for _, who := range kinds(folderReads, folderWrites) {
			unused := try(who, request, "unused")
			for _, name := range []string{"theirs", "purged"} {
				if got := try(who, request, name); got != unused {
					t.Errorf("%s tells a %s of %s:\n%s\nand of an unused name:\n%s", request, who, name, got, unused)
				}
			}
		}
	}
	for _, name := range []string{"hidden-draft", "embargo"} {
		if got := try(folderReads, "GET /v1/files/tiles@NAME/open/a", name); got != "200cited" {
			t.Errorf("its own folder in %s gives %s", name, got)
		}
	}
}

func TestOtherFoldersConflictsNeitherShowToAFoldersKeyNorCrowdOutItsOwn(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	for _, ref := range []string{"embargo", ""} {
		changes := []*varvepb.Change{scene.InlinePut("open/a", []byte("in "+ref))}
		for i := range 10_001 {
			changes = append(changes, scene.InlinePut(fmt.Sprint("hidden/", i), []byte("in "+ref)))
		}
		for some := range slices.Chunk(changes, 1000) {
			_, err := scene.Commit(t, s.Endpoints()[0], &varvepb.CommitRequest{Namespace: "tiles", Transaction: ref, Changes: some})
			must(t, err)
		}
	}
	const request = `{"namespace": "tiles", "from_ref": "v2", "to_ref": "embargo", "prefix": "open/", "contested": true}`
	type review struct {
		Contested []struct{ Path string }
		More      bool `json:"more_contested"`
	}
	var whole, part review
	_, reply := s.send(s.Config(), "POST /v1/Diff", request)
	must(t, json.Unmarshal([]byte(reply), &whole))
	if !whole.More {
		t.Errorf("an admin is told of %d conflicts, and no more", len(whole.Contested))
	}
	began := time.Now()
	_, reply = s.send(s.keys[folderReads], "POST /v1/Diff", request)
	must(t, json.Unmarshal([]byte(reply), &part))
	cutShort := part.More && time.Since(began) >= 5*time.Second // The search may then stop, and say so.
	if strings.Contains(reply, "hidden") || !cutShort && (part.More || len(part.Contested) != 1) {
		t.Errorf("a folder's key is told %.400s", reply)
	}
}
