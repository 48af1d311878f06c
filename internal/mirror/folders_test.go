package mirror_test

import (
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
