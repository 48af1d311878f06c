package api

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These are the reads that a key for a snapshot or a folder may make. Where a reply would tell of more than that, it is built anew
// from the fields that do not. So a field that is added later stays hidden.

// inView is for a method whose reply depends on who asks.
func inView[Req, Resp any, In message[Req], Out message[Resp]](serve func(context.Context, access.Caller, In) (Out, error), allowed rule[In]) endpoint {
	return methodFor(maxRequestBytes, serve, allowed)
}

func partReader(ctx context.Context, c access.Caller, namespace string) error {
	return c.Decide(ctx, access.Need{Right: access.Read, Namespace: namespace, Extent: access.AnyPart})
}

func describer(ctx context.Context, c access.Caller, r *varvepb.GetNamespaceRequest) error {
	return partReader(ctx, c, r.Name)
}

func fileReader(ctx context.Context, c access.Caller, r *varvepb.StatRequest) error {
	return c.MayReadFile(ctx, r.Namespace, r.Ref, r.Path)
}

func pathsReader(ctx context.Context, c access.Caller, namespace, ref string, paths []string) error {
	if len(paths) == 0 || c.Allows(access.ToRead(namespace, ref, "")) {
		return c.MayReadAt(ctx, namespace, ref, "")
	}
	for _, path := range paths {
		if c.SeesOnlyAsFolder(namespace, ref, path) {
			path += "/" // The method leaves it out.
		}
		if err := c.MayReadAt(ctx, namespace, ref, path); err != nil {
			return err
		}
	}
	return nil
}

func folderReader(ctx context.Context, c access.Caller, r *varvepb.ListRequest) error {
	if len(r.Paths) > 0 {
		return pathsReader(ctx, c, r.Namespace, r.Ref, r.Paths)
	}
	if r.Prefix == access.NoPath {
		need := access.ToRead(r.Namespace, r.Ref, "")
		need.Extent = access.AnyPath
		return c.Decide(ctx, need)
	}
	return prefixReader(ctx, c, r.Namespace, r.Ref, &r.Prefix)
}

// prefixReader takes a folder's name for the folder, if the caller may see nothing else that begins so.
func prefixReader(ctx context.Context, c access.Caller, namespace, ref string, prefix *string) error {
	if c.SeesOnlyAsFolder(namespace, ref, *prefix) {
		*prefix += "/"
	}
	return c.MayReadAt(ctx, namespace, ref, *prefix)
}

func (d *door) list(ctx context.Context, c access.Caller, r *varvepb.ListRequest) (*varvepb.ListResponse, error) {
	page, err := d.gateway.Reads.List(ctx, r)
	switch {
	case err != nil:
		return nil, err
	case page.GetFolder() != "" && !c.KnowsFolder(r.Namespace, r.Ref, page.Folder):
		return nil, access.ErrOtherFolder(r.Ref)
	case len(r.Paths) == 0:
		return page, checkUnderstood(ctx, page.GetFolder(), r.Prefix)
	case c.Allows(access.ToRead(r.Namespace, r.Ref, "")):
		return page, nil
	}
	page = page.CloneVT()
	page.Files = slices.DeleteFunc(page.Files, func(f *varvepb.File) bool { return !c.Allows(access.ToRead(r.Namespace, r.Ref, f.Path)) })
	return page, nil
}

func filesReader(ctx context.Context, c access.Caller, r *varvepb.ReadFilesRequest) error {
	c.Note(ctx, r.Namespace, r.Ref, r.Paths...)
	ref := r.Ref
	if len(r.Versions) > 0 && !names.IsTransaction(ref) {
		ref = "" // They may be any in the history.
	}
	if len(r.Paths) == 0 || c.Allows(access.ToRead(r.Namespace, ref, "")) {
		return c.MayReadAt(ctx, r.Namespace, ref, "")
	}
	for i := range r.Paths {
		// A folder's own name then fails by itself, as no file's, and not the whole request.
		if err := prefixReader(ctx, c, r.Namespace, ref, &r.Paths[i]); err != nil {
			return err
		}
	}
	return nil
}

func diffReader(ctx context.Context, c access.Caller, r *varvepb.DiffRequest) error {
	for _, ref := range []string{r.FromRef, r.ToRef} {
		if err := prefixReader(ctx, c, r.Namespace, ref, &r.Prefix); err != nil {
			return err
		}
	}
	return nil
}

