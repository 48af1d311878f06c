package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A parcel is the blocks that are asked about, read and uploaded together. One block may be larger.
	parcelBlocks, parcelBytes = 500, 16 << 20
	// parcelsAtOnce bounds the memory, to that many of the largest blocks.
	parcelsAtOnce = 8
)

// piece is a block, and one place at which the source has it.
type piece struct {
	block   *pb.Block
	version *pb.FeedVersion
	file    *pb.File
	offset  uint64
	data    []byte
	// lost says that the source has proof of its loss.
	lost bool
}

// shipment is a batch on its way. A transaction holds the blocks that were sent for it, until it names them.
type shipment struct {
	batch
	pieces []*piece
	sent   chan error
	holder string
}

// shipper sends each block that the mirror lacks, once. A block goes whole and by itself, so it is never cut anew.
type shipper struct {
	*job
	branch string
	// snapshot is set if the files are those of a folder's snapshot, whose version cannot be read.
	snapshot string
	parcels  *semaphore.Weighted
	// branchHolder holds all of a branch's blocks until the mirror is finished, since a branch is begun anew after a fault.
	branchHolder func() (string, error)
	// begunHolder is that transaction, once there is one.
	begunHolder string

	// replaced, if set, collects a branch's files that were written again before their bytes were read. Otherwise those are errors.
	replaced *sync.Map
	fresh    *freshBlocks

	mu sync.Mutex
	// planned has the hashes of the shipments that are not yet imported. A later one is imported after those, and so finds their blocks.
	planned map[string]bool
}

func newShipper(ctx context.Context, j *job, branch string) *shipper {
	sh := &shipper{job: j, branch: branch, parcels: semaphore.NewWeighted(parcelsAtOnce), planned: map[string]bool{}}
	sh.branchHolder = sync.OnceValues(func() (_ string, err error) {
		sh.begunHolder, err = j.begin(ctx)
		return sh.begunHolder, err
	})
	return sh
}

// releaseBranch is for a mirror that follows, whose finish may be years away. All must have been sent and imported.
func (sh *shipper) releaseBranch(ctx context.Context) {
	if sh.begunHolder != "" {
		_ = sh.To.Transaction(sh.Name, sh.begunHolder).Abort(sh.mirror.bind(ctx)) // Otherwise a later round ends it.
	}
}

func (sh *shipper) refOf(version *pb.FeedVersion) string {
	return cmp.Or(sh.branch, sh.snapshot, client.VersionRef(version.Entry.GetVersion()))
}

// plan must be called in the order of the batches.
func (sh *shipper) plan(b batch) *shipment {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	s := &shipment{batch: b, sent: make(chan error, 1)}
	for _, version := range append([]*pb.FeedVersion{b.part}, b.whole...) {
		for _, change := range version.GetChanges() {
			offset := uint64(0)
			for _, block := range change.File.GetBlocks() {
				if !sh.planned[block.Sha256] {
					s.pieces = append(s.pieces, &piece{block: block, version: version, file: change.File, offset: offset})
				}
				sh.planned[block.Sha256], offset = true, offset+block.Size
			}
		}
	}
	return s
}

func (sh *shipper) release(ctx context.Context, s *shipment) {
	sh.mu.Lock()
	for _, p := range s.pieces {
		delete(sh.planned, p.block.Sha256)
	}
	sh.mu.Unlock()
	if s.holder != "" {
		_ = sh.To.Transaction(sh.Name, s.holder).Abort(sh.mirror.bind(ctx)) // Otherwise the mirror's finish ends it.
	}
}

