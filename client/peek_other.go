//go:build !unix

package client

// canPeek is false where only a goroutine could tell that an idle socket has been closed. There net/http makes every request.
const canPeek = false

func isQuiet(uintptr) bool { return false }

func hasBytes(uintptr) bool { return false }
