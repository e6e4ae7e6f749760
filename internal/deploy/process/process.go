// Package process runs a node as a child process.
package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"paddock/internal/base/parallel"
)

// stopTimeout is how long a process may take to end after SIGTERM.
const stopTimeout = time.Minute

// A Process is a program that can be started any number of times. Its methods are safe for concurrent use.
type Process struct {
	Name string
	Argv []string
	Path string   // of the program, if that isn't Argv[0]
	Env  []string // on top of this process's
	Log  string   // a file for the output of all its runs; by default, this process's standard error
	// Exited, if set, hears of a run that ended without being asked to.
	Exited func(how string)

	mu      sync.Mutex
	run     *run          // nil unless it is running
	pastCPU time.Duration // of the runs that have ended
}

// A run is one start of a process.
type run struct {
	cmd   *exec.Cmd
	asked atomic.Bool // to end
	ended chan struct{}
}

// Start starts the process, unless it is running. It doesn't wait for it to serve.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run != nil {
		return nil
	}
	log := os.Stderr
	if p.Log != "" {
		file, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		log = file
	}
	r := &run{cmd: exec.Command(cmp.Or(p.Path, p.Argv[0])), ended: make(chan struct{})}
	r.cmd.Args = p.Argv
	r.cmd.Env, r.cmd.Stdout, r.cmd.Stderr = append(os.Environ(), p.Env...), log, log
	// Children don't get Ctrl-C, so that they can be stopped in order, and end if this process dies.
	r.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go p.supervise(r, started)
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.run = r
	return nil
}

func (p *Process) supervise(r *run, started chan<- error) {
	runtime.LockOSThread() // the child dies with the thread that started it
	err := r.cmd.Start()
	started <- err
	if err != nil {
		return
	}
	_ = r.cmd.Wait() // ProcessState says how it went
	state := r.cmd.ProcessState
	p.mu.Lock()
	p.run, p.pastCPU = nil, p.pastCPU+state.UserTime()+state.SystemTime()
	p.mu.Unlock()
	close(r.ended)
	if p.Exited != nil && !r.asked.Load() {
		p.Exited(state.String())
	}
}

func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

// PID returns the process's id, or 0 if it isn't running.
func (p *Process) PID() int {
	if r := p.current(); r != nil {
		return r.cmd.Process.Pid
	}
	return 0
}

// Running says whether the process exists, paused or not.
func (p *Process) Running() bool { return p.current() != nil }

// Pause freezes the process, and waits up to a second for that. On busy cores, its threads go on
// answering until the one that was sent the signal gets to run.
func (p *Process) Pause() {
	r := p.current()
	r.signal(syscall.SIGSTOP)
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(time.Millisecond) {
		if state := r.stat().State; state == "T" || state == "" {
			return
		}
	}
}

// Paused says whether the process has been stopped, by [Process.Pause] or by itself.
func (p *Process) Paused() bool { return p.current().stat().State == "T" }

// Reload asks a proxy to start its successor, which stays in its process group, and then to end.
func (p *Process) Reload() {
	if r := p.current(); r != nil {
		r.asked.Store(true)
		r.signal(syscall.SIGUSR2)
	}
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.current().signal(syscall.SIGCONT) }

// Stutter takes half of the process's time from it, 25 ms at a stretch, until stop is called.
func (p *Process) Stutter() (stop func()) { return p.Stall(25*time.Millisecond, 25*time.Millisecond) }

// Steal has the process stand still for so long.
func (p *Process) Steal(d time.Duration) {
	p.current().signal(syscall.SIGSTOP)
	time.Sleep(d)
	p.Resume()
}

// Stall has the process stand still and run in turn, until stop is called.
func (p *Process) Stall(stands, runs time.Duration) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !stopped.Load() {
			p.Steal(stands)
			time.Sleep(runs)
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}

// Kill ends the process as a crash would, and returns once it is gone.
func (p *Process) Kill() {
	if r := p.current(); r != nil {
		r.asked.Store(true)
		r.signal(syscall.SIGKILL)
		<-r.ended
	}
}

// Stop asks the process to end, and returns once it is gone. The error says that it didn't end cleanly.
func (p *Process) Stop() error {
	r := p.current()
	if r == nil {
		return nil
	}
	r.asked.Store(true)
	r.signal(syscall.SIGTERM)
	r.signal(syscall.SIGCONT)
	select {
	case <-r.ended:
	case <-time.After(stopTimeout):
		p.Kill()
		return fmt.Errorf("%s was killed, since it didn't stop within %v: see its log %s", p.Name, stopTimeout, p.Log)
	}
	if state := r.cmd.ProcessState; !state.Success() {
		return fmt.Errorf("%s ended with %v: see its log %s", p.Name, state, p.Log)
	}
	return nil
}

func (r *run) signal(s syscall.Signal) {
	if r != nil {
		_ = r.cmd.Process.Signal(s) // fails only if it has just ended
	}
}

// CPU returns the processor time of all the process's runs.
func (p *Process) CPU() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pastCPU + time.Duration(p.run.stat().CPUTime()*float64(time.Second))
}

// RSS returns the bytes of memory that the process has resident.
func (p *Process) RSS() int64 { return int64(p.current().stat().ResidentMemory()) }

func (r *run) stat() (stat procfs.ProcStat) {
	if r == nil {
		return stat
	}
	if process, err := procfs.NewProc(r.cmd.Process.Pid); err == nil {
		stat, _ = process.Stat() // zero if it has just ended
	}
	return stat
}

// LogTail returns the last lines of the process's log.
func (p *Process) LogTail(lines int) string {
	log, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	all := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	return string(bytes.Join(all[max(len(all)-lines, 0):], []byte("\n")))
}

// Each does something to all the processes at once, such as [Process.Stop].
func Each[P any](processes []P, do func(P) error) error {
	return errors.Join(parallel.Map(processes, do)...)
}
