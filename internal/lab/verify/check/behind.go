package check

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// behind says whether the tenant's writer refused a write because the tenant lacks a migration. See checkBehind.
// After an attempt that is in doubt, that refusal comes as an unknown outcome (E4).
func behind(s history.Send) bool {
	return (s.Status == http.StatusConflict || s.Status == http.StatusGatewayTimeout) && (s.Step == history.Write || s.Step == history.Commit) && strings.Contains(s.Message, "lacks the migration")
}

// A failure is the course of a migration that failed on every tenant.
type failure struct {
	added, mended time.Duration // tenants may refuse writes between these
	stuck, stayed time.Duration // and must between these
	freed, tried  time.Duration // but may not between these
}

func (f failure) mayRefuse(s history.Send) bool {
	return f.added <= s.End && s.Start <= f.mended && (s.Start < f.freed || f.tried <= s.End)
}

func failuresOf(ops []history.Op) (failures []failure) {
	for _, op := range ops {
		first := slices.IndexFunc(op.Sends, func(s history.Send) bool { return s.Step == history.Spoil })
		if first < 0 {
			continue
		}
		f := failure{added: op.Sends[first].Start, mended: mendedAt(ops, op.Migration), stuck: never, stayed: never, freed: never, tried: never}
		for _, s := range op.Sends[first:] {
			switch {
			case s.Step == history.Spoil && s.Harmless:
				f.freed = 0
			case s.Step == history.Spoil && s.Migrated > 0:
				f.stuck = s.End
			case s.Step == history.Stay && s.Harmless:
				f.freed = s.End
			case s.Step == history.Migrate:
				f.tried = min(f.tried, s.Start)
			}
			if s.Step != history.Spoil {
				f.stayed = min(f.stayed, s.Start)
			}
		}
		failures = append(failures, f)
	}
	return failures
}

// mendedAt returns when an answer first said that every worker has so many migrations in place.
func mendedAt(ops []history.Op, migration int) time.Duration {
	at := never
	for i := range ops {
		for _, s := range ops[i].Sends {
			if ops[i].Migration > 0 && s.Migrated >= migration {
				at = min(at, s.End)
			}
		}
	}
	return at
}

// checkBehind checks that a tenant refuses its own tokens' writes while it is stuck, and only while it may be stuck or held.
func checkBehind(r *Report, ops []history.Op, holds map[string]holds) {
	failures := failuresOf(ops)
	for i := range ops {
		op := &ops[i]
		for _, s := range op.Sends {
			mayRefuse := func(f failure) bool { return f.mayRefuse(s) }
			mustRefuse := func(f failure) bool { return f.stuck < op.Sends[0].Start && s.End < f.stayed }
			switch {
			case behind(s) && !slices.ContainsFunc(failures, mayRefuse) && !holds[op.Tenant].mayCover(s):
				r.fail(Migrates, op, "its write was refused, though its tenant was neither stuck nor held")
			case s.Step == history.Write && s.OK() && (op.Theme == "" || op.Token != 0) && slices.ContainsFunc(failures, mustRefuse):
				r.fail(Migrates, op, "its write was taken while its tenant was stuck")
			}
		}
	}
}
