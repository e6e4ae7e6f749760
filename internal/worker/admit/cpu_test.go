package admit

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
)

// onCPU runs a test on fake time, with a CPU of two cores.
func onCPU(t *testing.T, test func(*testing.T, *CPU, *sync.WaitGroup)) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		var tasks sync.WaitGroup
		cpu := NewCPU(2, busy.Store)
		test(t, cpu, &tasks)
		tasks.Wait()
		time.Sleep(2 * calmAfter)
		synctest.Wait()
		if busy.Load() || cpu.waiting+cpu.tenants+cpu.crowd+len(cpu.kinds)+len(cpu.holders) != 0 {
			t.Errorf("afterwards it is busy, or has %+v", cpu.schedule)
		}
	})
}

// work runs a task that needs so much time, in pieces, and returns how long that took.
func work(cpu *CPU, share *Share, need, piece time.Duration) (time.Duration, error) {
	start, task := time.Now(), Task{Refusable: true}
	clock := func() time.Duration { return time.Since(start) }
	cpu.Start(&task, share, 0)
	defer task.End()
	for ; need > 0; need -= piece {
		if err := task.Yield(clock, func() error { return nil }); err != nil {
			return task.Ran(), err
		}
		time.Sleep(piece)
	}
	return clock(), nil
}

func TestReportsEndInTurnAndShortQueriesPassThem(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		const each = 800 * time.Millisecond
		took := make([]time.Duration, 50)
		for i := range took {
			tasks.Go(func() { took[i], _ = work(cpu, new(Share), each, Quantum) })
		}
		time.Sleep(6 * time.Second)
		for _, need := range []time.Duration{4 * time.Millisecond, 80 * time.Millisecond} {
			if got, _ := work(cpu, new(Share), need, Quantum); got > 3*need {
				t.Errorf("a query of %v took %v", need, got)
			}
		}
		tasks.Wait()
		slices.Sort(took)
		if all := each * 50 / 2; took[49] > all*105/100 || took[24] > all*65/100 {
			t.Errorf("half had ended after %v and all after %v, and the cores allow %v", took[24], took[49], all)
		}
	})
}

func TestManyTasksGetATenantNoMore(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		for range 3 {
			noisy := new(Share)
			for range 16 {
				tasks.Go(func() { _, _ = work(cpu, noisy, 4*time.Second, 20*time.Millisecond) })
			}
		}
		// An equal share for each tenant would take 20 s, and for each task 245 s.
		if got, _ := work(cpu, new(Share), 10*time.Second, 20*time.Millisecond); got.Seconds() > 20*1.02 {
			t.Errorf("a tenant's one task of 10 s took %v", got)
		}
	})
}

// Whatever the others run, and whenever they began, a task is late by no more than its share of one allotment.
func TestATaskEndsAsSoonAsWithAnEqualShare(t *testing.T) {
	for seed := range uint64(12) {
		onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
			random := rand.New(rand.NewPCG(seed, 0))
			between := func(least, most int) time.Duration {
				return time.Duration(least+random.IntN(most-least)) * time.Millisecond
			}
			others := 1 + random.IntN(6)
			var ended atomic.Bool
			for range others {
				share, start, need := new(Share), between(0, 8000), between(200, 6000)
				for range 1 + random.IntN(12) {
					tasks.Go(func() {
						for time.Sleep(start); !ended.Load(); {
							_, _ = work(cpu, share, need, 10*time.Millisecond)
						}
					})
				}
			}
			time.Sleep(between(0, 12000))
			need := between(1000, 10000)
			got, _ := work(cpu, new(Share), need, 10*time.Millisecond)
			ended.Store(true)
			if most := (need + allotments[levels-1]) * time.Duration(others+1) / 2; got > most*102/100 {
				t.Errorf("seed %d: beside %d tenants a task of %v took %v, and not %v at most", seed, others, need, got, most)
			}
		})
	}
}

func TestAFloodOfMiddlingTasksGetsATenantNoMore(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		var reports sync.WaitGroup
		var ended atomic.Bool
		flooder, start := new(Share), time.Now()
		for range 16 {
			tasks.Go(func() {
				for !ended.Load() {
					_, _ = work(cpu, flooder, 100*time.Millisecond, 10*time.Millisecond)
				}
			})
		}
		for range 9 {
			reports.Go(func() { _, _ = work(cpu, new(Share), 10*time.Second, 10*time.Millisecond) })
		}
		reports.Wait()
		ended.Store(true)
		if took, most := time.Since(start), 50*time.Second+maxLead; took > most {
			t.Errorf("the reports took %v, and not %v at most", took, most)
		}
	})
}

func TestStuckTasksDoNotStopOtherTenants(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		stuck := new(Share)
		for range 8 {
			tasks.Go(func() { _, _ = work(cpu, stuck, time.Minute, time.Minute) })
		}
		time.Sleep(time.Second)
		if waiting := cpu.Waiting(); waiting != 6 {
			t.Errorf("%d of its own tasks wait", waiting)
		}
		if got, _ := work(cpu, new(Share), time.Second, Quantum); got > 2*time.Second {
			t.Errorf("a task of 1 s took %v", got)
		}
	})
}

func TestTooMuchLongWorkIsRefusedEarly(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		var finished, refused atomic.Int32
		for range 3 * 2 * maxTenantsPerSlot {
			tasks.Go(func() {
				switch ran, err := work(cpu, new(Share), 100*time.Millisecond, 10*time.Millisecond); {
				case err == nil:
					finished.Add(1)
				case api.CodeOf(err) == api.Overloaded && ran <= 2*allotments[0]:
					refused.Add(1)
				default:
					t.Errorf("after %v: %v", ran, err)
				}
			})
		}
		tasks.Wait()
		if finished.Load() < 2*maxTenantsPerSlot || refused.Load() < 2*maxTenantsPerSlot {
			t.Errorf("%d finished, and %d were refused", finished.Load(), refused.Load())
		}
	})
}

func TestATenantsShortTasksDoNotStarveItsLongOne(t *testing.T) {
	for _, short := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
			var ended atomic.Bool
			start, own := time.Now(), new(Share)
			repeat := func(share *Share, need time.Duration) {
				tasks.Go(func() {
					for !ended.Load() && time.Since(start) < 2*time.Minute {
						_, _ = work(cpu, share, need, 5*time.Millisecond)
					}
				})
			}
			for range 6 {
				repeat(new(Share), 1500*time.Millisecond)
			}
			for range 3 {
				repeat(own, short)
			}
			time.Sleep(10 * time.Second)
			got, _ := work(cpu, own, 2*time.Second, 10*time.Millisecond)
			ended.Store(true)
			if got > 30*time.Second { // an equal share, halved, would take 14 s
				t.Errorf("beside its tenant's tasks of %v, one of 2 s took %v", short, got)
			}
		})
	}
}
