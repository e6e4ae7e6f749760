package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// These run three stores and their client in one process, on real sockets and a real disk.

// measure runs b.N operations, so many at once, and reports the CPU of the whole process.
func (r *rig) measure(b *testing.B, atOnce int, op func(ctx context.Context, i int) error) {
	cpu := func() time.Duration {
		var use syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &use))
		return time.Duration(use.Utime.Nano() + use.Stime.Nano())
	}
	took, before := make([]time.Duration, b.N), cpu()
	b.ResetTimer()
	r.atOnce = atOnce
	r.each(0, b.N, func(ctx context.Context, i int) error {
		defer func(began time.Time) { took[i] = time.Since(began) }(time.Now())
		return op(ctx, i)
	})
	b.StopTimer()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64((cpu()-before).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[b.N-1].Seconds()*1000, "max-ms")
}

// open makes the calls of a takeover: a read, a claim and a publish, here of an idle tenant's head.
func (r *rig) open(ctx context.Context, i int) error {
	name := fmt.Sprintf("firm-%08x", uint32(i)*2654435761)
	_, err := storage.Update(ctx, r.Client, name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		a, b := lease.NewTenantID(), lease.NewTenantID()
		head.Tenant, head.Size, head.Manifest = a, 1<<20, slices.Concat(b[:], storagetest.Bytes(100))
		return head, nil
	})
	return err
}

// With -benchtime 8000x, the case of 8000 at once is a stampede.
func BenchmarkOpen(b *testing.B) {
	for _, atOnce := range []int{1, 256, 8000} {
		b.Run(fmt.Sprint(atOnce), func(b *testing.B) {
			r := newRig(b, first)
			r.measure(b, atOnce, r.open)
		})
	}
}

func BenchmarkFiles(b *testing.B) {
	for _, size := range []int{4 << 10, 16 << 10, 16<<10 + 1, 128 << 10} {
		data := storagetest.Bytes(size)
		for _, call := range []string{"put", "read"} {
			b.Run(fmt.Sprint(call, "/", size), func(b *testing.B) {
				r := newRig(b, first)
				op := func(ctx context.Context, i int) error { return r.PutFile(ctx, tenant(i), 1, "1-a", data) }
				if call == "read" {
					r.each(0, b.N, op)
					op = func(ctx context.Context, i int) error {
						return r.ReadFile(ctx, tenant(i), "1-a", 0, make([]byte, size))
					}
				}
				r.measure(b, 64, op)
			})
		}
	}
}

// BenchmarkCatchUp empties a store that holds b.N files.
func BenchmarkCatchUp(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r, data := newRig(b, first), storagetest.Bytes(size)
			r.atOnce = 32
			r.each(0, b.N, func(ctx context.Context, i int) error { return r.PutFile(ctx, tenant(i), 1, "1-a", data) })
			r.awaitUp()
			b.SetBytes(int64(size))
			b.ResetTimer()
			r.wipe("a")
			r.awaitUp()
		})
	}
}

// Run it with -benchtime 2000000x.
func BenchmarkIdleTenants(b *testing.B) {
	r := newRig(b, first, second)
	r.measure(b, 256, r.open)
	catchUp := func(metric string, restart func(string)) {
		began := time.Now()
		restart("a")
		must(b, r.open(b.Context(), b.N-1))
		r.awaitUp()
		b.ReportMetric(time.Since(began).Seconds(), metric)
	}
	catchUp("restarted-s", func(name string) { r.stop(name); r.start(name) })
	catchUp("emptied-s", r.wipe)

	var size int64
	must(b, filepath.WalkDir(r.path("b", "index"), func(path string, entry fs.DirEntry, err error) error {
		if info, gone := entry.Info(); errors.Join(err, gone) == nil && filepath.Ext(path) == ".sst" {
			size += info.Size()
		}
		return nil
	}))
	b.ReportMetric(float64(size)/float64(b.N), "table-B/tenant")

	// While half of the slots move, one tenant after another opens.
	began := time.Now()
	must(b, r.AddGroup(b.Context(), second))
	longest := r.longestOpenUntilUp()
	b.ReportMetric(time.Since(began).Seconds(), "move-s")
	b.ReportMetric(longest.Seconds(), "longest-open-in-move-s")

	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
}

