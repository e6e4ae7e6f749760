package check

import (
	"net/http"
	"testing"
	"time"

	"paddock/internal/lab/verify/history"
)

func TestOnlyARestoreThatIsNotReleasedExcusesAnOldSchema(t *testing.T) {
	restore, release, read := ok(history.Restore, 0), ok(history.Migrate, 0), ok(history.Schema, 0)
	read.Migrated = 1
	lost := restore
	lost.Status = history.Broken
	for name, c := range map[string]struct {
		sends  []history.Send
		broken bool
	}{
		"held":                   {[]history.Send{restore, read}, false},
		"released":               {[]history.Send{restore, release, read}, true},
		"restored again":         {[]history.Send{restore, release, restore, read}, false},
		"a restore may be late":  {[]history.Send{lost, release, read}, false},
		"restored only later on": {[]history.Send{read, restore}, true},
	} {
		rollout := ok(history.Migrate, 0)
		rollout.Migrated = 2
		ops := []history.Op{{Migration: 2, Sends: []history.Send{rollout}}}
		for i, s := range c.sends {
			s.Start, s.End = time.Duration(i+1)*time.Minute, time.Duration(i+1)*time.Minute+time.Second
			ops = append(ops, history.Op{Tenant: tenant, Role: history.Role{Theme: history.Restoring}, Sends: []history.Send{s}})
		}
		r := History(&history.History{})
		checkMigrations(r, ops)
		if _, broken := r.Broken[Migrates]; broken != c.broken {
			t.Errorf("%s: broken is %v", name, broken)
		}
	}
}

func TestTheStatusMustCountATenantThatHasShownAMigration(t *testing.T) {
	for found, want := range []bool{true, false} {
		read, status := ok(history.Schema, 1), ok(history.Progress, 2)
		read.Migrated, status.Migrated, status.Found = 3, 3, found
		r := History(&history.History{})
		checkMigrations(r, []history.Op{{Tenant: tenant, Sends: []history.Send{read, status}}})
		if _, broken := r.Broken[Migrates]; broken != want {
			t.Errorf("with %d counted, broken is %v", found, broken)
		}
	}
}

var refusedAsBehind = history.Send{Step: history.Write, Status: http.StatusConflict, Message: "the tenant lacks the migration two"}

func TestAKeyThatAppliedGetsItsAnswerFromATenantThatIsBehind(t *testing.T) {
	t.Parallel()
	taken, refused := ok(history.Write, 0), refusedAsBehind
	taken.Start, taken.End = time.Second, 3*time.Second
	for broken, start := range map[bool]time.Duration{true: 4 * time.Second, false: 2 * time.Second} {
		refused.Start, refused.End = start, start+2*time.Second
		r := History(&history.History{})
		checkAnswers(r, &history.Op{Sends: []history.Send{taken, refused}}, nil)
		if _, got := r.Broken[SameAnswer]; got != broken {
			t.Errorf("broken is %v, want %v", got, broken)
		}
	}
}

func TestATenantRefusesWritesJustWhileItIsBehind(t *testing.T) {
	t.Parallel()
	spoil, stay, mend, taken := ok(history.Spoil, 0), ok(history.Stay, 0), ok(history.Migrate, 0), ok(history.Write, 0)
	spoil.Migrated, mend.Migrated = 1, 2
	flop, freed := ok(history.Spoil, 0), stay
	flop.Harmless, freed.Harmless = true, true
	refused := refusedAsBehind
	for name, c := range map[string]struct {
		sends  []history.Send
		broken bool
	}{
		"refused while stuck":     {[]history.Send{taken, spoil, refused, stay, taken, mend, taken}, false},
		"taken while stuck":       {[]history.Send{spoil, taken, stay, mend}, true},
		"refused too early":       {[]history.Send{refused, spoil, stay, mend}, true},
		"refused when mended":     {[]history.Send{spoil, stay, mend, refused}, true},
		"refused after a flop":    {[]history.Send{flop, refused, mend}, true},
		"refused after a stay":    {[]history.Send{spoil, freed, refused, mend}, true},
		"refused before a stay":   {[]history.Send{spoil, refused, freed, mend}, false},
		"refused as it is mended": {[]history.Send{spoil, freed, ok(history.Migrate, 0), refused, mend}, false},
		"refused while held":      {[]history.Send{ok(history.Restore, 0), refused}, false},
	} {
		ops := []history.Op{{Migration: 2}}
		for i, s := range c.sends {
			s.Start, s.End = time.Duration(i+1)*time.Minute, time.Duration(i+1)*time.Minute+time.Second
			if s.Step == history.Write || s.Step == history.Restore {
				ops = append(ops, history.Op{Tenant: tenant, Sends: []history.Send{s}})
			} else {
				ops[0].Sends = append(ops[0].Sends, s)
			}
		}
		r := History(&history.History{})
		checkMigrations(r, ops)
		if _, broken := r.Broken[Migrates]; broken != c.broken {
			t.Errorf("%s: broken is %v", name, broken)
		}
	}
}
