// Package upgrade tests that what earlier releases stored opens whole in this build. The releases are built from the
// repository's history, and run as real processes. Whatever one of them answered, this build must answer too.
package upgrade
