// Package audit recounts a namespace's rows, and compares them with the disks in both directions.
//
// It is a second opinion, so it shares no logic with the state machine or the collector: it reads raw
// rows by its own account of their layout. It changes nothing. Its memory does not grow with the number
// of files, and whatever it calls a fault is one, however busy the namespace is.
package audit

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/metapb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A node runs this many audits at once, and another waits so long for its turn.
	maxAudits   = 2
	turnTimeout = 30 * time.Second
	// maxLines bounds the faults, and the notes, that are put into words.
	maxLines = 100
)

type server struct {
	host   *consensus.Host
	maps   *cluster.Cache
	stores *store.Client
	turns  chan struct{}
	jobs   jobs
}

// Serve has a node with the meta role audit the namespaces that it leads, when it is asked to.
func Serve(net *transport.Net, host *consensus.Host, maps *cluster.Cache) {
	s := &server{host: host, maps: maps, stores: store.NewClient(net), turns: make(chan struct{}, maxAudits)}
	s.jobs.asked, s.jobs.stopped = map[uint64]int{}, map[uint64]*job{}
	net.HandleStream(transport.KindAudit, s.serve)
}

// Ask has a namespace audited by the node that leads it. An audit that loses its leader is unavailable.
func Ask(ctx context.Context, net *transport.Net, leader uint32, group uint64, asked *varvepb.AuditRequest) (*varvepb.AuditResponse, error) {
	options, err := (&varvepb.AuditRequest{Quick: asked.Quick, Resume: asked.Resume}).MarshalVT()
	if err != nil {
		return nil, err
	}
	stream, err := net.Stream(ctx, transport.Peer{Node: leader}, transport.KindAudit, &metapb.Request{Group: group, Body: options}, nil)
	if err != nil {
		return nil, errs.From(err, errs.Unavailable)
	}
	defer stream.Close()
	response := &varvepb.AuditResponse{}
	body, err := io.ReadAll(io.LimitReader(stream, transport.MaxMessageBytes))
	if err == nil {
		err = response.UnmarshalVT(body)
	}
	if err != nil {
		return nil, errs.From(err, errs.Unavailable)
	}
	return response, nil
}

func (s *server) serve(ctx context.Context, _ transport.Peer, header []byte, _ io.Reader, w io.Writer) error {
	request, options := &metapb.Request{}, &varvepb.AuditRequest{}
	if request.UnmarshalVT(header) != nil || options.UnmarshalVT(request.Body) != nil || request.Group == cluster.RootGroup {
		return errs.New(errs.Invalid, "an audit must name a namespace")
	}
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-time.After(turnTimeout):
		return errs.New(errs.Overloaded, "the namespace's leader is busy with %d other audits", maxAudits)
	case <-ctx.Done():
		return ctx.Err()
	}
	response, err := s.await(ctx, request.Group, options)
	if err != nil {
		return err
	}
	body, err := response.MarshalVT()
	if err == nil {
		_, err = w.Write(body)
	}
	return err
}

func (s *server) audit(ctx context.Context, group uint64, j *job) (*varvepb.AuditResponse, error) {
	rows, err := s.freshView(ctx, group)
	if err != nil {
		return nil, err
	}
	if s.host.RowsBytes(group) >= frozenBytes && !s.host.IsShortOfRoom() {
		rows.Close()
		j.mayStop.Store(true)
		frozen, err := s.host.Freeze(ctx, group)
		if err != nil {
			return nil, errs.From(err, errs.Unavailable)
		}
		defer frozen.Close()
		rows = frozen.View()
	}
	defer rows.Close()
	r := newReport()
	r.standStill = func() { s.standStill(ctx, j) }
	recount(ctx, rows, r)
	if err := s.compareDisks(ctx, group, rows, r, j.quick); err != nil {
		return nil, err
	}
	if err := rows.Err(); err != nil {
		r.fault("the rows cannot all be read: %v", err)
	}
	r.Clean = r.FaultCount == 0
	return r.AuditResponse, ctx.Err()
}

// freshView has every entry that was committed before the call.
func (s *server) freshView(ctx context.Context, group uint64) (*tables.Reader, error) {
	confirmed := make(chan error, 1)
	s.host.Fresh(group, func(err error) { confirmed <- err })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-confirmed:
		if err != nil {
			return nil, errs.New(errs.Unavailable, "the audit has lost the namespace's leader: %v", err)
		}
	}
	return s.host.View(group)
}

type report struct {
	*varvepb.AuditResponse
	// standStill is called between two rows, and returns when the audit is to go on.
	standStill func()
}

func newReport() report { return report{&varvepb.AuditResponse{}, func() {}} }

func (r report) fault(format string, args ...any) {
	r.FaultCount++
	if len(r.Faults) < maxLines {
		r.Faults = append(r.Faults, fmt.Sprintf(format, args...))
	}
}

func (r report) note(format string, args ...any) {
	if len(r.Notes) < maxLines {
		r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
	}
}
