package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// The token changes in two steps, each of which an operator takes to every machine. First a node's file gains the next token. The
// node then proves both to other nodes, and takes either. Once all have it, the files lose the old one. At no time do two nodes lack
// a token in common, and the new one never crosses a link, where a machine that knows the old one could ask for it.

// Ring has the authorities of the tokens that a process holds, the oldest first. There are two only while the token is being changed.
type Ring struct {
	held atomic.Pointer[[]*Authority]
}

// NewRing needs at least one authority.
func NewRing(authorities ...*Authority) *Ring {
	r := &Ring{}
	r.held.Store(&authorities)
	return r
}

// RingOf returns that of a token and, unless it is empty, of the next.
func RingOf(token, next Token) (*Ring, error) {
	authority, err := NewAuthority(token)
	if err != nil || next == "" {
		return NewRing(authority), err
	}
	successor, err := NewAuthority(next)
	return NewRing(authority, successor), err
}

// All must not be changed.
func (r *Ring) All() []*Authority { return *r.held.Load() }

// Oldest is the one whose certificate clients are shown, since they may know no other yet.
func (r *Ring) Oldest() *Authority { return r.All()[0] }

// Find returns the authority with an ID, or else the oldest.
func (r *Ring) Find(id string) *Authority {
	held := r.All()
	for _, a := range held[1:] {
		if a.id == id {
			return a
		}
	}
	return held[0]
}

// IDs returns those of its authorities.
func (r *Ring) IDs() (ids []string) {
	for _, a := range r.All() {
		ids = append(ids, a.id)
	}
	return ids
}

// Become takes over another ring's tokens. It refuses if none would stay, since the node would then be cut off from all others.
func (r *Ring) Become(other *Ring) error {
	next, stays := slices.Clone(other.All()), false
	for i, a := range next {
		if own := r.Find(a.id); own.id == a.id {
			next[i], stays = own, true
		}
	}
	if !stays {
		return errs.New(errs.Invalid, "it has none of the tokens that the node runs with; `varve token rotate` changes one without a stop")
	}
	r.held.Store(&next)
	return nil
}

// ClusterPEM is that of each authority, end to end.
func (r *Ring) ClusterPEM(clusterID string) (all []byte, _ error) {
	for _, a := range r.All() {
		certificate, err := a.ClusterPEM(clusterID)
		if err != nil {
			return nil, err
		}
		all = append(all, certificate...)
	}
	return all, nil
}

// vouchesFor asks only who signed. A name would add nothing, since the greeting that follows says which node it is, and a date would
// let a clock that jumps cut its node off. A node has a certificate for each of its tokens. TLS has proved only that it holds the key
// of the first, so another counts only if it is for the same key.
func (r *Ring) vouchesFor(certificates []*x509.Certificate) bool {
	for _, certificate := range certificates {
		signed := func(a *Authority) bool { return certificate.CheckSignatureFrom(a.certificate) == nil }
		if slices.Equal(certificate.RawSubjectPublicKeyInfo, certificates[0].RawSubjectPublicKeyInfo) && slices.ContainsFunc(r.All(), signed) {
			return true
		}
	}
	return false
}

func (r *Ring) verifyPeer(state tls.ConnectionState) error {
	if !r.vouchesFor(state.PeerCertificates) {
		return errs.New(errs.Denied, "its certificate is not from this cluster's authority; do both have the same token?")
	}
	return nil
}

// TokensAt returns the IDs of the tokens that a node holds. The Dial must be an Identity's.
func TokensAt(ctx context.Context, dial Dial, address string) (ids []string, _ error) {
	conn, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if encrypted, is := conn.(interface{ ConnectionState() tls.ConnectionState }); is {
		for _, certificate := range encrypted.ConnectionState().PeerCertificates {
			ids = append(ids, strings.TrimPrefix(certificate.Issuer.CommonName, authorityPrefix))
		}
	}
	return ids, nil
}

// EndStaleLinks closes the connections from nodes that proved only a token which the ring has given up. Members dial again.
func (p *Port) EndStaleLinks() {
	p.links.Range(func(conn, certificates any) bool {
		if !p.identity.ring.vouchesFor(certificates.([]*x509.Certificate)) {
			_ = conn.(*Conn).Conn.Close() // Its reader closes the rest.
			p.links.Delete(conn)
		}
		return true
	})
}
