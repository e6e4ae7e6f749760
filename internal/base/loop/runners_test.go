//go:build linux

package loop

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"testing"
	"time"
)

func spin(length time.Duration) {
	for end := clock() + length; clock() < end; {
		continue
	}
}

// Each socket's reader keeps its state with no lock, so the race detector sees any overlap or missing order.
func TestEachSocketKeepsItsOrderWhileRunnersComeAndGo(t *testing.T) {
	const sockets, bursts, perBurst = 16, 4, 150
	var all sync.WaitGroup
	for range sockets {
		a, b, err := pair()
		if err != nil {
			t.Fatal(err)
		}
		defer a.Close()
		defer b.Close()
		var next uint32
		var unread []byte
		served := make(chan struct{}, perBurst)
		b.OnReadable(func() {
			more, err := io.ReadAll(b)
			if !errors.Is(err, ErrEmpty) {
				return
			}
			for unread = append(unread, more...); len(unread) >= 4; unread = unread[4:] {
				if got := binary.BigEndian.Uint32(unread); got != next {
					t.Errorf("%d came in place of %d", got, next)
				}
				next++
				blocks := next%50 == 0
				Go(jobFunc(func() {
					if spin(50 * time.Microsecond); blocks {
						Block()
						time.Sleep(time.Millisecond)
					}
					NewTask(func() { served <- struct{}{} }).Defer()
				}))
			}
		})
		all.Go(func() {
			for i := range uint32(bursts * perBurst) {
				if _, err := a.Write(binary.BigEndian.AppendUint32(nil, i)); err != nil {
					t.Error(err)
					return
				}
				if (i+1)%perBurst == 0 {
					for range perBurst {
						<-served
					}
					time.Sleep(2 * lingerMillis * time.Millisecond)
				}
			}
		})
	}
	all.Wait()
}

func TestAnIdleLoopIsLeftWithOneRunnerThatHoldsNoThread(*testing.T) {
	var ended sync.WaitGroup
	for range 5000 {
		ended.Add(1)
		Go(jobFunc(func() { spin(50 * time.Microsecond); ended.Done() }))
	}
	ended.Wait()
	for l, rests := process(), false; !rests; time.Sleep(time.Millisecond) {
		l.mu.Lock()
		rests = l.parked && l.size() == 1
		l.mu.Unlock()
	}
}

func TestALoopThatExpectsInVainComesToRest(t *testing.T) {
	for range 100 {
		ran := make(chan struct{})
		Go(jobFunc(func() { Expect(); close(ran) }))
		<-ran
	}
	TestAnIdleLoopIsLeftWithOneRunnerThatHoldsNoThread(t)
}
