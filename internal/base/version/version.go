// Package version says which build of Paddock this is.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by packaging/build.
var release string

// String returns the release's version, or for any other build what the Go toolchain recorded.
var String = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && release == "" {
		return build.Main.Version
	}
	return release
})
