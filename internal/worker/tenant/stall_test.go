package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
)

func TestAWaitThatEndsDoesNotExcuseAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stallContext{caller: t.Context(), request: &attempt{allowance: allowance{left: time.Second}}}
		defer s.end()
		s.waiting(true)
		s.waiting(true)
		s.waiting(false)
		time.Sleep(2 * time.Second)
		if !errors.Is(context.Cause(s), errStalled) {
			t.Errorf("got %v", context.Cause(s))
		}
	})
}

func TestLongWaitsForStorageShareThePatienceAndShortOnesAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 9 * time.Second
		s := &stallContext{caller: t.Context(), request: &attempt{allowance: allowance{left: patience}}}
		defer s.end()
		wait := func(d time.Duration) {
			s.waiting(true)
			time.Sleep(d)
			s.waiting(false)
		}
		for range 100 {
			wait(600 * time.Millisecond)
		}
		began := time.Now()
		wait(5 * time.Second)
		s.waiting(true)
		if <-s.Done(); time.Since(began) != patience {
			t.Errorf("it was refused %v after storage first stalled", time.Since(began))
		}
	})
}

func TestAWaitForRowIDsLeavesLessForStorage(t *testing.T) {
	s := &stallContext{caller: t.Context(), request: &attempt{allowance: allowance{left: 9 * time.Second}}}
	s.request.sql.Delayed(5 * time.Second)
	if got := s.allowed(); got != 4*time.Second {
		t.Errorf("storage may take %v", got)
	}
}

func TestAWaitIsNotReportedAsTimeThatTheSQLRan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &attempt{Request: new(call.Request)}
		a.arrived, a.trace.begun = time.Now(), time.Second
		time.Sleep(7 * time.Second)
		a.sql.Delayed(4 * time.Second)
		if a.Running(); a.Ran != 2*time.Second {
			t.Errorf("its router would give it back %v", a.Ran)
		}
	})
}
