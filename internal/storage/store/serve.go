package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	kindPut = transport.KindStore + iota
	kindGet
	kindPutStream
	kindGetStream
	kindList
)

const wireFormat = 2

// Serve answers the clients that reach this node.
func (s *Store) Serve(net *transport.Net) {
	s.appender.together.Store(new(net.Together))
	net.Handle(kindPut, s.servePut)
	net.Handle(kindGet, s.serveGet)
	net.Handle(kindGetMany, s.serveGetMany)
	net.Handle(kindList, s.serveList)
	net.Handle(kindLacks, s.serveLacks)
	net.Handle(kindLeaving, s.serveLeaving)
	net.HandleStream(kindPutStream, bounded(s.uploads, s.servePutStream))
	net.HandleStream(kindGetStream, bounded(s.downloads, s.serveGetStream))
}

// RefuseEndedEras has the store give no receipt under a lease from before a recovery (rule 11). Old replicas that
// all still run need no notary, so only this keeps them from acknowledging commits.
func (s *Store) RefuseEndedEras(ended func(namespace, lease uint64) bool) { s.eraEnded.Store(&ended) }

func (s *Store) checkEra(name block.ShardName) error {
	if ended := s.eraEnded.Load(); ended != nil && (*ended)(name.Namespace, name.Lease) {
		return errs.New(errs.Unavailable, "the namespace has been recovered since the upload began")
	}
	return nil
}

func (s *Store) refusal() error {
	if s.disk.hung.Load() {
		return errs.New(errs.Unavailable, "the store's disk hangs")
	}
	return nil
}

type streamHandler = func(ctx context.Context, from transport.Peer, header []byte, body io.Reader, w io.Writer) error

// bounded refuses a stream when all the places are taken.
func bounded(places chan struct{}, serve streamHandler) streamHandler {
	return func(ctx context.Context, from transport.Peer, header []byte, body io.Reader, w io.Writer) error {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			return coded(serve(ctx, from, header, body, w))
		default:
			return errs.New(errs.Overloaded, "the store has too many streams")
		}
	}
}

type request interface {
	UnmarshalVTUnsafe([]byte) error
	GetFormat() uint32
	GetName() []byte
}

// parseRequest leaves the bytes of shards where they are, in b.
func parseRequest(b []byte, r request) (block.ShardName, error) {
	err := r.UnmarshalVTUnsafe(b)
	name, ok := block.ParseShardName(r.GetName())
	if err != nil || !ok || r.GetFormat() != wireFormat {
		return name, errs.New(errs.Invalid, "the store got a malformed request, or one of an unknown format")
	}
	return name, nil
}

func (s *Store) servePut(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	p, err := s.acceptPuts(request)
	if err != nil {
		reply(nil, err)
		return
	}
	began := s.pacing.noteSmall()
	p.done = func(err error) {
		s.pacing.noteStored(time.Since(began))
		s.unclaimAll(p.entries, err == nil)
		reply(&storepb.Receipt{Format: wireFormat}, err)
		recycle.Put(request)
		s.leave()
	}
	s.appender.add(p)
}

// acceptPuts checks a message's small shards. If it succeeds, it has entered the store and claimed their names.
func (s *Store) acceptPuts(request []byte) (*parcel, error) {
	var put storepb.Put
	_, err := parseRequest(request, &put)
	if err = cmp.Or(err, s.refusal()); err != nil {
		return nil, err
	}
	entries, err := parseRecords(put.Records)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = s.checkEra(entries[i].name)
	}
	if err != nil {
		return nil, err
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	if err := s.claimAll(entries); err != nil {
		s.leave()
		return nil, err
	}
	return &parcel{entries: entries, records: put.Records, life: min(Life(put.Life), Enduring), claim: claimOf(put.MakesRoom, put.Repairs)}, nil
}

func (s *Store) servePutStream(ctx context.Context, _ transport.Peer, header []byte, body io.Reader, w io.Writer) error {
	var put storepb.Put
	name, err := parseRequest(header, &put)
	if err = cmp.Or(err, s.refusal(), s.checkEra(name)); err != nil {
		return err
	}
	if put.Size > block.MaxBytes {
		return errTooLarge(int(put.Size))
	}
	if err := s.putLarge(ctx, name, int(put.Size), claimOf(put.MakesRoom, put.Repairs), body); err != nil {
		return err
	}
	s.noteFresh(name)
	return writeMessage(w, &storepb.Receipt{Format: wireFormat})
}

func (s *Store) serveGet(_ transport.Peer, request []byte, reply transport.Reply) {
	s.queueRead(reply, func() { s.answerGet(request, reply) })
}

