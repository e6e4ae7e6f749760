package bench

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"paddock/internal/lab/zones"
)

// ReserveCores sets n cores aside for servers, and confines this process to the others. It returns
// the words to put before a server's command.
func ReserveCores(n int) ([]string, error) {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return nil, err
	}
	if n < 1 || n >= ours.Count() {
		return nil, fmt.Errorf("can't give the servers %d of %d cores: the generator needs at least one", n, ours.Count())
	}
	var theirs []string
	for core := 0; len(theirs) < n; core++ {
		if ours.IsSet(core) {
			ours.Clear(core)
			theirs = append(theirs, strconv.Itoa(core))
		}
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return nil, err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, &ours); err != nil && !errors.Is(err, unix.ESRCH) {
			return nil, err
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return pinTo(theirs), nil
}

// Occupy runs so many busy loops on each of a process's cores, until stop is called.
func Occupy(pid, each int) (stop func(), _ error) {
	var loops []*exec.Cmd
	stop = func() {
		for _, loop := range loops {
			_ = loop.Process.Kill() // fails only if it has ended
			_ = loop.Wait()         // which says that it was killed
		}
	}
	var theirs unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &theirs); err != nil {
		return stop, err
	}
	for i := 0; len(loops) < each*theirs.Count(); i++ {
		core := i / each
		if !theirs.IsSet(core) {
			continue
		}
		loop := exec.Command("taskset", "--cpu-list", strconv.Itoa(core), "sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := loop.Start(); err != nil {
			return stop, err
		}
		loops = append(loops, loop)
	}
	return stop, nil
}

// Cores returns how many are set aside for servers, or 0.
func (l Lab) Cores() int { return len(l.cores()) }

func (l Lab) cores() []string {
	if len(l.Pin) == 0 {
		return nil
	}
	return strings.Split(l.Pin[len(l.Pin)-1], ",")
}

// DivideCores has [Lab.Deploy] give each zone a third of the servers' cores, if any are set aside. Proxies then run beside this process.
func (l *Lab) DivideCores() error {
	if l.Cores()%zones.Count != 0 || l.Cluster.Workers%zones.Count != 0 {
		return fmt.Errorf("--cores and --workers must be multiples of %d, so that the zones are alike", zones.Count)
	}
	if l.divided = l.Cores() > 0; l.divided {
		l.Cluster.WorkerArgs = slices.Concat([]string{fmt.Sprint("--workers-on-host=", l.Cluster.Workers/zones.Count)}, l.Cluster.WorkerArgs)
	}
	return nil
}

// IsolateWorkers is [Lab.DivideCores], but no two workers share a core, as on machines of their own.
func (l *Lab) IsolateWorkers() error {
	if l.Cores()%l.Cluster.Workers != 0 {
		return fmt.Errorf("--cores must be a multiple of %d, so that the workers are alike", l.Cluster.Workers)
	}
	if l.divided, l.isolated = l.Cores() > 0, l.Cores() > 0; l.divided {
		l.Cluster.WorkerArgs = slices.Concat([]string{"--workers-on-host=1"}, l.Cluster.WorkerArgs)
	}
	return nil
}

// pinWorker returns the words to put before the command of a zone's first worker, or its second, and so on.
func (l Lab) pinWorker(zone, nth int) []string {
	if !l.isolated {
		return l.pinIn(zone)
	}
	each := l.Cores() / l.Cluster.Workers
	return pinTo(l.cores()[zone*l.Cores()/zones.Count+nth*each:][:each])
}

// pinIn returns the words to put before the command of a node in a zone.
func (l Lab) pinIn(zone int) []string {
	if !l.divided {
		return l.Pin
	}
	each := l.Cores() / zones.Count
	return pinTo(l.cores()[zone*each:][:each])
}

func (l Lab) pinProxies() []string {
	if l.divided {
		return nil
	}
	return l.Pin
}

func pinTo(cores []string) []string {
	return []string{"taskset", "--cpu-list", strings.Join(cores, ",")}
}
