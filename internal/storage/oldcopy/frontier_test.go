package oldcopy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"paddock/internal/base/statefile"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/storage/storagetest"
)

// publishAndCrash returns copies of workers' directories, as they are when the first one's publish of a head returns.
func publishAndCrash(t *testing.T, name string, workers ...*worker) (dirs []string) {
	writer, began := workers[0], time.Now()
	must(t, writer.Storage().Publish(t.Context(), name, storagetest.Head(1, 1)))
	if time.Since(began) >= statefile.MaxWait { // this machine's disk counted as failing
		<-writer.frontier.mirror.Ask().Done
		for _, w := range workers {
			<-w.frontier.disk.Ask().Done
		}
	}
	for _, w := range workers {
		dirs = append(dirs, t.TempDir())
		must(t, os.CopyFS(dirs[len(dirs)-1], os.DirFS(w.cfg.Dir)))
	}
	for _, w := range workers {
		w.stop()
	}
	return dirs
}

func TestACopyThatLacksOnlyTheLastHeadBeforeACrashIsRefused(t *testing.T) {
	for _, name := range []string{"near", "far"} {
		f, own, old := newFleet(t), newGroups(), newGroups()
		dir := publishAndCrash(t, name, f.open("a", t.TempDir(), own))[0]
		read := func(s storage.Storage) error {
			w := f.start("a", dir, s)
			defer w.stop()
			return w.call(name)
		}
		for start := range 3 {
			if err := read(old); !errors.Is(err, storage.ErrWrongStorage) {
				t.Errorf("start %d on a copy without %s: %v", start, name, err)
			}
		}
		must(t, read(own))

		dir = publishAndCrash(t, name, f.open("a", t.TempDir(), own))[0]
		must(t, os.Remove(filepath.Join(dir, "mark")))
		must(t, errors.Join(read(old), read(old)))
	}
}

func TestAWorkerGoesByTheLastHeadsOfAnotherThatHasNotReachedStorage(t *testing.T) {
	f, unreached := newFleet(t), newGroups()
	unreached.down[0].Store(true)
	f.start("a", publishAndCrash(t, "near", f.open("a", t.TempDir(), memory.New()))[0], unreached)
	other := f.start("b", t.TempDir(), memory.New(), "a")
	if err := other.checkFrontiers(other.exchangeAll(t.Context(), []string{"a"}, time.Minute)); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the copy gave %v", err)
	}
}

// The head may be all that another worker has to go by.
func TestAWakeOnACopyDoesNotWriteTheHeadThatWouldExposeIt(t *testing.T) {
	cold, woken := storagetest.Head(1, 1), storagetest.Head(2, 1)
	cold.Members = nil
	own, old := memory.New(), memory.New()
	must(t, errors.Join(own.Publish(t.Context(), "acme", cold), old.Publish(t.Context(), "acme", cold)))
	bucket := &struct{ storage.Storage }{own}
	w := newFleet(t).open("a", t.TempDir(), bucket)
	must(t, w.Storage().Reopen(t.Context(), "acme", cold.Version, woken))
	enrolment := watermark.Mark{Name: w.Enrolment("b"), Version: cold.Version}
	must(t, own.Publish(t.Context(), enrolment.Name, cold))
	w.marks.Hear(map[int]watermark.Aged{0: {Mark: enrolment}}, w.cfg.Peers.Now())

	bucket.Storage = old
	if err := w.Storage().Reopen(t.Context(), "acme", cold.Version, woken); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the second wake gave %v", err)
	}
	if state, err := old.Read(t.Context(), "acme"); err != nil || state.Head.Version != cold.Version {
		t.Errorf("the copy has %v: %v", state.Head.Version, err)
	}
}

func TestAHeadThatIsSentAgainDisplacesNoOther(t *testing.T) {
	w := newFleet(t).start("a", t.TempDir(), memory.New())
	early, late := watermark.Mark{Name: "early"}, watermark.Mark{Name: "late"}
	_ = w.leave(t.Context(), early, func() error { return errDown }) // though storage took it
	must(t, w.leave(t.Context(), late, func() error { return nil }))
	must(t, w.leave(t.Context(), early, func() error { return nil }))
	if got := w.frontier.All(); len(got) != 2 {
		t.Errorf("the frontier is %v", got)
	}
}

