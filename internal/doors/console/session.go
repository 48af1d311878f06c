package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/doors/access"
)

const (
	cookieName  = "varve-session"
	sessionLife = 12 * time.Hour
)

// session is a key's name and an end, signed with the key's secret. So any gateway can check it, none keeps it, and it opens no other door.
func (d *door) session(accessKey string, untilUnix int64) string {
	claim := fmt.Sprintf("%d.%s", untilUnix, accessKey)
	mac := hmac.New(sha256.New, []byte(d.guard.Secret(accessKey)))
	mac.Write([]byte("console session " + claim))
	return fmt.Sprintf("%s.%x", claim, mac.Sum(nil))
}

// provedKey returns the access key of a session that is sound and has not ended, or else "".
func (d *door) provedKey(session string, now time.Time) string {
	until, rest, _ := strings.Cut(session, ".")
	accessKey, _, _ := strings.Cut(rest, ".")
	untilUnix, err := strconv.ParseInt(until, 10, 64)
	if err != nil || now.Unix() >= untilUnix || !hmac.Equal([]byte(session), []byte(d.session(accessKey, untilUnix))) {
		return ""
	}
	return accessKey
}

// identify takes the holder of a revoked key for a stranger, who may sign in again.
func (v *visit) identify() error {
	if cookie, err := v.r.Cookie(cookieName); err == nil {
		v.accessKey = v.provedKey(cookie.Value, time.Now())
	}
	caller, err := v.guard.Caller(v.r.Context(), v.accessKey)
	if errs.Is(err, errs.Denied) {
		v.accessKey = ""
		caller, err = v.guard.Caller(v.r.Context(), v.accessKey)
	}
	if err == nil {
		v.Caller = &caller
	}
	return err
}

func (v *visit) signIn() error {
	accessKey := strings.TrimSpace(v.r.PostForm.Get("access_key"))
	proof := v.request(http.MethodGet, "", nil)
	proof.SetBasicAuth(accessKey, strings.TrimSpace(v.r.PostForm.Get("secret_key")))
	if _, err := v.guard.Basic(proof); err != nil {
		v.showFailure("sign-in", err)
		return nil
	}
	v.setSession(v.session(accessKey, time.Now().Add(sessionLife).Unix()), sessionLife)
	return v.redirect(v.Next())
}

func (v *visit) signOut() error {
	v.setSession("", -time.Second)
	return v.redirect(Prefix)
}

// setSession's cookie is Lax, so that a link from a paper opens signed in. No GET changes anything.
func (v *visit) setSession(session string, life time.Duration) {
	http.SetCookie(v.w, &http.Cookie{
		Name: cookieName, Value: session, Path: Prefix, MaxAge: int(life.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: trust.ConnOf(v.r.Context()).Encrypted(),
	})
}

// Next is the page to show after signing in, which is always one of the console's.
func (v *visit) Next() string {
	next := v.Value("next")
	if next == "" && v.r.Method == http.MethodGet && v.r.URL.Path != Prefix+"sign-in" {
		next = v.r.URL.RequestURI()
	}
	// A browser reads a backslash as a slash, and a redirect's path is tidied: "/_console/../\host" would lead away.
	if path, _, _ := strings.Cut(next, "?"); !strings.HasPrefix(path, Prefix) || strings.Contains(path, "..") {
		return Prefix
	}
	return next
}

// Anonymous reports whether to offer signing in.
func (v *visit) Anonymous() bool { return v.Caller != nil && v.Caller.Anonymous() }

// Operator reports whether to offer the cluster's page.
func (v *visit) Operator() bool { return v.Caller != nil && v.Caller.MayOperate() == nil }

// Writer reports whether to offer pinning.
func (v *visit) Writer() bool { return v.Caller != nil && v.Caller.Has(access.Write, v.Namespace) }
