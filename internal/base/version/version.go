// Package version says which build of Paddock this is.
package version

import (
	"runtime/debug"
	"sync"
)

// number is that of the latest release. packaging/build reads this line.
const number = "0.6.0"

// release is set by packaging/build.
var release string

// String returns a package's version. For any other build it returns the latest release's, with the commit if Go recorded that.
var String = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, s := range build.Settings {
			if s.Key == "vcs.revision" {
				return number + "+" + s.Value[:min(8, len(s.Value))]
			}
		}
	}
	return number
})
