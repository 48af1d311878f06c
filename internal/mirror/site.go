package mirror

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// pageFiles is the most that a listing or a diff gives at once.
const pageFiles = 10_000

// site is the namespace at one of the two clusters.
type site struct {
	*client.Client
	name string
	// id is 0 until the namespace has been found.
	id uint64
	// blame begins its errors.
	blame string
	// takesLabels is set if both clusters are at level 3. An older gateway would refuse the word, and an older mirror drop them.
	takesLabels bool
	// givesTickets is set if this one is.
	givesTickets bool
}

// bind keeps requests to this very namespace. The other side's may have the same name, so the two share no such context.
func (s *site) bind(ctx context.Context) context.Context {
	known := ""
	if s.id != 0 {
		known = fmt.Sprint(s.name, "=", s.id)
	}
	return client.WithSameNamespaces(ctx, known)
}

func (s *site) blamed(err error) error {
	if err == nil {
		return nil
	}
	e := errs.From(err, errs.Unavailable).CloneVT()
	e.Message = s.blame + e.Message
	return e
}

type reply[T any] interface {
	*T
	proto.Message
}

// knownFields drops those of a newer build. The other cluster would refuse them, and they would make equal files differ.
type knownFields struct{ proto.Message }

func (k knownFields) UnmarshalVT(encoded []byte) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, k.Message)
}

func ask[T any, Reply reply[T]](ctx context.Context, s *site, method string, request interface{ MarshalVT() ([]byte, error) }) (*T, error) {
	out := new(T)
	return out, s.blamed(s.Query(s.bind(ctx), s.name, method, request, knownFields{Reply(out)}))
}

// describe fails if the name has since been given to another namespace.
func (s *site) describe(ctx context.Context) (*pb.Namespace, error) {
	ns, err := ask[pb.Namespace](ctx, s, "GetNamespace", &pb.GetNamespaceRequest{Name: s.name})
	if err == nil && s.id != 0 && ns.Id != s.id {
		err = s.blamed(errs.New(errs.NotFound, "the namespace %s has been deleted, and another has its name", s.name))
	}
	return ns, err
}

func (s *site) checkRetained(ctx context.Context, version uint64) error {
	_, err := ask[pb.ListResponse](ctx, s, "List", &pb.ListRequest{Namespace: s.name, Ref: client.VersionRef(version), Prefix: "/"})
	return err
}

// list visits the pages of a ref's files, with their blocks.
func (s *site) list(ctx context.Context, ref string, visit func(*pb.ListResponse) error) error {
	return s.listUnder(ctx, ref, "", visit)
}

func (s *site) listUnder(ctx context.Context, ref, folder string, visit func(*pb.ListResponse) error) error {
	request := &pb.ListRequest{Namespace: s.name, Ref: ref, Prefix: folder, Recursive: true, Limit: pageFiles, Blocks: true}
	for {
		page, err := ask[pb.ListResponse](ctx, s, "List", request)
		if err == nil {
			err = visit(page)
		}
		request.From = page.Next
		if err != nil || len(page.Next) == 0 {
			return err
		}
	}
}

// listSnapshots includes those that have been removed.
func (s *site) listSnapshots(ctx context.Context) (all []*pb.Snapshot, _ error) {
	for request := (&pb.ListSnapshotsRequest{Namespace: s.name, Removed: true, TakesLabels: s.takesLabels}); ; {
		page, err := ask[pb.ListSnapshotsResponse](ctx, s, "ListSnapshots", request)
		// A gateway of the release before refuses the field, so it is sent only to one that asks for it.
		if errs.Is(err, errs.Invalid) && !request.WithFolders {
			request.WithFolders = true
			continue
		}
		if err != nil {
			return nil, err
		}
		all, request.From = append(all, page.Snapshots...), page.Next
		if page.Next == "" {
			return all, nil
		}
	}
}

func (s *site) listTransactions(ctx context.Context, branches bool) ([]*pb.Transaction, error) {
	list, err := ask[pb.ListTransactionsResponse](ctx, s, "ListTransactions", &pb.ListTransactionsRequest{Namespace: s.name, Branches: branches})
	return list.Transactions, err
}

func (s *site) countLost(ctx context.Context) (files uint64, _ error) {
	for file, err := range s.ListLost(s.bind(ctx), s.name) {
		if err != nil {
			return 0, err
		} else if !file.MayReturn {
			files++
		}
	}
	return files, nil
}

var errManyPaths = errors.New("too many paths differ")

// diff returns the paths that differ, unless they are more than `most`, and whether each was deleted.
func (s *site) diff(ctx context.Context, before uint64, ref string, most int) (map[string]bool, error) {
	paths := map[string]bool{}
	for request := (&pb.DiffRequest{Namespace: s.name, FromRef: client.VersionRef(before), ToRef: ref, Limit: pageFiles}); ; {
		page, err := ask[pb.DiffResponse](ctx, s, "Diff", request)
		for _, d := range page.Differences {
			paths[d.Path] = d.Kind == "deleted"
		}
		if len(paths) > most {
			return nil, errManyPaths
		}
		request.From = page.Next
		if err != nil || len(page.Next) == 0 {
			return paths, err
		}
	}
}

// stat completes a change that has only its path.
func (s *site) stat(ctx context.Context, ref string, change *pb.FeedChange) error {
	if change.Deleted {
		return nil
	}
	stat, err := ask[pb.StatResponse](ctx, s, "Stat", &pb.StatRequest{Namespace: s.name, Ref: ref, Path: change.File.Path})
	if err != nil {
		return err
	}
	file, got := change.File, stat.File
	file.Size, file.Version, file.ModifiedUnixMs = got.GetSize(), got.GetVersion(), got.GetModifiedUnixMs()
	file.ContentType, file.Metadata, file.S3Headers = got.GetContentType(), got.GetMetadata(), got.GetS3Headers()
	for _, b := range stat.Blocks {
		file.Blocks = append(file.Blocks, &pb.Block{Sha256: b.Sha256, Size: b.Size, Protection: b.Protection})
	}
	return nil
}

// pathsInRequest counts the first items whose paths one request may name.
func pathsInRequest[T any](items []T, pathOf func(T) string) (n int) {
	const maxPaths, maxBytes, framingBytes = 1000, 60 << 10, 16
	for bytes := 0; n < min(len(items), maxPaths) && bytes < maxBytes; n++ {
		bytes += len(pathOf(items[n])) + framingBytes
	}
	return n
}
