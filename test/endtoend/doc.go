// Package endtoend holds tests of what Varve promises its users. They see it from the outside: through the
// command line, the Go client and plain HTTP, against real processes that they kill, pause, wipe and corrupt.
// To hold a race at its worst moment, and to see that the other side ran, some also speak to the nodes as a peer.
// Those that tell how another store lost data are in package scenarios.
package endtoend
