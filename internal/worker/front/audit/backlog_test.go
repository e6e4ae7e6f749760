package audit

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/api"
)

// runOnce starts a worker's log, adds events and stops it.
func (r *rig) runOnce(dir string, details ...string) {
	config := r.logs[0].Config
	config.Dir = dir
	l := New(config)
	stopped, stop := context.WithCancel(r.Context())
	stop()
	for _, detail := range details {
		l.Add(api.AuditEvent{Detail: detail})
	}
	l.Run(stopped)
}

func TestEventsThatAStopCouldNotStoreAreStoredOnceAfterAStart(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	start := r.now
	r.mute = true
	r.runOnce(dir, "its answer was lost \xff")
	r.mute, r.down = false, true
	r.runOnce(dir, "storage was down")
	r.down = false
	r.runOnce(dir, "all is well")
	left, err := os.ReadDir(dir)
	if events := r.read(Query{Since: start}); len(events) != 3 || len(left) > 0 || err != nil {
		t.Errorf("three events came back as %+v, and the directory has %v, %v", events, left, err)
	}
}

func TestKeptEventsThatAreDamagedOrExpiredHoldUpNoOthers(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, path string){
		"expired": func(r *rig, _ string) { r.now = r.now.Add(Retention) },
		"damaged": func(r *rig, path string) {
			content, _ := os.ReadFile(path)
			content[len(content)-20] ^= 1
			if err := os.WriteFile(path, content, 0o600); err != nil {
				r.Fatal(err)
			}
		},
	} {
		r, dir := newRig(t), t.TempDir()
		start := r.now
		r.down = true
		r.runOnce(dir, "first")
		spoil(r, dir+"/"+backlogFileFile)
		r.down = false
		r.runOnce(dir, "second")
		if events := r.read(Query{Since: start}); len(events) != 1 || events[0].Detail != "second" {
			t.Errorf("%s: the log has %+v", name, events)
		}
	}
}

// crash returns the next start of a log, which finds what is on the disk now, and perhaps part of one more page.
func (r *rig) crash(l *Log, torn []byte) *Log {
	content, _ := os.ReadFile(l.file.path) // there may be none
	config := l.Config
	config.Dir = r.TempDir()
	if err := os.WriteFile(filepath.Join(config.Dir, backlogFileFile), append(content, torn...), 0o600); err != nil {
		r.Fatal(err)
	}
	r.settle(l)
	return New(config)
}

// settle is Sync, for as long as a starved machine needs.
func (r *rig) settle(l *Log) {
	if err := l.awaitBacklogFile(time.Minute); err != nil {
		r.Fatal(err)
	}
}

func TestEachCallIsRecordedOnceThroughCrashesAndOutages(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(3, 4))
	start, config := r.now, r.logs[0].Config
	config.Dir = t.TempDir()
	l, want := New(config), map[string]int{}
	var running []Call
	for range 400 {
		switch step := random.IntN(10); {
		case step < 4:
			running = append(running, l.Begin(api.AuditEvent{Detail: fmt.Sprint("\xff", random.IntN(5))}))
		case step < 7 && len(running) > 0:
			e := running[0].event
			e.Status = http.StatusOK
			l.End(running[0], e)
			want[fmt.Sprint(e.Detail, e.Status)]++
			running = running[1:]
		case step < 9:
			r.down, r.mute = random.IntN(2) == 0, random.IntN(4) == 0
			l.flush(t.Context(), time.Minute)
		default:
			r.settle(l)
			for _, c := range running {
				want[fmt.Sprint(c.event.Detail, http.StatusGatewayTimeout)]++
			}
			l, running = r.crash(l, []byte("\xff\x06\x00\x00S2sTwO\x00\x20")[:random.IntN(13)]), nil
		}
	}
	r.mute, r.logs[0] = false, l
	got := map[string]int{}
	for _, e := range r.read(Query{Since: start}) {
		got[fmt.Sprint(e.Detail, e.Status)] += e.Count
	}
	if r.settle(l); !maps.Equal(got, want) {
		t.Errorf("the log has %v, and should have %v", got, want)
	}
}

func TestADiskThatFailsStopsNoCallAndNoStore(t *testing.T) {
	r := newRig(t)
	start, config := r.now, r.logs[0].Config
	config.Dir = filepath.Join(t.TempDir(), "missing")
	r.logs[0] = New(config)
	r.logs[0].End(r.logs[0].Begin(api.AuditEvent{}), api.AuditEvent{Status: http.StatusOK})
	if events := r.read(Query{Since: start}); len(events) != 1 || events[0].Status != http.StatusOK {
		t.Errorf("the log has %+v", events)
	}
}

func TestAnOldDiskRepeatsNoEvent(t *testing.T) {
	r := newRig(t)
	start, config := r.now, r.logs[0].Config
	config.Dir = t.TempDir()
	l := New(config)
	l.Add(api.AuditEvent{RequestIDs: "first"})
	r.settle(l)
	r.logs[0] = r.crash(l, nil)
	l.Add(api.AuditEvent{RequestIDs: "second"})
	l.flush(t.Context(), time.Minute)
	if events := r.read(Query{Since: start}); len(events) != 1 || events[0].Count != 2 {
		t.Errorf("two calls came back as %+v", events)
	}
	r.settle(l)
	r.settle(r.logs[0])
}
