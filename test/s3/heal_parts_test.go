package s3

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestALostFileThatCameInPartsHealsThroughPutAndSync(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}})
	api, u, files := c.Client(), admin(t, c), map[string][]byte{}
	scene.Create(t, api, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1}})
	paths := []string{"by-put", "by-sync", "by-sync-old"}
	var parts [][]byte
	for i, path := range paths {
		first, last := randomBytes(byte(2*i), 5*mib), randomBytes(byte(2*i+1), 2*mib)
		target, complete := u.beginUpload("/tiles/"+path, first, last)
		u.ok("POST "+target, complete)
		files[path], parts = slices.Concat(first, last), append(parts, first, last)
	}
	u.ok("DELETE /tiles/by-put", nil)
	var copies []string
	for _, part := range parts {
		copies = append(copies, findCopies(t, c, part)...)
	}
	// Its head is then sound and equal to the local copy, and only the old version gets lost.
	u.ok("PUT /tiles/by-sync-old", files["by-sync-old"])
	// The gateway may try that upload on lost files long after its answer, and would leave nothing for sync to heal.
	gateway := c.Names()[0]
	c.Stop(gateway)
	c.Restart(gateway)
	c.AwaitRecovery()
	removeAll(t, copies)
	read := func(path string) error {
		got, _, err := api.Read(t.Context(), client.Address{Namespace: "tiles", Ref: "v3", Path: path}, client.ReadOptions{})
		if err == nil && !bytes.Equal(got, files[path]) {
			t.Fatalf("%s has the wrong bytes", path)
		}
		return err
	}
	harness.Eventually(t, "the losses to be listed", func() error {
		for _, path := range paths {
			_ = read(path) // That reports them.
		}
		var lost []client.LostFile
		if c.Varve("lost", "tiles").JSON(t, &lost); len(lost) != len(paths) {
			return fmt.Errorf("they are %v", lost)
		}
		return nil
	})

	single, folder := filepath.Join(t.TempDir(), "f"), t.TempDir()
	must(t, os.WriteFile(single, files["by-put"], 0o600))
	for _, path := range paths[1:] {
		must(t, os.WriteFile(filepath.Join(folder, path), files[path], 0o600))
	}
	c.Varve("sync", "--dry-run", folder, "varve://tiles/").OK(t)
	if read("by-sync") == nil {
		t.Fatal("a dry run has uploaded")
	}
	c.Varve("sync", folder, "varve://tiles/").OK(t)
	c.Varve("put", single, "varve://tiles/elsewhere").OK(t)
	for _, path := range paths {
		if err := read(path); err != nil {
			t.Errorf("%s has not healed: %v", path, err)
		}
	}
	if got := head(t, c, "tiles"); got != 6 {
		t.Errorf("the head is %d, though only the put had anything to change", got)
	}
}

func TestALostFileThatCameInPartsHealsThroughOtherUploads(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"PutObject", "other parts", "pipe", "cp"} {
		t.Run(way, func(t *testing.T) { healsThrough(t, way) })
	}
}

func healsThrough(t *testing.T, way string) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}})
	api, u := c.Client(), admin(t, c)
	for _, name := range []string{"tiles", "backup"} {
		scene.Create(t, api, name, client.CreateOptions{Settings: client.Settings{Protection: "replicated", Copies: 1}})
	}
	first, last := randomBytes(1, 5*mib), randomBytes(2, 2*mib)
	target, complete := u.beginUpload("/tiles/f", first, last)
	u.ok("POST "+target, complete)
	removeCopies(t, c, first)
	removeCopies(t, c, last)
	whole := slices.Concat(first, last)
	lost := func() bool {
		got, _, err := api.Read(t.Context(), client.Address{Namespace: "tiles", Ref: "v1", Path: "f"}, client.ReadOptions{})
		if err == nil && !bytes.Equal(got, whole) {
			t.Fatal("it has the wrong bytes")
		}
		return err != nil
	}
	harness.Eventually(t, "the loss to be listed", func() error {
		lost() // That reports it.
		var files []client.LostFile
		if c.Varve("lost", "tiles").JSON(t, &files); len(files) != 1 {
			return fmt.Errorf("they are %v", files)
		}
		return nil
	})

	switch way {
	case "PutObject":
		u.ok("PUT /tiles/again", whole)
	case "other parts":
		target, complete := u.beginUpload("/tiles/again", whole[:6*mib], whole[6*mib:])
		u.ok("POST "+target, complete)
	case "pipe":
		c.Run(harness.Command{Args: []string{"put", "-", "varve://tiles/again"}, Stdin: bytes.NewReader(whole)}).OK(t)
	case "cp":
		u.ok("PUT /backup/f", whole)
		c.Varve("cp", "varve://backup/f", "varve://tiles/again").OK(t)
	}
	harness.Eventually(t, "the file to heal", func() error {
		if lost() {
			return errors.New("it is still lost")
		}
		return nil
	})
}
