package migrate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
)

// The tenant has rows of Drizzle's from before the plan, and the upgrade is finished at some point.
func TestAHealthyTenantTakesEachStepOnceAndIsNeverInDoubt(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, p, want := rand.New(rand.NewPCG(seed, 0)), new(Plan), ""
			db := withTable(t, drizzle, hashRow("from before the plan"))
			upgraded := false
			add := func() (step int) {
				step = len(p.Steps)
				db.must(p.add(api.Migration{Name: fmt.Sprint(step + 1), SQL: fmt.Sprintf("INSERT INTO t\r\nVALUES ('%d,')", step)}))
				if !upgraded {
					p.Steps[step].Digest = 0 // as release 0.5.0 added it
				}
				want += fmt.Sprint(step, ",")
				return step
			}
			restore := func(txid lease.TXID) {
				then := p.Rewound(db.at, txid, api.HeldRestore)
				db.must(db.Exec(fmt.Sprintf("DELETE FROM t WHERE rowid > %d; DELETE FROM libsql_migrations WHERE name + 0 > %[1]d", then.Level)))
				db.commit(func(now lease.TXID) Progress { return then.Restore(txid, now) })
			}
			add()
			db.note(p.Release(db.at, api.HasNone))
			var did []string
			for range 25 {
				db.wake(p, lease.Head{})
				if db.outcome() != want || p.Held(db.at) != "" || db.at.digest != 0 && !upgraded {
					t.Fatalf("after %s it ran %q, and is at %+v", strings.Join(did, ", "), db.outcome(), db.at)
				}
				actions := []string{"add", "keep", "keep first", "roll back", "restore", "skip", "fork", "export", "finish"}
				action := actions[random.IntN(len(actions))]
				did = append(did, action)
				switch before := db.txid; action {
				case "add":
					add()
				case "keep", "keep first":
					step := random.IntN(len(p.Steps))
					if action == "keep first" {
						step = add()
					}
					p.amend(step, p.Steps[step].SQL+" -- kept", 0)
				case "roll back", "restore":
					step := add()
					db.catchUp(p)
					if action == "roll back" {
						db.must(p.rollBack(p.Steps[step].Name, versionTag(random.Uint32()|1)))
						p.amend(step, p.Steps[step].SQL+" -- fixed", versionTag(random.Uint32()|1))
						p.Steps[step].Paused = false
					}
					restore(before)
					db.note(p.Look(db.Query, db.at, lease.Head{}))
					db.note(p.Release(db.at, ""))
				case "skip":
					step := p.Steps[add()]
					db.must(db.Exec(step.SQL))
					db.note(p.Skip(db.at, step.Name))
				case "fork":
					db.at = db.at.OfCopy()
				case "export":
					db.must(p.RepairList(db.Query, db.at))
					db.must(db.Exec("DROP TABLE IF EXISTS temp.kept")) // as a new connection would
					db.note(p.Imported(""))
				case "finish":
					upgraded = true
				}
			}
		})
	}
}
