package cli

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// renewNightly removes the branch of that name, and makes another. It may be called from any goroutine.
func (s shell) renewNightly() error {
	ctx := s.t.Context()
	old, err := s.client.Transaction("tiles", "nightly").Bind(ctx)
	if err == nil {
		err = old.Abort(ctx)
	}
	if err == nil {
		_, err = s.client.Begin(ctx, "tiles", client.BeginOptions{Branch: "nightly"})
	}
	return err
}

func (s shell) wantNightlyUnwritten() {
	s.t.Helper()
	branches, err := s.client.ListBranches(s.t.Context(), "tiles")
	if must(s.t, err); len(branches) != 1 || branches[0].Changes != 0 {
		s.t.Fatalf("the branches are %+v", branches)
	}
}

func TestNoPartOfACommandReachesALaterBranchOfTheSameName(t *testing.T) {
	const branch = "varve://tiles@nightly/"
	s, files := newShell(t), map[string]string{}
	for i := range 1100 {
		files[fmt.Sprint(i)] = "x"
	}
	s.put("kept", "1")
	s.want(0, "branch", "create", "varve://tiles", "nightly")
	s.before("publish", 2, s.renewNightly).want(6, "put", "-r", folderOf(t, files), branch)
	s.wantNightlyUnwritten()
	s.before("ListLost", 1, s.renewNightly).want(4, "sync", "--delete", folderOf(t, map[string]string{"a": "1"}), branch)
	s.wantNightlyUnwritten()
	s.before("Commit", 1, s.renewNightly).want(4, "rm", branch+"kept")
	s.wantNightlyUnwritten()
}

// hook is an empty reader that lets something happen.
type hook func() error

func (h hook) Read([]byte) (int, error) {
	if err := h(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

func TestALongUploadWithoutAnIDKeepsToTheBranchThatItBeganIn(t *testing.T) {
	s := newShell(t)
	s.want(0, "branch", "create", "varve://tiles", "nightly")
	// More than the sockets hold, so the gateway has begun to read.
	body := io.MultiReader(strings.NewReader(strings.Repeat("x", 48<<20)), hook(s.renewNightly))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.endpoint+"/v1/files/tiles@nightly/large", body)
	must(t, err)
	reply, err := harness.HTTP().Do(request)
	must(t, err)
	if must(t, reply.Body.Close()); reply.StatusCode != http.StatusNotFound {
		t.Error(reply.Status)
	}
	s.wantNightlyUnwritten()
}
