package admin

import (
	"context"
	"maps"
	"slices"
	"strings"

	"paddock/internal/worker/replication"
)

// repairs has the tenants that need a takeover or a new standby, each with what holds it up.
type repairs map[string]replication.Stall

func (r repairs) add(tenant string, awaited []string, lossy bool) {
	r[tenant] = replication.Stall{Awaited: union(r[tenant].Awaited, awaited), Lossy: r[tenant].Lossy || lossy}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// findRepairs asks for the names behind the workers' counts, since each member of a lease counts it.
func (s *survey) findRepairs(ctx context.Context, askAll func(context.Context, question) []reply) {
	s.repairs = repairs{}
	if s.leastRepairs() == 0 {
		return
	}
	for _, r := range askAll(ctx, question{Repairs: true}) {
		for tenant, stall := range r.Repairs {
			if slices.ContainsFunc(stall.Awaited, s.answered) { // it runs, so nobody should remove it
				stall = replication.Stall{}
			}
			s.repairs.add(tenant, stall.Awaited, stall.Lossy)
		}
	}
}

// leastRepairs returns how many there are at least, going by the loads alone.
func (s survey) leastRepairs() (n int) {
	for _, load := range s.loads {
		n = max(n, load.Repairing)
	}
	return n
}

// judgeRepairs names each tenant in one problem.
func (s survey) judgeRepairs(f *findings) {
	var lossy, stalled, underWay []string
	for _, tenant := range slices.Sorted(maps.Keys(s.repairs)) {
		switch stall := s.repairs[tenant]; {
		case len(stall.Awaited) == 0:
			underWay = append(underWay, tenant)
		case stall.Lossy:
			lossy = append(lossy, tenant)
		default:
			stalled = append(stalled, tenant)
		}
	}
	if tenants := slices.Sorted(maps.Keys(s.stranded)); len(tenants) > 0 {
		f.riskFor(tenants, startOrGiveUp(s.stranded.awaited(tenants)),
			"These tenants can't be served, since all their workers are down: %s.", names(tenants))
	}
	if len(lossy) > 0 {
		f.riskFor(lossy, startOrGiveUp(s.repairs.awaited(lossy)),
			"These tenants can't be served, since two of their workers are down or lost: %s.", names(lossy))
	}
	if workers := s.repairs.awaited(stalled); len(workers) > 0 {
		f.riskFor(stalled, startOrRemove(workers),
			"These tenants can't be served without %s, since their other workers can't prove that they have every commit: %s.", names(workers), names(stalled))
	}
	n := len(underWay)
	if len(s.repairs) == 0 { // nobody was asked, or has answered
		n = s.leastRepairs()
	}
	if n > 0 {
		f.riskFor(underWay, "Wait. If it lasts over a minute, start the workers that are down, or remove those that are gone for good.",
			"Taking over, or replacing a standby, for %s.", count(n, "tenant"))
	}
}

// awaited returns, in order, the workers that any of the tenants waits for.
func (r repairs) awaited(tenants []string) (workers []string) {
	for _, tenant := range tenants {
		workers = union(workers, r[tenant].Awaited)
	}
	return workers
}

const startOr = "Start the workers that are down, with their disks. If they are gone for good, `paddock node remove "

func startOrRemove(workers []string) string {
	return startOr + strings.Join(workers, " ") + "` ends the wait. It refuses if that could lose commits."
}

func startOrGiveUp(workers []string) string {
	return startOr + strings.Join(workers, " ") + " --accept-loss` ends the wait, and loses the commits that only they had."
}
