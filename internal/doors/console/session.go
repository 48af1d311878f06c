package console

import (
	"context"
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

// session is an end, a key's name and a beginning, signed with the key's secret. So any gateway can check it, none keeps it, and it opens no other door.
func session(secret, accessKey string, beganUnix, untilUnix int64) string {
	claim := fmt.Sprintf("%d.%s.%d", untilUnix, accessKey, beganUnix)
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("console session " + claim))
	return fmt.Sprintf("%s.%x", claim, mac.Sum(nil))
}

// provedKey returns the proof of a session that is sound and has not ended, or else an anonymous one.
func (d *door) provedKey(ctx context.Context, given string, now time.Time) access.Proof {
	until, rest, _ := strings.Cut(given, ".")
	accessKey, _, _ := strings.Cut(rest, ".")
	untilUnix, err := strconv.ParseInt(until, 10, 64)
	if err != nil || now.Unix() >= untilUnix {
		return access.Proof{}
	}
	proof, proved := d.guard.Prove(ctx, accessKey, func(secret string) bool {
		return hmac.Equal([]byte(given), []byte(session(secret, accessKey, began(given), untilUnix)))
	})
	if !proved {
		return access.Proof{}
	}
	return proof
}

// began returns the second in which a session counts as begun. That only orders it with signing out, whose clock may have been far ahead.
func began(session string) (unix int64) {
	if parts := strings.Split(session, "."); len(parts) > 2 {
		unix, _ = strconv.ParseInt(parts[2], 10, 64) // If that fails, so does the signature.
	}
	return unix
}

// identify takes the holder of a revoked key, or of a session that was ended, for a stranger, who may sign in again.
func (v *visit) identify() error {
	if cookie, err := v.r.Cookie(cookieName); err == nil {
		v.proof = v.provedKey(v.r.Context(), cookie.Value, time.Now())
		v.accessKey = v.proof.AccessKey()
		if v.accessKey != "" {
			v.beganUnix = began(cookie.Value)
		}
	}
	caller, err := v.guard.Caller(v.r.Context(), v.proof)
	if errs.Is(err, errs.Denied) || v.accessKey != "" && v.beganUnix <= v.guard.SignedOut(v.accessKey) {
		return v.becomeStranger()
	}
	if err == nil {
		v.Caller = &caller
	}
	return err
}

func (v *visit) becomeStranger() error {
	v.accessKey, v.proof, v.Caller = "", access.Proof{}, nil
	caller, err := v.guard.Caller(v.r.Context(), v.proof)
	if err == nil {
		v.Caller = &caller
	}
	return err
}

func (v *visit) signIn() error {
	accessKey := strings.TrimSpace(v.r.PostForm.Get("access_key"))
	proof, err := v.guard.ProveSecret(v.r.Context(), accessKey, strings.TrimSpace(v.r.PostForm.Get("secret_key")))
	if err == nil {
		_, err = v.guard.Caller(v.r.Context(), proof)
	}
	if err != nil {
		v.showFailure("sign-in", err)
		return nil
	}
	if !v.guard.Open() {
		v.guard.CatchUp(v.r.Context())
	}
	// It counts as begun just after the key's last signing out, so that the next ends it, whatever this gateway's clock says.
	// To wait for that second keeps a key from changing its record more than once in each.
	beginUnix := v.guard.SignedOut(accessKey) + 1
	time.Sleep(min(time.Until(time.Unix(beginUnix, 0)), time.Second))
	v.setSession(session(v.guard.SecretOf(proof), accessKey, beginUnix, time.Now().Add(sessionLife).Unix()), sessionLife)
	return v.redirect(v.Next())
}

// signOut ends all of the key's sessions, since nothing tells this one from a copy of its cookie.
func (v *visit) signOut() error {
	v.setSession("", -time.Second)
	if v.accessKey == "" || v.guard.Open() {
		return v.redirect(Prefix)
	}
	err := v.guard.SignOut(v.r.Context(), v.accessKey, max(time.Now().Unix(), v.beganUnix))
	if err == nil {
		return v.redirect(Prefix)
	}
	if err := v.becomeStranger(); err != nil {
		return err
	}
	// The cause is an operator's business, and its advice is nothing that a lab's user can follow.
	v.showFailure("sign-in", errs.New(errs.Unknown, "this browser is signed out. Part of the cluster cannot be reached just now, "+
		"so a copy of its cookie may still work there. If somebody may have such a copy, sign in and out again later"))
	return nil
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
