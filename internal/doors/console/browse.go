package console

import (
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// pageRows bounds every list, so that a folder of any size costs the same to open.
const pageRows = 100

func (v *visit) home() error {
	v.Namespace = strings.TrimSpace(v.Value("namespace"))
	if v.Namespace != "" {
		if err := names.CheckNamespace(v.Namespace); err != nil {
			v.Namespace = ""
			return err
		}
		return v.redirect(v.Link("files"))
	}
	if v.Anonymous() {
		return v.show("sign-in", nil)
	}
	list, err := call[varvepb.ListNamespacesResponse](v, "ListNamespaces", &varvepb.ListNamespacesRequest{Describe: true})
	if err != nil {
		return err
	}
	return v.show("namespaces", list)
}

func (v *visit) files() error {
	v.Form = "files"
	from, err := v.cursor()
	if err != nil {
		return err
	}
	list, err := call[varvepb.ListResponse](v, "List", &varvepb.ListRequest{
		Namespace: v.Namespace, Ref: v.Ref, Prefix: v.Path + v.Value("starts"), From: from, Limit: pageRows,
	})
	if err != nil {
		return err
	}
	return v.show("files", list)
}

func (v *visit) log() error {
	from, _ := strconv.ParseUint(v.Value("page"), 10, 64) // Anything else means the first page.
	// As for `varve log`, a path that was never a file may be a folder whose slash was left out.
	for _, path := range slices.Compact([]string{v.Path, asFolder(v.Path)}) {
		log, err := call[varvepb.LogResponse](v, "Log", &varvepb.LogRequest{Namespace: v.Namespace, Ref: v.Ref, Path: path, From: from, Limit: pageRows})
		if err != nil {
			return err
		}
		if len(log.Entries) > 0 || log.Next != 0 || from != 0 || path == "" {
			v.Path = path
			return v.show("log", log)
		}
	}
	if err := v.checkExists(v.Ref); err != nil {
		return err
	}
	return v.show("log", &varvepb.LogResponse{})
}

func (v *visit) cursor() ([]byte, error) {
	from, err := base64.RawURLEncoding.DecodeString(v.Value("page"))
	if err != nil {
		return nil, errs.New(errs.Invalid, "the link to this page is broken")
	}
	return from, nil
}

// steady returns a ref that the next commit does not change, given the version that `ref` has just picked.
func steady(ref string, at uint64) string {
	if names.IsMoving(ref) {
		return names.VersionRef(at)
	}
	return ref
}

// Steady is for next pages, downloads and pins, which must be of the version that the visitor sees.
func (v *visit) Steady(at uint64) string { return steady(v.Ref, at) }

func isFolder(path string) bool { return path == "" || strings.HasSuffix(path, "/") }

// asFolder leaves alone a path that has no room for a slash.
func asFolder(path string) string {
	if isFolder(path) || len(path) >= names.MaxPathBytes {
		return path
	}
	return path + "/"
}

// crumb is one step of a path.
type crumb struct{ Name, Path string }

// Crumbs returns the folders down to the visit's path, and that itself.
func (v *visit) Crumbs() (crumbs []crumb) {
	end := 0
	for name := range strings.SplitAfterSeq(v.Path, "/") {
		end += len(name)
		if name != "" {
			crumbs = append(crumbs, crumb{strings.TrimSuffix(name, "/"), v.Path[:end]})
		}
	}
	return crumbs
}
