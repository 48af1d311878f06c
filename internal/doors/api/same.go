package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// withSame keeps a request to the namespaces that it names by their IDs.
func withSame(r *http.Request) (*http.Request, error) {
	same := &bind.Same{}
	for each := range strings.FieldsSeq(strings.Join(r.Header[varvepb.HeaderNamespace], " ")) {
		name, digits, _ := strings.Cut(each, "=")
		id, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || id == 0 {
			return r, errs.New(errs.Invalid, "%s lists namespaces as NAME=ID, with spaces between", varvepb.HeaderNamespace)
		}
		if same.IDs == nil {
			same.IDs = map[string]uint64{}
		}
		same.IDs[name] = id
	}
	return r.WithContext(bind.WithSame(r.Context(), same)), nil
}

// nameFound says which namespace a request has been answered from.
func nameFound(ctx context.Context, w http.ResponseWriter) {
	if ns := bind.Found(ctx); ns != nil {
		w.Header().Set(varvepb.HeaderNamespace, ns.Name+"="+strconv.FormatUint(ns.Id, 10))
	}
}

// namesFound is for reads, and for the opening of a namespace, which settings may follow.
func namesFound(request any) bool {
	switch request.(type) {
	case *varvepb.GetNamespaceRequest, *varvepb.StatRequest, *varvepb.ListRequest, *varvepb.LogRequest, *varvepb.DiffRequest,
		*varvepb.ReadFilesRequest, *varvepb.ListSnapshotsRequest, *varvepb.ListLostRequest, *varvepb.SetPublicRequest:
		return true
	}
	return false
}
