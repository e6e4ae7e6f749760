package health

import (
	"testing"
	"time"
)

func TestAClientsOwnPauseIsNotItsWorkersSilence(t *testing.T) {
	const look = 50 * time.Millisecond
	for _, pause := range []time.Duration{look, clientPatience - look, 2 * clientPatience, 2 * time.Hour} {
		table := New("", nil)
		table.Heard("w", 0)
		now := pause
		for !table.Leave("w", now, now) && now < pause+2*clientPatience {
			now += look
		}
		if asked := now - pause; asked < clientPatience-ownStall || asked > clientPatience {
			t.Errorf("after a pause of %v, the only worker had %v to answer", pause, asked)
		}
		table.Heard("w", now)
		if now += pause; table.Leave("w", now, now) {
			t.Errorf("a worker that has answered since is left after another pause of %v", pause)
		}
	}
}

// look has a request that was sent at 0 watch the worker "a" from one time to another, while "b" answers. It says whether it left.
func look(table *Table, from, to time.Duration) (left bool) {
	for now := from; now < to; now += 50 * time.Millisecond {
		table.Heard("b", now)
		left = table.Leave("a", now, now) || left
	}
	return left
}

func TestAClientLeavesAWorkerThatFlapsAndAvoidsItUntilItIsSteady(t *testing.T) {
	t.Parallel()
	table := New("", nil)
	table.Heard("a", 0)
	if look(table, 0, time.Second) {
		t.Error("it left after one short silence")
	}
	table.Heard("a", 2*time.Second)
	if !look(table, 2*time.Second, 3*time.Second) {
		t.Error("it stayed through a second one")
	}
	table.Heard("a", 3*time.Second)
	if table.News("a", SteadyAfter).Ready || !table.News("a", SteadyAfter+3*time.Second).Ready {
		t.Error("it doesn't avoid the worker for as long as it should")
	}
}
