package nemesis

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

// The manual says that a slow worker comes back once it has been well for firstTerm, or, if it was slow
// before, for three times as long as it last was well.
const (
	firstTerm = 40 * time.Second
	termSlack = 30 * time.Second // for trials, and for what lingers after a fault

	// A run waits so long at its end for a worker's return.
	longestAwaited = 2 * time.Minute
)

var errOverstays = errors.New("its probation is over")

// A probation follows one process of a worker, by what its /readyz says.
type probation struct {
	pid       int
	slow      bool
	term      time.Duration // 0 until it is first slow
	wellSince time.Duration // as far as we have done it no harm
}

func (p *probation) observe(slow bool, now time.Duration) {
	switch {
	case !slow || p.slow:
	case p.term == 0:
		p.term, p.wellSince = firstTerm, now
	default: // its own count began at most a term before it came back, and that was after wellSince
		p.term, p.wellSince = 3*(now-p.wellSince+p.term), now
	}
	p.slow = slow
}

func (p *probation) due() time.Duration { return p.wellSince + p.term + termSlack }

// ready returns an error unless the worker is ready, or is slow and may still be.
func (n *Nemesis) ready(ctx context.Context, w *devcluster.Node) (probation, error) {
	_, err := n.Call(ctx, http.MethodGet, w.URL+"/readyz")
	slow := err != nil && strings.Contains(err.Error(), "this worker is slow")
	if err != nil && !slow {
		return probation{}, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	p, now := n.probations[w.Name], n.history.Now()
	if p == nil || p.pid != w.PID() {
		p = &probation{pid: w.PID()}
		n.probations[w.Name] = p
	}
	p.observe(slow, now)
	if slow && now > p.due() {
		return *p, fmt.Errorf("%w: %s has been unharmed for %.0f s: %w", errOverstays, w.Name, (now - p.wellSince).Seconds(), err)
	}
	return *p, nil
}

// restartProbations gives its whole term again to each slow worker that a fault may have made look slow.
func (n *Nemesis) restartProbations(f history.Fault, healed time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, p := range n.probations {
		if p.slow && (f.Compound || slices.Contains(f.Victims, name)) {
			p.wellSince = healed
		}
	}
}

// awaitProbations sees the slow workers come back after the last fault, and records any that doesn't.
func (n *Nemesis) awaitProbations(ctx context.Context) {
	end := n.history.Now() + longestAwaited
	for _, w := range n.members("worker") {
		p, err := n.ready(ctx, w)
		for err == nil && p.slow && p.due() < end && ctxtime.Sleep(ctx, time.Second) {
			p, err = n.ready(ctx, w)
		}
		if errors.Is(err, errOverstays) {
			now := n.history.Now()
			n.history.Fault(history.Fault{Kind: "probation", Victims: []string{w.Name}, Start: now, End: now, Error: err.Error()})
		}
	}
}
