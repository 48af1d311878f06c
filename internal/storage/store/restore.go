package store

import (
	"errors"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// RestoreNamespaces takes all the shards of some namespaces out of the trash, the confirmed ones too.
func (s *Store) RestoreNamespaces(chosen func(namespace uint64) bool) error {
	var names []block.ShardName
	gather := func(l lot) (more bool, err error) {
		for _, name := range l.names {
			if chosen(name.Namespace) {
				names = append(names, name)
			}
		}
		return true, nil
	}
	if err := errors.Join(s.eachRested(0, false, gather), s.eachRested(0, true, gather)); err != nil || len(names) == 0 {
		return err
	}
	return s.Restore(names)
}
