package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestTheLibrarysCallsOfSeveralRequestsOutlastTheExpiryOfTheirVersion(t *testing.T) {
	s, head := newShell(t), client.Address{Namespace: "tiles"}
	s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--keep-for", "0", "--yes")
	var paths []string
	var changes []client.Change
	for i := range 1001 {
		paths = append(paths, fmt.Sprint("data/", i))
		changes = append(changes, client.Put(paths[i], client.Bytes(nil)))
	}
	if _, err := s.client.Publish(t.Context(), "tiles", changes, client.PublishOptions{}); err != nil {
		t.Fatal(err)
	}
	listed := 0
	for page, err := range s.client.Pages(t.Context(), head.WithPath("data/"), client.ListOptions{Limit: 600}) {
		if err != nil {
			t.Fatalf("after %d files: %v", listed, err)
		}
		listed += len(page.Files)
		s.passOverAllVersions()
	}
	if listed != len(paths) {
		t.Errorf("%d files are listed", listed)
	}

	config, err := client.LoadConfig(s.config)
	must(t, err)
	config.HedgeAfter, config.Endpoints = time.Hour, []string{s.meddled(func(route string) {
		if route == "ReadFiles" {
			s.passOverAllVersions()
		}
	}).endpoint}
	overtaken, err := client.New(config)
	must(t, err)
	defer overtaken.Close()
	if contents, err := overtaken.ReadFiles(t.Context(), head, paths); err != nil || len(contents) != len(paths) {
		t.Errorf("%d files are read: %v", len(contents), err)
	}
}

func TestAListingWithNoAccessKeyEndsInAnErrorIfItsVersionExpires(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--keep-for", "0", "--public", "--yes")
	for _, path := range []string{"a", "b", "c"} {
		s.put(path, "1")
	}
	config, err := client.LoadConfig(s.config)
	must(t, err)
	config.AccessKey, config.SecretKey = "", ""
	reader, err := client.New(config)
	must(t, err)
	defer reader.Close()
	for _, err = range reader.Pages(t.Context(), client.Address{Namespace: "tiles"}, client.ListOptions{Limit: 2}) {
		s.passOverAllVersions()
	}
	if client.Code(err) != client.NotFound {
		t.Errorf("the listing ends with %v", err)
	}
}

func TestTheLibrarysDiffEndsInAnErrorIfItsVersionExpires(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "set", "tiles", "--keep-versions", "1", "--keep-for", "0", "--yes")
	s.put("a", "1")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	for _, path := range []string{"a", "b", "c"} {
		s.put(path, "2")
	}
	var err error
	pages := 0
	for _, err = range s.client.DiffPages(t.Context(), "tiles", client.DiffOptions{FromRef: "paper", Limit: 2}) {
		pages++
		s.passOverAllVersions()
	}
	if pages != 2 || client.Code(err) != client.NotFound {
		t.Errorf("page %d of the diff ends with %v", pages, err)
	}
}

func (s shell) passOverAllVersions() {
	last := s.put("other", "1")
	harness.Eventually(s.t, "the versions to expire", func() error {
		if ns, err := s.client.GetNamespace(s.t.Context(), "tiles"); err != nil || ns.Oldest < last {
			return fmt.Errorf("the oldest is %d: %w", ns.Oldest, err)
		}
		return nil
	})
}
