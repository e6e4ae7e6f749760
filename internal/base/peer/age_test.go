package peer

import (
	"testing"
	"time"

	"paddock/internal/base/level"
)

func TestOnlyAProcessThatHasGrownYoungerIsRefused(t *testing.T) {
	for what, c := range map[string]struct {
		start       uint64
		told, began time.Duration
		refused     bool
	}{
		"a snapshot":                {1, 40, 101, true},
		"a pause":                   {1, 50, 900, false},
		"a greeting that was slow":  {1, 40, 99, false},
		"a restart":                 {2, 1, 101, false},
		"an earlier level's silent": {1, 0, 101, false},
	} {
		var s starts
		known, _ := s.checkAge(1, 1, 0)
		known.hear(50, 100)
		_, err := s.checkAge(c.start, c.told, c.began)
		if _, later := s.checkAge(c.start, 5000, 5000); (err != nil) != c.refused || (later != nil) != c.refused {
			t.Errorf("%s gave %v, and later %v", what, err, later)
		}
	}
}

func TestAProcessFromASnapshotIsToldSo(t *testing.T) {
	told := make(chan struct{}, 16)
	var a *Transport
	listen := func(name string) *Transport {
		id, _ := NewIdentity(name, []byte("a secret for tests only"))
		tracker := level.NewTracker(level.Own.Range)
		tracker.Learn(level.Third.Stamp())
		transport, err := Listen(Config{
			Identity: id, Listen: "127.0.0.1:0", Level: tracker,
			Resolve: func(string) (string, bool) { return a.Addr(), true }, Rewound: func() { told <- struct{}{} },
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { transport.Close() })
		return transport
	}
	a = listen("a")
	a.Handle(Forward, func(r *Request) error { return r.Reply() })
	a.Handle(ForwardBulk, func(r *Request) error { return r.Reply() })
	b := listen("b")
	c, err := b.link("a", mainLane).connection()
	if err != nil {
		t.Fatal(err)
	}
	c.mu.Lock()
	c.enqueueProbe(time.Hour) // as it did in the time that it has lost
	c.mu.Unlock()
	if _, err := b.Call(t.Context(), "a", Forward); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); len(told) == 0; time.Sleep(10 * time.Millisecond) {
		if _, err := b.Call(t.Context(), "a", ForwardBulk); err == nil || time.Now().After(deadline) {
			t.Fatalf("it wasn't told, and a call on a new connection gave %v", err)
		}
	}
}
