//go:build !linux

// Package rawconn tunes sockets on Linux. On another system, the Go client uses them as they are.
package rawconn

import (
	"net"
	"syscall"
	"time"
)

// Wrap returns c.
func Wrap(c net.Conn) net.Conn { return c }

// BreakAfter leaves the kernel's own limit. Keep-alives and health checks still notice a dead worker.
func BreakAfter(syscall.Conn, time.Duration) {}

// Unpace leaves the system's own choice.
func Unpace(syscall.RawConn) error { return nil }
