package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// steady has one busy tenant on three workers, and no checkpoint for a good while.
var steady = weather{
	Workers: 3, Domains: 3, Standbys: 2, Tenants: 1, Clients: 2, StockClients: 1, LogLimit: 1 << 30, CheckpointEvery: 20 * time.Second, IdleAfter: 15 * time.Second,
	Think: 50 * time.Millisecond, Jitter: time.Millisecond, Fsync: time.Millisecond, Duration: 15 * time.Second, Notes: true,
}

var copies = scenario{script: &script{steady, func(w *world) { w.withMembers(w.restoreCopies) }}}

func quietCopies(notes bool) scenario {
	quiet := steady
	quiet.Clients, quiet.StockClients, quiet.Notes = 0, 0, notes
	return scenario{script: &script{quiet, (*world).restoreQuietCopies}}
}

func TestCopiesThatStartWithoutStorageLoseNothingUnnoticed(t *testing.T) {
	loseNothingUnnoticed(t, copies)
}

func TestCopiesOfQuietWorkersLoseNothingUnnoticed(t *testing.T) {
	loseNothingUnnoticed(t, quietCopies(true))
}

func TestCopiesThatNoNoteExposesLoseNothingThatALeaseTookOver(t *testing.T) {
	loseNothingUnnoticed(t, quietCopies(false))
}

func loseNothingUnnoticed(t *testing.T, copies scenario) {
	t.Parallel()
	losses := 0
	for seed := range *seeds / 10 {
		r, err := copies.run(seed, nil)
		if losses += r.Losses; err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
	if losses == 0 {
		t.Error("no copy lacked a commit")
	}
}

func TestNotesAndLapsedTermsRaiseNoFalseAlarmAndLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 6 {
		weather := drawWeather(rand.New(rand.NewPCG(seed, 1)))
		weather.Notes, weather.Lapses = true, true
		if _, err := (scenario{script: &script{weather, (*world).scheduleFaults}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
