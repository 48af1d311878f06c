package access

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A folder's key opens its folder in every branch, and in every snapshot that has it. The snapshot of another folder is beyond its
// limit, and so is that one's name. Each method words its answer to an unused name in its own way, so both are answered here instead.

// mostKnownNames bounds the names whose folders are remembered. Beyond it they are forgotten, and asked for again.
const mostKnownNames = 10_000

// beforeUnusedName begins a namespace's answer to a name that it has never given. The log fixes that text.
const beforeUnusedName = "there is no snapshot or branch "

// Reads is how a guard finds out what a name means.
type Reads interface {
	List(context.Context, *varvepb.ListRequest) (*varvepb.ListResponse, error)
	ListSnapshots(context.Context, *varvepb.ListSnapshotsRequest) (*varvepb.ListSnapshotsResponse, error)
}

// knownNames has the folder of each name that has been found in use, which is empty for a whole tree. It never changes.
type knownNames struct {
	reads   Reads
	mu      sync.Mutex
	folders map[nameIn]string
}

type nameIn struct {
	namespace uint64
	name      string
}

// ReadThrough must come before the first request.
func (g *Guard) ReadThrough(reads Reads) { g.names.reads = reads }

// CheckRef follows Decide, for each ref in a request. To a folder's key, the snapshot of another folder is a name that is not in use.
func (c Caller) CheckRef(ctx context.Context, namespace, ref string) error {
	if ref == "" || names.IsTransaction(ref) || c.holder == nil || !c.opensFolder(namespace) || c.Sees(namespace) {
		return nil
	}
	parsed, _ := names.ParseRef(ref) // The method refuses one that is malformed.
	name := parsed.Snapshot
	if name == "" || slices.Contains(c.Snapshots(namespace), name) {
		return nil
	}
	folder, inUse, err := c.guard.folderOfName(ctx, namespace, name)
	if err != nil || inUse && (folder == "" || c.KnowsFolder(namespace, name, folder)) {
		return err
	}
	return errs.New(errs.NotFound, "%s%q that has this key's folders", beforeUnusedName, name)
}

// opensFolder reports whether the caller's key has a folder of a namespace, at every ref.
func (c Caller) opensFolder(namespace string) bool {
	return slices.ContainsFunc(c.Parts(namespace), func(grant *varvepb.Grant) bool { return grant.Snapshot == "" })
}

// folderOfName counts a removed snapshot and an ended branch as in use, since a request that names one may be a repeat that was applied.
func (g *Guard) folderOfName(ctx context.Context, namespace, name string) (folder string, inUse bool, _ error) {
	k, key := &g.names, nameIn{g.maps.Map().Namespace(namespace).GetId(), name}
	folder, inUse = k.find(key)
	if inUse {
		return folder, true, nil
	}
	page, unread := k.reads.List(ctx, &varvepb.ListRequest{Namespace: namespace, Ref: name, Prefix: NoPath})
	if unread == nil {
		if key.namespace != 0 && key.namespace == g.maps.Map().Namespace(namespace).GetId() {
			k.remember(key, page.GetFolder())
		}
		return page.GetFolder(), true, nil
	}
	snapshots, err := k.reads.ListSnapshots(ctx, &varvepb.ListSnapshotsRequest{Namespace: namespace, From: name, Removed: true, WithFolders: true, TakesLabels: true})
	if err != nil {
		return "", false, err
	}
	if listed := snapshots.GetSnapshots(); len(listed) > 0 && listed[0].Name == name {
		return listed[0].Folder, true, nil
	}
	return "", !strings.Contains(unread.Error(), beforeUnusedName), nil
}

func (k *knownNames) find(key nameIn) (folder string, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	folder, found = k.folders[key]
	return folder, found
}

func (k *knownNames) remember(key nameIn, folder string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.folders == nil || len(k.folders) == mostKnownNames {
		k.folders = map[nameIn]string{}
	}
	k.folders[key] = folder
}
