package past

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

// unannounced is the record of a worker that has missed a change.
type unannounced struct{ known, stored *cluster.Record }

func (u *unannounced) Current() *cluster.Record { return u.known }

func (u *unannounced) Refresh(context.Context) (*cluster.Record, error) {
	u.known = u.stored
	return u.known, nil
}

func TestAnOpenTagIsFoundAgainAfterAChangeThatWasNotAnnounced(t *testing.T) {
	synctest.Test(t, changeBehindAnOpenTag)
}

func changeBehindAnOpenTag(t *testing.T) {
	before := &cluster.Record{Version: 1}
	records := &unannounced{before, before}
	s := NewServer(Config{Finder: &Finder{Storage: memory.New(), Records: records}})
	if !s.opening.TryAcquire(maxOpening) { // so that only an open view can answer
		t.Fatal("the server is busy")
	}
	key, open := viewKey{}, &view{basis: basis{record: before, at: time.Now()}}
	s.views.open[key] = open
	isReused := func() bool {
		r := &read{Server: s, Request: &call.Request{Patience: time.Second}, name: "acme", grant: call.Grant{Admin: true}, arrived: time.Now()}
		v, _ := r.view(t.Context(), key, api.Point{AtTag: "audit"})
		return v == open
	}
	if !isReused() {
		t.Error("it wasn't used while nothing had changed")
	}
	if records.stored = (&cluster.Record{Version: 2}); isReused() {
		t.Error("it answered for a tag that may have been replaced")
	}
}
