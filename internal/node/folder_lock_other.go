//go:build !unix

package node

// lockFolder has no such lock to take here.
func lockFolder(string) (release func() error, err error) { return func() error { return nil }, nil }
