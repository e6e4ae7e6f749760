//go:build !linux

// Package loop needs Linux. On another system this is what the Go client needs in order to build, and it never runs:
// that client's connections have goroutines of their own.
package loop

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// ErrEmpty is never returned.
var ErrEmpty = errors.New("the socket has nothing to read yet")

// A Socket can't be had.
type Socket struct {
	net.Conn
	socketMethods
}

type socketMethods interface {
	syscall.Conn
	OnReadable(read func())
	ReadAgain()
	NeverBlock(drained func())
	Unsent() int
	Unread() int
}

// Adopt closes c, and fails.
func Adopt(c net.Conn) (*Socket, error) { return nil, errors.Join(errors.ErrUnsupported, c.Close()) }

// A Task is only for whoever has a Socket.
type Task interface {
	Soon()
	Defer()
}

// NewTask panics.
func NewTask(func()) Task { panic(errors.ErrUnsupported) }

// A Timer can't be had.
type Timer struct{ timerMethods }

type timerMethods interface{ Reset(after time.Duration) }

// NewTimer fails.
func NewTimer(func()) (*Timer, error) { return nil, errors.ErrUnsupported }
