package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

var (
	//go:embed pages/*.html
	sources embed.FS
	//go:embed pages/console.css
	style string
	//go:embed pages/console.js
	script string

	templates = sync.OnceValue(func() *template.Template {
		return template.Must(template.New("").Funcs(template.FuncMap{
			"style":   func() template.CSS { return template.CSS(style) },
			"script":  func() template.JS { return template.JS(script) },
			"bytes":   func(n uint64) string { return formatBytes(float64(n)) },
			"rate":    func(n float64) string { return formatBytes(n) + "/s" },
			"seconds": func(n uint64) time.Duration { return time.Duration(n) * time.Second },
			"time":    func(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04 UTC") },
			"number":  formatNumber,
			"count":   count,
			"version": names.VersionRef,
			"cursor":  base64.RawURLEncoding.EncodeToString,
			"after":   strings.TrimPrefix,
			"folder":  isFolder,
			"join":    strings.Join,
		}).ParseFS(sources, "pages/*.html"))
	})

	// policy lets just the console's own script run, by its hash. "'self'" would take in every uploaded file.
	policy = sync.OnceValue(func() string {
		return fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; img-src 'self' data:; connect-src 'self'; "+
			"form-action 'self'; base-uri 'none'; frame-ancestors 'none'", hashSource(script), hashSource(style))
	})
)

func hashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// page is what a template is given.
type page struct {
	*visit
	Name    string
	Data    any
	Failure *errs.Error
}

func (v *visit) show(name string, data any) error {
	return page{visit: v, Name: name, Data: data}.write(http.StatusOK)
}

func (v *visit) showFailure(name string, err error) {
	failure := errs.From(err, errs.Unknown)
	if err := (page{visit: v, Name: name, Failure: failure}).write(errs.HTTPStatus(failure.Code)); err != nil {
		http.Error(v.w, failure.Message, http.StatusInternalServerError)
	}
}

func (p page) write(status int) error { return p.writeParts(status, "top", p.Name, "bottom") }

func (p page) writeParts(status int, parts ...string) error {
	var text bytes.Buffer
	for _, part := range parts {
		if err := templates().ExecuteTemplate(&text, part, p); err != nil {
			return err
		}
	}
	return p.replies.Send(p.r.Context(), p.accessKey, p.w, text.Bytes(), func() {
		p.w.Header().Set("Content-Type", "text/html; charset=utf-8")
		p.w.Header().Set("Content-Security-Policy", policy())
		p.w.WriteHeader(status)
	})
}

func formatBytes(n float64) string {
	if n < 1024 {
		return fmt.Sprintf("%.0f B", n)
	}
	unit := -1
	for ; n >= 1024; unit++ {
		n /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", n, "KMGTPE"[unit])
}

func formatNumber(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", formatNumber(n/1000), n%1000)
}

func count(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return formatNumber(n) + " " + noun
}
