// Package scenarios holds one test for each way in which a store like Varve is known to lose data. Each forces the bad
// moment on real processes, and has been seen to fail with that bug put in. test/scenarios/README.md tells the stories.
package scenarios
