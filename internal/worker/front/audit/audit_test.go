package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/store/slots"
)

type rig struct {
	*testing.T
	now  time.Time
	down bool
	mute bool // calls take effect, and then fail
	logs []*Log
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, now: time.Date(2027, 1, 6, 10, 0, 0, 0, time.UTC)}
	s := storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		if r.down {
			return errors.New("storage is down")
		}
		err := run(ctx)
		if r.mute {
			return errors.New("the answer was lost")
		}
		return err
	})
	for i := range 3 {
		r.logs = append(r.logs, New(Config{Worker: fmt.Sprint("w", i), Storage: s, Now: func() time.Time { return r.now }, Logger: slog.Default()}))
	}
	return r
}

// read stores what is pending, and returns every page.
func (r *rig) read(q Query) (events []api.AuditEvent) {
	r.down, r.now = false, r.now.Add(time.Second)
	for _, l := range r.logs {
		l.flush(r.Context(), time.Minute)
	}
	for more := true; more; more = !q.Since.IsZero() {
		page, err := r.logs[0].Read(r.Context(), q)
		if err != nil {
			r.Fatal(err)
		}
		events, q.Since = append(events, page.Events...), page.Next
	}
	return events
}

func TestEveryWorkersEventsAreReadOnceAndInOrder(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	start := r.now
	var want []string
	for i := range 4000 {
		r.now = r.now.Add(time.Duration(1 + random.Int64N(int64(2*time.Second))))
		if random.IntN(1000) == 0 {
			r.now = r.now.Add(100 * time.Hour)
		}
		l := r.logs[random.IntN(len(r.logs))]
		want = append(want, fmt.Sprint(i))
		l.Add(api.AuditEvent{Token: "admin", Detail: want[i], Tenant: fmt.Sprint("t", i%2)})
		if random.IntN(50) == 0 {
			r.down = !r.down
		}
		if random.IntN(4) > 0 {
			l.flush(t.Context(), time.Minute)
		}
	}
	var got []string
	for _, e := range r.read(Query{Since: start}) {
		got = append(got, e.Detail)
	}
	if odd := r.read(Query{Since: start, Tenant: "t1"}); !slices.Equal(got, want) || len(odd) != len(want)/2 {
		t.Fatalf("read %d of %d events, and %d of one tenant", len(got), len(want), len(odd))
	}
}

func TestAFloodOfRefusalsIsCountedAndPushesNothingOut(t *testing.T) {
	r := newRig(t)
	start := r.now
	for i := range 10 * maxRefusals {
		r.logs[0].Add(api.AuditEvent{Token: "none", Action: fmt.Sprint("GET /", i), Status: http.StatusUnauthorized})
	}
	r.logs[0].Add(api.AuditEvent{Token: "admin", Action: "DELETE /v1/tenants/acme", Status: http.StatusNoContent})
	all, total := r.read(Query{Since: start}), 0
	for _, e := range all {
		total += e.Count
	}
	if len(all) != maxRefusals+2 || total != 10*maxRefusals+1 || len(r.read(Query{Since: start, Token: "admin"})) != 1 {
		t.Fatalf("%d events count %d", len(all), total)
	}
}

func TestAllSQLThatRunsWithoutStorageIsListedAndTheRestIsRefused(t *testing.T) {
	r, random := newRig(t), rand.NewChaCha8([32]byte{})
	start, l := r.now, r.logs[0]
	r.down = true
	begin := func() func() {
		name := make([]byte, MaxDetail/2)
		_, _ = random.Read(name) // it never fails
		e := api.AuditEvent{Token: "admin", Action: "SQL", Detail: fmt.Sprintf("%x", name)}
		c := l.Begin(e)
		e.Status = http.StatusOK
		return func() { l.End(c, e) }
	}
	var slow []func() // these end once the log is full
	for range maxSQL + 1 {
		slow = append(slow, begin())
	}
	ran := len(slow)
	for ; l.Admit() == nil; ran++ {
		if begin()(); ran > 3*maxBacklog/MaxDetail {
			t.Fatalf("the log has room after %d statements", ran)
		}
	}
	for _, end := range slow {
		end()
	}
	if listed := len(r.read(Query{Since: start})); listed != ran || l.Admit() != nil {
		t.Errorf("it lists %d of %d statements, and then says %v", listed, ran, l.Admit())
	}
}

func TestChangesOfSchemaWithoutStorageTakeBoundedRoom(t *testing.T) {
	r, random := newRig(t), rand.NewChaCha8([32]byte{})
	r.down = true
	names := make([]byte, 4<<10)
	for ran := 0; ; ran++ {
		_, _ = random.Read(names) // it never fails
		end, err := r.logs[0].BeginSchema(api.AuditEvent{Token: "tenant:acme", Detail: fmt.Sprintf("%x", names)})
		if err != nil {
			return
		}
		if end(http.StatusOK); ran*2*len(names) > 3*maxBacklog {
			t.Fatalf("the log has room after %d changes", ran)
		}
	}
}

func TestAnEventIsStoredOnceThoughTheAnswerIsLost(t *testing.T) {
	r := newRig(t)
	start, l := r.now, r.logs[0]
	for i := range 3 {
		r.mute = i == 1
		l.Add(api.AuditEvent{Detail: fmt.Sprint(i)})
		l.flush(t.Context(), time.Minute)
	}
	if events := r.read(Query{Since: start}); len(events) != 3 {
		t.Errorf("three events came back as %+v", events)
	}
}

func TestWorkersFilesAreSpreadAndThoseOfAnEarlierReleaseAreStillReadOnce(t *testing.T) {
	r := newRig(t)
	start, l := r.now, r.logs[0]
	l.Add(api.AuditEvent{Detail: "earlier"})
	l.seal()
	l.unsent[0].Shard = "" // and that release stored it, but never heard so
	if err := l.Storage.PutFile(t.Context(), ".audit.2027010610", 1, l.unsent[0].Name, l.unsent[0].Content); err != nil {
		t.Fatal(err)
	}
	used := map[int]bool{slots.Of(formerName(start)): true}
	for _, l := range r.logs {
		l.Add(api.AuditEvent{Detail: "later"})
		used[slots.Of(l.shard(start))] = true
	}
	if events := r.read(Query{Since: start}); len(events) != 4 || len(used) != 4 || !used[0] {
		t.Errorf("read %v from the slots %v", events, used)
	}
}
