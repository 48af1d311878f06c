package client

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"net/url"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// smallBytes is the most that a publish holds in memory, so that it can simply be sent again.
const smallBytes = 1 << 20

// prefetchedBytes of its buffer are asked for at once. Beyond those the processor sees the pattern.
const prefetchedBytes = 4 << 10

// A commit within these is cheap enough to be sent to a second gateway if the first is slow.
const briefChanges, briefBytes = 16, 256 << 10

// PublishOptions are the parts of a commit other than its changes.
type PublishOptions struct {
	Message string
	// Author is who the caller says it is.
	Author string
	// Labels record such things as the job and the code's version: at most 32, of 4,096 bytes in all. Key does not compare them.
	Labels map[string]string
	// Key makes the commit safe to repeat from another process, or after Unknown: once it has succeeded, the
	// same key gives the same version again. The same key with other paths or contents is an error.
	Key string
	// KeyDigest is a SHA-256 that Key compares instead of the changes. It is for a caller that works them out from the newest
	// version, and so would send others in a repeat.
	KeyDigest []byte
	// IfHead makes the commit a Conflict unless this is the newest version.
	IfHead *uint64
	// OnConflict is for a transaction's commit. Without it the first committer wins.
	OnConflict Resolution
	// IfState is for a branch's merge. It is a Conflict if the branch has been written since the Review that gave this.
	IfState string
	// Protection overrides the namespace's for these files: auto, replicated or erasure.
	Protection string
	// SkipKnown hashes the larger files first, and uploads only the blocks that the namespace lacks.
	// It costs a second reading, and does nothing for a publish with a Stream.
	// What is there already is then not sent; that gain was not measured apart from ResumeAs's. It is off because new data
	// pays for the reading: 512 MiB took 0.8 to 0.9 s, against about 0.7 (journal 81). Turn it on when much may be there
	// already.
	SkipKnown bool
	// ResumeAs, with SkipKnown, lets a large publish that is cut off go on where it stopped when it is repeated. Its blocks
	// go ahead, and the transaction that is written holds them; or else one that has this as its author, and expires
	// if no repeat comes. Sources should be able to seek. Progress is then called from several goroutines.
	// A repeat after a cut at half moved 55% of the bytes. It is off because little may be in flight: 2 GiB took 5.5 to 6.7
	// s, against 3.8 to 4.7 (journal 67). Set it for large uploads that may be cut off, as the command line does.
	ResumeAs string
	// Holder, with SkipKnown, takes the place of ResumeAs for a job of many writes. It is what Client.Holder has returned.
	Holder *Transaction
	// Progress is told how many of the files' bytes have been sent. The count starts again if the upload does.
	Progress func(sentBytes int64)

	// writeName is the same in all the attempts at one write to a branch or transaction.
	writeName []byte
}

func (o *PublishOptions) encode(id *varvepb.RequestId) *varvepb.CommitOptions {
	return o.encodeIn(new(varvepb.CommitOptions), id)
}

func (o *PublishOptions) encodeIn(room *varvepb.CommitOptions, id *varvepb.RequestId) *varvepb.CommitOptions {
	*room = varvepb.CommitOptions{
		RequestId: id, Message: o.Message, Author: o.Author, IdempotencyKey: o.Key, KeyDigest: o.KeyDigest, IfHead: o.IfHead,
		WriteName: o.writeName,
	}
	if len(o.Labels) > 0 {
		room.Labels = names.JoinLabels(o.Labels)
	}
	return room
}

func (o *PublishOptions) advice(to Address) string {
	if to.Ref != "" {
		return "look at the paths in the transaction, or abort it; a put without a condition can simply be repeated"
	}
	if o.Key != "" {
		return "repeat it with the same idempotency key, and it applies at most once"
	}
	return "look at the paths first, and repeat it on the condition that they are still as you saw them; " +
		"with an idempotency key, a write can simply be repeated"
}

