//go:build !linux

package peer

import "syscall"

// tuneSocket does nothing here, so a connection that is cut off lasts for deadTicks.
func tuneSocket(string, string, syscall.RawConn) error { return nil }
