package audit

import (
	"context"
	"os"
	"testing"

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
		spoil(r, dir+"/"+unsentFile)
		r.down = false
		r.runOnce(dir, "second")
		if events := r.read(Query{Since: start}); len(events) != 1 || events[0].Detail != "second" {
			t.Errorf("%s: the log has %+v", name, events)
		}
	}
}
