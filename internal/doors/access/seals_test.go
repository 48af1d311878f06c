package access

import (
	"bytes"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

func TestASealOpensOnlyUnchangedInItsNamespaceAndItsCluster(t *testing.T) {
	guardOf := func(token trust.Token) *Guard {
		authority, err := trust.NewAuthority(token)
		if err != nil {
			t.Fatal(err)
		}
		return New(authority, nil, nil)
	}
	token, data := trust.NewToken(), []byte("a place")
	sealed, neighbour := guardOf(token).Seal("tiles", data), guardOf(token)
	if got, err := neighbour.Unseal("tiles", sealed); err != nil || !bytes.Equal(got, data) {
		t.Errorf("another gateway finds %q and %v", got, err)
	}
	for what, bad := range map[string][]byte{
		"cut": sealed[:5], "longer": append(bytes.Clone(sealed), 0), "of another namespace": neighbour.Seal("other", data),
		"of another cluster": guardOf(trust.NewToken()).Seal("tiles", data), "of no cluster": New(nil, nil, nil).Seal("tiles", data),
	} {
		if _, err := neighbour.Unseal("tiles", bad); !errs.Is(err, errs.Invalid) {
			t.Errorf("one that is %s gives %v", what, err)
		}
	}
}
