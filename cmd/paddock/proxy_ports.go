package main

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/coreos/go-systemd/v22/activation"
	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"

	"paddock/internal/clients/proxy"
)

// A proxy that overlaps with the next holds no client up, and can let WebSockets end by themselves.
// On SIGUSR2 a proxy starts its successor, and that stops it once it is ready.
//
// A replaced proxy may go on serving sockets, and systemd would start no other while it does. So it ends when the port
// has no proxy left. All of them share a pipe, which each holds open for writing until it is replaced.

// predecessorVariable tells a successor the process id of the proxy whose ports it has inherited.
const predecessorVariable = "PREDECESSOR_PID"

// keptVariable tells it whether systemd holds the first of those.
const keptVariable = "PORT_IS_KEPT"

// pipeVariable equals predecessorVariable if the pipe's two ends follow the ports. An older release passes it on unchanged.
const pipeVariable = "PIPE_FROM_PID"

// firstPassedFile follows the standard streams.
const firstPassedFile = 3

// proxyPorts are a proxy's listeners, in the order in which each proxy opens them.
type proxyPorts struct {
	listeners []net.Listener
	vacancy   *os.File    // the pipe's end for reading
	presence  *os.File    // and for writing
	kept      bool        // systemd holds the first
	succeeded atomic.Bool // a successor is running
	left      atomic.Bool // this proxy has been told to stop
}

// leave says what becomes of the clients' port. It leaves the others to any successor at once.
func (p *proxyPorts) leave() proxy.Port {
	p.left.Store(true)
	switch {
	case p.succeeded.Load():
		for _, listener := range p.listeners[1:] {
			_ = listener.Close()
		}
		_ = p.presence.Close()
		go p.exitOnceVacant()
		return proxy.TakenOver
	case p.kept:
		return proxy.Kept
	}
	return proxy.Closed
}

// predecessor returns 0 if there is none.
func predecessor() int {
	pid, _ := strconv.Atoi(os.Getenv(predecessorVariable))
	return pid
}

// listen is [net.Listen], but prefers a socket that the predecessor or systemd has passed.
func (p *proxyPorts) listen(network, address string) (listener net.Listener, err error) {
	passed := activation.Files(true)
	p.kept = p.kept || len(passed) > 0 || os.Getenv(keptVariable) == "true"
	if predecessor() != 0 {
		passed = []*os.File{os.NewFile(uintptr(firstPassedFile+len(p.listeners)), address)}
	}
	if len(passed) > 0 {
		defer passed[0].Close()
		listener, err = net.FileListener(passed[0])
	} else {
		listener, err = net.Listen(network, address)
	}
	p.listeners = append(p.listeners, listener)
	return listener, err
}

// takeOver stops any predecessor, and has each SIGUSR2 from now on start a successor.
func (p *proxyPorts) takeOver(logger *slog.Logger) error {
	if err := p.openPipe(); err != nil {
		return err
	}
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR2)
	go func() {
		for range asked {
			if p.left.Load() {
				return
			}
			if err := p.runSuccessor(); !p.left.Load() {
				logger.Warn("the proxy that was to take this one's place has ended", "error", err)
			}
		}
	}()
	if predecessor() == 0 || predecessor() != os.Getppid() {
		return nil
	}
	if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", os.Getpid())); err != nil {
		return fmt.Errorf("telling systemd of the new proxy: %w", err)
	}
	return syscall.Kill(predecessor(), syscall.SIGTERM)
}

func (p *proxyPorts) openPipe() (err error) {
	if os.Getenv(pipeVariable) != strconv.Itoa(predecessor()) {
		p.vacancy, p.presence, err = os.Pipe()
		return err
	}
	next := uintptr(firstPassedFile + len(p.listeners))
	p.vacancy, p.presence = os.NewFile(next, "vacancy"), os.NewFile(next+1, "presence")
	return nil
}

func (p *proxyPorts) exitOnceVacant() {
	_, _ = p.vacancy.Read(make([]byte, 1)) // nobody writes
	os.Exit(1)
}

// runSuccessor runs the program as it is on the disk now.
func (p *proxyPorts) runSuccessor() error {
	cmd := exec.Command(os.Args[0], os.Args[1:]...)
	cmd.Env = append(os.Environ(), fmt.Sprint(predecessorVariable, "=", os.Getpid()), fmt.Sprint(pipeVariable, "=", os.Getpid()),
		fmt.Sprint(keptVariable, "=", p.kept))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	for _, listener := range p.listeners {
		file, err := fileOf(listener)
		if err != nil {
			return err
		}
		defer file.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	cmd.ExtraFiles = append(cmd.ExtraFiles, p.vacancy, p.presence)
	p.succeeded.Store(true)
	defer p.succeeded.Store(false)
	return cmd.Run()
}

// fileOf is the listener's own method File, except that passing the result on doesn't make the socket block.
func fileOf(listener net.Listener) (*os.File, error) {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	copied := -1
	if closed := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return nil, closed
	}
	return os.NewFile(uintptr(copied), listener.Addr().String()), err
}