// Publish uploads files and makes one version out of all the changes, or does nothing. It is one request
// in bounded memory, however many and large the files are.
func (c *Client) Publish(ctx context.Context, namespace string, changes []Change, options PublishOptions) (Outcome, error) {
	if err := checkCommit(namespace, changes); err != nil {
		return Outcome{}, err
	}
	to := Address{Namespace: namespace}
	outcome, err := c.publishResumably(ctx, to, changes, options, func(changes []Change, options PublishOptions) (Outcome, error) {
		return c.publish(ctx, to, changes, options)
	})
	if Code(err) == Full && options.Key != "" {
		if earlier := c.askKey(ctx, to, changes, options); earlier.Replayed {
			return earlier, nil
		}
	}
	return outcome, err
}

// Commit makes one version out of deletes, copies, moves and restores.
func (c *Client) Commit(ctx context.Context, namespace string, changes []Change, options PublishOptions) (Outcome, error) {
	if i := slices.IndexFunc(changes, isPut); i >= 0 {
		return Outcome{}, invalid("%q has bytes to upload, which takes Publish", changes[i].path)
	}
	return c.Publish(ctx, namespace, changes, options)
}

// Rollback makes a new version that holds just what an older version or a snapshot did.
func (c *Client) Rollback(ctx context.Context, namespace, ref string, options PublishOptions) (Outcome, error) {
	return c.Commit(ctx, namespace, []Change{Restore("", ref)}, options)
}

// publish sends one request, in the form that suits its size, to a namespace or a transaction.
func (c *Client) publish(ctx context.Context, to Address, changes []Change, options PublishOptions) (outcome Outcome, err error) {
	if to.Ref != "" {
		options.writeName = newNonce()
	}
	fileBytes, bodyBytes, once := measure(changes)
	if options.SkipKnown || slices.ContainsFunc(changes, func(change Change) bool { return change.source.rechecked }) {
		changes = slices.Clone(changes) // Their sources get blocks.
	}
	var known skips
	if options.SkipKnown && !once {
		if known, err = c.findKnown(ctx, to, changes, options.Protection); err != nil {
			return Outcome{}, err
		}
	}
	if err := c.hashUnread(ctx, to, changes); err != nil {
		return Outcome{}, err
	}
	if fileBytes < 0 || once || bodyBytes > smallBytes || len(known) > 0 {
		u := &upload{client: c, to: to, changes: changes, options: options, fileBytes: fileBytes, known: known, keyAhead: once}
		return u.run(ctx)
	}
	if !slices.ContainsFunc(changes, isPut) {
		return c.commitSmall(ctx, to, changes, &options)
	}
	optionBytes := len(options.Message) + len(options.Key) + len(options.Author) + commitPartBytes
	if len(options.Labels) > 0 {
		optionBytes += 2 * names.MaxLabelsBytes
	}
	buffer := recycle.Get(int(bodyBytes) + optionBytes)
	defer recycle.Put(buffer)
	prefetch.Bytes(buffer[:min(len(buffer), prefetchedBytes)])
	body, err := appendChanges(buffer[:0], changes)
	if err != nil {
		return Outcome{}, err
	}
	outcome, err = c.publishSmall(ctx, to, body, &options)
	if err == nil && options.Progress != nil {
		options.Progress(fileBytes)
	}
	return outcome, err
}

func (c *Client) commitSmall(ctx context.Context, to Address, changes []Change, options *PublishOptions) (Outcome, error) {
	in := &varvepb.CommitRequest{Namespace: to.Namespace, Transaction: to.Ref, Protection: options.Protection}
	for i := range changes {
		in.Changes = append(in.Changes, changes[i].encode())
	}
	w := write{client: c, namespace: to.Namespace, advice: options.advice(to), brief: len(changes) <= briefChanges}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		in.Options = options.encode(id)
		return c.call(ctx, gateway, "Commit", in, out)
	}
	return w.run(ctx)
}

