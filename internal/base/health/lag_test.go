package health

import (
	"testing"
	"time"

	"paddock/internal/base/timing"
)

const reviewEvery = 200 * time.Millisecond

// answerFor has each node answer with its round trip for so long, and returns the time then.
func answerFor(table *Table, now, d time.Duration, trips map[string]time.Duration) time.Duration {
	for end := now + d; now < end; now += reviewEvery {
		for node, trip := range trips {
			table.Answered(node, trip, now)
		}
		table.Review(now)
	}
	return now
}

func TestTheLagIsThatOfMostNodesAndPasses(t *testing.T) {
	const quick, slow = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		trips map[string]time.Duration
		want  time.Duration
	}{
		"all are quick":      {map[string]time.Duration{"b": quick, "c": timing.Probe}, 0},
		"one of two is slow": {map[string]time.Duration{"b": quick, "c": slow}, 0},
		"only one answers":   {map[string]time.Duration{"b": slow}, 0},
		"most are slow":      {map[string]time.Duration{"b": quick, "c": slow, "d": slow}, slow},
		"all are very slow":  {map[string]time.Duration{"b": time.Minute, "c": time.Minute}, longestLag},
	} {
		table := New("self", nil)
		now := answerFor(table, 0, 2*time.Second, c.trips)
		if lag := table.Lag(); lag != c.want {
			t.Errorf("%s: the lag is %v, want %v", name, lag, c.want)
		}
		if answerFor(table, now, 7*time.Second, nil); table.Lag() != 0 {
			t.Errorf("%s: with no more answers, the lag stays at %v", name, table.Lag())
		}
	}
}

func TestAnAnswerThatStandsInTheUsualQueueIsNoSilence(t *testing.T) {
	table := New("self", nil)
	others := map[string]time.Duration{"c": time.Second, "d": time.Second}
	now := answerFor(table, 0, time.Second, others)
	table.Probe("b", 0, now)
	now = answerFor(table, now, timing.GiveUp+time.Second/2, others)
	if table.Silent("b") {
		t.Error("b is silent before its answer could have come")
	}
	if answerFor(table, now, time.Second, others); !table.Silent("b") {
		t.Error("b is never silent")
	}
}