// send answers on s.sent.
func (sh *shipper) send(ctx context.Context, s *shipment) {
	begin := sync.OnceValues(func() (_ string, err error) {
		if sh.branch != "" {
			return sh.branchHolder()
		}
		s.holder, err = sh.begin(ctx)
		return s.holder, err
	})
	s.sent <- forSome(ctx, parcelsAtOnce, parcelsOf(s.pieces), func(ctx context.Context, parcel []*piece) error {
		if sh.parcels.Acquire(ctx, 1) != nil {
			return stopped(ctx)
		}
		defer sh.parcels.Release(1)
		chosen, err := sh.byProtection(parcel)
		if err != nil {
			return err
		}
		for protection, some := range chosen {
			if err := sh.sendAs(ctx, protection, some, begin); err != nil {
				return err
			}
		}
		// The import asks for the default too, which may survive a zone where the chosen scheme does not.
		return sh.sendAs(ctx, "", parcel, begin)
	})
}

// sendAs sends the blocks that the mirror does not have with a protection. begin gives the transaction that is to hold them.
func (sh *shipper) sendAs(ctx context.Context, protection string, parcel []*piece, begin func() (string, error)) error {
	missing, err := sh.findMissing(ctx, protection, parcel)
	if err != nil || len(missing) == 0 {
		return err
	}
	if err := sh.fetch(ctx, missing); err != nil {
		return err
	}
	missing = slices.DeleteFunc(missing, func(p *piece) bool { return sh.isReplaced(p.file) })
	holder, err := begin()
	if err != nil {
		return err
	}
	lost, fetched := partition(missing, func(p *piece) bool { return p.lost })
	if err := sh.holdLost(ctx, holder, lost); err != nil || len(fetched) == 0 {
		return err
	}
	return sh.upload(ctx, holder, protection, fetched)
}

func parcelsOf(pieces []*piece) (parcels [][]*piece) {
	for len(pieces) > 0 {
		n, bytes := 1, pieces[0].block.Size
		for ; n < min(len(pieces), parcelBlocks) && bytes+pieces[n].block.Size <= parcelBytes; n++ {
			bytes += pieces[n].block.Size
		}
		parcels, pieces = append(parcels, pieces[:n]), pieces[n:]
	}
	return parcels
}

func (sh *shipper) findMissing(ctx context.Context, protection string, parcel []*piece) (missing []*piece, _ error) {
	request := &pb.FindBlocksRequest{Namespace: sh.Name, Protection: protection}
	for _, p := range parcel {
		request.Blocks = append(request.Blocks, p.block)
	}
	answer, err := ask[pb.FindBlocksResponse](ctx, sh.mirror, "FindBlocks", request)
	for i, p := range parcel {
		if i >= len(answer.Found) || !answer.Found[i] {
			missing = append(missing, p)
		}
	}
	return missing, err
}

// fetch reads small files of many versions in one request, and any other block by its range.
func (sh *shipper) fetch(ctx context.Context, pieces []*piece) error {
	var small, others []*piece
	for _, p := range pieces {
		if sh.branch == "" && p.block.Size == p.file.Size && p.file.Size <= client.MaxBatchedBytes {
			small = append(small, p)
		} else {
			others = append(others, p)
		}
	}
	if err := sh.fetchFiles(ctx, small); err != nil {
		return err
	}
	return forEach(ctx, others, sh.fetchRange)
}

func (sh *shipper) fetchFiles(ctx context.Context, pieces []*piece) error {
	for len(pieces) > 0 {
		request := &pb.ReadFilesRequest{Namespace: sh.Source, Ref: sh.snapshot}
		for _, p := range pieces[:pathsInRequest(pieces, func(p *piece) string { return p.file.Path })] {
			request.Paths = append(request.Paths, p.file.Path)
			if sh.snapshot == "" {
				request.Versions = append(request.Versions, p.version.Entry.GetVersion())
			}
		}
		answer, err := ask[pb.ReadFilesResponse](ctx, sh.source, "ReadFiles", request)
		if err != nil {
			return err
		} else if n := len(answer.Contents); n == 0 || n > len(request.Paths) {
			return sh.source.blamed(errs.New(errs.Unavailable, "%d files were asked for, and %d came", len(request.Paths), n))
		}
		for _, content := range answer.Contents {
			pieces[0].data = content.Data
			if content.Error != nil {
				if err := sh.checkLost(ctx, pieces[0], content.Error); err != nil {
					return err
				}
			}
			pieces = pieces[1:]
		}
	}
	return nil
}

