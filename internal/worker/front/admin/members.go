package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// A fate is what has become of one member of a lease. The status, `node remove` and `accept-loss` all go by it.
type fate int

const (
	kept   fate = iota
	absent      // its worker is down, and may return with the replica
	lost        // as in T2: its worker was removed, has another directory now, or lacks the replica
)

// An asker is [Fleet.askWithin].
type asker func(ctx context.Context, wait time.Duration, worker string, q question) (reply, error)

// memberFacts is what is known of the workers that heads may name.
type memberFacts struct {
	survey
	directories directories              // as each worker says, or as it last enrolled
	missing     map[lease.ReplicaID]bool // replicas that their workers don't hold: true if lost, and false if never on disk
}

// findMembers also knows a directory whose worker has stopped again, or is late with its answer.
func (s survey) findMembers(ctx context.Context, enrolled func(context.Context) (directories, error)) (memberFacts, error) {
	all, err := read(ctx, enrolled)
	r := memberFacts{survey: s, directories: directories{}, missing: map[lease.ReplicaID]bool{}}
	maps.Copy(r.directories, all)
	maps.Copy(r.directories, s.directories())
	return r, err
}

// currentMembers is for a command, which can't count on a worker that doesn't answer, whatever the view says of it.
func (f *Fleet) currentMembers(ctx context.Context) (memberFacts, error) {
	s := survey{view: &cluster.View{}, loads: f.loads(ctx), record: *f.Records.Current()}
	return s.findMembers(ctx, f.Records.Directories)
}

// among takes all other workers for down. One that is starting tells its load before it can take part in a takeover.
func (r memberFacts) among(running map[string]bool) memberFacts {
	r.loads = maps.Clone(r.loads)
	maps.DeleteFunc(r.loads, func(worker string, _ cluster.Load) bool { return !running[worker] })
	return r
}

func (r memberFacts) fate(m lease.Member) fate {
	switch directory := r.directories[m.Node]; {
	case slices.Contains(r.record.Removed, m.Node), directory != 0 && !m.In(directory), r.missing[m.Replica]:
		return lost
	case r.gone(m.Node):
		return absent
	}
	return kept
}

// with returns the head's members that have met the fate.
func (r memberFacts) with(want fate, head lease.Head) []lease.Member {
	return slices.DeleteFunc(slices.Clone(head.Members), func(m lease.Member) bool { return r.fate(m) != want })
}

// replaced returns the lost members whose names live on. A lease that has lost only the other kind doesn't wait.
func (r memberFacts) replaced(head lease.Head) []lease.Member {
	return slices.DeleteFunc(r.with(lost, head), func(m lease.Member) bool { return slices.Contains(r.record.Removed, m.Node) })
}

// hasLostTwo says whether one of the head's members was replaced, and a second is lost or absent.
func (r memberFacts) hasLostTwo(head lease.Head) bool {
	return len(r.replaced(head)) > 0 && len(head.Members)-len(r.with(kept, head)) > 1
}

// awaited returns the members that are down, and without whose answers no takeover can finish, with consent or without (T2).
func (r memberFacts) awaited(head lease.Head) []lease.Member {
	if len(head.Members)-len(r.with(kept, head)) < 2 || r.fate(head.Members[0]) == kept {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(head.Members), func(m lease.Member) bool {
		return !r.gone(m.Node) || slices.Contains(r.record.Removed, m.Node)
	})
}

// forgotten says whether no running member holds its replica, so that none knows of the lease.
func (r memberFacts) forgotten(head lease.Head) bool {
	return len(head.Members) > 1 && !slices.ContainsFunc(r.with(kept, head), func(m lease.Member) bool {
		_, missing := r.missing[m.Replica]
		return !missing && r.serves(m.Node)
	})
}

// eachLease visits the tenants whose heads have members, and returns those whose heads can't be read. If it fails, it may have visited some.
// It may leave out those whose writers aren't chosen, unless that is nil.
func eachLease(ctx context.Context, s storage.Storage, writers func(string) bool, visit func(storage.Entry)) (unreadable []string, _ error) {
	leases, err := s.Leases(ctx, writers)
	for _, e := range leases {
		if e.Unreadable {
			unreadable = append(unreadable, e.Name)
		} else {
			visit(e)
		}
	}
	if err != nil {
		return unreadable, noStorage(err)
	}
	return unreadable, nil
}

// askForReplicas finds the replicas that a power cut or an old copy of a directory has taken. No head shows those.
func (r memberFacts) askForReplicas(ctx context.Context, ask asker, tenants []storage.Entry, whom func(worker string) bool) error {
	replicas := map[string][]lease.ReplicaID{}
	for _, e := range tenants {
		for _, m := range r.with(kept, e.Head) {
			if whom(m.Node) {
				replicas[m.Node] = append(replicas[m.Node], m.Replica)
			}
		}
	}
	for worker, ids := range replicas {
		answer, err := ask(ctx, recordWait, worker, question{Replicas: ids})
		if err != nil {
			return api.Errorf(api.Unavailable, "%s didn't say whether it has its replicas: %v", worker, err)
		}
		maps.Copy(r.missing, answer.Missing)
	}
	return nil
}

func nodesOf(members []lease.Member) (nodes []string) {
	for _, m := range members {
		nodes = append(nodes, m.Node)
	}
	return nodes
}
