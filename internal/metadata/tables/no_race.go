//go:build !race

package tables

const tablesOpenSlowly = false
