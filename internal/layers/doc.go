// Package layers holds no code, only the tests that the manual's links hold and that imports point down the layers of the design.
// A new package must be given its place there.
package layers
