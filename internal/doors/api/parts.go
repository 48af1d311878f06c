package api

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxPartBytes      = 64 << 10
	maxArenaPartBytes = 1 << 10
	readBufferBytes   = 16 << 10
)

// parts is a body made of PublishParts.
type parts struct {
	*bufio.Reader
	known  *shape
	arenas *poison.Pool
	part   varvepb.PublishPart
	file   fileParts
}

// next returns a part that lasts until the next call. What it holds may be kept.
func (p *parts) next() (*varvepb.PublishPart, error) {
	size, err := binary.ReadUvarint(p)
	if err != nil {
		return nil, patient.ReadFailure(err)
	}
	if size > maxPartBytes {
		return nil, errs.New(errs.Invalid, "a part of the body is larger than %d bytes; nothing was applied", maxPartBytes)
	}
	data, err := p.take(int(size))
	if err == nil {
		err = p.decode(data)
	}
	if err != nil {
		return nil, patient.ReadFailure(err)
	}
	return &p.part, nil
}

// take returns bytes that last until the next read.
func (p *parts) take(size int) (data []byte, err error) {
	if size > p.Size() {
		data = make([]byte, size)
		_, err = io.ReadFull(p, data)
	} else if data, err = p.Peek(size); err == nil {
		_, err = p.Discard(size)
	}
	return data, err
}

// decode uses an arena that is never reset, so the garbage collector frees its messages, a thousand at a time. A large one
// would be kept for too long by its neighbours.
func (p *parts) decode(data []byte) error {
	var a *arena.Arena
	if len(data) <= maxArenaPartBytes {
		a = p.arenas.Get().(*arena.Arena)
		defer p.arenas.Put(a)
	}
	p.part = varvepb.PublishPart{}
	return cmp.Or(a.Unmarshal(&p.part, data), p.known.checkKnown(data))
}

// fileParts reads one file out of a body. It reports the file's end only if the checksum matches.
type fileParts struct {
	body                 *parts
	path                 string
	leftBytes, readBytes uint64
	sum                  uint32
	skipped              *blockpb.Block
	// maySkip is the refusal for a block that is left out, or nil.
	maySkip error
}

func (f *fileParts) Skipped() *blockpb.Block {
	skipped := f.skipped
	f.skipped = nil
	return skipped
}

func (f *fileParts) Read(buffer []byte) (int, error) {
	for f.leftBytes == 0 {
		part, err := f.body.next()
		if err != nil {
			return 0, err
		}
		switch part := part.Part.(type) {
		case *varvepb.PublishPart_DataBytes:
			f.leftBytes = part.DataBytes
		case *varvepb.PublishPart_Known:
			if f.maySkip != nil {
				return 0, f.maySkip
			}
			f.skipped, err = upload.ParseBlock(part.Known)
			return 0, cmp.Or(err, io.EOF)
		case *varvepb.PublishPart_EndCrc32C:
			if part.EndCrc32C != f.sum {
				return 0, errs.New(errs.Invalid, "%q fails its checksum; nothing was applied", f.path)
			}
			return 0, io.EOF
		default:
			return 0, errs.New(errs.Invalid, "%q has no end; nothing was applied", f.path)
		}
	}
	n, err := f.body.Read(buffer[:min(uint64(len(buffer)), f.leftBytes)])
	f.leftBytes -= uint64(n)
	f.readBytes += uint64(n)
	f.sum = crc32.Update(f.sum, crc32.MakeTable(crc32.Castagnoli), buffer[:n])
	if err != nil {
		return n, patient.ReadFailure(err)
	}
	return n, nil
}
