package endtoend

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// wantNothingHidden makes requests, each a line with perhaps a body after "|". The cluster's admin must be told the hidden word by
// the first, or the rest would show nothing.
func (s *limitsScene) wantNothingHidden(key client.Config, requests ...string) {
	s.t.Helper()
	for i, request := range requests {
		line, body, _ := strings.Cut(request, "|")
		if status, reply := s.send(key, line, body); status == 0 || status >= http.StatusInternalServerError || leaks(reply, "") {
			s.t.Errorf("%s gives %d %.400s", request, status, reply)
		}
		if i > 0 {
			continue
		}
		if _, reply := s.send(s.Config(), line, body); !leaks(reply, "") {
			s.t.Errorf("%s tells an admin only %.400s", request, reply)
		}
	}
}

func TestNoErrorOrLabelTellsALimitedKeyOfAnotherFolder(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	lab := s.keys[folderWrites]

	// Another's transaction meets a conflict in another folder, and stays open.
	_, err := s.admin.Publish(t.Context(), "tiles", []client.Change{putText("open-not/hidden", "again"), putText("hidden-folder/a", "a")}, client.PublishOptions{})
	must(t, err)
	s.Varve("txn", "commit", "varve://tiles@"+s.transaction, "--json").Fails(t, client.Conflict)
	s.wantNothingHidden(lab,
		`POST /v1/RenewTransaction|{"namespace": "tiles", "transaction": "TXN"}`, `POST /v1/CommitTransaction|{"namespace": "tiles", "transaction": "TXN"}`,
		`POST /v1/AbortTransaction|{"namespace": "tiles", "transaction": "TXN"}`, `POST /v1/List|{"namespace": "tiles", "ref": "TXN", "prefix": "open/"}`,
		`POST /v1/ReadFiles|{"namespace": "tiles", "ref": "TXN", "paths": ["open/a"]}`,
		"GET /v1/files/tiles@TXN/open/a", "PUT /v1/files/tiles@TXN/open/a|a", "GET /tiles--TXN/open/a", "PUT /tiles--TXN/open/a|a",
		"GET /tiles--TXN?prefix=open/", "PUT /tiles/open/b /tiles--TXN/open/a", "POST /tiles--TXN/open/b?uploads")

	s.Varve("snapshot", "create", "varve://tiles/hidden-folder/", "theirs").OK(t)
	s.wantNothingHidden(lab,
		`POST /v1/List|{"namespace": "tiles", "ref": "theirs", "prefix": "open/"}`, `POST /v1/List|{"namespace": "tiles", "ref": "theirs", "prefix": "/"}`,
		`POST /v1/Diff|{"namespace": "tiles", "from_ref": "theirs", "prefix": "open/"}`, `POST /v1/Log|{"namespace": "tiles", "ref": "theirs~1", "path": "open/"}`,
		`POST /v1/ReadFiles|{"namespace": "tiles", "ref": "theirs~1", "paths": ["open/a"]}`,
		`POST /v1/Commit|{"namespace": "tiles", "changes": [{"path": "open/", "recursive": true, "restore": {"from_ref": "theirs"}}]}`,
		`POST /v1/BeginTransaction|{"namespace": "tiles", "ref": "theirs"}`,
		"GET /v1/files/tiles@theirs/open/a", "GET /v1/files/tiles@theirs~1/open/a", "GET /tiles--theirs/open/a", "GET /tiles--theirs?prefix=open/")
	s.Varve("snapshot", "create", "varve://tiles/open/", "ours").OK(t)
	s.as(lab, "ls", "varve://tiles@ours/open/").OK(t)

	s.Varve("snapshot", "create", "varve://tiles@v2", "labelled", "--label", "input=hidden").OK(t)
	s.Varve("snapshot", "publish", "tiles", "labelled").OK(t)
	s.wantNothingHidden(client.Config{}, `POST /v1/ListSnapshots|{"namespace": "tiles"}`)

	s.Varve("cp", "varve://tiles/open/a", "varve://tiles/open/g", "--label", "input=hidden").OK(t)
	s.wantNothingHidden(lab, `POST /v1/Log|{"namespace": "tiles", "path": "open/"}`, `POST /v1/Watch|{"namespace": "tiles", "folder": "open/", "after": 0}`)
}

