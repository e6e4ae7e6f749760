package check

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// A Report is the verdict on a history, and what the history covered.
type Report struct {
	Seed     uint64               `json:"seed"`
	Ops      int                  `json:"ops"`
	Requests int                  `json:"requests"`
	Shared   int                  `json:"shared"` // the requests that went on shared connections
	Socket   int                  `json:"socket"` // and over WebSocket
	Kinds    map[string]Tally     `json:"kinds"`
	Answers  map[string]int       `json:"answers"` // requests by status and code
	Leases   int                  `json:"leases"`  // distinct tenants and lease numbers that answered
	Episodes int                  `json:"episodes"`
	Faults   []Impact             `json:"faults"`
	Broken   map[Promise]Evidence `json:"broken"`
	Unjudged []Promise            `json:"unjudged"` // the run did nothing that could have broken these
	// LongestOutage is the longest that a tenant answered no write although asked, whatever the faults.
	LongestOutage time.Duration `json:"longest_outage"`
}

// A Tally counts the ops of one kind, and those whose first request succeeded.
type Tally struct {
	Ops int `json:"ops"`
	OK  int `json:"ok"`
}

// An Impact is a fault, with the longest that a single request to an unharmed worker took during it.
type Impact struct {
	history.Fault
	LongestRead time.Duration `json:"longest_read"`
	// A write may also wait 5 s for a transaction whose client was cut off from it.
	LongestWrite time.Duration `json:"longest_write"`
}

func (i *Impact) note(step history.Step, took time.Duration) {
	if step == history.Write {
		i.LongestWrite = max(i.LongestWrite, took)
	} else {
		i.LongestRead = max(i.LongestRead, took)
	}
}

// Evidence shows that a promise was broken.
type Evidence struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

const maxExamples = 5

func newReport(h *history.History) *Report {
	r := &Report{Seed: h.Run.Seed, Ops: len(h.Ops), Kinds: map[string]Tally{}, Answers: map[string]int{}, Broken: map[Promise]Evidence{}}
	for _, op := range h.Ops {
		kind := path.Join(string(op.Theme), op.Kind)
		tally := r.Kinds[kind]
		for i, s := range op.Sends {
			r.Answers[answer(s)]++
			if s.Socket {
				r.Socket++
			}
			if s.Shared {
				r.Shared++
			}
			if i == 0 && s.Status/100 == 2 && s.Code == "" {
				tally.OK++
			}
		}
		r.Requests += len(op.Sends)
		tally.Ops++
		r.Kinds[kind] = tally
	}
	r.Unjudged = unjudged(h)
	return r
}

// triedBy names the step that must succeed for a promise to be put to the test. Any run tests the others.
var triedBy = map[Promise]history.Step{
	Restores: history.Restore, Reborn: history.Creation, Revokes: history.Revoke, Limited: history.Limit,
	Migrates: history.Schema, Listed: history.List, OnTime: history.Timed, Serializable: history.Slip, BackedUp: history.Unpack,
	Scoped: history.Grant, Audited: history.Inquiry, UsageRises: history.List, Cancels: history.Cancel, Reaches: history.Stream,
}

func unjudged(h *history.History) []Promise {
	succeeded := map[history.Step]bool{"": true}
	for _, op := range h.Ops {
		for _, s := range op.Sends {
			succeeded[s.Step] = succeeded[s.Step] || s.Succeeded()
		}
	}
	promises := slices.DeleteFunc(slices.Clone(Safety), func(p Promise) bool { return succeeded[triedBy[p]] })
	if !slices.ContainsFunc(h.Ops, func(op history.Op) bool { return op.Revives && op.Sends[0].Succeeded() }) {
		promises = append(promises, Revives)
	}
	if len(h.Feeds) == 0 {
		promises = append(promises, Fed)
	}
	if h.Notices == nil {
		promises = append(promises, Noticed)
	}
	if len(h.Logs) == 0 {
		promises = append(promises, NoPanic)
	}
	if slices.ContainsFunc(h.Faults, func(f history.Fault) bool { return f.Kind == history.External }) {
		promises = append(promises, Timing...)
	}
	return promises
}

