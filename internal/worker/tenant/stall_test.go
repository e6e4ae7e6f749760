package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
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