// queueRead has one of the readers run answer, or replies with a refusal.
func (s *Store) queueRead(reply transport.Reply, answer func()) {
	if reply == nil {
		return
	}
	if err := s.enter(); err != nil {
		reply(nil, err)
		return
	}
	defer s.leave()
	select {
	case s.reads <- answer:
	default:
		reply(nil, errs.New(errs.Overloaded, "too many reads wait for the store's disk"))
	}
}

func (s *Store) answerGet(request []byte, reply transport.Reply) {
	sh, pieces, start, end, err := s.beginGet(request, SmallBytes)
	if err != nil {
		reply(nil, coded(err))
		return
	}
	defer sh.close()
	chunk, _ := s.chunks.Get().(*[chunkBytes]byte)
	defer s.chunks.Put(chunk) // reply has encoded it by then
	data := slices.Grow(chunk[:0], end-start)[:end-start]
	if err := sh.readData(data, start); err != nil {
		reply(nil, coded(err))
		return
	}
	if pieces == nil {
		reply(transport.Raw(data), nil)
		return
	}
	reply(followed{pieces, data}, nil)
}

// followed is a message behind its length, and then plain bytes, which their reader need not copy to decode.
type followed struct {
	message transport.Message
	data    []byte
}

func (f followed) SizeVT() int { return lengthBytes + f.message.SizeVT() + len(f.data) }

func (f followed) MarshalToSizedBufferVT(b []byte) (int, error) {
	end := len(b) - len(f.data)
	copy(b[end:], f.data)
	binary.LittleEndian.PutUint32(b, uint32(end-lengthBytes))
	_, err := f.message.MarshalToSizedBufferVT(b[lengthBytes:end])
	return len(b), err
}

// beginGet opens a shard, and returns the answer but for its data, which lies from start to end. A bare answer has nothing else.
func (s *Store) beginGet(request []byte, maxBytes uint32) (sh *shard, p *storepb.Pieces, start, end int, err error) {
	var get storepb.Get
	name, err := parseRequest(request, &get)
	if err != nil {
		return nil, nil, 0, 0, err
	}
	if get.Length > maxBytes {
		return nil, nil, 0, 0, errs.New(errs.Invalid, "%d bytes are too many to ask for in this way", get.Length)
	}
	if sh, err = s.openFor(name, get.Bare && get.Length <= SmallBytes); err != nil {
		return nil, nil, 0, 0, s.disk.verdict(err)
	}
	if start, end = int(get.Offset), int(get.Offset)+int(get.Length); get.Bare && end <= sh.size {
		return sh, nil, start, end, nil
	} else if get.Bare {
		defer sh.close()
		return nil, nil, 0, 0, errShort(name, sh.size, end)
	}
	p = &storepb.Pieces{Format: wireFormat, Size: uint32(sh.size)}
	if p.Sums, start, end, err = sh.readSums(int(get.Offset), int(get.Length)); err != nil {
		sh.close()
		return nil, nil, 0, 0, err
	}
	return sh, p, start, end, nil
}

func (s *Store) serveGetStream(ctx context.Context, _ transport.Peer, header []byte, _ io.Reader, w io.Writer) error {
	sh, pieces, start, end, err := s.beginGet(header, block.MaxBytes)
	if err != nil {
		return err
	}
	defer sh.close()
	chunk, _ := s.chunks.Get().(*[chunkBytes]byte)
	defer s.chunks.Put(chunk)
	read := s.pacing.reader(ctx, sh)
	// Once the answer has begun, a file that is cut short would look like a link that broke.
	if err := sh.readData(chunk[:1], end-1); err != nil {
		return err
	}
	if pieces == nil {
		transport.Announce(w, end-start)
	} else if err := writeMessage(w, pieces); err != nil {
		return err
	}
	for at := start; at < end; at += chunkBytes {
		data := chunk[:min(chunkBytes, end-at)]
		if err := read(data, at); err != nil {
			return err
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// lengthBytes is the size of the length that leads a message on a stream, or in the answer to a Get.
const lengthBytes = 4

func writeMessage(w io.Writer, m transport.Message) error {
	framed := followed{message: m}
	b := make([]byte, framed.SizeVT())
	if _, err := framed.MarshalToSizedBufferVT(b); err != nil {
		return err
	}
	_, err := w.Write(b)
	return err
}

func errTooLarge(size int) error {
	return errs.New(errs.Invalid, "a shard cannot reach to %d bytes: the limit is %d", size, block.MaxBytes)
}
