// Package cases shows bugs that are still open, on real processes. Each script in testdata is one, and is expected to fail.
//
// A script prints a line that begins with RIGHT or WRONG, and with the argument "control" leaves its trigger out.
// The fix of a bug brings a test of its own, and deletes the script.
package cases
