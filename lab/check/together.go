package check

import (
	"context"
	"fmt"

	"github.com/tidewater-imaging/varve/client"
)

// ReadTogether makes the calls, which name whole files at one ref, with one ReadFiles. Each is checked as a read of its own.
func (r *Recorder) ReadTogether(ctx context.Context, d ClientDoor, calls []*Call) {
	var paths []string
	for _, call := range calls {
		call.Kind, call.Start, paths = kindRead, r.run.Now(), append(paths, call.Path)
	}
	contents, err := d.ReadFiles(ctx, r.address(*calls[0]), paths)
	for i, call := range calls {
		if i < len(contents) {
			r.conclude(call, call.takeContent(contents[i], contents[0].At))
		} else {
			r.conclude(call, err)
		}
	}
}

func (c *Call) takeContent(content client.Content, at uint64) error {
	if content.At != at {
		return malformed(fmt.Errorf("files that were read together are of versions %d and %d", at, content.At))
	}
	if content.Err == nil {
		c.Version, c.Files, c.Digest = at, []File{{content.Path, content.Version, content.Size}}, digest(content.Data)
	}
	return content.Err
}
