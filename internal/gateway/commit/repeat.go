package commit

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// repeat is a write into the transaction of a job that runs again. Its first run may have taken the room that the bytes need. So they
// are hashed as they come, and if there is no room the write names their blocks, as a sender does that has left them out.
type repeat struct {
	// blockBytes is 0 for any other write.
	blockBytes int
	// noRoom is the refusal that it goes on in spite of.
	noRoom error
}

func (r *repeat) unlessNoRoom(err error) error {
	if r.blockBytes == 0 || !errs.Is(err, errs.Full) {
		return err
	}
	r.noRoom = err
	return nil
}

// explain gives that refusal back if the namespace lacks a block.
func (r *repeat) explain(err error) error {
	if r.noRoom != nil && errs.Is(err, errs.Unavailable) && errs.From(err, "").SendBytes {
		return r.noRoom
	}
	return err
}

// errNoAppends has the client send the whole file. Before level 3 no upload would heal a small one that is cut unevenly.
func errNoAppends() error {
	err := errs.New(errs.Unavailable, "until `varve upgrade finish`, an append must send its whole file; nothing was applied")
	err.SendBytes = true
	return err
}

// storeFile reads a put's content to its end.
func (p *Publish) storeFile(change *varvepb.Change, content upload.Content) ([]*blockpb.Block, error) {
	put := change.GetPut()
	if put.Appends && !p.pl.namespaces.HasLevel(level.Three) {
		return nil, errNoAppends()
	}
	if p.upload == nil && p.repeat.noRoom == nil {
		if err := p.beginUpload(); err != nil {
			return nil, p.pl.namespaces.CheckSuccessor(p.ctx, p.ns, err)
		}
	}
	defer func() { put.Appends = false }() // The log has no use for it.
	if p.repeat.blockBytes == 0 {
		return p.upload.File(change.Path, put, content)
	}
	described := upload.NewDescriber(content, p.repeat.blockBytes)
	if p.repeat.noRoom == nil {
		if _, err := p.upload.File(change.Path, put, described); p.repeat.unlessNoRoom(err) != nil {
			return nil, err
		}
	}
	blocks, err := described.Blocks(change.Path)
	if err == nil {
		err = upload.CheckCut(change.Path, put, blocks, p.repeat.blockBytes)
	}
	return blocks, err
}

// beginUpload asks what the write is for only if it is refused, or may yet be.
func (p *Publish) beginUpload() (err error) {
	p.upload, err = p.pl.uploads.Begin(p.uploading, p.ns, upload.Target{Transaction: p.to.Transaction, Protection: p.to.Protection}, p.mostBytes)
	mayLackRoom := errs.Is(err, errs.Full) || err == nil && p.mostBytes == upload.UnknownSize
	if mayLackRoom && !p.to.Hold && names.IsTransaction(p.to.Transaction) {
		if asked := p.findRepeat(p.to.Transaction); asked != nil {
			return asked
		}
	}
	return p.repeat.unlessNoRoom(err)
}

// findRepeat leaves a transaction that has ended to the log, which may have an earlier answer.
func (p *Publish) findRepeat(ref string) error {
	lease, err := p.pl.namespaces.Renew(p.ctx, p.ns, ref)
	switch t := lease.GetTransaction(); {
	case err != nil && !errs.Is(err, errs.NotFound):
		return OwnFailure(err)
	case names.IsTransaction(t.GetUpload().GetTransaction()):
		return p.findRepeat(t.Upload.Transaction)
	case t.GetRepeat() == nil:
		return nil
	}
	answer, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	p.repeat.blockBytes = int(answer.GetDescription().GetSettings().GetBlockSize())
	return err
}
