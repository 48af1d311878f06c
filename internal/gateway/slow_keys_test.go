package gateway

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

func TestTwoKeysSlowSendersLeaveMemoryForAThirds(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	data := random(block.LargeBytes + 1)
	publish := func(ctx context.Context, path string, size int64, content io.Reader) error {
		p, err := r.Begin(ctx, Destination{Namespace: tiles}, size)
		if err != nil {
			return err
		}
		defer p.Close()
		if err := p.Add(putOf(path), Whole{content}); err != nil {
			return err
		}
		_, err = p.Commit(nil)
		return err
	}
	for _, key := range []string{"one", "one", "two"} {
		r.crowd(1, func(ctx context.Context, sender gate) {
			_ = publish(WithCaller(ctx, key), "slow", UnknownSize, io.MultiReader(bytes.NewReader(data), sender))
		})
	}
	must(t, publish(t.Context(), "of-known-size", int64(len(data)), bytes.NewReader(data)))
	err := publish(t.Context(), "may-fill-a-block", UnknownSize, bytes.NewReader(data))
	if err != nil && !errs.Is(err, errs.Overloaded) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "45, with two keys", err != nil && r.filling.Refused() == 1,
		"three slow uploads of two keys hold all the room for full blocks, and a third key's is refused as overloaded")
}
