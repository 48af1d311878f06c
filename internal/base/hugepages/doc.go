// Package hugepages asks the kernel for huge pages for Go's heap and the program's code. Only speed depends on it.
package hugepages
