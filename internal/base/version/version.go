// Package version says which build of Paddock this is.
package version

import (
	"runtime/debug"
	"sync"
)

// number is that of the release that this code is, or will be. Workers lend transactions only within one version, so
// raise it with the first change after a release. packaging/build reads this line.
const number = "0.7.0"

// release is set by packaging/build.
var release string

// String returns a package's version. For any other build it returns that number, with the commit if Go recorded that.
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
