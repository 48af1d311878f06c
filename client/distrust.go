package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// distrust describes a handshake that will fail until a config is changed, and says how. For any other error it returns nil.
func distrust(gateway string, err error) *failure {
	var remedy string
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case is[x509.HostnameError](err):
		remedy = "use a name that its certificate has, or start the node with --tls-host NAME"
	case isInvalid && invalid.Reason == x509.Expired:
		remedy = "set this machine's clock, or renew the node's --tls-cert"
	case is[*tls.CertificateVerificationError](err):
		remedy = `give this cluster's ca.pem, from a node's directory or from "varve config", as the config's ca_file or as VARVE_CA_FILE`
	case is[tls.RecordHeaderError](err):
		remedy = "it does not speak TLS, so write http:// if it runs without a token"
	case errs.Is(err, Denied): // A transport of a node's own has said what to do.
		return &failure{err: errs.New(Unavailable, "%s is not trusted: %s", gateway, errs.From(err, Denied).Message), untrusted: true}
	default:
		return nil
	}
	return &failure{err: errs.New(Unavailable, "%s is not trusted (%v); %s", gateway, err, remedy), untrusted: true}
}

func is[E error](err error) bool {
	_, found := errors.AsType[E](err) //nolint:errcheck // Only its kind is asked.
	return found
}

// trustsNone reports whether, with this failure, no gateway of the config is left that waiting could make usable.
func (r *retrier) trustsNone(f *failure) bool {
	r.untrusted = slices.DeleteFunc(r.untrusted, func(i int) bool { return i == r.gateway })
	if !f.untrusted || r.gateway >= r.gateways.listed {
		return false
	}
	r.untrusted = append(r.untrusted, r.gateway)
	return len(r.untrusted) == r.gateways.listed
}
