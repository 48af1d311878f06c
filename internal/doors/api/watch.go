package api

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// watcher needs what the log of that folder does.
func watcher(ctx context.Context, c access.Caller, r *varvepb.WatchRequest) error {
	return prefixReader(ctx, c, r.Namespace, "", &r.Folder)
}

// watch shows a folder's key what its log would. Other watchers share the versions, so it changes none of them.
func (d *door) watch(ctx context.Context, c access.Caller, r *varvepb.WatchRequest) (*varvepb.WatchResponse, error) {
	page, err := d.gateway.Watch(ctx, r)
	if err == nil {
		err = watcher(ctx, c, r) // The wait may have outlasted the key.
	}
	if err != nil || c.Sees(r.Namespace) {
		return page, err
	}
	shown := &varvepb.WatchResponse{Reached: page.Reached}
	for _, version := range page.Versions {
		inView := &varvepb.WatchedVersion{Entry: entriesFor(c, r.Namespace, []*varvepb.LogEntry{version.Entry})[0]}
		if loss := version.Recovery; loss != nil {
			inView.Recovery = &varvepb.Recovery{LastVersion: loss.LastVersion, ResumedVersion: loss.ResumedVersion}
		}
		shown.Versions = append(shown.Versions, inView)
	}
	return shown, nil
}
