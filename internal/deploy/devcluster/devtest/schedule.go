package devtest

import (
	"flag"
	"fmt"
	"strconv"
	"syscall"
	"testing"
)

// These keep the suite short on a small machine, without starving the tests that judge bounds on time.

// SetParallel changes the default of -parallel, which is the number of cores: too few for tests that
// mostly wait on a small machine, and too many clusters on a large one. Call it before [Main].
func SetParallel(tests int) {
	if err := flag.Set("test.parallel", strconv.Itoa(tests)); err != nil {
		panic(err)
	}
}

// TakeTurn waits for the end of any other package that has called it under the same `go test`, which
// would run them side by side. The lock is on that command's folder in /proc, and ends with this process.
func TakeTurn() {
	fd, err := syscall.Open(fmt.Sprint("/proc/", syscall.Getppid()), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err == nil {
		err = syscall.Flock(fd, syscall.LOCK_EX)
	}
	if err != nil {
		panic(fmt.Errorf("taking a turn among the test packages: %w", err))
	}
}

var runLong bool

// Long skips a test that takes about a minute or more, unless the tag "long" is set, as it is in CI.
func Long(t *testing.T) {
	t.Helper()
	if !runLong {
		t.Skip("needs -tags faults,long")
	}
}
