//go:build race

package tables

// With the race detector, Pebble takes a stack trace whenever it opens a table, which its Get does for each key. That holds a lock
// of the whole process, and on a crowded machine stalls every replica in it. So a batch then looks keys up as a view does.
const tablesOpenSlowly = true
