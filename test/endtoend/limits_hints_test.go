package endtoend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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

	const bug = "key-inherits-by-its-name"
	_, reply = s.send(later, "POST /v1/Log", `{"namespace": "tiles", "path": "open/g"}`)
	knownbug.Expect(t, bug, leaks(reply, ""), "its log has the earlier key's message")
	status, _ := s.send(later, "POST /v1/CommitTransaction", `{"namespace": "tiles", "transaction": "TXN"}`)
	knownbug.Expect(t, bug, status == http.StatusOK, "it commits what the earlier key staged in another folder")
}

func TestAFoldersKeyCannotTellWhichNamesAreInUse(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	try := func(ref string) int {
		status, _ := s.send(s.keys[folderReads], "POST /v1/List", `{"namespace": "tiles", "ref": "`+ref+`", "prefix": "open/"}`)
		return status
	}
	for _, ref := range []string{"hidden-draft", "embargo"} {
		knownbug.Expect(t, "limited-key-told-of-others", try(ref) != try("unused"), "a name that is in use is answered otherwise than one that is not")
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
