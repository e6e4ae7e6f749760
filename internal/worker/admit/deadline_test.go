package admit

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
)

const patience = 9 * time.Second

// workInTime is work with a request's deadline. It fails the test if that is passed.
func workInTime(t *testing.T, cpu *CPU, share *Share, need time.Duration) (ended bool) {
	start, task := time.Now(), Task{Refusable: true}
	clock := func() time.Duration { return time.Since(start) }
	cpu.Start(&task, share, 0)
	defer task.End()
	var err error
	for ; need > 0 && err == nil; need -= Quantum {
		task.Until = patience + task.Ran()
		err = task.Yield(clock, func() error { return nil })
		time.Sleep(Quantum)
	}
	if clock() > task.Until+4*pollEvery || err != nil && api.CodeOf(err) != api.Overloaded {
		t.Errorf("a task that ran for %v ended with %v after %v", task.Ran(), err, clock())
	}
	return err == nil
}

func TestTooManyReportsEndOrAreRefusedInTime(t *testing.T) {
	for _, c := range []struct {
		reports int
		each    time.Duration
	}{{120, 400 * time.Millisecond}, {12, 10 * time.Second}} {
		onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
			var refusals atomic.Int32
			end := time.Now().Add(time.Duration(c.reports) * c.each * 3 / 2) // thrice what two cores need
			for range c.reports {
				tasks.Go(func() {
					for share := new(Share); !workInTime(t, cpu, share, c.each); refusals.Add(1) {
						if time.Now().After(end) {
							t.Errorf("retries keep a report of %v from ending", c.each)
							return
						}
					}
				})
			}
			if tasks.Wait(); refusals.Load() == 0 {
				t.Error("none was refused")
			}
		})
	}
}

func TestSparedReportsLeaveRoomForShortOnes(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		for range 20 {
			tasks.Go(func() { workInTime(t, cpu, new(Share), 20*time.Second) })
		}
		time.Sleep(2 * patience)
		if took, err := work(cpu, new(Share), time.Second/2, Quantum); err != nil || took > 3*time.Second {
			t.Errorf("it gave %v after %v", err, took)
		}
	})
}

func TestOnALoneCoreASparedReportGivesWayOnlyToShortQueries(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		cpu.slots = 1
		for range 3 {
			tasks.Go(func() { workInTime(t, cpu, new(Share), 20*time.Second) })
		}
		time.Sleep(2 * patience)
		if took, err := work(cpu, new(Share), 8*Quantum, Quantum); err != nil || took > 25*Quantum {
			t.Errorf("it gave %v after %v", err, took)
		}
	})
}

func TestASparedTaskThatWaitsForItsClientGivesUpItsPlace(t *testing.T) {
	onCPU(t, func(t *testing.T, cpu *CPU, tasks *sync.WaitGroup) {
		for range cpu.slots {
			tasks.Go(func() { _, _ = work(cpu, new(Share), time.Second, Quantum) })
		}
		for i := range cpu.slots + 1 {
			time.Sleep(Quantum * 5 / 4)
			cursor := Task{Until: 1}
			cpu.Start(&cursor, new(Share), 0)
			defer cursor.End()
			if err := cursor.Yield(func() time.Duration { return 1 }, func() error { return nil }); err != nil {
				t.Errorf("beside %d that wait for their clients: %v", i, err)
			}
			cursor.Pause()
		}
	})
}
