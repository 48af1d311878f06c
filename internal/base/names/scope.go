package names

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Scope is where a right holds. It is written NAMESPACE[@SNAPSHOT][/FOLDER/].
type Scope struct {
	// Namespace is a name, or the beginning of names with "*" after it.
	Namespace string
	Snapshot  string
	// Folder is empty, or ends in a slash.
	Folder string
}

// ParseScope also takes "varve://" in front, and a folder without its last slash.
func ParseScope(text string) (Scope, error) {
	host, folder, _ := strings.Cut(strings.TrimPrefix(text, "varve://"), "/")
	namespace, snapshot, pinned := strings.Cut(host, "@")
	if pinned && snapshot == "" {
		return Scope{}, errs.New(errs.Invalid, `%.80q has no snapshot after its "@"`, text)
	}
	if strings.HasSuffix(folder, "*") {
		return Scope{}, errs.New(errs.Invalid, `%.80q ends in "*", which only a namespace's name may; a folder takes in all that lies in it`, text)
	}
	if folder != "" && !strings.HasSuffix(folder, "/") {
		folder += "/"
	}
	scope := Scope{Namespace: namespace, Snapshot: snapshot, Folder: folder}
	return scope, scope.Check()
}

// Check reports why no right can have the scope.
func (s Scope) Check() error {
	beginning, isPattern := strings.CutSuffix(s.Namespace, "*")
	switch {
	case isPattern && (len(beginning) >= maxNamespaceBytes || !isLabel(beginning+"a")):
		return errs.New(errs.Invalid, `%.80q matches no namespace: write the beginning of their names, and then "*"`, s.Namespace)
	case isPattern && s.Snapshot != "":
		return errs.New(errs.Invalid, "a snapshot is of one namespace, and %s stands for many", s.Namespace)
	case isPattern:
		return CheckFolder(s.Folder)
	}
	if err := CheckNamespace(s.Namespace); err != nil {
		return err
	}
	if s.Snapshot != "" && CheckSnapshot(s.Namespace, s.Snapshot) != nil {
		return errs.New(errs.Invalid, "%.80q is not a snapshot's name; give the version one with `varve snapshot create`", s.Snapshot)
	}
	return CheckFolder(s.Folder)
}

// IsPlain reports whether the scope is all of one namespace.
func (s Scope) IsPlain() bool {
	return s.Snapshot == "" && s.Folder == "" && !strings.HasSuffix(s.Namespace, "*")
}

// Reaches reports whether the scope holds all or a part of a namespace.
func (s Scope) Reaches(namespace string) bool {
	if beginning, isPattern := strings.CutSuffix(s.Namespace, "*"); isPattern {
		return strings.HasPrefix(namespace, beginning)
	}
	return s.Namespace == namespace
}

// String is the inverse of ParseScope.
func (s Scope) String() string {
	text := s.Namespace
	if s.Snapshot != "" {
		text += "@" + s.Snapshot
	}
	if s.Folder != "" {
		text += "/" + s.Folder
	}
	return text
}
