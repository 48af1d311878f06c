// Package hugepages asks the kernel for huge pages for Go's heap. Only speed depends on it.
package hugepages
