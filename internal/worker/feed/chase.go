package feed

import (
	"time"

	"paddock/api"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/replica"
)

// libSQL asks until there is nothing new, which is never if its tenant commits in each round trip. To say "nothing" all the same
// might hide a commit from a sync that has only just begun. So a sync that seems to be chasing its tenant is made to fail.

const (
	// A chase fails once it has had so many answers in one generation, and has lasted so long. As long a silence ends it.
	chaseAnswers = 8
	chaseTime    = 10 * time.Second
	// libsqlTries is how often libSQL sends a call that gets a 503. If it does reach another worker, a wrong guess costs it nothing.
	libsqlTries = 7
)

var errChase = api.Errorf(api.Unavailable, "this sync can't finish, since the tenant has committed in each of its round trips for 10 s. "+
	"If it followed a write, that has committed. Use @tursodatabase/sync for such a tenant, or move the replica nearer")

// A chase is a run of calls, each of which went on from the answer before it, and found more.
type chase struct {
	began, heard      time.Time // began is when it first had all that there was
	answers, refusals int
}

// A place is a frame of a tenant's, under whatever writer.
type place struct {
	tenant lease.TenantID
	replica.Frame
}

func (g generations) place(frame replica.Frame) place { return place{g.tail.Head.Tenant, frame} }

// chases has each by the frame from which it will go on.
type chases struct {
	at *hint.Cache[place, chase]
}

// take returns the chase that a call goes on with, or a new one.
func (cs chases) take(after place, now time.Time) chase {
	c, _ := cs.at.Get(after)
	if cs.at.Delete(after); now.Sub(c.heard) >= chaseTime {
		return chase{}
	}
	return c
}

// refuse says why a chase gets no more frames, if it doesn't.
func (cs chases) refuse(c chase, after place, now time.Time) error {
	if c.answers < chaseAnswers || now.Sub(c.began) < chaseTime {
		return nil
	}
	if c.refusals, c.heard = c.refusals+1, now; c.refusals < libsqlTries {
		cs.at.Put(after, c)
	}
	return errChase
}

// answered notes an answer's last frame. The first answer of a chase has the tenant's latest.
func (cs chases) answered(c chase, last place, now time.Time) {
	if c.began.IsZero() {
		c.began = now
	}
	cs.at.Put(last, chase{began: c.began, heard: now, answers: c.answers + 1})
}

// cross takes a chase on to the start of a generation. Every replica passes there, so its count begins anew.
func (cs chases) cross(c chase, start place, now time.Time) {
	if !c.began.IsZero() {
		cs.at.Put(start, chase{began: c.began, heard: now})
	}
}
