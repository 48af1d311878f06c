package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// withCaller returns the context under which the gateway serves a request: on its caller's behalf, and in the namespaces that it
// names by their IDs.
func withCaller(r *http.Request, caller access.Caller) (context.Context, error) {
	same := &bind.Same{}
	for each := range strings.FieldsSeq(strings.Join(r.Header[varvepb.HeaderNamespace], " ")) {
		name, digits, _ := strings.Cut(each, "=")
		id, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || id == 0 {
			return nil, errs.New(errs.Invalid, "%s lists namespaces as NAME=ID, with spaces between", varvepb.HeaderNamespace)
		}
		if same.IDs == nil {
			same.IDs = map[string]uint64{}
		}
		same.IDs[name] = id
	}
	return bind.WithSame(caller.Context(withKnown(r)), same), nil
}

// nameFound says which namespace a request has been answered from.
func nameFound(ctx context.Context, w http.ResponseWriter) {
	if ns := bind.Found(ctx); ns != nil {
		addHeaders(w, varvepb.HeaderNamespace, ns.Name+"="+strconv.FormatUint(ns.Id, 10))
	}
}

// namesFound is for reads, and for the opening of a namespace, which settings may follow.
func namesFound(request any) bool {
	switch request.(type) {
	case *varvepb.GetNamespaceRequest, *varvepb.StatRequest, *varvepb.ListRequest, *varvepb.LogRequest, *varvepb.DiffRequest,
		*varvepb.ReadFilesRequest, *varvepb.ListSnapshotsRequest, *varvepb.ListLostRequest, *varvepb.SetPublicRequest, *varvepb.FeedRequest,
		*varvepb.WatchRequest:
		return true
	}
	return false
}