func (d *door) diff(ctx context.Context, c access.Caller, r *varvepb.DiffRequest) (*varvepb.DiffResponse, error) {
	whole := c.Sees(r.Namespace) && c.Allows(access.ToRead(r.Namespace, r.FromRef, "")) && c.Allows(access.ToRead(r.Namespace, r.ToRef, ""))
	known := r.Prefix
	if whole {
		known = ""
	}
	page, err := d.gateway.Reads.DiffWithin(ctx, r, known)
	folder := page.GetFolder()
	if folder != "" && !c.KnowsFolder(r.Namespace, r.FromRef, folder) && !c.KnowsFolder(r.Namespace, r.ToRef, folder) {
		return nil, access.ErrOtherFolder("one side of the diff")
	}
	if err == nil {
		err = checkUnderstood(ctx, folder, r.Prefix)
	}
	if err != nil {
		return nil, err
	}
	if whole {
		return page, nil
	}
	return &varvepb.DiffResponse{
		Differences: page.GetDifferences(), FromVersion: page.GetFromVersion(), ToVersion: page.GetToVersion(), Next: page.GetNext(), Folder: page.GetFolder(),
		Contested: page.GetContested(), MoreContested: page.GetMoreContested(),
	}, nil
}

// logReader leaves the ref out, since a log goes back from there.
func logReader(ctx context.Context, c access.Caller, r *varvepb.LogRequest) error {
	if names.IsTransaction(r.Ref) {
		return c.MayRead(ctx, r.Namespace, r.Ref)
	}
	return prefixReader(ctx, c, r.Namespace, "", &r.Path)
}

func (d *door) readLog(ctx context.Context, c access.Caller, r *varvepb.LogRequest) (*varvepb.LogResponse, error) {
	if len(r.Labels) > 0 { // The filter would tell a folder's key what it is not shown.
		if err := c.May(ctx, access.Read, r.Namespace); err != nil {
			return nil, err
		}
	}
	page, err := d.gateway.Reads.Log(ctx, r)
	if err != nil || c.Sees(r.Namespace) {
		return page, err
	}
	return &varvepb.LogResponse{Entries: entriesFor(c, r.Namespace, page.GetEntries()), Next: page.GetNext()}, nil
}

// entriesFor is for a folder's key. Another's commit may have changed other folders too, and its message and count may tell of those.
func entriesFor(c access.Caller, namespace string, entries []*varvepb.LogEntry) (shown []*varvepb.LogEntry) {
	own := c.Mark(namespace)
	for _, e := range entries {
		if own == 0 || e.CommitterMark != own {
			e = &varvepb.LogEntry{Version: e.Version, UnixMs: e.UnixMs, Action: e.Action, Expired: e.Expired, Committer: e.Committer, Thinned: e.Thinned, KeptIn: e.KeptIn}
		}
		shown = append(shown, e)
	}
	return shown
}

func (d *door) getNamespace(ctx context.Context, c access.Caller, r *varvepb.GetNamespaceRequest) (*varvepb.Namespace, error) {
	ns, err := d.gateway.Namespaces.GetNamespace(ctx, r)
	if err != nil {
		return nil, err
	}
	return namespaceFor(c, ns), nil
}

// namespaceFor leaves a limited key what its client needs in order to read, and to write.
func namespaceFor(c access.Caller, ns *varvepb.Namespace) *varvepb.Namespace {
	if c.Sees(ns.Name) {
		ns.Limited = !c.Has(access.Write, ns.Name) && c.HasInPart(access.Write, ns.Name)
		return ns
	}
	shown := &varvepb.Namespace{Name: ns.Name, Id: ns.Id, Limited: true}
	if ns.Settings != nil {
		shown.Settings = &varvepb.Settings{BlockSize: ns.Settings.BlockSize}
	}
	if c.HasInPart(access.Read, ns.Name) && ns.Settings != nil {
		shown.Head, shown.Oldest, shown.LoggedMs = ns.Head, ns.Oldest, ns.LoggedMs
		shown.Settings.KeepVersions, shown.Settings.KeepForMs = ns.Settings.KeepVersions, ns.Settings.KeepForMs
	}
	return shown
}

func someFolderReader[In inNamespace](ctx context.Context, c access.Caller, r In) error {
	return c.Decide(ctx, access.Need{Right: access.Read, Namespace: r.GetNamespace(), Extent: access.AnyPath})
}

type lostLister = func(context.Context, *varvepb.ListLostRequest) (*varvepb.ListLostResponse, error)

// lostInView gives a folder's key its lost files in one page, since a cursor may be a path in another folder. It is given none
// that came in parts, which only a writer of the whole namespace can heal.
func lostInView(list lostLister) func(context.Context, access.Caller, *varvepb.ListLostRequest) (*varvepb.ListLostResponse, error) {
	const mostFiles = 10_000
	return func(ctx context.Context, c access.Caller, r *varvepb.ListLostRequest) (*varvepb.ListLostResponse, error) {
		shown := &varvepb.ListLostResponse{}
		switch inPart := !c.Has(access.Write, r.Namespace) && c.HasInPart(access.Write, r.Namespace); {
		case r.Uneven && (inPart || !c.Sees(r.Namespace)):
			return shown, nil
		case c.Sees(r.Namespace):
			return list(ctx, r)
		}
		for asked := (&varvepb.ListLostRequest{Namespace: r.Namespace}); len(shown.Files) <= mostFiles; {
			page, err := list(ctx, asked)
			if err != nil {
				return nil, err
			}
			for _, file := range page.GetFiles() {
				if c.Allows(access.ToRead(r.Namespace, "", file.Path)) {
					shown.Files = append(shown.Files, file)
				}
			}
			if len(page.GetNext()) == 0 {
				return shown, nil
			}
			asked.From = page.Next
		}
		return nil, errs.New(errs.Damaged, "over %d of this key's files are lost; an admin of %s can list them", mostFiles, r.Namespace)
	}
}

