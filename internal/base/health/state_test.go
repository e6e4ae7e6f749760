package health

import (
	"testing"
	"time"

	"paddock/internal/base/timing"
)

func TestARecoveryLastsAsLongAsItsBacklog(t *testing.T) {
	const s, lostAt = time.Second, 10 * time.Second
	type span struct{ from, to time.Duration } // after the loss
	for name, c := range map[string]struct {
		queued, shed           span
		recovering, backlogged time.Duration // for how long in all
	}{
		"no queue":             {recovering: timing.Recovery},
		"a short backlog":      {queued: span{0, 3 * s}, recovering: timing.Recovery, backlogged: 3*s + emptyAfter},
		"a long one":           {queued: span{0, 25 * s}, recovering: 25*s + emptyAfter, backlogged: timing.Recovery},
		"an endless one":       {queued: span{0, time.Hour}, recovering: longestRecovery, backlogged: timing.Recovery},
		"a later queue":        {queued: span{12 * s, time.Hour}, recovering: timing.Recovery},
		"a few refusals":       {queued: span{0, 25 * s}, shed: span{6 * s, 8 * s}, recovering: 25*s + emptyAfter, backlogged: timing.Recovery},
		"a flood that follows": {queued: span{0, time.Hour}, shed: span{8 * s, 20 * s}, recovering: 8*s + floodAfter, backlogged: timing.Recovery},
		"a flood before":       {queued: span{-s, time.Hour}, shed: span{-s, time.Hour}, backlogged: timing.Recovery},
	} {
		var p pressure
		var recovering, backlogged time.Duration
		for now := beatTick; now < 2*time.Minute; now += beatTick {
			in := func(s span) bool { return s.from <= now-lostAt && now-lostAt < s.to }
			p.tick(signs{lost: now == lostAt, queued: in(c.queued), shed: in(c.shed)}, now)
			if p.stateAt(now).Recovering() {
				recovering += beatTick
			}
			if p.stateAt(now).Backlogged() {
				backlogged += beatTick
			}
		}
		if (recovering-c.recovering).Abs() > beatTick || (backlogged-c.backlogged).Abs() > beatTick {
			t.Errorf("with %s, it was recovering for %v, and repairs waited for %v", name, recovering, backlogged)
		}
	}
}
