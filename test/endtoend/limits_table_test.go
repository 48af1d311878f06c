package endtoend

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/scene"
)

// row is a request, and the kinds of key that are not denied it. All others must be, and no limited key may be shown the word "hidden".
// It must do no harm when it is let in, so most that would change something are malformed in another way.
type row struct {
	body    string
	allowed []kind
}

// methodRows has every method of the API. That of a new one is most often `{{`{"namespace": "tiles"}`, wholeReaders}}`.
func methodRows() map[string][]row {
	const tiles, nobody = `{"namespace": "tiles"}`, `{}`
	rows := map[string][]row{
		"CreateNamespace":   {{`{"name": "tiles"}`, owners}, {`{"name": "tiles-2", "replicas": 4}`, kinds(patternOwner)}},
		"UpdateNamespace":   {{`{"name": "tiles"}`, owners}},
		"DeleteNamespace":   {{`{"name": "tiles", "if_empty": true}`, owners}},
		"SetPublic":         {{tiles, owners}},
		"DeleteSnapshot":    {{`{"namespace": "tiles", "name": "none"}`, owners}},
		"CreateShare":       {{tiles, owners}},
		"ListShares":        {{tiles, owners}},
		"RevokeShare":       {{tiles, owners}},
		"PublishSnapshot":   {{tiles, owners}},
		"UnpublishSnapshot": {{tiles, owners}},
		"ListPublications":  {{tiles, with(partReaders, outsider, keyless)}, {`{}`, with(partReaders, outsider)}},
		"Audit":             {{tiles, owners}},
		"CreateSnapshot":    {{`{"namespace": "tiles", "name": "Bad", "folder": "open/"}`, wholeWriters}},
		"Feed":              {{tiles, wholeReaders}},
		"FeedKeys":          {{tiles, wholeReaders}},
		"MeasureHistory":    {{tiles, wholeReaders}},
		"ListLost":          {{tiles, folderReaders}},
		"GetNamespace":      {{`{"name": "tiles"}`, partReaders}, {`{"name": "hidden"}`, kinds(outsider)}},
		"ListNamespaces":    {{`{"describe": true}`, with(partReaders, outsider)}},
		"ListSnapshots":     {{tiles, with(wholeReaders, snapshot, snapshotFolder)}, {`{"namespace": "tiles", "removed": true}`, wholeReaders}},
		"Settle":            {{tiles, folderWriters}},
		"FindBlocks":        {{tiles, folderWriters}},
		"ListTransactions": {
			{tiles, folderWriters},
			{`{"namespace": "tiles", "branches": true}`, wholeReaders},
		},
		"BeginTransaction": {
			{tiles, folderWriters},
			{`{"namespace": "tiles", "read_only": true}`, folderReaders},
			{`{"namespace": "tiles", "read_only": true, "for_mirror": true, "ref": "v999"}`, wholeReaders},
			{`{"namespace": "tiles", "branch": "Bad"}`, wholeWriters},
		},
		"RenewTransaction": {{`{"namespace": "tiles", "transaction": "TXN"}`, folderWriters}},
		"AbortTransaction": {
			{`{"namespace": "tiles", "transaction": "txn-ended"}`, folderWriters},
			{`{"namespace": "tiles", "transaction": "embargo", "branch_id": 999}`, wholeWriters},
		},
		"CommitTransaction": {
			{`{"namespace": "tiles", "transaction": "TXN", "on_conflict": "bad"}`, wholeWriters},
			{`{"namespace": "tiles", "transaction": "embargo", "on_conflict": "bad"}`, wholeWriters},
		},
	}
	for _, method := range strings.Fields(`Init Status ListNodes DrainNode GetDrain RemoveNode OkToStop MaintainNodes GetUpgrade FinishUpgrade RecoverNamespace
		RecoverRoot CreateKey UpdateKey RevokeKey RotateKey RotateToken ListKeys Import`) {
		rows[method] = []row{{nobody, nil}}
	}
	addReads(rows)
	addCommits(rows)
	return rows
}

// place is a ref and a folder, and who may read there.
type place struct {
	ref, folder string
	allowed     []kind
}

func places() (all []place) {
	add := func(ref, folder string, allowed []kind) { all = append(all, place{ref, folder, allowed}) }
	for _, ref := range []string{"", "v2", "paper~1", "hidden-draft", "embargo"} {
		add(ref, "open/", folderReaders)
		add(ref, "open-not/", wholeReaders)
	}
	add("paper", "open/", partReaders)
	add("paper", "open-not/", with(wholeReaders, snapshot))
	add("paper", "", with(wholeReaders, snapshot))
	add("", "", wholeReaders)
	add("TXN", "open/", folderWriters)
	add("TXN", "open-not/", wholeWriters)
	return all
}

