// Package console is the door for people with a browser: pages that are made on the node, from the answers of the native API.
//
// It decides nothing. It holds no gateway, only the API's handler, which it calls with the visitor's own key.
// It promises that nothing that was uploaded runs as script in it, and that no other site can post to it.
package console

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
)

// Prefix begins the path of every page. No bucket can have that name.
const Prefix = "/_console/"

const maxFormBytes = 8 << 10

// Serves reports whether a request is for a page, or is a browser's for the node's bare address.
func Serves(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, Prefix) || ServesDataset(r) || r.URL.Path == "/_console" || r.URL.Path == "/" && strings.Contains(r.Header.Get("Accept"), "text/html")
}

type door struct {
	api     http.Handler
	guard   *access.Guard
	replies *patient.Replies
	// manifests has a place for each manifest that is being worked out for a visitor without a key.
	manifests chan struct{}
}

// New returns the handler of the requests that Serves picks.
func New(api http.Handler, guard *access.Guard) http.Handler {
	d, mux := &door{api: api, guard: guard, replies: patient.NewReplies(), manifests: make(chan struct{}, manifestsAtOnce)}, http.NewServeMux()
	for pattern, serve := range map[string]func(*visit) error{
		"GET {$}":                 (*visit).home,
		"GET sign-in":             func(v *visit) error { return v.show("sign-in", nil) },
		"POST sign-in":            (*visit).signIn,
		"POST sign-out":           (*visit).signOut,
		"GET cluster":             (*visit).cluster,
		"GET ns/{name}/files":     (*visit).files,
		"GET ns/{name}/file":      (*visit).file,
		"GET ns/{name}/download":  (*visit).download,
		"GET ns/{name}/log":       (*visit).log,
		"GET ns/{name}/diff":      (*visit).diff,
		"GET ns/{name}/commit":    (*visit).commit,
		"GET ns/{name}/snapshots": (*visit).snapshots,
		"POST ns/{name}/pin":      (*visit).pin,
		"GET ns/{name}/cite":      (*visit).cite,
		"GET ns/{name}/manifest":  (*visit).manifest,
		"GET ":                    func(*visit) error { return errs.New(errs.NotFound, "there is no such page") },
	} {
		mux.Handle(strings.Replace(pattern, " ", " "+Prefix, 1), d.handle(serve))
	}
	mux.Handle("GET /{$}", http.RedirectHandler(Prefix, http.StatusFound))
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		patient.LimitLeftovers(w, r)
		if ServesDataset(r) {
			d.serveDataset(w, r)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		protected.ServeHTTP(w, r)
	})
}

// visit is one request. What it exports is for the templates.
type visit struct {
	*door
	w http.ResponseWriter
	r *http.Request
	// accessKey is empty unless the visitor has signed in.
	accessKey string
	proof     access.Proof
	// beganUnix is when that was.
	beganUnix int64
	// Caller only picks the links and buttons that are shown. It is nil if the key could not be checked.
	Caller               *access.Caller
	Namespace, Ref, Path string
	// Form names the page whose form is shown again beside an error, so that a mistyped version can be mended.
	Form string
	// namespaceID is that which the link was made in, or else that of the first answer. A name can be given again.
	namespaceID string
}

func (d *door) handle(serve func(*visit) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
		if r.ParseForm() != nil {
			http.Error(w, "the request is malformed or too large", http.StatusBadRequest)
			return
		}
		v := &visit{door: d, w: w, r: r, Namespace: r.PathValue("name")}
		v.Ref, v.Path, v.namespaceID = strings.TrimSpace(v.Value("at")), v.Value("path"), v.Value("id")
		err := v.identify()
		if err == nil {
			err = checkConditions(r)
		}
		if err == nil {
			err = serve(v)
		}
		if err != nil {
			v.showFailure("error", err)
		}
	})
}

func isCondition(header string) bool { return strings.HasPrefix(header, "If-") }

// checkConditions refuses those of a form, which would be dropped.
func checkConditions(r *http.Request) error {
	for name := range r.Header {
		if r.Method == http.MethodPost && isCondition(name) {
			return errs.New(errs.Invalid, "a form does not take %.40s", name)
		}
	}
	return nil
}

// Value returns a field of the query or the form.
func (v *visit) Value(name string) string { return v.r.Form.Get(name) }

// Host returns the address at which the visitor has reached this node.
func (v *visit) Host() string { return v.r.Host }

// Link returns the address of one of the namespace's pages, with those of the names and values that are not empty.
// One that rests on a version's number or on an earlier page, and the form that pins, mean this namespace and no successor.
func (v *visit) Link(page string, fields ...string) string {
	link, query := url.URL{Path: Prefix + "ns/" + v.Namespace + "/" + page}, url.Values{}
	for i := 0; i < len(fields); i += 2 {
		if fields[i+1] != "" {
			query.Set(fields[i], fields[i+1])
		}
	}
	numbered := func(ref string) bool { return ref != "" && !names.IsName(ref) && !names.IsMoving(ref) }
	if v.namespaceID != "" && (page == "pin" || query.Has("page") || numbered(query.Get("at")) || numbered(query.Get("from"))) {
		query.Set("id", v.namespaceID)
	}
	// A query may hold slashes, and is easier to read with them.
	link.RawQuery = strings.ReplaceAll(query.Encode(), "%2F", "/")
	return link.String()
}

func (v *visit) redirect(to string) error {
	http.Redirect(v.w, v.r, to, http.StatusSeeOther)
	return nil
}
