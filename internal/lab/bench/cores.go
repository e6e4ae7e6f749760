package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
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
	return []string{"taskset", "--cpu-list", strings.Join(theirs, ",")}, nil
}