// BenchmarkRestart restarts a store that has b.N heads and as many files, and has missed a thousand more. It reports how soon all
// three count again. Run it with -benchtime 100000x, and 1000000x.
func BenchmarkRestart(b *testing.B) {
	r := newRig(b, first)
	r.bind()
	r.awaitUp()
	r.all(first, r.stop)
	var filling sync.WaitGroup
	for _, store := range first {
		filling.Go(func() {
			r.inDirectory(store, func(d *disk.Disk) { plantTenants(b, d, b.N, func(string) bool { return true }) })
		})
	}
	filling.Wait()
	r.all(first, r.start)
	r.awaitUp()
	r.awaitCursors(first)
	for i := range 3 {
		r.stop("a")
		r.fill(i*1000, i*1000+1000)
		began := time.Now()
		r.start("a")
		r.awaitUp()
		b.ReportMetric(time.Since(began).Seconds(), fmt.Sprintf("restart%d-s", i))
	}
}

// BenchmarkDrain drains a group that has half of b.N heads and files, while one tenant after another opens.
func BenchmarkDrain(b *testing.B) {
	r := newRig(b, first, second)
	r.bind()
	must(b, r.AddGroup(b.Context(), second))
	r.awaitUp()
	stores, m := slices.Concat(first, second), r.known.Load()
	r.all(stores, r.stop)
	var filling sync.WaitGroup
	for _, store := range stores {
		filling.Go(func() {
			r.inDirectory(store, func(d *disk.Disk) {
				plantTenants(b, d, b.N, func(name string) bool { return m.Serves(m.Group(store), slots.Of(name)) })
			})
		})
	}
	filling.Wait()
	r.all(stores, r.start)
	r.awaitUp()
	began := time.Now()
	must(b, r.WeighGroup(b.Context(), 1, 0))
	b.ReportMetric(r.longestOpenUntilUp().Seconds(), "longest-open-s")
	b.ReportMetric(time.Since(began).Seconds(), "drain-s")
}

// longestOpenUntilUp has one tenant after another open, until all slots have moved.
func (r *rig) longestOpenUntilUp() (longest time.Duration) {
	moving, stop := context.WithCancel(r.Context())
	var opens sync.WaitGroup
	opens.Go(func() {
		for i := 0; moving.Err() == nil; i++ {
			at := time.Now()
			if err := r.open(r.Context(), i); err != nil {
				r.Error(err)
			}
			longest = max(longest, time.Since(at))
		}
	})
	r.awaitUp()
	stop()
	opens.Wait()
	return longest
}

// plantTenants gives each a head and a file. Only one file in 64 has any bytes, to spare the disk.
func plantTenants(b *testing.B, d *disk.Disk, tenants int, wanted func(name string) bool) {
	head := storagetest.Head(1, 0)
	head.Members, head.Manifest = nil, storagetest.Bytes(100)
	for i := range tenants {
		name := fmt.Sprintf("firm-%08x", uint32(i)*2654435761)
		if !wanted(name) {
			continue
		}
		d.PutState(name, storage.State{}, storage.State{Promised: 1, Head: head})
		d.Unindex(name, disk.LeaseValue(head))
		var data []byte
		if i%64 == 0 {
			data = head.Manifest
		}
		must(b, d.PutFile(disk.FileKey(name, "1-a"), data))
	}
}

// BenchmarkBacklog has many workers all upload at once, as after an outage. It is meant for a slow
// network, such as a namespace with `tc qdisc add dev lo root tbf rate 800mbit burst 1mb latency 300ms`.
func BenchmarkBacklog(b *testing.B) {
	const workers, atOnce, span = 150, 32, time.Minute
	r, data := newRig(b, first), storagetest.Bytes(470_000)
	ctx, cancel := context.WithTimeout(b.Context(), span)
	defer cancel()
	var files, stored atomic.Int64
	var running sync.WaitGroup
	for i := range workers {
		c := r.newClient(fmt.Sprint("worker-", i))
		for range atOnce {
			running.Go(func() {
				for ctx.Err() == nil {
					if c.PutFile(ctx, fmt.Sprint("tenant-", files.Add(1)), 1, "1-1", data) == nil {
						stored.Add(int64(len(data)))
					}
				}
			})
		}
	}
	heads := 0
	for ctx.Err() == nil {
		if _, err := r.Read(ctx, "tenant"); err == nil {
			heads++
		}
	}
	running.Wait()
	b.ReportMetric(float64(stored.Load())/1e6/span.Seconds(), "stored-MB/s")
	b.ReportMetric(float64(heads), "heads-read")
}
