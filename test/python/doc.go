// Package python installs the Python library as a user would, and runs its tests and the examples against real clusters.
package python
