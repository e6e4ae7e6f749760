package check

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/lab/verify/history"
)

func TestOversightIsJudged(t *testing.T) {
	found := func(step history.Step, second, n int) history.Send {
		s := ok(step, second)
		s.Found = n
		return s
	}
	listing := func(second int, requests int64) history.Send {
		s := ok(history.List, second)
		s.Usage = map[string]history.Usage{tenant: {"requests": requests}}
		return s
	}
	refusal := ok(history.OutOfScope, 1)
	refuse(&refusal, http.StatusForbidden, "FORBIDDEN")
	untold := func(workers ...string) history.Send {
		s := ok(history.Withdraw, 1)
		refuse(&s, http.StatusGatewayTimeout, "OUTCOME_UNKNOWN")
		s.Message = fmt.Sprint(api.Untold(workers))
		return s
	}
	for name, c := range map[string]struct {
		first, then history.Send
		victim      string // of a fault until second 2
		broken      Promise
	}{
		"a commit after a cancellation":          {found(history.Cancel, 1, 1), ok(history.Commit, 2), "w", Cancels},
		"nothing was cancelled":                  {found(history.Cancel, 1, 0), ok(history.Commit, 2), "", ""},
		"a call beyond the scopes":               {ok(history.Grant, 1), ok(history.OutOfScope, 2), "w", Scoped},
		"a revoked token":                        {ok(history.Withdraw, 1), ok(history.Withdrawn, 2), "other", Scoped},
		"at a worker that was cut off":           {ok(history.Withdraw, 1), ok(history.Withdrawn, 11), "w", Scoped},
		"at one that has had time":               {ok(history.Withdraw, 1), ok(history.Withdrawn, 13), "w", Scoped},
		"at one that a 504 didn't name":          {untold("v", "w2"), ok(history.Withdrawn, 2), "v", Scoped},
		"at one that it named":                   {untold("v", "w"), ok(history.Withdrawn, 2), "w", ""},
		"at one that it couldn't list":           {untold("any that storage failed to list"), ok(history.Withdrawn, 2), "w", ""},
		"after a 504 that may have done nothing": {untold(), ok(history.Withdrawn, 2), "w", ""},
		"a refusal is audited":                   {refusal, found(history.Inquiry, 7, 1), "", ""},
		"twice":                                  {refusal, found(history.Inquiry, 7, 2), "w", Audited},
		"not at all":                             {refusal, found(history.Inquiry, 7, 0), "other", Audited},
		"not by a worker that came to harm":      {refusal, found(history.Inquiry, 7, 0), "w", ""},
		"usage goes down":                        {listing(1, 5), listing(2, 4), "w", UsageRises},
		"usage differs in listings that race":    {listing(1, 5), listing(1, 4), "", ""},
	} {
		h := &history.History{
			Ops:    []history.Op{{Tenant: tenant, Sends: []history.Send{c.first, c.then}}},
			Faults: []history.Fault{{Victims: []string{c.victim}, End: 2 * time.Second}},
			Books:  []history.Book{{Tenant: tenant}},
		}
		r := History(h)
		for _, p := range []Promise{Cancels, Scoped, Audited, UsageRises} {
			if _, broken := r.Broken[p]; broken != (p == c.broken) {
				t.Errorf("%s: %q is broken: %v", name, p, broken)
			}
		}
	}
}

func TestOnlyStatementsMustFailInALostTransaction(t *testing.T) {
	loss := ok(history.Stage, 1)
	refuse(&loss, http.StatusOK, streamExpired)
	for step, want := range map[history.Step]bool{
		history.Admin: false, history.Cancel: false,
		history.Stage: true, history.Slip: true, history.Reread: true, history.Commit: true,
	} {
		r := History(&history.History{
			Ops:   []history.Op{{Tenant: tenant, Sends: []history.Send{loss, ok(step, 2)}}},
			Books: []history.Book{{Tenant: tenant}},
		})
		if _, broken := r.Broken[Atomic]; broken != want {
			t.Errorf("after a successful %s, %q is broken: %v", step, Atomic, broken)
		}
	}
}
