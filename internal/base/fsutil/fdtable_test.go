package fsutil

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestGrowMakesRoomUpToTheLimit(t *testing.T) {
	GrowFileTable()
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, err := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if want := min(limit.Cur, most); err != nil || size < want {
		t.Errorf("the table holds %d descriptors (%v), want at least %d", size, err, want)
	}
}
