package dev

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-imaging/varve/internal/base/trust"
)

const (
	// TokenFileName is the cluster's token, in its directory. A new cluster keeps one that it finds there.
	TokenFileName = "token"
	authorityFile = trust.AuthorityFile
)

// settleAuthority gives the directory a token if it has none.
func settleAuthority(dir string) (*trust.Ring, error) {
	path := filepath.Join(dir, TokenFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := writeFile(path, []byte(trust.NewToken()+"\n")); err != nil {
			return nil, err
		}
	}
	token, err := trust.FindToken(path)
	if err != nil {
		return nil, err
	}
	return trust.RingOf(token.In(dir), token.Next)
}

// writeAuthority gives the directory the certificate that clients need, which accepts no other cluster of the token.
func writeAuthority(dir string, authority *trust.Ring, clusterID string) error {
	certificate, err := authority.ClusterPEM(clusterID)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, authorityFile), certificate)
}
