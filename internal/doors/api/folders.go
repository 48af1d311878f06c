package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A folder's snapshot says nothing of other paths. A client that was written before there were any would take those for deleted,
// and its sync would delete them (journal/bug-folder-snapshot-passes-for-whole.md).

type knowsFoldersKey struct{}

// withKnown returns a request's context, with what its client has said that it knows.
func withKnown(r *http.Request) context.Context {
	if slices.Contains(r.Header[varvepb.HeaderKnows], varvepb.KnowsFolders) {
		return context.WithValue(r.Context(), knowsFoldersKey{}, true)
	}
	return r.Context()
}

// checkUnderstood takes the one folder that an answer was confined to, or "".
func checkUnderstood(ctx context.Context, folder, prefix string) error {
	if strings.HasPrefix(prefix, folder) || prefix == access.NoPath || ctx.Value(knowsFoldersKey{}) != nil {
		return nil
	}
	return errs.New(errs.Invalid, "the snapshot has only the folder %q, and this client would take all else for deleted; "+
		"name that folder, or use a newer client", folder)
}
