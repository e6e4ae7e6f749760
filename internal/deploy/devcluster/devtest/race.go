//go:build race

package devtest

// A test that runs under the race detector gets nodes that do.
func init() { buildFlags = append(buildFlags, "-race") }
