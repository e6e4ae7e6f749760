//go:build !linux

package sparse

import "os"

// Punch does nothing on this system.
func Punch(*os.File, int64, int64) {}

// Uncache does nothing on this system.
func Uncache(*os.File, int64, int64) {}
