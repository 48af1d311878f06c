// Package names decides what may name a namespace, a snapshot, a version and a path. Whatever it
// accepts makes a valid and unambiguous S3 bucket name, and a path that stays inside a folder.
package names

import (
	"strings"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// MaxPathBytes is S3's limit on a key.
	MaxPathBytes = 1024

	// TimeKey is the metadata that holds a file's modification time. A file that is written again with only
	// another time is the same file, to a diff and to an idempotency key.
	TimeKey = "mtime"

	// A namespace, "--" and a ref together make a bucket name, and S3 allows that 63 bytes.
	maxBucketBytes    = 63
	maxNamespaceBytes = 40
)

// CheckNamespace reports why name cannot name a namespace.
func CheckNamespace(name string) error {
	if len(name) < 3 || len(name) > maxNamespaceBytes || !isLabel(name) {
		return errs.New(errs.Invalid, "%.80q cannot name a namespace: use 3 to %d lower-case letters, digits and single inner hyphens",
			name, maxNamespaceBytes)
	}
	// "xn" would make "xn--v1", and so on: what counts is the bucket name with a ref after it.
	if reservedByS3(name) || reservedByS3(name+"--v1") {
		return errs.New(errs.Invalid, "%q cannot name a namespace: S3 reserves such bucket names", name)
	}
	return nil
}

// CheckSnapshot reports why name cannot name a snapshot, or a branch, of the namespace.
func CheckSnapshot(namespace, name string) error {
	bucket := namespace + "--" + name
	switch {
	case !isDotted(name) || len(bucket) > maxBucketBytes:
		return errs.New(errs.Invalid, "%.80q cannot name a snapshot or a branch: use 1 to %d lower-case letters, digits and single inner hyphens or dots",
			name, maxBucketBytes-len(namespace)-2)
	case looksLikeVersion(name) || looksLikeDate(name) || IsTransaction(name):
		return errs.New(errs.Invalid, "%q cannot name a snapshot or a branch: it looks like a version, a date or a transaction", name)
	case reservedByS3(bucket):
		return errs.New(errs.Invalid, "%q cannot name a snapshot or a branch: S3 reserves such bucket names", name)
	}
	return nil
}

// isDotted reports whether a name is one label, or several with dots between them.
func isDotted(name string) bool {
	for label := range strings.SplitSeq(name, ".") {
		if !isLabel(label) {
			return false
		}
	}
	return true
}

func isLabel(name string) bool {
	if name == "" || name[0] == '-' || name[len(name)-1] == '-' || strings.Contains(name, "--") {
		return false
	}
	return !strings.ContainsFunc(name, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-'
	})
}

func reservedByS3(bucket string) bool {
	for _, prefix := range []string{"xn--", "sthree-", "amzn-s3-demo-"} {
		if strings.HasPrefix(bucket, prefix) {
			return true
		}
	}
	for _, suffix := range []string{"-s3alias", "--ol-s3", "--x-s3", "--table-s3", ".mrap"} {
		if strings.HasSuffix(bucket, suffix) {
			return true
		}
	}
	return false
}

// CheckPath reports why path cannot name a file.
func CheckPath(path string) error {
	if isPlainPath(path) {
		return nil
	}
	if err := CheckPrefix(path); err != nil {
		return err
	}
	for part := range strings.SplitSeq(path, "/") {
		if part == "" || part == "." || part == ".." {
			return errs.New(errs.Invalid, `%q is not a path: no part between slashes may be empty, "." or ".."`, path)
		}
	}
	return nil
}

// isPlainPath takes one pass to accept the usual path: ASCII, with no part that is empty or begins with a dot.
func isPlainPath(path string) bool {
	last := byte('/')
	for i := range len(path) {
		b := path[i]
		if b == 0 || b >= utf8.RuneSelf || last == '/' && (b == '/' || b == '.') {
			return false
		}
		last = b
	}
	return last != '/' && len(path) <= MaxPathBytes
}

// CheckFolder reports why folder is neither the top ("") nor a path and a slash.
func CheckFolder(folder string) error {
	if folder == "" {
		return nil
	}
	path, ok := strings.CutSuffix(folder, "/")
	if !ok {
		return errs.New(errs.Invalid, `%.80q is not a folder: it must end in "/"`, folder)
	}
	return CheckPath(path)
}

// CheckPrefix reports why prefix holds what no path can.
func CheckPrefix(prefix string) error {
	switch {
	case len(prefix) > MaxPathBytes:
		return errs.New(errs.Invalid, "the path %.40q… is longer than %d bytes", prefix, MaxPathBytes)
	case !utf8.ValidString(prefix) || strings.IndexByte(prefix, 0) >= 0:
		return errs.New(errs.Invalid, "%q is not a path: it must be UTF-8 without a NUL", prefix)
	}
	return nil
}

// CheckKey reports why a name cannot be an access key's.
func CheckKey(name string) error {
	const maxBytes, letters = 64, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	if name == "" || len(name) > maxBytes || strings.Trim(name, letters+"._-@") != "" || !strings.Contains(letters, name[:1]) {
		return errs.New(errs.Invalid, "%.80q cannot name a key: use up to %d letters, digits and ._-@, and begin with a letter or a digit", name, maxBytes)
	}
	return nil
}
