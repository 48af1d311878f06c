package tables

import (
	"context"
	"errors"
	"testing"
	"time"
)

// A node closes its tables only after the streams from its peers have ended, and a snapshot's stream waits for this.
func TestAnImportThatWaitsForAFlushEndsWithItsContext(t *testing.T) {
	db, fs := openJammed(t)
	fs.noFlush.Store(true)
	put(t, db, 1, "a=unflushed")
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		im := db.Import(1)
		defer im.Close()
		ended <- errors.Join(im.Put([]byte("a"), row("imported")), im.Commit(ctx))
	}()
	cancel()
	select {
	case err := <-ended:
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("the import ended with %v", err)
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the import does not end")
	}
	wantRows(t, db, 1, "a=unflushed")
}
