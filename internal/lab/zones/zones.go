// Package zones puts a delay between groups of processes on one machine, and needs no netem for it.
//
// Each zone but the first is a network namespace with a loopback of its own. In each, a relay listens on
// the addresses that belong to the other zones, and passes the bytes on late. So servers keep the
// addresses that they have, and what stays within a zone never meets the relay.
package zones

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Count is how many zones there are.
const Count = 3

// A Zone is the path of a network namespace. The empty one is this process's own.
type Zone string

// Create makes the zones, which last until release is called and their processes have ended. It needs root.
func Create() (zones [Count]Zone, release func(), err error) {
	var held []*os.File
	release = func() {
		for _, namespace := range held {
			namespace.Close()
		}
	}
	for i := 1; i < Count; i++ {
		err := onOwnThread(func() error {
			if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
				return err
			}
			namespace, err := os.Open("/proc/thread-self/ns/net")
			if err != nil {
				return err
			}
			held, zones[i] = append(held, namespace), Zone(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd()))
			return raiseLoopback()
		})
		if err != nil {
			release()
			return zones, nil, fmt.Errorf("make a network namespace for a zone, which needs root: %w", err)
		}
	}
	return zones, release, nil
}

func raiseLoopback() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, request)
}

// onOwnThread runs fn on a thread that runs nothing afterwards, so that fn may change its namespace.
func onOwnThread(fn func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- fn()
	}()
	return <-done
}

// Do runs fn in the zone: the sockets that it opens and the programs that it starts belong there. That
// doesn't hold for goroutines that it starts.
func (z Zone) Do(fn func() error) error {
	if z == "" {
		return fn()
	}
	return onOwnThread(func() error {
		namespace, err := os.Open(string(z))
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET), namespace.Close()); err != nil {
			return fmt.Errorf("enter a zone: %w", err)
		}
		return fn()
	})
}

// Enter returns the words to put before a command, to run it in the zone.
func (z Zone) Enter() []string {
	if z == "" {
		return nil
	}
	return []string{"nsenter", "--net=" + string(z)}
}

// Dial connects from within the zone.
func (z Zone) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = z.Do(func() error {
		conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Listen listens within the zone.
func (z Zone) Listen(address string) (listener net.Listener, err error) {
	err = z.Do(func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
