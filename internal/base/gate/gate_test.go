package gate

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Package admit tests the gate under load.

// crowd has each of some tenants send so many requests that never end, and counts those that are admitted and refused.
func crowd(g *Gate, prefix string, tenants, each int) (admitted, refused *atomic.Int64) {
	admitted, refused = new(atomic.Int64), new(atomic.Int64)
	for i := range tenants * each {
		g.Enter(Request{Tenant: fmt.Sprint(prefix, i%tenants), Patience: MaxWait}, func(_ Ticket, in bool) {
			if in {
				admitted.Add(1)
			} else {
				refused.Add(1)
			}
		})
	}
	return admitted, refused
}

func narrowGate() *Gate {
	return New(Config{Size: Size{Limit: 1, Length: 4, Span: time.Second}, Standing: time.Second, Tallies: 1 << 16, LightLimit: 16})
}

func TestLightTenantsPassAGateThatHeavyOnesHaveClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := narrowGate()
		heavy, _ := crowd(g, "heavy", 2, 1000)
		light, _ := crowd(g, "light", 40, 1)
		time.Sleep(2 * MaxWait)
		if light.Load() != 40 || heavy.Load() > 8 {
			t.Errorf("%d of the 40 light tenants' requests went in, and %d of the heavy ones'", light.Load(), heavy.Load())
		}
	})
}

func TestLightTenantsThatAreTheOverloadGetNoFavours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := narrowGate()
		admitted, refused := crowd(g, "light", 2000, 1)
		if admitted.Load() != 1 || refused.Load() < 2000-1-fewLight {
			t.Errorf("%d went in at once, and %d were refused", admitted.Load(), refused.Load())
		}
		time.Sleep(2 * MaxWait)
	})
}