func TestARunningWorkerLooksForItsLastHeadsAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := newFleet(t).start("a", t.TempDir(), memory.New())
	lacked := watermark.Mark{Name: "near", Version: storagetest.Head(1, 1).Version}
	must(t, w.leave(t.Context(), lacked, func() error { return nil }))
	must(t, w.confirm(t.Context()))
	w.doubtFirstGroup()
	eventually(t, "the copy is refused", func() bool { return w.Wrong() != nil })
}

func TestACopyThatLacksATenantsHeadIsRefusedWhileItsWriterIsOff(t *testing.T) {
	f, own := newFleet(t), memory.New()
	second := f.open("b", t.TempDir(), own)
	dir := publishAndCrash(t, "near", f.open("a", t.TempDir(), own, "b"), second)[1]
	if err := f.start("b", dir, memory.New()).call("near"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("the copy gave %v", err)
	}
}

// A burst is two workers, of which the first publishes many heads.
type burst struct {
	writer, second *worker
	fsyncs, calls  atomic.Int64
}

// newBurst has each publish take 1 to 3 ms in storage, after which it calls taken.
func newBurst(t testing.TB, taken func(name string)) *burst {
	f := newFleet(t)
	s := storage.Intercept(memory.New(), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == "publish" {
			defer taken(call.Name)
			time.Sleep(time.Millisecond + rand.N(2*time.Millisecond))
		}
		return run(ctx)
	})
	b := &burst{second: f.open("b", t.TempDir(), s), writer: f.open("a", t.TempDir(), s, "b")}
	disk, mirror := b.writer.frontier.disk.Save, b.writer.frontier.mirror.Save
	b.writer.frontier.disk.Save = func() { b.fsyncs.Add(1); disk() }
	b.writer.frontier.mirror.Save = func() { b.calls.Add(1); mirror() }
	return b
}

// run publishes heads, so many at once, and calls done after each.
func (b *burst) run(t testing.TB, heads, atOnce int, done func(i int, took time.Duration)) {
	s := b.writer.Storage()
	var next atomic.Int64
	var publishing sync.WaitGroup
	for range atOnce {
		publishing.Go(func() {
			for i := int(next.Add(1) - 1); i < heads; i = int(next.Add(1) - 1) {
				began := time.Now()
				if err := s.Publish(t.Context(), fmt.Sprint("tenant-", i), storagetest.Head(1, 1)); err != nil {
					t.Error(err)
				}
				done(i, time.Since(began))
			}
		})
	}
	publishing.Wait()
}

func TestEachHeadOfABurstIsCoveredOnTwoDisksAsItsPublishReturns(t *testing.T) {
	var order sync.Map // in which storage took the heads
	var count atomic.Int64
	b := newBurst(t, func(name string) { order.Store(name, count.Add(1)) })
	place := func(name string) int64 { n, _ := order.Load(name); return n.(int64) }
	const heads = 400
	var uncovered atomic.Int64
	var stalled atomic.Bool // this machine's disk has counted as failing
	b.run(t, heads, 40, func(i int, took time.Duration) {
		if took >= statefile.MaxWait {
			stalled.Store(true)
		}
		for _, w := range []*worker{b.writer, b.second} {
			files := &w.frontier.files
			saved := slices.Concat(files.read(files.id), files.read(files.id)) // one read may meet a write of each file
			if !slices.ContainsFunc(saved, func(m watermark.Mark) bool { return place(m.Name) >= place(fmt.Sprint("tenant-", i)) }) {
				uncovered.Add(1)
			}
		}
	})
	if uncovered.Load() > 0 && !stalled.Load() {
		t.Errorf("%d times a copy that lacks the head would have passed on one of the disks", uncovered.Load())
	}
}

// BenchmarkBurst is behind journal/old-copies.md. Run it with -benchtime 8000x. Its CPU is that of both workers.
func BenchmarkBurst(b *testing.B) {
	cpu := func() float64 {
		var used syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for another target
		return float64(used.Utime.Nano()+used.Stime.Nano()) / 1e3
	}
	for _, atOnce := range []int{1, 4, 16, 128, 1024} {
		b.Run(fmt.Sprint(atOnce), func(b *testing.B) {
			burst, took, before := newBurst(b, func(string) {}), make([]time.Duration, b.N), cpu()
			b.ResetTimer()
			burst.run(b, b.N, atOnce, func(i int, d time.Duration) { took[i] = d })
			slices.Sort(took)
			b.ReportMetric((cpu()-before)/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(b.N)/float64(burst.fsyncs.Load()), "heads/fsync")
			b.ReportMetric(float64(b.N)/float64(burst.calls.Load()), "heads/call")
			b.ReportMetric(took[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(took[b.N*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