func (c *Client) publishSmall(ctx context.Context, to Address, changes []byte, options *PublishOptions) (Outcome, error) {
	path := "/v1/publish/" + to.host()
	if options.Protection != "" {
		path += "?protection=" + url.QueryEscape(options.Protection)
	}
	w := write{client: c, namespace: to.Namespace, advice: options.advice(to), brief: len(changes) <= briefBytes}
	w.send = func(gateway route, id *varvepb.RequestId, out *varvepb.Outcome) *failure {
		return c.post(ctx, gateway, path, appendCommitPartOf(changes, options, id), out)
	}
	return w.run(ctx)
}

func isPut(change Change) bool { return change.op == opPut }

func checkCommit(namespace string, changes []Change) error {
	if len(changes) == 0 {
		return invalid("a commit needs at least one change")
	}
	for i := range changes {
		if err := changes[i].check(); err != nil {
			return err
		}
	}
	return names.CheckNamespace(namespace)
}

// Generous guesses at what the framing takes, so that a small body is allocated once.
const (
	changePartBytes = 64
	commitPartBytes = 100
)

// measure returns the files' size (negative if it is not known), about the size of the body, and whether
// a source can be read only once.
func measure(changes []Change) (fileBytes, bodyBytes int64, once bool) {
	known := true
	for i := range changes {
		c := &changes[i]
		known, once = known && c.source.size >= 0, once || c.source.once
		fileBytes += max(c.source.size, 0)
		bodyBytes += c.encodedBytes()
	}
	if !known {
		return -1, bodyBytes, once
	}
	return fileBytes, bodyBytes + fileBytes, once
}

// encodedBytes is about the size of a change, without its file.
func (c *Change) encodedBytes() int64 {
	size := changePartBytes + len(c.path) + len(c.from) + len(c.fromRef) + len(c.contentType)
	for _, pairs := range []map[string]string{c.metadata, c.s3Headers} {
		for key, value := range pairs {
			size += len(key) + len(value) + 8
		}
	}
	return int64(size)
}

// appendChanges encodes all of a small publish but its commit part.
func appendChanges(body []byte, changes []Change) ([]byte, error) {
	for i := range changes {
		change := &changes[i]
		body = appendChangePart(body, change)
		if change.op != opPut {
			continue
		}
		if change.source.size > 0 {
			body = appendDataPart(body, change.source.size)
		}
		start := len(body)
		var err error
		if body, err = appendSource(body, change.source); err != nil {
			return nil, sourceError(change.path, err)
		}
		body = appendEndPart(body, updateCRC(0, body[start:]))
	}
	return body, nil
}

func appendSource(body []byte, source Source) ([]byte, error) {
	if source.open == nil {
		return append(body, source.data...), nil
	}
	r, err := source.open()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	// One byte more than is due shows whether the source has grown.
	start, size := len(body), int(source.size)
	body = slices.Grow(body, size+1)
	n, err := fill(heldTo(source.blocks, r), body[start:start+size+1])
	if err != nil {
		return nil, err
	}
	if n != size {
		return nil, errSizeChanged()
	}
	return body[:start+size], nil
}

// fill reads until the buffer is full or r ends. With io.ReadFull, that end would look the same as a
// source's own io.ErrUnexpectedEOF.
func fill(r io.Reader, buffer []byte) (n int, err error) {
	for n < len(buffer) {
		more, err := r.Read(buffer[n:])
		n += more
		if err == io.EOF {
			break
		}
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

func errSizeChanged() error { return errors.New("its size changed while it was being read") }

// sourceError keeps the code of a source that is itself read from Varve, but never claims doubt.
func sourceError(path string, err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.Code != Unknown {
		return errs.New(e.Code, "cannot read the source of %q: %s", path, e.Message)
	}
	return errs.New(Invalid, "cannot read the source of %q: %v", path, err)
}

func updateCRC(crc uint32, data []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), data)
}
