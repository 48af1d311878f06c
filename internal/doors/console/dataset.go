package console

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A dataset is a snapshot that is published, or that a link shares. Under its address lie:
//
//	/                 its page
//	/files/FOLDER/    a folder's page
//	/files/PATH       a file's bytes, by ranges
//	/manifest         the manifest behind its digest
//
// The address alone says what is read and on whose right. No cookie counts, and no page links to anything beyond the snapshot.

// ServesDataset reports whether a request is for one.
func ServesDataset(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, access.PublicationPrefix) || strings.HasPrefix(r.URL.Path, access.SharePrefix)
}

// dataset is what its pages are made of.
type dataset struct {
	// Base is its address, without the last slash.
	Base string
	// Top is the folder that a share is limited to, or that a snapshot is of.
	Top string
	// Cited and publication are nil for a share, and Expires is 0 for a publication.
	Cited         *cite.Citation
	publication   *varvepb.Publication
	ExpiresUnixMs int64
	// Origin is the cluster's address, as the public knows it.
	Origin string
	List   *varvepb.ListResponse
}

func (d *door) serveDataset(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("X-Content-Type-Options", "nosniff")
	if strings.HasPrefix(r.URL.Path, access.SharePrefix) {
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("X-Robots-Tag", "noindex")
	}
	r.Form = r.URL.Query()
	v := &visit{door: d, w: w, r: r}
	if err := v.visitDataset(); err != nil {
		failure := errs.From(err, errs.Unknown)
		h.Set("Cache-Control", "no-store")
		if (page{visit: v, Name: "dataset", Failure: failure}).writeParts(errs.HTTPStatus(failure.Code), "dataset-failure") != nil {
			http.Error(w, failure.Message, errs.HTTPStatus(failure.Code))
		}
	}
}

func (v *visit) visitDataset() error {
	if v.r.Method != http.MethodGet && v.r.Method != http.MethodHead {
		return errs.New(errs.Invalid, "a dataset can only be read")
	}
	open := v.openPublication
	if strings.HasPrefix(v.r.URL.Path, access.SharePrefix) {
		open = v.openShare
	}
	set, err := open()
	if err != nil {
		return err
	}
	rest := strings.TrimPrefix(v.r.URL.Path, set.Base)
	path, inFiles := strings.CutPrefix(rest, "/files/")
	if inFiles && !isFolder(path) {
		v.passFile(path)
		return nil
	}
	v.w.Header().Set("Cache-Control", "no-store")
	switch {
	case rest == "" || rest == "/files":
		return v.redirect(v.r.URL.Path + "/")
	case rest == "/manifest":
		return v.manifest()
	case rest == "/":
		return v.showFolder(set, set.Top)
	case inFiles:
		return v.showFolder(set, cmp.Or(path, set.Top))
	}
	return errs.New(errs.NotFound, "there is no such page")
}

func (v *visit) openPublication() (*dataset, error) {
	parts := append(strings.SplitN(strings.TrimPrefix(v.r.URL.Path, access.PublicationPrefix), "/", 3), "")
	missing := errs.New(errs.NotFound, "nothing is published at this address; it may have been withdrawn")
	if parts[1] == "" || (names.Scope{Namespace: parts[0], Snapshot: parts[1]}).Check() != nil {
		return nil, missing
	}
	v.Namespace, v.Ref = parts[0], parts[1]
	list, err := call[varvepb.ListPublicationsResponse](v, "ListPublications", &varvepb.ListPublicationsRequest{Namespace: v.Namespace, Snapshot: v.Ref})
	if err != nil || len(list.Publications) == 0 {
		return nil, cmp.Or(err, error(missing))
	}
	p, base := list.Publications[0], access.PublicationPrefix+v.Namespace+"/"+v.Ref
	return &dataset{Base: base, Top: p.Folder, Cited: cite.OfPublication(p), publication: p, Origin: strings.TrimSuffix(p.Url, base+"/")}, nil
}