func addReads(rows map[string][]row) {
	for _, at := range places() {
		add := func(method, fields string, allowed []kind) {
			fields = strings.NewReplacer("REF", at.ref, "FOLDER", at.folder).Replace(fields)
			rows[method] = append(rows[method], row{`{"namespace": "tiles", ` + fields + `}`, allowed})
		}
		add("Stat", `"ref": "REF", "path": "FOLDERa"`, at.allowed)
		add("List", `"ref": "REF", "prefix": "FOLDER", "recursive": true, "blocks": true, "metadata": true`, at.allowed)
		add("List", `"ref": "REF", "paths": ["open/a", "FOLDERa"]`, at.allowed)
		add("ReadFiles", `"ref": "REF", "paths": ["open/a", "FOLDERa"]`, at.allowed)
		withHistory := without(at.allowed, snapshot, snapshotFolder)
		add("Diff", `"from_ref": "v1", "to_ref": "REF", "prefix": "FOLDER", "contested": true`, withHistory)
		if at.ref == "" {
			add("Watch", `"folder": "FOLDER", "after": 0, "wait_ms": 1`, withHistory)
		}
		if at.ref != "TXN" {
			add("Log", `"ref": "REF", "path": "FOLDER"`, withHistory)
			add("ReadFiles", `"ref": "REF", "paths": ["FOLDERa"], "versions": [1]`, withHistory)
		}
	}
	// Only a listing takes "/" for no path at all.
	rows["List"] = append(rows["List"], row{`{"namespace": "tiles", "ref": "paper", "prefix": "/"}`, partReaders})
	rows["Log"] = append(rows["Log"], row{`{"namespace": "tiles", "path": "/"}`, wholeReaders})
	// A cursor is the caller's to choose, and must not lead out of the folder. These are "a" and "open-not/".
	for _, from := range []string{"YQ==", "b3Blbi1ub3Qv"} {
		rows["List"] = append(rows["List"], row{`{"namespace": "tiles", "prefix": "open/", "from": "` + from + `"}`, folderReaders})
		rows["Diff"] = append(rows["Diff"], row{`{"namespace": "tiles", "from_ref": "v0", "prefix": "open/", "from": "` + from + `"}`, folderReaders})
	}
	rows["List"] = append(rows["List"], row{`{"namespace": "tiles", "prefix": "open", "recursive": true}`, folderReaders})
}

func addCommits(rows map[string][]row) {
	add := func(change string, allowed []kind) {
		for _, to := range []string{`"options": {"if_head": 999}`, `"transaction": "txn-ended"`} {
			rows["Commit"] = append(rows["Commit"], row{`{"namespace": "tiles", ` + to + `, "changes": [{"path": "open/z", "put": {}}, ` + change + `]}`, allowed})
		}
	}
	add(`{"path": "open/b", "put": {}}`, folderWriters)
	add(`{"path": "open", "put": {}}`, wholeWriters)
	add(`{"path": "open-not/a", "delete": {}}`, wholeWriters)
	add(`{"path": "", "recursive": true, "delete": {}}`, wholeWriters)
	add(`{"path": "", "recursive": true, "restore": {"from_ref": "v1"}}`, wholeWriters)
	add(`{"path": "open/", "recursive": true, "restore": {"from_ref": "v1"}}`, folderWriters)
	add(`{"path": "open/b", "copy": {"from": "open/a", "from_ref": "v1"}}`, folderWriters)
	add(`{"path": "open/b", "copy": {"from": "open-not/a"}}`, wholeWriters)
	add(`{"path": "open/b/", "recursive": true, "copy": {"from": "", "from_ref": "paper"}}`, wholeWriters)
	add(`{"path": "open/b", "copy": {"from": "open-not/a", "move": true}}`, wholeWriters)
	add(`{"path": "open-not/b", "copy": {"from": "open/a"}}`, wholeWriters)
}

