package namespace

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Bounds on what one entry holds (rule 10). A gateway sends more than that in pieces.
const (
	// A file is one row, so its blocks cannot come in pieces.
	MaxFileBlocks = 100_000

	maxMessageBytes     = 16 << 10
	maxKeyBytes         = 256
	maxContentTypeBytes = 256
	maxMetadataBytes    = 8 << 10
)

// CheckChange reports why a change makes no sense, whatever the state.
func CheckChange(change *varvepb.Change) error {
	check := names.CheckPath
	if change.GetRecursive() {
		check = names.CheckFolder
	}
	if err := check(change.GetPath()); err != nil {
		return err
	}
	// A condition must be one that its own commit falsifies, or two writers could both win on it.
	mayDoNothing := change.GetRestore() != nil || change.GetDelete().GetMissingOk() || change.GetCopy().GetMissingOk() ||
		change.GetDelete() != nil && change.GetIfVersion() == 0
	if change.IfVersion != nil && mayDoNothing {
		return errs.New(errs.Invalid, "%q has a condition, but the change might leave it as it is", change.Path)
	}
	switch put, from := change.GetPut(), change.GetCopy(); {
	case put != nil && change.Recursive:
		return errs.New(errs.Invalid, "%q is a folder, and a put writes one file", change.Path)
	case put != nil:
		return checkPut(put)
	case from.GetMove() && from.FromRef != "":
		return errs.New(errs.Invalid, "%q cannot be moved out of the past; copy it", from.From)
	case names.IsTransaction(sourceRef(change)):
		return errs.New(errs.Invalid, "files can be copied out of a transaction only by reading them")
	case from != nil:
		return check(from.From)
	case change.GetRestore() != nil && (!change.Recursive || sourceRef(change) == ""):
		return errs.New(errs.Invalid, "a restore takes a folder, and a version or snapshot")
	case change.GetRestore() != nil:
	case change.GetDelete() == nil:
		return errs.New(errs.Invalid, "the change to %q is neither a put, a delete, a copy nor a restore", change.Path)
	}
	return nil
}

func checkPut(put *varvepb.Put) error {
	if !isText(put.ContentType, maxContentTypeBytes) || strings.ContainsFunc(put.ContentType, unicode.IsControl) {
		return errs.New(errs.Invalid, "a content type is one line of at most %d bytes", maxContentTypeBytes)
	}
	room := maxMetadataBytes
	for name, value := range put.Metadata {
		room -= len(name) + len(value)
		if room < 0 || !isPair(name, value) {
			return errMetadata()
		}
	}
	return nil
}

// isMetadata is that check for a list, whose names must also be in order.
func isMetadata(list []string) bool {
	room := maxMetadataBytes
	for i := 0; i+1 < len(list); i += 2 {
		room -= len(list[i]) + len(list[i+1])
		if room < 0 || !isPair(list[i], list[i+1]) || i > 0 && list[i] <= list[i-2] {
			return false
		}
	}
	return len(list)%2 == 0
}

func isPair(name, value string) bool {
	return name != "" && utf8.ValidString(name) && utf8.ValidString(value)
}

func errMetadata() error {
	return errs.New(errs.Invalid, "a file's metadata is at most %d bytes of UTF-8, and has no empty name", maxMetadataBytes)
}

// ListMetadata moves a put's metadata from its map to the change's list, which is appended to room.
func ListMetadata(c *pb.Change, room []string) {
	if put := c.Change.GetPut(); len(put.GetMetadata()) > 0 {
		c.Metadata, put.Metadata = schema.AppendMetadata(room, put.Metadata), nil
	}
}

// sourceRef returns where a change reads, if not from the tree that it changes.
func sourceRef(change *varvepb.Change) string {
	return cmp.Or(change.GetCopy().GetFromRef(), change.GetRestore().GetFromRef())
}

// CheckOptions reports why a commit cannot have these options.
func CheckOptions(options *varvepb.CommitOptions) error {
	switch {
	case !isText(options.GetMessage(), maxMessageBytes):
		return errs.New(errs.Invalid, "a commit's message is at most %d bytes of UTF-8", maxMessageBytes)
	case !isText(options.GetIdempotencyKey(), maxKeyBytes) || !isText(options.GetAuthor(), maxKeyBytes):
		return errs.New(errs.Invalid, "an idempotency key, like an author, is at most %d bytes of UTF-8", maxKeyBytes)
	case len(options.GetKeyDigest()) != 0 && len(options.GetKeyDigest()) != sha256.Size:
		return errs.New(errs.Invalid, "a key's digest has %d bytes", sha256.Size)
	}
	return names.CheckLabels(options.GetLabels())
}

func checkCommit(commit *pb.Commit) error {
	switch {
	case len(commit.GetChanges()) == 0 && (commit.GetTransaction() == "" || len(commit.Packs) == 0):
		return errs.New(errs.Invalid, "the commit has no changes")
	case len(commit.Changes) > 1 && slices.ContainsFunc(commit.Changes, (*pb.Change).GetCompletes):
		return errs.New(errs.Invalid, "the put that completes an upload comes alone")
	case len(commit.Call) > sha256.Size:
		return errs.New(errs.Invalid, "a call's name has at most %d bytes", sha256.Size)
	case commit.Attempt.SizeVT() > requests.MaxAttemptBytes:
		return errs.New(errs.Invalid, "a call keeps at most %d bytes", requests.MaxAttemptBytes)
	case len(commit.Changes) > schema.MaxPieceChanges:
		return errs.New(errs.Invalid, "one entry holds at most %d changes", schema.MaxPieceChanges)
	case commit.Transaction != "" && (commit.Options.GetMessage() != "" || commit.Options.GetIdempotencyKey() != "" || hasIfHead(commit.Options)):
		return errs.New(errs.Invalid, "a message, an idempotency key and a condition on the head belong to the transaction's commit, or the branch's merge")
	case commit.Transaction != "" && len(commit.Options.GetLabels()) > 0:
		return errs.New(errs.Invalid, "labels belong to the transaction's commit, or the branch's merge")
	}
	if err := CheckOptions(commit.Options); err != nil {
		return err
	}
	for _, change := range commit.Changes {
		if err := CheckLogged(change); err != nil {
			return err
		}
		if len(change.Blocks) > MaxFileBlocks || slices.ContainsFunc(change.Blocks, blocks.Malformed) {
			return errs.New(errs.Invalid, "%q has a malformed block, or more than %d", change.Change.Path, MaxFileBlocks)
		}
	}
	if commit.Protection == "" {
		return nil
	}
	return block.CheckProtection(commit.Protection)
}

func hasIfHead(options *varvepb.CommitOptions) bool { return options != nil && options.IfHead != nil }

func isText(s string, maxBytes int) bool { return len(s) <= maxBytes && utf8.ValidString(s) }
