//go:build linux

package loop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

type jobFunc func()

func (f jobFunc) Run() { f() }

func TestJobsThatWaitForLaterOnesAllEnd(*testing.T) {
	for _, announce := range []func(){Block, func() {}} {
		var begun, ended sync.WaitGroup
		const jobs = 2 * maxIdle
		begun.Add(jobs)
		ended.Add(jobs)
		for range jobs {
			Go(jobFunc(func() {
				begun.Done()
				announce()
				begun.Wait()
				ended.Done()
			}))
		}
		ended.Wait()
	}
}

func TestATaskRunsAfterEachRequestAndNeverTwiceAtOnce(t *testing.T) {
	var asked, seen atomic.Int64
	var running atomic.Bool
	task := NewTask(func() {
		if running.Swap(true) {
			t.Error("the task runs twice at once")
		}
		seen.Store(asked.Load())
		Block()
		time.Sleep(time.Microsecond)
		running.Store(false)
	})
	var callers sync.WaitGroup
	for _, ask := range []func(){task.Soon, task.Defer, task.Soon, task.Defer} {
		callers.Go(func() {
			for range 200 {
				mine := asked.Add(1)
				for ask(); seen.Load() < mine; {
					time.Sleep(time.Microsecond)
				}
			}
		})
	}
	callers.Wait()
}

func TestEndlessJobsStarveNeitherTimersNorDeferredTasks(t *testing.T) {
	var over atomic.Bool
	defer over.Store(true)
	var again jobFunc
	again = func() {
		if !over.Load() {
			Go(again)
		}
	}
	for range 100 {
		Go(again)
	}
	done := make(chan struct{})
	timer, err := NewTimer(NewTask(func() { close(done) }).Defer)
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	timer.Reset(time.Millisecond)
	<-done
}

func TestAnEndlessTaskDoesNotStarveTheSockets(t *testing.T) {
	done := make(chan struct{})
	var again *Task
	again = NewTask(func() {
		select {
		case <-done:
		default:
			again.Soon()
		}
	})
	again.Soon()
	timer, err := NewTimer(func() { close(done) })
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	timer.Reset(5 * time.Millisecond)
	<-done
}

func pair() (a, b *Socket, _ error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	adopt := func(c net.Conn, err error) (*Socket, error) {
		if err != nil {
			return nil, err
		}
		return Adopt(c)
	}
	if a, err = adopt(net.Dial("tcp", l.Addr().String())); err == nil {
		b, err = adopt(l.Accept())
	}
	return a, b, err
}

func TestASocketIsAConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		a, b, err := pair()
		return a, b, func() { a.Close(); b.Close() }, err
	})
}

func TestAStreamArrivesWholeWithoutBlocking(t *testing.T) {
	for _, size := range []int{1, 3000, 20 << 20} {
		a, b, err := pair()
		if err != nil {
			t.Fatal(err)
		}
		want, random := make([]byte, size), rand.NewChaCha8([32]byte{})
		_, _ = random.Read(want)
		var written atomic.Bool
		closeIfSent := func() {
			if written.Load() && a.Unsent() == 0 {
				a.Close()
			}
		}
		a.NeverBlock(closeIfSent)
		for rest := want; len(rest) > 0; { // with nobody reading yet
			n, err := a.Write(rest[:min(len(rest), int(random.Uint64()%200_000))])
			if err != nil {
				t.Fatal(err)
			}
			rest = rest[n:]
		}
		written.Store(true)
		closeIfSent()

		var got bytes.Buffer
		end := make(chan error, 1)
		b.OnReadable(func() {
			if _, err := io.Copy(&got, b); !errors.Is(err, ErrEmpty) && b.Close() == nil {
				if !bytes.Equal(got.Bytes(), want) {
					t.Errorf("%d bytes arrived for %d, or other ones", got.Len(), size)
				}
				end <- err
			}
		})
		if err := <-end; err != nil {
			t.Error(err)
		}
	}
}

func TestBehindIsTheWaitOfTheOldestJob(t *testing.T) {
	const jobs = 10_000
	var ended sync.WaitGroup
	var longest atomic.Int64
	ended.Add(jobs)
	began := time.Now()
	Go(jobFunc(func() {
		for range jobs {
			Go(jobFunc(func() {
				if wait := int64(Behind()); wait > longest.Load() {
					longest.Store(wait)
				}
				for start := time.Now(); time.Since(start) < 10*time.Microsecond; {
					continue // which keeps the core
				}
				ended.Done()
			}))
		}
	}))
	ended.Wait()
	if longest := time.Duration(longest.Load()); longest == 0 || longest > time.Since(began) || Behind() != 0 {
		t.Errorf("it was up to %v behind, and is %v with nothing left", longest, Behind())
	}
}
