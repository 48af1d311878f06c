// Package scene has what the tests of endtoend and scenarios share: a cluster with one namespace, requests in plain
// HTTP that no library retries, and a view of the shards on the stores. A helper that returns no error fails the test.
package scene
