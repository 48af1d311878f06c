package check

import (
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// JobRetryBudget is shorter than the longer faults, so that the Go client also has to give up.
	JobRetryBudget = 3 * time.Second
	// ProbeRetryBudget is how long a cluster may take to get over a fault.
	ProbeRetryBudget = 30 * time.Second
)

// Gateway is a node that clients may call. Its name is the node's, and its metrics are under its URL.
type Gateway struct{ Name, URL string }

// roster is the gateways at one time. It is replaced, never changed.
type roster struct {
	all []Gateway
	// silent are the names of those that did not answer when they were last asked for their metrics.
	silent []string
}

func (r *roster) heard() []Gateway {
	heard := slices.DeleteFunc(slices.Clone(r.all), func(g Gateway) bool { return slices.Contains(r.silent, g.Name) })
	if len(heard) == 0 {
		return r.all
	}
	return heard
}

func (r *roster) find(name string) (Gateway, bool) {
	if i := slices.IndexFunc(r.all, func(g Gateway) bool { return g.Name == name }); i >= 0 {
		return r.all[i], true
	}
	return Gateway{}, false
}

func (r *Run) changeRoster(change func(*roster)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.roster.Load()
	next := &roster{slices.Clone(old.all), old.silent}
	if change(next); len(next.all) > 0 && !(slices.Equal(old.all, next.all) && slices.Equal(old.silent, next.silent)) {
		r.roster.Store(next)
	}
}

// AddGateway lets the jobs call a node that has joined, or has a new URL.
func (r *Run) AddGateway(gateway Gateway) {
	r.changeRoster(func(next *roster) {
		if i := slices.IndexFunc(next.all, func(g Gateway) bool { return g.Name == gateway.Name }); i >= 0 {
			next.all[i] = gateway
		} else {
			next.all = append(next.all, gateway)
		}
	})
}

// RemoveGateway spares the jobs a node that has gone for good. They also cope without being told.
func (r *Run) RemoveGateway(name string) {
	r.changeRoster(func(next *roster) {
		next.all = slices.DeleteFunc(next.all, func(g Gateway) bool { return g.Name == name })
	})
}

// Direct returns the door that makes single attempts at a gateway. With an unknown name, every attempt is lost.
func (r *Run) Direct(name string) Door { return r.direct(name) }

func (r *Run) direct(name string) rawDoor {
	gateway, _ := r.roster.Load().find(name)
	return rawDoor{name, gateway.URL, r.transport}
}

// clientOf returns a Go client of some gateways, of which there is at least one.
func clientOf(gateways []Gateway, transport http.RoundTripper, retryBudget time.Duration) ClientDoor {
	config := client.Config{RetryBudget: retryBudget, Transport: transport, OnlyEndpoints: true}
	for _, gateway := range gateways {
		config.Endpoints = append(config.Endpoints, gateway.URL)
	}
	made, err := client.New(config)
	if err != nil {
		panic(err) // Open has tried the URLs that it was given, so one that was added is no URL.
	}
	return ClientDoor{made}
}

// patient returns a client that outwaits an election, or the end of a fault.
func (r *Run) patient() ClientDoor {
	return clientOf(r.roster.Load().heard(), r.transport, ProbeRetryBudget)
}

// NewTransport has the settings of the Go client's own, and room for the connections of all jobs.
func NewTransport(credentials client.Config) (http.RoundTripper, error) {
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: 4 * time.Second}).DialContext, DisableCompression: true,
		MaxIdleConnsPerHost: 512, IdleConnTimeout: 50 * time.Second, ExpectContinueTimeout: time.Hour,
	}
	return credentials.WithKey(transport), credentials.Secure(transport)
}
