package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"paddock/internal/cluster"
)

const (
	// foundingStagger is how much longer each coordinator holds back than the one before it by name.
	foundingStagger = time.Second
	// foundingLimit is how long a coordinator waits for the cluster that another has just founded. Its first election alone may take a second.
	foundingLimit = 5 * time.Second
	// turnLimit is how long a coordinator waits for others to join before it.
	turnLimit = 3 * time.Second
)

// A formation decides when a waiting coordinator founds an etcd cluster, or joins one.
//
// Founding takes a waiting majority, so that a coordinator that is only cut off founds nothing. Bad
// timing can still make two clusters. That risks no data, and the weaker one dissolves once the two
// can see each other, before it takes any node if it can.
type formation struct {
	since  time.Time // since when this coordinator has been first among a waiting majority
	queued time.Time // since when it has waited for its turn to join
}

func (f *formation) shouldFound(self string, all []string, others map[string]cluster.CoordinatorStatus, now time.Time) bool {
	waiting := []string{self}
	wait := time.Duration(slices.Index(slices.Sorted(slices.Values(all)), self)) * foundingStagger
	for name, status := range others {
		if status.Cluster == 0 {
			waiting = append(waiting, name)
		} else if status.Voters <= 1 {
			wait += foundingLimit
		}
	}
	if 2*len(waiting) <= len(all) || slices.Min(waiting) != self {
		f.since = time.Time{}
		return false
	}
	if f.since.IsZero() {
		f.since = now
	}
	return now.Sub(f.since) >= wait
}

// shouldJoin lets coordinators join one at a time, by name. Raft drops a change of members while
// another is under way, and etcd then takes seconds to notice.
func (f *formation) shouldJoin(self string, others map[string]cluster.CoordinatorStatus, now time.Time) bool {
	if f.queued.IsZero() {
		f.queued = now
	}
	for name, status := range others {
		if ahead := status.Cluster != 0 || name < self; ahead && !status.Serving {
			return now.Sub(f.queued) >= turnLimit
		}
	}
	return true
}

// formed says whether nobody is about to join own cluster, or another of its coordinators has stopped waiting for that.
func formed(own uint64, others map[string]cluster.CoordinatorStatus) bool {
	return anyStatus(others, func(s cluster.CoordinatorStatus) bool { return s.Cluster == own && s.Open }) ||
		!anyStatus(others, func(s cluster.CoordinatorStatus) bool { return s.Cluster != own || !s.Serving })
}

// outranked says whether a coordinator should give up its cluster for another.
func outranked(own cluster.CoordinatorStatus, others map[string]cluster.CoordinatorStatus) bool {
	rival, ok := strongest(others)
	return ok && rival.Cluster != own.Cluster && (!own.Serving || compareStrength(rival, own) > 0)
}

func anyStatus(statuses map[string]cluster.CoordinatorStatus, is func(cluster.CoordinatorStatus) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(statuses)), is)
}

// strongest returns a serving coordinator of the cluster that all should be in, if any serves.
func strongest(statuses map[string]cluster.CoordinatorStatus) (best cluster.CoordinatorStatus, ok bool) {
	for _, status := range statuses {
		if status.Serving && (!ok || compareStrength(status, best) > 0) {
			best, ok = status, true
		}
	}
	return best, ok
}

func compareStrength(a, b cluster.CoordinatorStatus) int {
	return cmp.Or(cmp.Compare(a.Voters, b.Voters), cmp.Compare(a.Cluster, b.Cluster))
}
