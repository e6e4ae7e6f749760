package health

import (
	"fmt"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

func TestARecoveryEndsInTimeThoughPartnersKeepFailing(t *testing.T) {
	const partners = 30 // of which one falls silent each second, from the fifth on
	table := New("self", func(string) string { return "one zone" })
	var changes []time.Duration
	for now, was := time.Duration(0), false; now < partners*time.Second; now += beatTick {
		table.Beats(1, false, now)
		for i := range partners {
			if table.Watch(fmt.Sprint(i)); now < time.Duration(5+i)*time.Second {
				table.Hear(fmt.Sprint(i), Heartbeat{Able: true})
			}
		}
		if table.State().Recovering() != was {
			was, changes = !was, append(changes, now)
		}
	}
	if len(changes) != 3 || changes[0] != 5*time.Second+timing.Silence || changes[1] != changes[0]+timing.Recovery || changes[2] != changes[1]+timing.Recovery {
		t.Errorf("it began and ended at %v", changes)
	}
}