// doorRows are the requests that are no methods: files, S3 and the console. Each body is a method, a path, and perhaps a source to copy.
func doorRows() (rows []row) {
	for _, at := range places() {
		host, bucket := strings.TrimSuffix("tiles@"+at.ref, "@"), strings.TrimSuffix("tiles--"+at.ref, "--")
		for _, line := range []string{
			"GET /v1/files/" + host + "/" + at.folder + "a", "GET /" + bucket + "/" + at.folder + "a", "HEAD /" + bucket + "/" + at.folder + "a",
			"GET /" + bucket + "?list-type=2&start-after=a&prefix=" + at.folder, "GET /" + bucket + "?marker=a&prefix=" + at.folder,
			"GET /" + bucket + "/" + at.folder + "a?versionId=v1", "GET /" + bucket + "/" + at.folder + "a?tagging",
		} {
			rows = append(rows, row{line, at.allowed})
		}
		copiers := slices.DeleteFunc(slices.Clone(at.allowed), func(k kind) bool { return !slices.Contains(folderWriters, k) })
		rows = append(rows,
			row{"GET /" + bucket + "?versions&prefix=" + at.folder, without(at.allowed, snapshot, snapshotFolder)},
			row{"PUT /tiles--TXN/open/copy /" + bucket + "/" + at.folder + "a", copiers})
	}
	return append(rows, []row{
		{"GET /", with(partReaders, outsider)},
		{"HEAD /tiles", folderReaders},
		{"GET /tiles--paper?location", partReaders},
		{"GET /tiles?uploads", wholeWriters},
		{"GET /tiles?uploads&prefix=open/", folderWriters},
		{"GET /tiles?uploads&prefix=open/&key-marker=a", folderWriters},
		{"GET /tiles?versions&prefix=open/&key-marker=a", folderReaders},
		{"GET /tiles?versions&prefix=open/&key-marker=hidden-draft&version-id-marker=v3", folderReaders},
		{"POST /tiles/open-not/hidden?uploads", wholeWriters},
		{"POST /tiles/open/big?uploads", folderWriters},
		{"DELETE /tiles/open/a?tagging", folderWriters},
		{"DELETE /tiles/open-not/a?tagging", wholeWriters},
		{"DELETE /tiles--TXN/open/none", folderWriters},
		{"DELETE /tiles--TXN/open-not/none", wholeWriters},
		{"DELETE /tiles", owners},
		{"PUT /v1/files/tiles/open/b?if_head=999", folderWriters},
		{"PUT /v1/files/tiles/open-not/b?if_head=999", wholeWriters},
		{"POST /v1/publish/tiles", folderWriters},
	}...)
}

func TestEveryMethodHasARowInTheTableOfLimits(t *testing.T) {
	rows, methods := methodRows(), varvepb.File_varvepb_varve_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		if name := string(methods.Get(i).Name()); len(rows[name]) == 0 {
			t.Errorf("%s has no row in methodRows, which says what each kind of access key may do with it", name)
		}
	}
}

func TestEveryRequestIsHeldToEachKindOfKeysLimits(t *testing.T) {
	t.Parallel()
	s := newLimitsScene(t)
	// A share is one more key for the snapshot.
	share, err := s.admin.Share(t.Context(), scene.Address(t, "tiles@paper/open"), client.ShareOptions{Life: time.Hour})
	must(t, err)
	s.tryTable(s.keys, nil)
	s.tryTable(map[kind]client.Config{snapshotFolder: {AccessKey: share.AccessKey, SecretKey: share.SecretKey}}, nil)

	// A publication gives everyone what the snapshot's key has, but for the lists of namespaces.
	_, err = s.admin.PublishSnapshot(t.Context(), "tiles", "paper", client.Credits{})
	must(t, err)
	s.tryTable(map[kind]client.Config{snapshot: {}}, []string{"GET /", `POST /v1/ListNamespaces{"describe": true}`, "POST /v1/ListPublications{}"})
}

// tryTable has each key make every request. Those in `denied` must be, whatever their rows say.
func (s *limitsScene) tryTable(keys map[kind]client.Config, denied []string) {
	t := s.t
	var asking sync.WaitGroup
	turns := make(chan struct{}, 64) // A refusal waits for the root, which is asked ten times a second.
	try := func(line, body string, allowed []kind) {
		if slices.Contains(denied, line+body) {
			allowed = nil
		}
		for who, key := range keys {
			turns <- struct{}{}
			asking.Go(func() {
				defer func() { <-turns }()
				status, reply := s.send(key, line, body)
				switch denied := status == http.StatusForbidden; {
				case status == 0 || denied == slices.Contains(allowed, who):
					t.Errorf("%s %s by %s: %d %.300s", line, body, who, status, reply)
				case !slices.Contains(wholeReaders, who) && who != outsider && !denied && leaks(reply, line+body):
					t.Errorf("%s %s shows %s what is hidden: %.600s", line, body, who, reply)
				}
			})
		}
	}
	for method, rows := range methodRows() {
		for _, r := range rows {
			try("POST /v1/"+method, r.body, r.allowed)
		}
	}
	for _, r := range doorRows() {
		try(r.body, "", r.allowed)
	}
	asking.Wait()
}

// leaks allows a reply to repeat what was asked. "aGlkZGVu" is the word in base 64, as JSON has a file's bytes.
func leaks(reply, asked string) bool {
	if strings.Contains(asked, "hidden-draft") {
		reply = strings.ReplaceAll(reply, "hidden-draft", "")
	}
	return strings.Contains(reply, "hidden") || strings.Contains(reply, "aGlkZGVu")
}
