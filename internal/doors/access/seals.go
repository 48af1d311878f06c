package access

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// Seal lets any gateway of the cluster know data that this one has given out about a namespace. The data is not hidden.
func (g *Guard) Seal(namespace string, data []byte) []byte {
	return append(sealOf(g.sealers()[0], namespace, data), data...)
}

// Unseal is the inverse. A seal ends with the token that made it.
func (g *Guard) Unseal(namespace string, sealed []byte) ([]byte, error) {
	seal, data := sealed[:min(len(sealed), sha256.Size)], sealed[min(len(sealed), sha256.Size):]
	made := func(by *trust.Authority) bool { return hmac.Equal(seal, sealOf(by, namespace, data)) }
	if !slices.ContainsFunc(g.sealers(), made) {
		return nil, errs.New(errs.Invalid, "that ticket is not from this namespace's feed")
	}
	return data, nil
}

// sealers has only nil in a guard that is open, whose seal merely shows damage.
func (g *Guard) sealers() []*trust.Authority {
	if g.Open() {
		return []*trust.Authority{nil}
	}
	return g.ring.All()
}

func sealOf(by *trust.Authority, namespace string, data []byte) []byte {
	var key []byte
	if by != nil {
		key = by.SealingKey()
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(namespace + "\x00"))
	mac.Write(data)
	return mac.Sum(nil)
}
