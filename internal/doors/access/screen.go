package access

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A namespace words its refusals for one who may read all of it. Most name only what the request did, or list their paths.
// These go on to tell of something else, and the log fixes their texts.
const (
	beforeCause  = " has ended: "
	beforeStop   = " could not be carried out ("
	beforeFolder = " is a snapshot of only the folder "
)

// Screen takes out of any request's failure what a key for a folder may not know: why a transaction or a large change failed,
// which may be for another folder's file, and which folder another's snapshot is of.
func (c Caller) Screen(namespace string, err error) error {
	if err == nil || c.holder == nil || c.Sees(namespace) || len(c.Parts(namespace)) == 0 {
		return err
	}
	failure := errs.From(err, errs.Unknown)
	if transaction, _, found := strings.Cut(failure.Message, beforeCause); found && failure.Code == errs.NotFound {
		failure = failure.CloneVT()
		failure.Message = transaction + " has ended without a commit"
		return failure
	}
	if change, _, found := strings.Cut(failure.Message, beforeStop); found {
		failure = failure.CloneVT()
		failure.Message = change + " could not be carried out; look at the branch, and repeat this request, of which nothing was applied"
		return failure
	}
	if snapshot, rest, found := strings.Cut(failure.Message, beforeFolder); found {
		quoted, _ := strconv.QuotedPrefix(rest) // What cannot be read is no folder of the key's.
		folder, _ := strconv.Unquote(quoted)
		if !c.KnowsFolder(namespace, snapshot, folder) {
			return ErrOtherFolder(snapshot)
		}
	}
	return err
}

// KnowsFolder reports whether the caller may read something of a folder at a ref, and so may be told its name.
func (c Caller) KnowsFolder(namespace, ref, folder string) bool {
	leadsToOwn := func(grant *varvepb.Grant) bool { return folder != "" && strings.HasPrefix(grant.Folder, folder) }
	return c.Allows(ToRead(namespace, ref, folder)) || slices.ContainsFunc(c.Parts(namespace), leadsToOwn)
}

// ErrOtherFolder refuses the snapshot of a folder that the caller does not know.
func ErrOtherFolder(snapshot string) error {
	return errs.New(errs.Denied, "%s is a snapshot of a folder beyond this key's limits", snapshot)
}
