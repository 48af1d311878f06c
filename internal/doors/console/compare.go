package console

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// comparison is one page of the files that differ.
type comparison struct {
	*varvepb.DiffResponse
	From, To string
	// Branch says that To is a branch or a transaction, and From its base.
	Branch bool
	// Behind says that others have committed since the base.
	Behind bool
	// Conflicts says what other commits have done since the base, for each path at which a merge would stop.
	Conflicts map[string]string
	// Elsewhere are the first of those that are not among this page's differences.
	Elsewhere []string
}

// diff compares two versions. A branch that is named alone, or with its base, is shown as its merge would find it.
func (v *visit) diff() error {
	v.Form = "diff"
	from := strings.TrimSpace(v.Value("from"))
	last := cmp.Or(v.Ref, from)
	base, isBranch, err := v.baseOf(last)
	if err != nil {
		return err
	}
	if isBranch && (from == "" || from == last || from == names.VersionRef(base)) {
		v.Ref = last
		return v.diffBranch(base)
	}
	if from == "" {
		return v.show("diff", nil)
	}
	page, err := v.compare(from, false)
	if err != nil {
		return err
	}
	return v.show("diff", page)
}

// commit shows what one version changed.
func (v *visit) commit() error {
	list, err := v.firstFile(v.Ref, "/")
	if err != nil {
		return err
	}
	if list.Folder != "" {
		return errs.New(errs.Invalid, "%s is a snapshot of one folder, and so names no commit", v.Ref)
	}
	v.Ref = v.Steady(list.At)
	before := names.RefBefore(list.At)
	if _, err := v.firstFile(before, "/"); errs.Is(err, errs.NotFound) {
		return v.show("oldest-commit", nil)
	}
	page, err := v.compare(before, false)
	if err != nil {
		return err
	}
	return v.show("diff", page)
}

func (v *visit) diffBranch(base uint64) error {
	page, err := v.compare(names.VersionRef(base), true)
	if err != nil {
		return err
	}
	newest, err := v.firstFile("", "/")
	if err != nil {
		return err
	}
	page.Branch, page.Behind, page.Conflicts = true, newest.At != base, map[string]string{}
	for _, c := range page.Contested {
		switch {
		case c.Doubted:
			page.Conflicts[c.Path] = "a file may have come and gone"
		case c.Version > base:
			page.Conflicts[c.Path] = "written in " + names.VersionRef(c.Version)
		case c.Version != 0:
			page.Conflicts[c.Path] = "its array was written since"
		default:
			page.Conflicts[c.Path] = "deleted since"
		}
		if !slices.ContainsFunc(page.Differences, func(d *varvepb.Difference) bool { return d.Path == c.Path }) {
			page.Elsewhere = append(page.Elsewhere, c.Path)
		}
	}
	page.Elsewhere = page.Elsewhere[:min(len(page.Elsewhere), pageRows)]
	return v.show("diff", page)
}

func (v *visit) baseOf(ref string) (base uint64, isBranch bool, err error) {
	if !names.MayTakeWrites(ref) {
		return 0, false, nil
	}
	list, err := v.firstFile(ref, "/")
	return list.GetAt(), list.GetBranch() || names.IsTransaction(ref), err
}

// firstFile lists at most one file. No path begins with "/", so that prefix asks only what the ref names.
func (v *visit) firstFile(ref, prefix string) (*varvepb.ListResponse, error) {
	return call[varvepb.ListResponse](v, "List", &varvepb.ListRequest{Namespace: v.Namespace, Ref: ref, Prefix: prefix, Recursive: true, Limit: 1})
}

// compare takes the visit's path as `varve diff` does: for the folder of that name, and the file if there is one.
func (v *visit) compare(fromRef string, review bool) (*comparison, error) {
	cursor, err := v.cursor()
	if err != nil {
		return nil, err
	}
	v.Path = strings.TrimLeft(v.Path, "/")
	folder := asFolder(v.Path)
	diff, err := call[varvepb.DiffResponse](v, "Diff", &varvepb.DiffRequest{
		Namespace: v.Namespace, FromRef: fromRef, ToRef: v.Ref, Prefix: folder, From: cursor, Limit: pageRows, Contested: review,
	})
	if err != nil {
		return nil, err
	}
	page := &comparison{DiffResponse: diff, From: steady(fromRef, diff.FromVersion), To: v.Steady(diff.ToVersion)}
	if len(cursor) > 0 || v.Path == "" {
		return page, nil
	}
	if folder != v.Path {
		file, err := call[varvepb.DiffResponse](v, "Diff", &varvepb.DiffRequest{Namespace: v.Namespace, FromRef: page.From, ToRef: page.To, Prefix: v.Path, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(file.Differences) > 0 && file.Differences[0].Path == v.Path {
			diff.Differences = append(file.Differences, diff.Differences...)
		}
	}
	if len(diff.Differences) == 0 && len(diff.Next) == 0 {
		err = v.checkExists(page.To)
	}
	return page, err
}

// checkExists keeps a mistyped path from passing for one in which nothing has changed.
func (v *visit) checkExists(ref string) error {
	inside, folderErr := v.firstFile(ref, asFolder(v.Path))
	named, err := v.firstFile(ref, v.Path)
	err = cmp.Or(folderErr, err)
	if err != nil || len(inside.Files)+len(inside.Next) > 0 || len(named.Files) > 0 && named.Files[0].Path == v.Path {
		return err
	}
	return errs.New(errs.NotFound, "there is no folder or file %q", v.Path)
}
