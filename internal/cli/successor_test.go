package cli

import (
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestADownloadDoesNotGoOnInItsNamespacesSuccessor(t *testing.T) {
	s := newShell(t)
	s.put("folder/a", "old")
	renew := sync.OnceFunc(func() {
		err := s.client.DeleteNamespace(t.Context(), "tiles")
		if err == nil {
			_, err = s.client.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Reuse: true})
		}
		if err != nil {
			t.Error(err)
		}
		s.put("folder/a", "new")
	})
	s.meddled(func(route string) {
		if route == "Stat" || route == "files" || route == "ReadFiles" {
			renew()
		}
	}).want(4, "get", "-r", "varve://tiles/", t.TempDir())
}