func TestAFoldersPublicationOrShareOpensNothingElseAndEndsWithItsSnapshot(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	s.Varve("snapshot", "create", "varve://tiles/open/", "part").OK(t)
	share, err := s.admin.Share(t.Context(), scene.Address(t, "tiles@part"), client.ShareOptions{Life: time.Hour})
	must(t, err)
	s.Varve("snapshot", "publish", "tiles", "part").OK(t)
	reviewer := client.Config{AccessKey: share.AccessKey, SecretKey: share.SecretKey}
	for _, key := range []client.Config{reviewer, {}} {
		s.wantNothingHidden(key, "GET /v1/files/tiles/a", "GET /v1/files/tiles@part/a", "GET /tiles--part/a", "GET /tiles--part/a?versionId=v3", "GET /tiles--part",
			"GET /tiles--part?list-type=2&start-after=a", "GET /_pub/tiles/part/files/a", "GET /_pub/tiles/part/manifest", "GET /_pub/tiles/part/files/open-not/",
			`POST /v1/List|{"namespace": "tiles", "ref": "part", "recursive": true}`, `POST /v1/List|{"namespace": "tiles", "ref": "part", "from": "YQ=="}`,
			`POST /v1/ReadFiles|{"namespace": "tiles", "ref": "part", "paths": ["a"]}`)
		_, reply := s.send(key, "POST /v1/List", `{"namespace": "tiles", "ref": "part", "paths": ["a", "open/c"]}`)
		var page struct{ Files []struct{ Path string } }
		must(t, json.Unmarshal([]byte(reply), &page))
		if len(page.Files) != 1 || page.Files[0].Path != "open/c" {
			t.Errorf("a listing of paths gives %s", reply)
		}
	}

	s.Varve("snapshot", "unpublish", "tiles", "part").OK(t)
	for _, name := range []string{"part", "paper"} {
		key := map[string]client.Config{"part": reviewer, "paper": s.keys[snapshot]}[name]
		reads := []string{"GET /v1/files/tiles@" + name + "/open/a", "GET /tiles--" + name + "/open/a", "GET /tiles--" + name + "/open/a?versionId=v2"}
		for _, line := range reads {
			if _, reply := s.send(key, line, ""); reply != "cited" {
				t.Errorf("%s gives %s", line, reply)
			}
		}
		s.Varve("snapshot", "rm", "tiles", name, "--yes").OK(t)
		for _, line := range reads {
			if status, reply := s.send(key, line, ""); status != http.StatusNotFound && status != http.StatusGone {
				t.Errorf("%s of a removed snapshot gives %d %s", line, status, reply)
			}
		}
	}
}

func TestOnlyAnAdminMakesVersionsOfAProtectedNamespaceOnAnyDoor(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	s.Varve("ns", "set", "tiles", "--protected").OK(t)
	for _, who := range kinds(folderWrites, wholeWrites) {
		for _, request := range []string{
			"PUT /v1/files/tiles/open/b|b", "PUT /tiles/open/b|b", "PUT /tiles/open/b /tiles/open/a", "DELETE /tiles/open/a",
			"POST /tiles?delete|<Delete><Object><Key>open/a</Key></Object></Delete>",
			`POST /v1/Commit|{"namespace": "tiles", "options": {"by_admin": true}, "changes": [{"path": "open/b", "put": {}}]}`,
			`POST /v1/CommitTransaction|{"namespace": "tiles", "transaction": "embargo", "options": {"by_admin": true}}`,
		} {
			line, body, _ := strings.Cut(request, "|")
			if status, reply := s.send(s.keys[who], line, body); status != http.StatusForbidden {
				t.Errorf("%s by %s gives %d %s", request, who, status, reply)
			}
		}
		if status, reply := s.uploadInParts(s.keys[who], "/tiles/open/b"); status != http.StatusForbidden && !strings.Contains(reply, "AccessDenied") {
			t.Errorf("an upload in parts by %s ends with %d %s", who, status, reply)
		}
		if status, reply := s.uploadInParts(s.keys[who], "/tiles--embargo/open/b"); status != http.StatusOK || strings.Contains(reply, "<Error>") {
			t.Errorf("an upload in parts to a branch by %s ends with %d %s", who, status, reply)
		}
	}
	if status, reply := s.uploadInParts(s.keys[patternOwner], "/tiles/open/b"); status != http.StatusOK || strings.Contains(reply, "<Error>") {
		t.Errorf("an admin's upload in parts ends with %d %s", status, reply)
	}
}

// uploadInParts returns the reply to its last step, or to the first that fails.
func (s *limitsScene) uploadInParts(key client.Config, object string) (status int, reply string) {
	status, reply = s.send(key, "POST "+object+"?uploads", "")
	_, id, _ := strings.Cut(reply, "<UploadId>")
	id, _, _ = strings.Cut(id, "<")
	if status == http.StatusOK {
		status, reply = s.send(key, "PUT "+object+"?partNumber=1&uploadId="+id, "b")
	}
	if status != http.StatusOK {
		return status, reply
	}
	const part = "<Part><PartNumber>1</PartNumber><ETag>92eb5ffee6ae2fec3ad71c777531578f</ETag></Part>" // That is the MD5 of "b".
	return s.send(key, "POST "+object+"?uploadId="+id, "<CompleteMultipartUpload>"+part+"</CompleteMultipartUpload>")
}
