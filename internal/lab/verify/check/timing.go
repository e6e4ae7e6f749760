package check

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"paddock/internal/lab/verify/history"
)

const (
	patience = 10 * time.Second
	// RepairLimit is how soon after one fault the cluster must be redundant again.
	RepairLimit = 30 * time.Second
)

// timing checks the promises that hold while at most one fault is in force.
type timing struct {
	*Report
	faults []history.Fault // by start
}

func newTiming(r *Report, faults []history.Fault) timing {
	for _, f := range faults {
		r.Faults = append(r.Faults, Impact{Fault: f})
		switch {
		case f.Error != "":
			r.failf(Recovered, "after %s of %v at %s: %s", f.Kind, f.Victims, seconds(f.Start), f.Error)
		case f.Repair > RepairLimit && !f.Compound:
			r.failf(Recovered, "after %s of %v at %s, redundancy took %s", f.Kind, f.Victims, seconds(f.Start), seconds(f.Repair))
		}
	}
	return timing{r, faults}
}

func overlaps(f history.Fault, s history.Send) bool { return f.Start <= s.End && s.Start <= f.End }

// excuses says whether, during the send, its own worker was harmed, whether that worker was kept
// from answering, and whether there were several faults at once.
func (t timing) excuses(s history.Send) (victim, silence, compound bool) {
	for _, f := range t.faults {
		if overlaps(f, s) {
			hit := slices.Contains(f.Victims, s.Worker)
			victim, silence, compound = victim || hit, silence || hit && f.Silences, compound || f.Compound
		}
	}
	return victim, silence, compound
}

func single(s history.Send) bool {
	return (s.Step == history.Read || s.Step == history.Write || s.Step == history.Schema) && !s.Impatient
}

// outlived says whether the request's tenant or token may have ended between two of its worker's
// attempts. Nobody can then say what became of the first, however long the worker waits. A fault, or
// a worker that is slow enough to be passed over, can also leave in doubt an attempt made after the end.
func (t timing) outlived(op *history.Op, s history.Send, episode []*history.Op) bool {
	const slow, givesUpAfter = 100 * time.Millisecond, 9 * time.Second
	if s.Status != http.StatusGatewayTimeout || s.End-s.Start >= givesUpAfter {
		return false
	}
	since := s.Start
	if s.End-s.Start >= slow || slices.ContainsFunc(t.faults, func(f history.Fault) bool { return overlaps(f, s) }) {
		since = minted(op.Token, episode)
	}
	return slices.ContainsFunc(episode, func(other *history.Op) bool {
		return slices.ContainsFunc(other.Sends, func(end history.Send) bool {
			ends := end.Step == history.Deletion || end.Step == history.Revoke && op.Token != 0
			return ends && end.Start <= s.End && (end.Unknown() || end.Succeeded() && end.End >= since)
		})
	})
}

// minted returns when a token of the episode was asked for, and 0 for the admin's.
func minted(token int, episode []*history.Op) time.Duration {
	for _, op := range episode {
		if op.Token == token && op.Sends[0].Step == history.Mint {
			return op.Sends[0].Start
		}
	}
	return 0
}

// checkSends takes the ops of the op's episode too, if it is in one.
func (t timing) checkSends(op *history.Op, episode []*history.Op) {
	for i, s := range op.Sends {
		if s.Across {
			t.checkAcross(op, s)
			continue
		}
		took := s.End - s.Start - s.Lingered
		if s.Step == history.Copy || s.Step == history.BackUp || s.Step == history.Unpack || took <= patience && !single(s) {
			continue // a copy or a backup spans several requests
		}
		victim, silence, compound := t.excuses(s)
		if took > patience && !silence && (!s.Lengthy || !compound) {
			t.fail(Answers, op, "send %d took %s", i, seconds(took))
		}
		if !single(s) || victim || compound {
			continue
		}
		if !s.Answered() && !declined(op, s) && !behind(s) && !t.outlived(op, s, episode) {
			t.fail(NoError, op, "send %d failed", i)
		}
		for j, f := range t.faults {
			if overlaps(f, s) {
				t.Faults[j].note(s.Step, took)
			}
		}
	}
}

// checkAcross checks that a query or a fix gives up on no tenant, unless there were several faults at once.
func (t timing) checkAcross(op *history.Op, s history.Send) {
	if victim, _, compound := t.excuses(s); s.Step != history.Stream && s.Status > http.StatusOK && !victim && !compound {
		t.fail(Served, op, "its tenant failed with %s", s.Code)
	}
}

// checkServed checks that whenever a client of a healthy worker asked to write, the tenant
// answered some write within 10 s.
func (t timing) checkServed(ops []*history.Op) {
	var answered []time.Duration
	for _, op := range ops {
		for _, s := range op.Sends {
			if s.Step == history.Write && (s.Answered() || behind(s)) {
				answered = append(answered, s.End)
			}
		}
	}
	slices.Sort(answered)

	reported := -1
	for _, op := range ops {
		for _, s := range op.Sends {
			next := sort.Search(len(answered), func(i int) bool { return answered[i] >= s.Start })
			if s.Step != history.Write || s.Status == history.NotSent || s.Impatient || next == len(answered) {
				continue // after the last answer, reading the book shows that the tenant is served
			}
			if s.Status != history.Broken { // or a quiet tenant's wait for its next client would count
				t.LongestOutage = max(t.LongestOutage, answered[next]-s.Start)
			}
			s.End = answered[next]
			if victim, _, compound := t.excuses(s); !victim && !compound && s.End-s.Start > patience && next != reported {
				reported = next
				t.fail(Served, op, "no write was answered from %s to %s", seconds(s.Start), seconds(s.End))
			}
		}
	}
}
