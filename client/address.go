package client

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// Scheme starts every address.
const Scheme = "varve://"

// Address names a file, a folder or a prefix at one version of a namespace.
type Address struct {
	Namespace string
	// Ref is empty for the newest version, "v42" for a version, a snapshot's or a branch's name, or an open transaction's "txn-…".
	// "2027-06-01" is the last version up to the end of that day in UTC, and "~1" or "v1.0~2" count back.
	Ref string
	// Path has no leading slash. It is taken as it is: nothing in it is escaped.
	Path string
}

// ParseAddress reads varve://namespace[@ref][/path].
func ParseAddress(address string) (Address, error) {
	rest, ok := strings.CutPrefix(address, Scheme)
	if !ok {
		return Address{}, errs.New(Invalid, "%.80q is not an address: write varve://NAMESPACE[@REF]/PATH", address)
	}
	host, path, _ := strings.Cut(rest, "/")
	namespace, ref, hasRef := strings.Cut(host, "@")
	if hasRef && ref == "" {
		return Address{}, errs.New(Invalid, `%.80q has no version or snapshot after its "@"`, address)
	}
	a := Address{Namespace: namespace, Ref: ref, Path: path}
	if err := a.check(names.CheckPrefix); err != nil {
		return Address{}, err
	}
	return a, nil
}

func (a Address) check(checkPath func(string) error) error {
	if err := names.CheckNamespace(a.Namespace); err != nil {
		return err
	}
	if err := names.CheckRef(a.Ref); err != nil {
		return err
	}
	return checkPath(a.Path)
}

// String is the inverse of ParseAddress.
func (a Address) String() string { return Scheme + a.host() + "/" + a.Path }

func (a Address) host() string {
	if a.Ref == "" {
		return a.Namespace
	}
	return a.Namespace + "@" + a.Ref
}

// Pin returns an address that stays at the version that a was just read at. A snapshot's name is kept,
// since it cannot come to mean another version, and outlives its version's number. So is a branch's name or a transaction's ref.
func (a Address) Pin(at uint64) Address {
	if names.IsMoving(a.Ref) {
		a.Ref = VersionRef(at)
	}
	return a
}

// InTransaction reports whether the address lies inside a transaction, where files may change between two reads.
func (a Address) InTransaction() bool { return names.IsTransaction(a.Ref) }

// WithPath returns the address of another path at the same ref.
func (a Address) WithPath(path string) Address {
	a.Path = path
	return a
}

// VersionRef returns the ref of a version, such as "v42".
func VersionRef(version uint64) string { return names.VersionRef(version) }
