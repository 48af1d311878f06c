package s3

import (
	"context"
	"crypto/md5"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/read"
)

// The ETag of an object that came in parts, or through another door, is no MD5. A tool that compares sums then asks for the object's head,
// to find one in its metadata, and without that takes any two files of one size for equal. So the door works it out for such a tool.
const (
	// A sum that takes longer than md5Timeout goes on, and the next attempt waits for the same one.
	md5Timeout = time.Minute
	md5sAtOnce = 256
	// The sums are kept in two generations of this size.
	md5sKept = 1 << 15
)

type md5s struct {
	places  *admission.Shares
	working singleflight.Group

	mu         sync.Mutex
	young, old map[string]string
}

func newMD5s() *md5s {
	return &md5s{places: admission.NewShares("checksums", md5sAtOnce), young: map[string]string{}}
}

// known is "" for a sum that is not.
func (m *md5s) known(contents string) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if sum := m.young[contents]; sum != "" {
		return sum
	}
	return m.old[contents]
}

func (m *md5s) keep(contents, sum string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.young) == md5sKept {
		m.young, m.old = map[string]string{}, m.young
	}
	m.young[contents] = sum
}

// await has `work` run once for all who wait, in the share of the first one's key.
func (m *md5s) await(ctx context.Context, key, contents string, work func(context.Context) (string, error)) (string, error) {
	done := m.working.DoChan(key+"\x00"+contents, func() (any, error) {
		if sum := m.known(contents); sum != "" {
			return sum, nil
		}
		ctx := context.WithoutCancel(ctx)
		if err := m.places.Take(ctx, admission.Flow{Key: key}, 1, md5Timeout/2); err != nil {
			return "", err
		}
		defer m.places.Give(admission.Flow{Key: key}, 1)
		sum, err := work(ctx)
		if err == nil {
			m.keep(contents, sum)
		}
		return sum, err
	})
	select {
	case result := <-done:
		sum, _ := result.Val.(string)
		return sum, result.Err
	case <-ctx.Done():
	case <-time.After(md5Timeout):
	}
	return "", errs.New(errs.Overloaded, "the object's MD5 is still being worked out; ask again")
}

// metadataOf returns an object's metadata, with the sum that the caller's tool would have stored there itself.
func (r *request) metadataOf(d *read.Download) (map[string]string, error) {
	stored := d.File.Metadata
	note, comparesSums := sumNoteOf(r.UserAgent())
	etagIsMD5 := !strings.Contains(d.Object().Etag, "-")
	if !comparesSums || etagIsMD5 || note.hasSum(stored[note.name]) {
		return stored, nil
	}
	sum, err := r.md5Of(d)
	if sum == "" {
		return stored, err
	}
	metadata := map[string]string{}
	maps.Copy(metadata, stored)
	metadata[note.name] = note.withSum(stored[note.name], []byte(sum))
	return metadata, nil
}

// md5Of reads the object only for a HEAD. It returns "" if the sum is not to be had.
func (r *request) md5Of(d *read.Download) (string, error) {
	// Namespaces share no sum, since a quick answer would tell what another holds.
	contents := r.namespace + "/" + d.File.Etag
	known := r.md5s.known(contents)
	if known != "" || r.Method != http.MethodHead {
		return known, nil
	}
	whole, reads := d.Again(read.Range{Length: math.MaxUint64}), r.gateway.Reads
	sum, err := r.md5s.await(r.ctx, r.caller.Name(), contents, func(ctx context.Context) (string, error) {
		download, err := reads.Open(ctx, whole)
		if err != nil {
			return "", err
		}
		defer download.Close()
		hash := md5.New()
		if err := download.Send(ctx, hash); err != nil {
			return "", err
		}
		return string(hash.Sum(nil)), nil
	})
	if errs.Is(err, errs.Damaged) {
		return "", nil // It must still be possible to list, replace or delete it.
	}
	return sum, overwritten(err)
}
