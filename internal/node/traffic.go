package node

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/api"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
)

const trafficPath = "/v1/metrics/namespaces"

// serveTraffic gives a gateway's figures by namespace. Each goes only to an admin of that namespace, since even its name may be secret.
func (f *front) serveTraffic(w http.ResponseWriter, r *http.Request, running *running) {
	caller, err := access.Caller{}, f.checkGateway(running)
	if err == nil {
		caller, err = running.guard.Basic(r)
	}
	if err == nil {
		err = caller.HasKey()
	}
	if err != nil {
		api.WriteError(w, r, err)
		return
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectorFunc(func(to chan<- prometheus.Metric) {
		for namespace, traffic := range running.guard.Traffic() {
			counter := func(name, help string, value uint64) {
				description := prometheus.NewDesc("varve_namespace_"+name, help, nil, prometheus.Labels{"namespace": namespace})
				to <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value))
			}
			if caller.Has(access.Admin, namespace) {
				counter("requests_total", "Requests that this gateway has let in.", traffic.Requests)
				counter("sent_bytes_total", "Bytes of files, and of the API's replies, that it has sent.", traffic.SentBytes)
				counter("received_bytes_total", "Bytes of files that it has been sent.", traffic.ReceivedBytes)
			}
		}
	}))
	patient.LimitLeftovers(w, r)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// pass gives a request to a door, by way of the access log if there is one.
func (r *running) pass(w http.ResponseWriter, request *http.Request, name string, door http.Handler) {
	if r.accessLog == nil {
		door.ServeHTTP(w, request)
		return
	}
	const mostMethodBytes = 40
	method := request.Method
	if name == "api" && method == http.MethodPost {
		method, _, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/"), "/")
	}
	r.accessLog.Serve(w, request, name, method[:min(len(method), mostMethodBytes)], door)
}

// openAccessLog is for a gateway that is to keep one.
func (n *node) openAccessLog(running *running) (err error) {
	if n.AccessLog == "" {
		return nil
	}
	running.accessLog, err = access.OpenLog(n.AccessLog, n.Log)
	if err == nil {
		running.guard.KeepLog()
		n.onClose(func() error { running.accessLog.Close(); return nil })
	}
	return err
}
