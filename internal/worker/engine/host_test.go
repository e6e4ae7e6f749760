package engine_test

import (
	"testing"
	"time"

	"paddock/internal/base/clock"
	"paddock/internal/worker/engine"
)

func TestLocalTimeIsUTCOnAnyHost(t *testing.T) {
	_, _ = time.Now().Zone() // which loads it
	host := *time.Local
	*time.Local = *time.FixedZone("ahead", 13*60*60)
	t.Cleanup(func() { *time.Local = host })
	const hours = "SELECT strftime('%H', at, 'localtime') + 0, strftime('%H', at, 'utc') + 0 FROM entry"
	tn := newTenant(t, newEngine(t), "CREATE TABLE entry AS SELECT '2026-12-31 18:00:00' AS at")
	tn.stream().want(hours, "18,18")
}

func TestNowIsTheTimeThatMachinesAgreeOn(t *testing.T) {
	t.Parallel()
	agreed, theirs := new(clock.Clock), time.Date(2001, 6, 1, 0, 0, 0, 0, time.UTC)
	agreed.Vote(time.Now(), theirs, theirs)
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), Clock: agreed})
	must(t, err)
	t.Cleanup(e.Close)
	s := newTenant(t, e, "CREATE TABLE entry(at DEFAULT CURRENT_TIMESTAMP); INSERT INTO entry DEFAULT VALUES").stream()
	s.script("BEGIN CONCURRENT").script("INSERT INTO entry DEFAULT VALUES").script("COMMIT")
	s.want("SELECT strftime('%Y', at) + 0, strftime('%Y') + 0 FROM entry", "2001,2001;2001,2001")
}
