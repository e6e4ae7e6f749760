package backup

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/front/audit"
)

func TestAFileOfTheAuditLogThatCantBeReadHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	r, hours := newRig(t), []string{"2020010100", "2020010101"}
	r.follow.Store(func(_ *http.Request, path []string) (any, error) {
		switch {
		case len(path) == 1:
			return hours, nil
		case len(path) == 2:
			return []api.StoredFile{{Name: "a"}, {Name: "b"}}, nil
		case path[2] == r.unreadable.Load():
			return nil, errors.New("the file is damaged")
		}
		return []byte("events"), nil
	})
	c := &eventCopier{cluster: r.cluster, place: r.place}
	for i, unreadable := range []string{"a", ""} {
		r.unreadable.Store(unreadable)
		failure := c.copy(t.Context())
		archive, err := openEvents(t.Context(), r.place)
		r.must(err)
		for _, hour := range hours {
			if files, err := archive.Files(t.Context(), hour); err != nil || len(files) != i+1 || (failure == nil) != (unreadable == "") {
				t.Errorf("try %d gave %v, and left %v in the hour %s: %v", i, failure, files, hour, err)
			}
		}
	}
}

func TestALostBundleOfTheAuditLogIsNoticedAndCopiedAgain(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		const hour = "2020010100"
		r, stored := newRig(t), new(atomic.Int64)
		r.follow.Store(func(_ *http.Request, path []string) (any, error) {
			return []any{[]string{hour}, []api.StoredFile{{Name: "a"}, {Name: "b"}}[:stored.Load()], []byte("events")}[len(path)-1], nil
		})
		c := &eventCopier{cluster: r.cluster, place: r.place}
		for range 2 {
			stored.Add(1)
			c.swept = time.Time{}
			r.must(c.copy(t.Context()))
		}
		read := func() (files int, short []string) {
			archive, err := openEvents(t.Context(), r.place)
			r.must(err)
			listed, err := archive.Files(t.Context(), hour)
			r.must(err)
			return len(listed), archive.short
		}
		r.place.objects.Delete(r.place.keys(auditFolder)[0])
		r.ahead.Add(int64(time.Hour))
		if c.swept = (time.Time{}); restarted {
			if _, short := read(); len(short) != 1 {
				t.Error("a reader doesn't notice the loss")
			}
			c = &eventCopier{cluster: r.cluster, place: r.place}
		}
		r.must(c.copy(t.Context()))
		if files, short := read(); files != 2 || len(short)+len(r.place.keys(lossPrefix)) > 0 {
			t.Errorf("the hour has %d files, in %v", files, r.place.keys(auditFolder))
		}
	}
}

func TestACheckFindsALostBundleOfTheAuditLog(t *testing.T) {
	t.Parallel()
	r, now := newRig(t), time.Now().UTC()
	for i, name := range []string{"a", "b"} {
		key := withRun(fmt.Sprint(auditFolder, "/", now.Format(audit.HourLayout), "-", i+1), now.Format(idLayout))
		r.must(save(t.Context(), r.place, key, bundle{name: nil}))
	}
	r.must(CheckEvents(t.Context(), r.place))
	r.place.objects.Delete(r.place.keys(auditFolder)[0])
	if CheckEvents(t.Context(), r.place) == nil {
		t.Error("it found no loss")
	}
}

func TestAnHourIsCopiedAgainIfItHasOtherFilesThoughAsMany(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		const hour = "2020010100"
		r := newRig(t)
		c := &eventCopier{cluster: r.cluster, place: r.place}
		for _, last := range []string{"b", "c"} { // storage has gone back in between
			r.follow.Store(func(_ *http.Request, path []string) (any, error) {
				return []any{[]string{hour}, []api.StoredFile{{Name: "a"}, {Name: last}}, []byte("events")}[len(path)-1], nil
			})
			r.must(c.copy(t.Context()))
			if c.swept = (time.Time{}); restarted {
				c = &eventCopier{cluster: r.cluster, place: r.place}
			}
		}
		archive, err := openEvents(t.Context(), r.place)
		r.must(err)
		if files, err := archive.Files(t.Context(), hour); len(files) != 3 {
			t.Errorf("restarted: %v, and the hour has %v: %v", restarted, files, err)
		}
	}
}
