package upgrade

import (
	"io"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// wantS3 makes a request with no body, and returns the reply's.
func (s *site) wantS3(status int, method, path string) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.Node(s.gateway).Endpoint+path, nil)
	must(s.t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	response, err := s.http.Do(signer.SignV4(*request, s.admin().AccessKey, s.admin().SecretKey, "", "us-east-1"))
	must(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if must(s.t, err); response.StatusCode != status {
		s.t.Errorf("%s %s: got %d %.300s, want %d", method, path, response.StatusCode, body, status)
	}
	return string(body)
}

func TestNamesThatEarlierReleasesFreedOrReusedGiveNoOthersFiles(t *testing.T) {
	t.Parallel()
	s := start(t, format2, 4)
	free := func(name string) {
		s.create(name, striped()).commit(put("a", "the first owner's"))
		s.call("DeleteNamespace", object{"name": name})
	}
	reuse := func(name string) {
		free(name)
		s.create(name, striped()).commit(put("a", "the second owner's"))
	}
	reuse("unmarked")
	s.crashInto(format4)
	reuse("marked")
	free("freed")
	s.create("first", striped()).commit(put("a", "its only owner's"))
	s.crashInto(lastRelease)
	s.finishUpgrade()
	s.crashInto(thisBuild)

	t.Log("A successor keeps the numbers that it has given, so its version IDs have its own ID.")
	bound := func(name string) string {
		return "v1_id" + s.call("GetNamespace", object{"name": name})["id"].(string)
	}
	for name, status := range map[string]int{"unmarked": http.StatusBadRequest, "marked": http.StatusNotFound} {
		if got := s.wantS3(http.StatusOK, "GET", "/"+name+"/a?versionId="+bound(name)); got != "the second owner's" {
			t.Errorf("%s has %q", name, got)
		}
		s.wantS3(status, "GET", "/"+name+"/a?versionId=v1")
		s.wantS3(http.StatusForbidden, "DELETE", "/"+name+"/a?versionId=v1")
	}
	own := bound("first")
	s.wantS3(http.StatusOK, "GET", "/first/a?versionId=v1")
	s.wantS3(http.StatusOK, "GET", "/first/a?versionId="+own)
	s.wantS3(http.StatusNotFound, "GET", "/first/a?versionId="+bound("marked"))

	t.Log("A name that was freed can be had at once, and its versions go on above all that it can have had.")
	s.create("freed", striped()).commit(put("a", "the second owner's"))
	s.wantS3(http.StatusGone, "GET", "/freed--v1/a")
	s.wantS3(http.StatusOK, "PUT", "/freed/b")
	s.wantSound()
}
