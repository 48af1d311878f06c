package console

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxTextBytes  = 64 << 10
	maxImageBytes = 32 << 20
)

type filePage struct {
	*varvepb.StatResponse
	// Changing is set in a branch or a transaction, which has no version that a link could name.
	Changing bool
	Image    bool
	Text     string
	// Cut says that the text is only the file's beginning.
	Cut bool
	// Unread says why there is no text. The rest of the page matters most for a file that cannot be read.
	Unread     *errs.Error
	MoreBlocks uint64
	Nodes      map[string]*varvepb.Node
}

func (v *visit) file() error {
	stat, err := call[varvepb.StatResponse](v, "Stat", &varvepb.StatRequest{Namespace: v.Namespace, Ref: v.Ref, Path: v.Path})
	if err != nil {
		return err
	}
	p := filePage{StatResponse: stat, Nodes: v.nodes()}
	if _, p.Changing, err = v.baseOf(v.Ref); err != nil {
		return err
	}
	if len(stat.Blocks) > pageRows {
		p.MoreBlocks, p.Blocks = uint64(len(stat.Blocks)-pageRows), stat.Blocks[:pageRows]
	}
	if size := stat.File.Size; imageType(v.Path, stat.File.ContentType) != "" {
		p.Image = size > 0 && size <= maxImageBytes
	} else if size > 0 {
		p.Cut = size > maxTextBytes
		if p.Text, err = v.readText(v.Steady(stat.At), stat.File.Etag, p.Cut); err != nil {
			p.Unread = errs.From(err, errs.Unavailable)
		}
	}
	return v.show("file", p)
}

// nodes is empty unless the visitor may know of them, and the root says so promptly.
func (v *visit) nodes() map[string]*varvepb.Node {
	ctx, cancel := context.WithTimeout(v.r.Context(), time.Second)
	defer cancel()
	hasty, byName := *v, map[string]*varvepb.Node{}
	hasty.r = v.r.WithContext(ctx)
	list, _ := call[varvepb.ListNodesResponse](&hasty, "ListNodes", &varvepb.ListNodesRequest{}) // Then names must do.
	for _, node := range list.GetNodes() {
		byName[node.Name] = node
	}
	return byName
}

// readText returns the beginning of a file, or "" if that is not text.
func (v *visit) readText(ref, etag string, cut bool) (text string, err error) {
	defer func() {
		// That is how the API breaks off a reply that has begun.
		if failure := recover(); failure == any(http.ErrAbortHandler) {
			err = errs.New(errs.Unavailable, "the read broke off")
		} else if failure != nil {
			panic(failure)
		}
	}()
	answer := &reply{}
	if err := v.read(answer, ref, http.Header{"Range": {fmt.Sprintf("bytes=0-%d", maxTextBytes-1)}, "If-Match": {etag}}); err != nil {
		return "", err
	}
	data := answer.held.Bytes()
	for i := 1; cut && i < utf8.UTFMax && !utf8.Valid(data); i++ {
		data = data[:len(data)-1]
	}
	if !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		return "", nil
	}
	return string(data), nil
}

func (v *visit) read(answer *reply, ref string, header http.Header) error {
	// They are joined into one address, which must come apart the same way.
	if cmp.Or(names.CheckRef(ref), names.CheckNamespace(v.Namespace)) != nil {
		return errs.New(errs.Invalid, "the link to this file is broken")
	}
	where := strings.TrimSuffix(v.Namespace+"@"+ref, "@")
	return v.ask(answer, func() *http.Request {
		request := v.request(v.r.Method, "files/"+where+"/"+v.Path, nil)
		maps.Copy(request.Header, header)
		return request
	})
}

// imageType returns the type of an image that browsers can show, or else "".
func imageType(name, claimed string) string {
	for _, kind := range []string{claimed, mime.TypeByExtension(path.Ext(name))} {
		switch kind, _, _ = strings.Cut(kind, ";"); kind {
		case "image/png", "image/jpeg", "image/gif", "image/webp", "image/avif", "image/bmp", "image/svg+xml":
			return kind
		}
	}
	return ""
}

// download leaves its range and its conditions to the API. One that is resumed gets the rest of the same bytes, or a conflict.
func (v *visit) download() error {
	asked := v.r.Header.Clone()
	maps.DeleteFunc(asked, func(name string, _ []string) bool { return name != "Range" && !isCondition(name) })
	if asked["If-Range"] != nil && asked["If-Match"] == nil {
		asked["If-Match"] = asked["If-Range"]
	}
	if shown := v.Value("etag"); shown != "" && asked["If-Match"] == nil {
		asked.Set("If-Match", shown)
	}
	return v.read(&reply{visitor: v.w, pass: func(status int, header http.Header) io.Writer {
		for _, name := range []string{"Content-Length", "Content-Range", "Accept-Ranges", "Etag"} {
			v.w.Header()[name] = header[name]
		}
		v.attach(path.Base(v.Path), imageType(v.Path, header.Get("Content-Type")))
		v.w.WriteHeader(status)
		return patient.Writer(v.w)
	}}, v.Ref, asked)
}

// attach makes a reply one that a browser saves, or draws in an <img>, where no script runs. The sandbox is for one that opens it all the same.
func (v *visit) attach(name, imageType string) {
	h := v.w.Header()
	h.Set("Content-Type", cmp.Or(imageType, "application/octet-stream"))
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'; img-src data:")
}
