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