// OK says whether every promise was kept.
func (r *Report) OK() bool { return len(r.Broken) == 0 }

// Safe says whether every promise of safety was kept.
func (r *Report) Safe() bool {
	return !slices.ContainsFunc(Safety, func(p Promise) bool { return r.Broken[p].Count > 0 })
}

func (r *Report) failf(p Promise, format string, args ...any) {
	e := r.Broken[p]
	e.Count++
	if e.Count <= maxExamples {
		e.Examples = append(e.Examples, fmt.Sprintf(format, args...))
	}
	r.Broken[p] = e
}

func (r *Report) fail(p Promise, op *history.Op, format string, args ...any) {
	r.failf(p, "%s: %s%s", describe(op), fmt.Sprintf(format, args...), sends(op.Sends))
}

func describe(op *history.Op) string {
	return fmt.Sprintf("op %d (%s on %s)", op.ID, op.Kind, op.Tenant)
}

type sends []history.Send

func (all sends) String() string {
	var b strings.Builder
	for i, s := range all[:min(len(all), 12)] {
		fmt.Fprintf(&b, "\n      %d. %s via %s, %s to %s: %s", i, s.Step, s.Worker, seconds(s.Start), seconds(s.End), answer(s))
		if s.Writer != "" {
			fmt.Fprintf(&b, " from %s, lease %d, txid %d", s.Writer, s.Lease, s.TXID)
		}
		if s.TenantID != "" {
			fmt.Fprintf(&b, " id %s, limit %d", s.TenantID, s.Limit)
		}
		if s.Message != "" {
			fmt.Fprintf(&b, " %.200q", s.Message)
		}
	}
	return b.String()
}

func answer(s history.Send) string {
	switch s.Status {
	case history.NotSent:
		return "not sent"
	case history.Broken:
		return "broken"
	}
	return strings.TrimSpace(fmt.Sprint(s.Status, " ", s.Code))
}

func seconds(d time.Duration) string { return fmt.Sprintf("%.3f s", d.Seconds()) }

// String returns the report for people to read. Its last line is the verdict.
func (r *Report) String() string {
	var b strings.Builder
	b.WriteString("Operations (first request succeeded)\n")
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		fmt.Fprintf(&b, "  %-26s %9d (%d)\n", kind, r.Kinds[kind].Ops, r.Kinds[kind].OK)
	}
	b.WriteString("Answers\n")
	for _, a := range slices.Sorted(maps.Keys(r.Answers)) {
		fmt.Fprintf(&b, "  %-26s %9d\n", a, r.Answers[a])
	}
	if len(r.Faults) > 0 {
		b.WriteString("Faults (longest read and write through an unharmed worker; time from healing to redundant)\n")
	}
	for _, f := range r.Faults {
		fmt.Fprintf(&b, "  %10s to %10s  %-12s %s, %s; %s  %s %s\n", seconds(f.Start), seconds(f.End), f.Kind,
			seconds(f.LongestRead), seconds(f.LongestWrite), seconds(f.Repair), strings.Join(f.Victims, ","), f.Detail)
	}
	b.WriteString("Promises\n")
	for _, p := range slices.Concat(Safety, Timing) {
		switch e := r.Broken[p]; {
		case e.Count > 0:
			fmt.Fprintf(&b, "  BROKEN  %s (%d times)\n    %s\n", p, e.Count, strings.Join(e.Examples, "\n    "))
		case slices.Contains(r.Unjudged, p):
			fmt.Fprintf(&b, "  -       %s (not judged)\n", p)
		default:
			fmt.Fprintf(&b, "  kept    %s\n", p)
		}
	}
	verdict := "PASS"
	if !r.OK() {
		verdict = "FAIL"
	}
	fmt.Fprintf(&b, "%s seed=%d ops=%d requests=%d shared=%d socket=%d faults=%d leases=%d episodes=%d longest_outage=%s\n",
		verdict, r.Seed, r.Ops, r.Requests, r.Shared, r.Socket, len(r.Faults), r.Leases, r.Episodes, r.LongestOutage.Round(time.Millisecond))
	return b.String()
}
