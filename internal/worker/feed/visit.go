package feed

import (
	"context"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/pace"
)

const (
	// recheckEvery is how long a stream that has much to send goes on, before it asks whether the tenant's tokens were revoked.
	// It never sends a commit that came after a revocation.
	recheckEvery = time.Second
	// pausePages are read in one turn at the gate.
	pausePages = 512
)

// A visit is one caller's reading of one tenant.
type visit struct {
	feeds  *Feeds
	tenant string
	grant  call.Grant
	*follower

	ctx     context.Context
	turn    pace.Turn
	pages   int // that it has read
	checked time.Time
}

func (v *visit) enter() (err error) {
	v.turn, err = v.feeds.gate.Await(v.ctx, pace.Work{Tenant: v.tenant})
	return err
}

func (v *visit) leave() {
	v.turn.Leave()
	v.turn = pace.Turn{}
}

// authorize goes by a tail that is no older than any commit that the reader has given.
func (v *visit) authorize() error {
	if time.Since(v.checked) > recheckEvery {
		v.checked = time.Now()
		if err := v.reader.Refresh(v.ctx); err != nil {
			return err
		}
	}
	return v.grant.Check(v.reader.Tail().Validity(v.reader.Position().ID))
}
