package check

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// checkOversight judges what an op's cancellation, revocation or refusal means for its later requests.
func (t timing) checkOversight(op *history.Op) {
	var cancelled bool
	var withdrawals []history.Send
	var refusal history.Send
	for i, s := range op.Sends {
		switch {
		case s.Step == history.Cancel && s.Found > 0:
			cancelled = true
		case s.Step == history.Withdraw:
			withdrawals = append(withdrawals, s)
		case s.Step == history.OutOfScope:
			refusal = s
		case !s.OK():
		case s.Step == history.Commit && cancelled:
			t.fail(Cancels, op, "send %d succeeded", i)
		case s.Step == history.Withdrawn && slices.ContainsFunc(withdrawals, func(w history.Send) bool { return holdsAt(w, s.Worker) }):
			t.fail(Scoped, op, "send %d succeeded after the revocation", i)
		case s.Step == history.Inquiry && s.Found > 1:
			t.fail(Audited, op, "it has one refusal %d times", s.Found)
		case s.Step == history.Inquiry && s.Found == 0 && refusal.Status == http.StatusForbidden && !t.harmed(refusal.Worker, refusal.Start, s.End):
			t.fail(Audited, op, "it lacks the last refusal")
		}
	}
}

// holdsAt says whether a revocation's answer promises that the worker refuses the token. One that couldn't tell
// some workers names them, and promises it for the others, unless it couldn't list them all.
func holdsAt(revocation history.Send, worker string) bool {
	if revocation.Succeeded() || revocation.Status == http.StatusNotFound {
		return true
	}
	_, untold, stored := strings.Cut(revocation.Message, "may take the ended tokens until it reaches storage: ")
	return stored && !strings.Contains(untold, "failed to list") && !slices.Contains(strings.Split(untold, ", "), worker)
}

// harmed says whether a worker was a victim during some span, or there were several faults at once.
func (t timing) harmed(worker string, from, to time.Duration) bool {
	victim, _, compound := t.excuses(history.Send{Worker: worker, Start: from, End: to})
	return victim || compound
}

// checkUsage checks that no listing gives a lasting tenant less than one that had ended before it began.
func checkUsage(r *Report, ops []history.Op, books []history.Book) {
	type page struct {
		history.Send
		op *history.Op
	}
	var pages []page
	for i := range ops {
		for _, s := range ops[i].Sends {
			if len(s.Usage) > 0 {
				pages = append(pages, page{s, &ops[i]})
			}
		}
	}
	slices.SortFunc(pages, func(a, b page) int { return cmp.Compare(a.End, b.End) })
	for _, book := range books {
		highest := map[string][]int64{} // for each total, its highest value in the first so many pages
		for i, p := range pages {
			earlier := sort.Search(i, func(j int) bool { return pages[j].End >= p.Start })
			usage, listed := p.Usage[book.Tenant]
			for total := range usage {
				if highest[total] == nil {
					highest[total] = make([]int64, len(pages)+1)
				}
			}
			for total, upTo := range highest {
				upTo[i+1] = max(upTo[i], usage[total])
				if listed && usage[total] < upTo[earlier] {
					r.fail(UsageRises, p.op, "at %s, %s has %d for %s, after %d", seconds(p.Start), book.Tenant, usage[total], total, upTo[earlier])
				}
			}
		}
	}
}
