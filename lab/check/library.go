package check

import (
	"context"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// logEntries is how much of a log is asked for.
const logEntries = 8

// ClientDoor goes through the Go client, which retries and makes its own request IDs.
type ClientDoor struct{ *client.Client }

func (ClientDoor) gateway() string { return "" }

func (d ClientDoor) write(ctx context.Context, namespace string, w *Write, _ *varvepb.RequestId, call *Call) (err error) {
	var outcome client.Outcome
	options := client.PublishOptions{Key: w.Key, IfHead: w.IfHead, Message: w.message(), SkipKnown: w.Skip, Protection: w.Protection, Labels: w.labels()}
	switch txn := d.Transaction(namespace, w.Ref); {
	case w.Remove:
		err = d.DeleteSnapshot(ctx, namespace, w.Snapshot)
	case w.Snapshot != "":
		outcome, err = d.CreateLabelledSnapshot(ctx, client.Address{Namespace: namespace, Ref: versionRef(w.Of), Path: folderOf(w.Snapshot)}, w.Snapshot, w.labels())
	case w.TTL != 0:
		if txn, err = d.Begin(ctx, namespace, client.BeginOptions{TTL: w.sentTTL(), Branch: w.Branch, ReadOnly: w.ReadOnly, Ref: versionRef(w.Of)}); err == nil {
			outcome.Version, call.Ref = txn.Base, txn.Ref
		}
	case w.End == endAbort:
		err = txn.Abort(ctx)
	case w.End == endCommit:
		options.OnConflict, options.IfState = client.Resolution(w.OnConflict), w.IfState
		outcome, err = txn.Commit(ctx, options)
	case w.In != 0:
		outcome, err = txn.Publish(ctx, libraryChanges(w), options)
	default:
		outcome, err = d.Publish(ctx, namespace, libraryChanges(w), options)
	}
	call.Version, call.Replayed, call.SkippedBytes = outcome.Version, outcome.Replayed, outcome.SkippedBytes
	return err
}

func libraryChanges(w *Write) (changes []client.Change) {
	if path := w.signsAt(); path != "" {
		changes = append(changes, client.Put(path, client.Source{}).WithContentType(w.signature()))
	}
	for _, change := range unbind(w.Changes) {
		changes = append(changes, libraryChange(change))
	}
	return changes
}

func libraryChange(change Change) (sent client.Change) {
	switch {
	case change.Content != nil:
		sent = client.Put(change.Path, client.Bytes(change.Content.Bytes()))
	case change.Restore:
		return client.Restore(change.Path, versionRef(change.FromVersion))
	case change.Move:
		sent = client.Move(change.From, change.Path)
	case change.From != "":
		sent = client.Copy(change.From, change.Path).FromRef(versionRef(change.FromVersion))
	default:
		sent = client.Delete(change.Path)
	}
	if isFolder(change.Path) {
		sent = sent.Recursive().MissingOK()
	}
	if change.IfVersion != nil {
		sent = sent.IfVersion(*change.IfVersion)
	}
	return sent
}

func (d ClientDoor) read(ctx context.Context, file client.Address, call *Call) error {
	data, info, err := d.Read(ctx, file, client.ReadOptions{Offset: call.Offset, Length: call.Length})
	if err == nil {
		call.Version, call.Files, call.Digest = info.At, []File{{info.Path, info.Version, info.Size}}, digest(data)
	}
	return err
}

func (d ClientDoor) stat(ctx context.Context, file client.Address, call *Call) error {
	stat, err := d.Stat(ctx, file)
	if err == nil {
		call.Version, call.Files = stat.At, []File{{stat.Path, stat.Version, stat.Size}}
		for _, block := range stat.Blocks {
			call.Blocks = append(call.Blocks, Block{block.Size, block.Protection, block.Nodes})
		}
	}
	return err
}

// list asks for each page itself. Pages would hold the version, and so keep the listing from racing with its expiry.
func (d ClientDoor) list(ctx context.Context, root client.Address, pageSize int, call *Call) error {
	for options := (client.ListOptions{Recursive: true, Limit: pageSize}); ; {
		page, err := d.List(ctx, root, options)
		if err == nil {
			err = call.addPage(page.At)
		}
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			if !call.addFile(File{file.Path, file.Version, file.Size}, file.ContentType) {
				return nil
			}
		}
		if root, options.From = root.Pin(page.At), page.Next; len(page.Next) == 0 {
			return nil
		}
	}
}

func (d ClientDoor) diff(ctx context.Context, from client.Address, call *Call) error {
	options := client.DiffOptions{FromRef: from.Ref, ToRef: versionRef(call.To), Prefix: from.Path, Limit: 7}
	for page, err := range d.DiffPages(ctx, from.Namespace, options) {
		if err == nil {
			err = call.addPage(page.FromVersion)
		}
		if err != nil {
			return err
		}
		call.Differences = append(call.Differences, page.Differences...)
	}
	return nil
}

// log records each entry as a File whose path is the message and the labels.
func (d ClientDoor) log(ctx context.Context, of client.Address, call *Call) error {
	call.Version = call.Pin
	options := client.LogOptions{Limit: logEntries}
	if call.Label != "" {
		options.Labels = []string{call.Label}
	}
	for entry, err := range d.Log(ctx, of, options) {
		if err != nil {
			return err
		}
		call.Files = append(call.Files, File{Path: describe(entry.Message, entry.Labels), Version: entry.Version})
	}
	return nil
}

func (d ClientDoor) show(ctx context.Context, root client.Address, call *Call) error {
	namespace, err := d.GetNamespace(ctx, root.Namespace)
	if err == nil {
		call.Version = namespace.Head
		call.Usage = &Usage{Oldest: namespace.Oldest, Transactions: namespace.Transactions + namespace.Branches, StoredBytes: namespace.StoredBytes, ReclaimableBytes: namespace.ReclaimableBytes}
		call.Usage.RawBytes = namespace.RawBytes
	}
	return err
}

func (d ClientDoor) audit(ctx context.Context, root client.Address, call *Call) error {
	audit, err := d.Audit(ctx, root.Namespace)
	if err == nil {
		call.Version, call.Audit = audit.Head, &audit
	}
	return err
}
