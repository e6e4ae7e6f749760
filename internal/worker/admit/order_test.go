package admit

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A monthEnd is many tenants' reports, sent together and never again.
type monthEnd struct {
	mu     sync.Mutex
	ends   []time.Duration
	wasted time.Duration
}

func (m *monthEnd) report(cpu *CPU, kind uint64, need, patience time.Duration) {
	start, task := time.Now(), Task{Refusable: true, Kind: kind}
	clock := func() time.Duration { return time.Since(start) }
	cpu.Start(&task, new(Share), 0)
	defer task.End()
	var err error
	for ; need > 0 && err == nil; need -= Quantum {
		task.Until = patience + task.Ran()
		if err = task.Yield(clock, func() error { return nil }); err == nil {
			time.Sleep(Quantum)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.ends = append(m.ends, clock())
	} else {
		m.wasted += task.Ran()
	}
}

func TestReportsThatCannotAllEndInTimeAreRefusedBeforeTheyBegin(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
		onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
			const reports = 70
			var m monthEnd
			for range reports {
				tasks.Go(func() { m.report(cpu, 1, each, patience) })
			}
			tasks.Wait()
			// Each has its first allotment, and the first few their second.
			most := reports*allotments[0] + 10*allotments[1]
			if fit := int(2 * (patience - 2*lastStart) / each); len(m.ends) < fit || m.wasted > most {
				t.Errorf("of reports of %v, %d ended where %d fit, and %v was spent on the others", each, len(m.ends), fit, m.wasted)
			}
		})
	}
}

func TestPatientReportsEndInOrderWhateverTheirSQLAndShortQueriesPassThem(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		const reports, each = 40, 1500 * time.Millisecond
		var m monthEnd
		for kind := range uint64(reports) {
			tasks.Go(func() { m.report(cpu, kind, each, 2*time.Minute) })
		}
		time.Sleep(10 * time.Second)
		if took, _ := work(cpu, new(Share), 80*time.Millisecond, Quantum); took > 240*time.Millisecond {
			t.Errorf("a short query took %v", took)
		}
		tasks.Wait()
		slices.Sort(m.ends)
		if all := reports * each / 2; len(m.ends) != reports || m.ends[reports/2] > all*6/10 || m.ends[reports-1] > all*102/100 {
			t.Errorf("they ended after %v", m.ends)
		}
	})
}

func TestOnlyTimeOnACoreMakesATaskLong(t *testing.T) {
	const lap = 5 * time.Millisecond
	for name, c := range map[string]struct {
		used            time.Duration // by the thread, in each lap
		stalls, threads int           // new ones, likewise
		longAfter       int
	}{
		"computing":                         {used: lap, longAfter: 2},
		"kept from its core":                {used: provenAfter / 20, longAfter: 21},
		"waiting for pages, as others run":  {used: lap, stalls: 1, longAfter: provenLooks},
		"on another thread after each wait": {used: lap, threads: 1, longAfter: provenLooks},
	} {
		var p proof
		looks := 1
		for !p.enough(time.Duration(looks)*lap, int32(looks*c.stalls), func() (int, time.Duration) { return 1 + looks*c.threads, time.Duration(looks) * c.used }) {
			looks++
		}
		if looks != c.longAfter {
			t.Errorf("%s, it is long after %d looks, want %d", name, looks, c.longAfter)
		}
	}
}

func TestATenantsManyShortTasksNeedNoSlots(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		share, short := new(Share), make([]Task, 9)
		crowded := func() (some bool) {
			for i := range short {
				some = cpu.Start(&short[i], share, 0) || some
				defer short[i].End()
			}
			return some
		}
		before := crowded()
		tasks.Go(func() { _, _ = work(cpu, share, time.Second, Quantum) })
		time.Sleep(time.Second / 2)
		if beside := crowded(); before || !beside {
			t.Errorf("they must wait for slots: %v by themselves, and %v beside a report of their tenant's", before, beside)
		}
	})
}

func TestNoFurtherReportBeginsInPlaceOfOneThatWaitsForMemory(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		var m monthEnd
		tasks.Go(func() {
			start, task := time.Now(), Task{Until: time.Hour}
			cpu.Start(&task, new(Share), 0)
			defer task.End()
			for task.Ran() < time.Second {
				_ = task.Yield(func() time.Duration { return time.Since(start) }, func() error { return nil })
				time.Sleep(Quantum)
			}
			_ = task.Starve(func() error { time.Sleep(5 * time.Second); return nil })
		})
		time.Sleep(time.Second / 5)
		for range 30 {
			tasks.Go(func() { m.report(cpu, 1, time.Second/2, time.Hour) })
		}
		time.Sleep(5 * time.Second)
		synctest.Wait()
		cpu.mu.Lock()
		defer cpu.mu.Unlock()
		if len(cpu.starved) != 1 || len(cpu.holders) != 1 {
			t.Errorf("%d run beside %d that wait for memory", len(cpu.holders), len(cpu.starved))
		}
	})
}
