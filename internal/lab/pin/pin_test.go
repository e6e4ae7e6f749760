package pin

import (
	"runtime"
	"strings"
	"sync"
	"testing"
)

func TestJobsRunOnlyOnCoresThatNoOtherHas(t *testing.T) {
	pool, err := NewPool()
	if err != nil {
		t.Fatal(err)
	}
	var taken sync.Map
	for _, n := range []int{1, 2, runtime.NumCPU() + 1, 1, 1, 2} {
		pool.Go(n, func(cores Cores) {
			if len(cores) != min(n, runtime.NumCPU()) {
				t.Errorf("a job that asked for %d cores got %v", n, cores)
			}
			for _, core := range cores {
				if _, twice := taken.LoadOrStore(core, true); twice {
					t.Errorf("core %s is lent twice", core)
				}
				defer taken.Delete(core)
			}
			out, err := cores[:1].Command(t.Context(), "grep", "Cpus_allowed_list", "/proc/self/status").Output()
			if err != nil || strings.Fields(string(out))[1] != cores[0] {
				t.Errorf("a command for core %s says %q, %v", cores[0], out, err)
			}
		})
	}
	pool.Wait()
}