func snapshotsReader(ctx context.Context, c access.Caller, r *varvepb.ListSnapshotsRequest) error {
	if r.Removed || len(c.Snapshots(r.Namespace)) == 0 {
		return reader(ctx, c, r)
	}
	return partReader(ctx, c, r.Namespace)
}

// listSnapshots shows a limited key those that it was given, in one page. Their labels may name anything, as a commit's may.
func (d *door) listSnapshots(ctx context.Context, c access.Caller, r *varvepb.ListSnapshotsRequest) (*varvepb.ListSnapshotsResponse, error) {
	if c.Sees(r.Namespace) {
		return d.gateway.Reads.ListSnapshots(ctx, r)
	}
	shown := &varvepb.ListSnapshotsResponse{}
	for _, name := range c.Snapshots(r.Namespace) {
		if name < r.From {
			continue
		}
		snapshot, err := d.findSnapshot(ctx, r.Namespace, name)
		if err == nil {
			shown.Snapshots = append(shown.Snapshots, &varvepb.Snapshot{
				Name: name, Version: snapshot.Version, CreatedUnixMs: snapshot.CreatedUnixMs, CommittedUnixMs: snapshot.CommittedUnixMs, Folder: snapshot.Folder,
			})
		} else if !errs.Is(err, errs.NotFound) {
			return nil, err
		}
	}
	return shown, nil
}

func (d *door) findSnapshot(ctx context.Context, namespace, name string) (*varvepb.Snapshot, error) {
	page, err := d.gateway.Reads.ListSnapshots(ctx, &varvepb.ListSnapshotsRequest{Namespace: namespace, From: name})
	if err != nil {
		return nil, err
	}
	if listed := page.GetSnapshots(); len(listed) > 0 && listed[0].Name == name {
		return listed[0], nil
	}
	return nil, errs.New(errs.NotFound, "%s has no snapshot %.80q", namespace, name)
}

// granting checks the grants of a request before it is served. A snapshot must exist, or its name could become a branch's.
func granting[In interface{ GetGrants() []*varvepb.Grant }, Out any](d *door, serve func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, r In) (out Out, _ error) {
		for _, grant := range r.GetGrants() {
			if err := d.checkGrant(ctx, grant); err != nil {
				return out, err
			}
		}
		return serve(ctx, r)
	}
}

func (d *door) checkGrant(ctx context.Context, grant *varvepb.Grant) error {
	err := cluster.CheckGrant(grant)
	if err == nil && grant.Snapshot != "" && grant.Right != varvepb.Right_NONE {
		_, err = d.findSnapshot(ctx, grant.Namespace, grant.Snapshot)
	}
	return err
}

// listNamespaces shows a key the namespaces of which it may read anything.
func (d *door) listNamespaces(ctx context.Context, c access.Caller, r *varvepb.ListNamespacesRequest) (*varvepb.ListNamespacesResponse, error) {
	list, err := d.gateway.ListNamespaces(ctx, r)
	if err != nil {
		return nil, err
	}
	list.Namespaces = slices.DeleteFunc(list.Namespaces, func(ns *varvepb.Namespace) bool { return !c.Sees(ns.Name) && len(c.Parts(ns.Name)) == 0 })
	if r.Describe {
		d.gateway.Describe(ctx, list.Namespaces)
	}
	for i, ns := range list.Namespaces {
		list.Namespaces[i] = namespaceFor(c, ns)
	}
	return list, nil
}

func keyHolder[In any](_ context.Context, c access.Caller, _ In) error { return c.HasKey() }

// checkRefs holds each snapshot or branch that a request names against a folder's key. Those in a commit's changes are the writer's to check.
func checkRefs(ctx context.Context, c access.Caller, namespace string, request any) error {
	var refs [3]string
	if r, has := request.(interface{ GetRef() string }); has {
		refs[0] = r.GetRef()
	}
	if r, has := request.(ofTransaction); has {
		refs[0] = r.GetTransaction()
	}
	if r, has := request.(*varvepb.DiffRequest); has {
		refs[1], refs[2] = r.FromRef, r.ToRef
	}
	for _, ref := range refs {
		if err := c.CheckRef(ctx, namespace, ref); err != nil {
			return err
		}
	}
	return nil
}
