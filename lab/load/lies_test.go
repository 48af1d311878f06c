package load

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	writers = `{"name": "w", "op": "publish", "jobs": 4, "size": {"fixed": 300}, "path": {"count": 1}`
	readers = `{"name": "r", "op": "read", "jobs": 1, "path": {"count": 1}`
	listers = `{"name": "l", "op": "list", "jobs": 1, "limit": 5}`
)

func flipLastBit(ctx context.Context, store target.Conn, r target.Read) (*target.File, error) {
	file, err := store.Read(ctx, r)
	if err == nil && r.Length > 0 {
		data, _ := io.ReadAll(file.Body)
		data[len(data)-1] ^= 1
		file.Body = io.NopCloser(bytes.NewReader(data))
	}
	return file, err
}

// lagByOneWrite answers with the file as it was before its last write, and claims to be up to date.
func lagByOneWrite(ctx context.Context, store target.Conn, r target.Read) (*target.File, error) {
	fresh, err := store.Read(ctx, r)
	if err != nil || r.At.Pinned {
		return fresh, err
	}
	r.At = target.Ref{Pinned: true, Version: fresh.Version - 1}
	old, err := store.Read(ctx, r)
	if err != nil {
		return fresh, nil
	}
	old.At = fresh.At
	return old, nil
}

func ignoreSnapshots(ctx context.Context, store target.Conn, r target.Read) (*target.File, error) {
	asked := r.At
	r.At = target.Ref{}
	file, err := store.Read(ctx, r)
	if err == nil && asked.Pinned {
		file.At, file.Version = asked.Version, min(file.Version, asked.Version)
	}
	return file, err
}

func ignoreConditions(ctx context.Context, store target.Conn, c *target.Commit) (target.Outcome, error) {
	c.IfHead, c.Changes[0].IfVersion = nil, nil
	return store.Commit(ctx, c)
}

func ignoreKeys(ctx context.Context, store target.Conn, c *target.Commit) (target.Outcome, error) {
	keyless := *c
	keyless.Key = ""
	return store.Commit(ctx, &keyless)
}

// replayAndApply gives the right answer to a resend, and applies it all the same.
func replayAndApply(ctx context.Context, store target.Conn, c *target.Commit) (target.Outcome, error) {
	outcome, err := store.Commit(ctx, c)
	if outcome.Replayed {
		_, err = ignoreKeys(ctx, store, c)
	}
	return outcome, err
}

func loseASecondFile(ctx context.Context, store target.Conn, c *target.Commit) (target.Outcome, error) {
	c.Changes = c.Changes[:1]
	return store.Commit(ctx, c)
}

func applyAndRefuse(ctx context.Context, store target.Conn, c *target.Commit) (target.Outcome, error) {
	_, _ = store.Commit(ctx, c)
	return target.Outcome{}, errs.New(errs.Overloaded, "nothing was applied")
}

func loseEverything(context.Context, target.Conn, target.Read) (*target.File, error) {
	return nil, errs.New(errs.Damaged, "too many shards are gone")
}

func TestEveryKindOfLieIsCaught(t *testing.T) {
	t.Parallel()
	store := startEtcd(t)
	var lies sync.WaitGroup
	defer lies.Wait()
	for _, c := range []struct {
		name, groups string
		lie          tampered
		want         string
	}{
		{"a wrong bit in a range", readers + `, "range": {"fixed": 50}}`, tampered{read: flipLastBit}, "wrong bytes"},
		{"a stale head", writers + `}`, tampered{read: lagByOneWrite}, "and expected the 300 bytes"},
		{"a snapshot that moves", writers + `},` + readers + `, "at": "snapshot"}`, tampered{read: ignoreSnapshots}, "that commit 0 wrote"},
		{"two winners on a path", writers + `, "condition": "paths"}`, tampered{commit: ignoreConditions}, "on the condition that it was"},
		{"two winners on the head", writers + `, "condition": "head"}`, tampered{commit: ignoreConditions}, "on the condition that the head"},
		{"a resend applied openly", writers + `, "resend": 1}`, tampered{commit: ignoreKeys}, "sent again"},
		{"a resend applied in secret", writers + `, "resend": 1}`, tampered{commit: replayAndApply}, "and expected"},
		{"a file that only the read-back misses", writers + `, "files": {"fixed": 2}, "new_paths": 1}`, tampered{commit: loseASecondFile}, "absent"},
		{"a refusal that was applied", writers + `}`, tampered{commit: applyAndRefuse}, "that commit 0 wrote"},
		{"damage at the read-back", listers, tampered{read: loseEverything}, "is lost"},
		{"a listing out of order", listers, tampered{list: func(l *target.Listing) { slices.Reverse(l.Files) }}, "after"},
		{"a listing with a gap", listers, tampered{list: func(l *target.Listing) { l.Files = slices.Delete(l.Files, 2, 3) }}, "absent"},
	} {
		lies.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				c.lie.Target = store
				r := runParts(t, Config{Workload: small(t, c.groups), Target: c.lie})
				if r.Wrong == 0 || r.Holds || !strings.Contains(r.WrongExamples[0], c.want) {
					t.Errorf("holds is %v with %d wrong: %q; want a mention of %q", r.Holds, r.Wrong, r.WrongExamples, c.want)
				}
			})
		})
	}
}
