package mirror_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
)

// rottingDisk spoils some bytes in the store, and also the copy of them that a store which is tidying has read and is about to write.
type rottingDisk struct {
	vfs.FS
	mu     sync.RWMutex
	rotten [][]byte
}

type rottingFile struct {
	vfs.File
	disk *rottingDisk
}

func (d *rottingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(name, "/node/store/") {
		return file, err
	}
	return rottingFile{file, d}, nil
}

func (f rottingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mu.RLock()
	defer f.disk.mu.RUnlock()
	for _, content := range f.disk.rotten {
		if i := bytes.Index(data, content); i >= 0 {
			data = bytes.Clone(data)
			data[i] = 0
		}
	}
	return f.File.WriteAt(data, offset)
}

// spoilWritesOf replaces all that was to be spoilt.
func (d *rottingDisk) spoilWritesOf(contents ...[]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rotten = contents
}

func (d *rottingDisk) rot(content []byte) error {
	const segments = "/node/store/segments/"
	d.mu.Lock()
	d.rotten = append(d.rotten, content)
	d.mu.Unlock()
	names, err := d.List(segments)
	for _, name := range names {
		file, err := d.OpenReadWrite(segments+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		data, err := io.ReadAll(file)
		if i := bytes.Index(data, content); i >= 0 {
			_, err = file.WriteAt([]byte{0}, int64(i))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return err
}

func TestABlockThatRotsBeforeItsImportIsSentAgain(t *testing.T) {
	const content = "bytes that rot"
	from, to := newPair(t)
	from.commit(put("a", content))
	var uploaded atomic.Bool
	report := to.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method != "publish" {
			return send()
		}
		to.disk.spoilWritesOf()
		response, err := send()
		if err == nil && response.StatusCode == http.StatusOK && !uploaded.Swap(true) {
			if err := to.disk.rot([]byte(content)); err != nil {
				t.Error(err)
			}
		}
		return response, err
	}).bring(from)
	if to.wantSameAt(from, "v1"); report.SentBytes != 2*int64(len(content)) {
		t.Errorf("%d bytes were sent", report.SentBytes)
	}
}

func TestAFileThatTheSourceHasLostComesAsLostAndHeals(t *testing.T) {
	const content = "bytes that are lost"
	from, to := newPair(t)
	from.commit(put("small", content))
	from.commit(append(folder("many", 1000), client.Copy("small", "staged"))...)
	from.snapshot("paper")
	from.branch("draft", client.Copy("small", "drafted"))
	must(t, from.disk.rot([]byte(content)))
	if report := to.bring(from); report.LostFiles != 3 || !strings.Contains(fmt.Sprint(report.Notes), "varve lost tiles") {
		t.Errorf("the report is %+v", report)
	}
	wantEqual(t, "the snapshot", from, to, func(s site) []client.File { return s.files("paper") })
	_, _, err := to.Read(t.Context(), at("paper", "small"), client.ReadOptions{})
	wantError(t, err, client.Damaged, "small")
	to.commit(put("again", content))
	if data, _, err := to.Read(t.Context(), at("paper", "staged"), client.ReadOptions{}); err != nil || string(data) != content {
		t.Errorf("after an upload of what was lost, a read gives %d bytes and %v", len(data), err)
	}
}

func TestFilesThatTheSourceHealsBeforeTheMirrorIsFinishedAreNotLostThere(t *testing.T) {
	contents := map[string]string{"paper": "cited bytes", "v3": "retained bytes", "": "newest bytes", "draft": "drafted bytes"}
	from, to := newPair(t)
	from.commit(put("a", contents["paper"]))
	from.commit(put("b", "b"))
	from.snapshot("paper")
	from.commit(put("a", contents["v3"]))
	from.commit(put("a", contents[""]))
	from.branch("draft", put("a", contents["draft"]))
	from.keep(2)
	for _, content := range contents {
		must(t, from.disk.rot([]byte(content)))
	}
	from.disk.spoilWritesOf()
	var healed atomic.Bool
	report := to.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "ListLost" && !healed.Swap(true) {
			healing, err := from.Begin(t.Context(), "tiles", client.BeginOptions{})
			must(t, err)
			for _, content := range contents {
				must(t, healing.Hold(t.Context(), [][]byte{[]byte(content)}))
			}
		}
		return send()
	}).bring(from)
	for ref, content := range contents {
		if data, _, err := to.Read(t.Context(), at(ref, "a"), client.ReadOptions{}); string(data) != content || report.LostFiles != 0 {
			t.Errorf("at %q a read gives %q and %v, and %d files are called lost", ref, data, err, report.LostFiles)
		}
	}
}
