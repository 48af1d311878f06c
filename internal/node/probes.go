package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/api"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
)

const profilePath = "/debug/pprof/"

// answerProbe speaks only of this node. A probe that failed with the cluster would take every gateway out of service at once.
func answerProbe(w http.ResponseWriter, r *http.Request, unfit error) {
	patient.LimitLeftovers(w, r)
	if unfit != nil {
		http.Error(w, errs.From(unfit, errs.Unavailable).Message, http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(w, "ok")
	}
}

// checkReady is stricter than the doors: a node that is cut off answers what it can, but any other is a better choice.
func (f *front) checkReady(running *running) error {
	if err := f.checkServing(running); err != nil {
		return err
	}
	return running.member.CheckReached()
}

// allows answers the request itself unless the node can check the caller's key, and that passes.
func (r *running) allows(w http.ResponseWriter, request *http.Request, unfit error, rule func(access.Caller) error) bool {
	err := unfit
	if err == nil {
		var caller access.Caller
		if caller, err = r.guard.Basic(request); err == nil {
			err = rule(caller)
		}
	}
	if err != nil {
		api.WriteError(w, request, err)
	}
	return err == nil
}

func (f *front) serveClusterMetrics(w http.ResponseWriter, r *http.Request, running *running) {
	if running.allows(w, r, f.checkGateway(running), access.Caller.HasKey) {
		running.clusterMetrics.ServeHTTP(w, r)
	}
}

func (f *front) serveProfile(w http.ResponseWriter, r *http.Request, running *running) {
	if !running.allows(w, r, f.checkServing(running), access.Caller.MayOperate) {
		return
	}
	switch strings.TrimPrefix(r.URL.Path, profilePath) {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	case "symbol":
		pprof.Symbol(w, r)
	default:
		pprof.Index(w, r)
	}
}
