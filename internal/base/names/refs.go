package names

import (
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Ref picks a version of a namespace. The zero Ref picks the newest.
type Ref struct {
	// Numbered is set for "v42". Version 0 is the empty tree that a namespace starts with.
	Numbered bool
	Version  uint64
	// Snapshot is a name. Only the namespace knows whether it is a branch's instead.
	Snapshot string
	// Transaction is a whole ref, such as "txn-8f3ak2q7".
	Transaction string
	// Dated picks the last version that was made up to UnixMs.
	Dated  bool
	UnixMs int64
	// Back counts versions back from the one that the rest picks.
	Back uint64
}

// IsHead reports whether the ref follows the newest version.
func (r Ref) IsHead() bool { return r == Ref{} }

// TransactionPrefix begins the ref of a transaction.
const TransactionPrefix = "txn-"

// IsTransaction reports whether ref is meant as a transaction's.
func IsTransaction(ref string) bool { return strings.HasPrefix(ref, TransactionPrefix) }

// AnyBranch stands, among a mirror's ended branches, for those that its source has not told of.
const AnyBranch = "*"

// ImplicitPrefix begins the ref under which a gateway stages a large commit. No address can hold it.
const ImplicitPrefix = "_spill-"

// IsImplicit reports whether ref is meant as an implicit transaction's.
func IsImplicit(ref string) bool { return strings.HasPrefix(ref, ImplicitPrefix) }

// IsName reports whether ref is just the name of a snapshot or a branch.
func IsName(ref string) bool {
	parsed, ok := parseBase(ref)
	return ok && parsed.Snapshot != ""
}

// MayTakeWrites reports whether ref is a transaction's, or could be a branch's.
func MayTakeWrites(ref string) bool { return IsTransaction(ref) || IsName(ref) }

// IsMoving reports whether the next commit may change the version that a ref picks. Such a ref needs a fresh read,
// and work of several requests must go on at the version that the first one found.
func IsMoving(ref string) bool {
	base, _, _ := strings.Cut(ref, "~")
	return base == "" || looksLikeDate(base)
}

// ParseRef reads "", "v42", a snapshot's name, a date or a time, each with or without "~N" after it; or a transaction's ref.
func ParseRef(ref string) (Ref, error) {
	base, back, counted := strings.Cut(ref, "~")
	parsed, ok := parseBase(base)
	if ok && counted {
		var err error
		parsed.Back, err = strconv.ParseUint(back, 10, 64)
		ok = err == nil && parsed.Transaction == ""
	}
	if !ok {
		return Ref{}, errs.New(errs.Invalid, "%.80q is not a ref: write v42, ~1, 2027-06-01, 2027-06-01T12:00:00Z, or the name of a snapshot, a branch or a transaction", ref)
	}
	return parsed, nil
}

func parseBase(ref string) (_ Ref, ok bool) {
	switch {
	case ref == "":
		return Ref{}, true
	case len(ref) > maxBucketBytes:
		return Ref{}, false
	case looksLikeVersion(ref):
		version, err := strconv.ParseUint(ref[1:], 10, 64)
		return Ref{Numbered: true, Version: version}, err == nil
	case looksLikeDate(ref):
		// A day stands for its end, so that today's date is the newest version.
		if day, err := time.Parse(time.DateOnly, ref); err == nil {
			return Ref{Dated: true, UnixMs: day.AddDate(0, 0, 1).UnixMilli() - 1}, true
		}
		moment, err := time.Parse(time.RFC3339, ref)
		return Ref{Dated: true, UnixMs: moment.UnixMilli()}, err == nil
	case IsTransaction(ref):
		return Ref{Transaction: ref}, isLabel(ref)
	}
	return Ref{Snapshot: ref}, isDotted(ref)
}

func looksLikeVersion(name string) bool {
	return len(name) > 1 && name[0] == 'v' && strings.Trim(name[1:], "0123456789") == ""
}

// looksLikeDate goes by the shape alone, so that a day that does not exist is an error, and not a snapshot's name.
func looksLikeDate(name string) bool {
	day, _, _ := strings.Cut(name, "T")
	return len(day) == len(time.DateOnly) && day[4] == '-' && day[7] == '-' && strings.Trim(day[:4]+day[5:7]+day[8:], "0123456789") == ""
}

// IsDayName reports whether a name looks like a day. A snapshot has such a name only if it was mirrored from format 1, which had no dates.
func IsDayName(name string) bool { return looksLikeDate(name) && isLabel(name) }

// VersionRef returns the ref of a version.
func VersionRef(version uint64) string { return "v" + strconv.FormatUint(version, 10) }

// RefBefore returns the ref of the version that a commit was made to. Beyond the first era, a gap may lie between them.
func RefBefore(version uint64) string {
	if era.Of(version) > 0 {
		return VersionRef(version) + "~1"
	}
	return VersionRef(max(version, 1) - 1)
}

// boundSeparator is in no snapshot's name. An underscore alone would let Python read all the digits as one number.
const boundSeparator = "_id"

// BoundRef returns the ref of a version of just one namespace, such as "v42_id9223372036854775901". Unlike "v42", it means
// nothing in another that is given the same name.
func BoundRef(version, namespaceID uint64) string {
	return VersionRef(version) + boundSeparator + strconv.FormatUint(namespaceID, 10)
}

// Unbind takes the namespace's ID out of a bound ref, which ParseRef does not know. It returns any other ref as it is, with 0.
func Unbind(ref string) (_ string, namespaceID uint64) {
	version, rest, bound := strings.Cut(ref, boundSeparator)
	if !bound || !looksLikeVersion(version) {
		return ref, 0
	}
	id, _, _ := strings.Cut(rest, "~")
	if namespaceID, err := strconv.ParseUint(id, 10, 64); err == nil && namespaceID != 0 {
		return version + rest[len(id):], namespaceID
	}
	return ref, 0
}

// ParseDayName reads a ref as that of a snapshot which is named like a day, with any count back from it.
func ParseDayName(ref string) (_ Ref, ok bool) {
	name, _, _ := strings.Cut(ref, "~")
	if !IsDayName(name) {
		return Ref{}, false
	}
	counted, err := ParseRef(ref[len(name):])
	return Ref{Snapshot: name, Back: counted.Back}, err == nil
}

// CheckRef reports why a client's ref, which may be bound, is none.
func CheckRef(ref string) error {
	if _, ok := ParseDayName(ref); ok {
		return nil // Only the namespace knows whether a day that does not exist is a snapshot's name.
	}
	ref, _ = Unbind(ref)
	_, err := ParseRef(ref)
	return err
}
