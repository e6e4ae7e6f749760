//go:build amd64 || arm64

package prefetch

// fetch takes at least one line. Go has no other way to that instruction, which never faults.
func fetch(at, lines uintptr)
