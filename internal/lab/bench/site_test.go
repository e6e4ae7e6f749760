package bench

import (
	"context"
	"errors"
	"log"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
)

func TestCPUTimeOutlastsItsNode(t *testing.T) {
	var tally cpuTally
	for _, c := range []struct {
		what       string
		a, b, want float64
	}{{"both run", 10, 20, 30}, {"b is dead", 11, 0, 31}, {"b has restarted", 12, 2, 34}} {
		got := tally.add([]api.Node{{Name: "a", CPUSeconds: c.a}, {Name: "b", CPUSeconds: c.b}})
		if got != time.Duration(c.want)*time.Second {
			t.Errorf("%s: %s, want %v s", c.what, got, c.want)
		}
	}
}

func TestASetUpOutlastsABusyClusterButNotAFailure(t *testing.T) {
	for _, c := range []struct {
		code  api.Code
		lasts time.Duration
		ends  bool
	}{{api.Unavailable, time.Minute, true}, {api.Overloaded, time.Minute, true}, {api.OutcomeUnknown, time.Minute, true}, {api.Overloaded, time.Hour, false}, {api.Forbidden, time.Minute, false}} {
		synctest.Test(t, func(t *testing.T) {
			start, refusal := time.Now(), api.Errorf(c.code, "not now")
			site := Site{Log: log.New(t.Output(), "", 0)}
			_, err := site.Step(t.Context(), "setting up", 100, func(context.Context, int) error {
				if time.Since(start) < c.lasts {
					return refusal
				}
				return nil
			})
			if c.ends && err != nil || !c.ends && !errors.Is(err, refusal) {
				t.Errorf("%s for %s: %v", c.code, c.lasts, err)
			}
		})
	}
}