func (v *visit) openShare() (*dataset, error) {
	token, _, _ := strings.Cut(strings.TrimPrefix(v.r.URL.Path, access.SharePrefix), "/")
	proof, share, err := v.guard.FollowLink(v.r.Context(), token)
	if err != nil {
		return nil, err
	}
	grant := share.Grants[0]
	v.proof, v.accessKey, v.Namespace, v.Ref = proof, proof.AccessKey(), grant.Namespace, grant.Snapshot
	return &dataset{Base: access.SharePrefix + token, Top: grant.Folder, ExpiresUnixMs: share.ExpiresUnix * 1000, Origin: v.guard.PublicURL()}, nil
}

// passFile leaves the reply to the API, whose status tells a viewer that a chunk is absent, and whose headers keep a file from running.
// The query is dropped, since viewers add their own to get past caches.
func (v *visit) passFile(path string) {
	request := v.request(v.r.Method, "files/"+v.Namespace+"@"+v.Ref+"/"+path, nil)
	request.Header.Del("Accept")
	for name, values := range v.r.Header {
		if name == "Range" || isCondition(name) {
			request.Header[name] = values
		}
	}
	v.api.ServeHTTP(v.w, request)
}

func (v *visit) showFolder(set *dataset, folder string) error {
	from, err := v.cursor()
	if err != nil {
		return err
	}
	v.Path = folder
	set.List, err = call[varvepb.ListResponse](v, "List", &varvepb.ListRequest{Namespace: v.Namespace, Ref: v.Ref, Prefix: folder, From: from, Limit: pageRows})
	if err != nil {
		return err
	}
	if len(set.List.Files)+len(set.List.Next)+len(from) == 0 && folder != set.Top {
		return errs.New(errs.NotFound, "the dataset has no folder %.200q", folder)
	}
	if set.publication != nil && set.List.At != set.publication.Version {
		return errs.New(errs.Damaged, "the snapshot that was published has been lost, and another version has its name")
	}
	return page{visit: v, Name: "dataset", Data: set}.writeParts(http.StatusOK, "dataset", "bottom")
}

// At returns the address of one of its files or folders.
func (s *dataset) At(path string) string {
	return (&url.URL{Path: s.Base + "/files/" + path}).EscapedPath()
}

// Opens reports whether a folder has a page.
func (s *dataset) Opens(folder string) bool { return strings.HasPrefix(folder, s.Top) }

// Size is for the template, whose functions take no signed number.
func (s *dataset) Size() string {
	return count(s.publication.Files, "file") + ", " + formatBytes(float64(s.publication.Bytes))
}

// Markup describes a publication as a Dataset of schema.org, for search engines.
func (s *dataset) Markup() map[string]any {
	c := s.Cited
	description := fmt.Sprintf("%s: snapshot %s of %s, with %s. The SHA-256 of its manifest is %s.", c.Name(), c.Snapshot, c.Namespace, s.Size(), c.Digest)
	markup := map[string]any{
		"@context": "https://schema.org", "@type": "Dataset", "name": c.Name(), "description": description, "url": c.URL, "identifier": c.URL,
		"version": fmt.Sprint(c.Version), "isAccessibleForFree": true, "dateModified": c.Date.Format(time.DateOnly),
		"datePublished": time.UnixMilli(s.publication.PublishedUnixMs).UTC().Format(time.DateOnly),
		"distribution":  map[string]any{"@type": "DataDownload", "contentUrl": c.URL + "files/", "contentSize": fmt.Sprintf("%d B", c.Bytes)},
	}
	var creators []map[string]string
	for _, name := range c.Creators {
		creators = append(creators, map[string]string{"@type": "Person", "name": name})
	}
	if creators != nil {
		markup["creator"] = creators
	}
	if c.License != "" {
		markup["license"] = "https://spdx.org/licenses/" + c.License
	}
	if c.DOI != "" {
		markup["identifier"] = "https://doi.org/" + c.DOI
	}
	return markup
}
