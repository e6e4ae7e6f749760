package peer_test

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
)

func TestAConnectionIsKeptWhileItsPeerAnswersOnNoOther(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	addr, lock, connections := gate(t, b.Addr(), true)
	network.Route("b", addr)
	b.Handle(peer.Forward, echo)
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil {
		t.Fatal(err)
	}
	a.Health().Transferring("b", a.Now()+time.Hour) // excuses its silence, as a's own stalls would
	lock.Lock()
	time.AfterFunc(5*time.Second, lock.Unlock)
	if _, err := a.Call(t.Context(), "b", peer.Forward); err != nil || connections.Load() != 1 {
		t.Errorf("the call ended with %v, after %d connections", err, connections.Load())
	}
}

func processCPU() time.Duration {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for a bad argument
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

func liveBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}

func idleMillicores() float64 {
	const span = 5 * time.Second
	time.Sleep(time.Second)
	before := processCPU()
	time.Sleep(span)
	return 1000 * float64(processCPU()-before) / float64(span)
}

// BenchmarkMesh reports what one end of a connection costs. A worker that forwards has one for each other worker. Run it with -benchtime 1x.
func BenchmarkMesh(b *testing.B) {
	const nodes, ends = 64, 64 * 63
	for range b.N {
		network := peertest.New(b)
		var all []*peer.Transport
		for i := range nodes {
			all = append(all, network.Start(fmt.Sprint("w", i)))
			all[i].Handle(peer.Forward, echo)
		}
		idle, memory, cpu := idleMillicores(), liveBytes(), processCPU()
		for i, from := range all {
			for _, to := range all[:i] {
				if _, err := from.Call(b.Context(), to.Name(), peer.Forward, make([]byte, 1000)); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(float64((processCPU()-cpu).Microseconds())/ends, "µs/end")
		b.ReportMetric((liveBytes()-memory)/ends/1000, "kB/end")
		b.ReportMetric((idleMillicores()-idle)*1000/ends, "idle-millicores/1000-ends")
	}
}
