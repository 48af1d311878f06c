//go:build !unix

package socket

import "errors"

// Available says that New can succeed on this system.
const Available = false

func receive(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
func send(uintptr, []byte) (int, error)    { return 0, errors.ErrUnsupported }
func endWrites(uintptr) error              { return errors.ErrUnsupported }
func peek(uintptr) (int, error)            { return 0, errors.ErrUnsupported }