func (sh *shipper) fetchRange(ctx context.Context, p *piece) (err error) {
	p.data = sh.fresh.find(p.block.Sha256)
	if p.data != nil {
		return nil
	}
	file := client.Address{Namespace: sh.Source, Ref: sh.refOf(p.version), Path: p.file.Path}
	options := client.ReadOptions{Offset: int64(p.offset), Length: int64(p.block.Size), Large: p.block.Size > client.MaxBatchedBytes}
	p.data, _, err = sh.From.Read(sh.source.bind(ctx), file, options)
	if sh.replaced != nil && (metChange(err) || errs.Is(err, errs.Invalid) || err == nil && fmt.Sprintf("%x", sha256.Sum256(p.data)) != p.block.Sha256) {
		p.data = sh.fresh.redeem(ctx, sh.source, p.block.Sha256)
		if p.data != nil {
			return nil
		}
		return sh.checkReplaced(ctx, p.file)
	}
	if sh.branch != "" && errs.Is(err, errs.Invalid) {
		return errBusyBranch(sh.branch) // The file has become shorter.
	}
	return sh.checkLost(ctx, p, err)
}

// checkReplaced notes a file that did not read as it was listed, if the branch has indeed been written there since.
func (sh *shipper) checkReplaced(ctx context.Context, listed *pb.File) error {
	now := &pb.FeedChange{File: &pb.File{Path: listed.Path}}
	if err := sh.source.stat(ctx, sh.branch, now); err != nil && !errs.Is(err, errs.NotFound) {
		return err
	} else if slices.EqualFunc(now.File.Blocks, listed.Blocks, sameBlock) {
		return errBusyBranch(sh.branch)
	}
	sh.replaced.Store(listed, nil)
	return nil
}

func (sh *shipper) isReplaced(file *pb.File) (replaced bool) {
	if sh.replaced != nil {
		_, replaced = sh.replaced.Load(file)
	}
	return replaced
}

// checkLost takes the error of a read, and returns it unless it proves that the block is lost. While a store that may have it is only
// away, that error is unavailable. A version or a whole namespace can be damaged too, so the source must still have the file.
func (sh *shipper) checkLost(ctx context.Context, p *piece, err error) error {
	if !errs.Is(err, errs.Damaged) {
		return sh.source.blamed(err)
	}
	now := &pb.FeedChange{File: &pb.File{Path: p.file.Path}}
	if err := sh.source.stat(ctx, sh.refOf(p.version), now); err != nil {
		return err
	}
	p.lost = now.File.Size == p.file.Size && slices.EqualFunc(now.File.Blocks, p.file.Blocks, sameBlock)
	if !p.lost {
		return errBusyBranch(sh.branch)
	}
	return nil
}

func sameBlock(a, b *pb.Block) bool { return a.Sha256 == b.Sha256 }

// holdLost lets the files of lost blocks come as they are at the source: listed, cited alike, and damaged when read.
func (sh *shipper) holdLost(ctx context.Context, holder string, pieces []*piece) error {
	if len(pieces) == 0 {
		return nil
	}
	lost := &pb.ImportLost{Transaction: holder}
	for _, p := range pieces {
		lost.Blocks = append(lost.Blocks, p.block)
	}
	_, err := sh.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Lost{Lost: lost}})
	return err
}

// upload leaves the hashing to the gateway. Wrong bytes would make another block, and the import would not find its own.
func (sh *shipper) upload(ctx context.Context, holder, protection string, pieces []*piece) error {
	blocks, bytes := make([][]byte, len(pieces)), int64(0)
	for i, p := range pieces {
		blocks[i], bytes, p.data = p.data, bytes+int64(len(p.data)), nil
	}
	if err := sh.To.Transaction(sh.Name, holder).HoldAs(sh.mirror.bind(ctx), protection, blocks); err != nil {
		return err
	}
	sh.sentBytes.Add(bytes)
	if sh.Sent != nil {
		sh.Sent(bytes)
	}
	return nil
}
