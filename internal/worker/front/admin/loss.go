package admin

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// A worker knows of a lease only if it has a replica of it. A new directory has none, and a power cut may take
// those of a tenant that was just opening. To find such leases takes a scan of all leases. But one member that
// still runs is enough to report a lease. So storage remembers with which starts of the workers every lease was
// last known to be sound, and there is no scan until two workers differ from that.
// Those starts are the settings of the head [storage.CheckedStartsName], as JSON.

// removedStart makes a removal count as a restart.
const removedStart = 1

// starts and directories are by worker.
type (
	starts      map[string]uint64
	directories = map[string]lease.DirectoryID
)

type lossSearch struct {
	enrolled func(context.Context) (directories, error)
	ask      asker

	running singleflight.Group
	checked atomic.Pointer[starts] // as last read from storage, or written
	found   atomic.Pointer[losses] // by the last scan, which may have outlasted the call that began it
}

// losses is the part of a survey about tenants that no replica may speak for.
type losses struct {
	waiting    []string
	forgotten  []string // open by their heads, though no running worker holds them
	absent     []string // those of their workers that are down
	unreadable []string // whose heads don't say whether they are any of those
	searching  bool     // a scan is due, and has failed or not finished
	early      bool     // it found nothing, but its starts aren't stored yet
	of         starts   // with which a scan has ended
}

func (f *Fleet) findLosses(ctx context.Context, s survey) (l losses) {
	if checked := f.search.checked.Load(); checked == nil || s.restarted(*checked) > 0 {
		select {
		case <-f.search.running.DoChan("", func() (any, error) { return nil, f.searchHeads(context.WithoutCancel(ctx), s) }):
		case <-ctx.Done():
		}
		if checked = f.search.checked.Load(); checked == nil || s.mayHaveLost(*checked) {
			l.searching = s.storage == nil
			if found := f.search.found.Load(); found != nil {
				l.waiting, l.forgotten, l.absent = slices.Clone(found.waiting), found.forgotten, found.absent
				l.unreadable = found.unreadable
				l.searching = l.searching && (len(l.unreadable) == 0 && !found.early || !maps.Equal(found.of, s.starts()))
			}
		}
	}
	for _, load := range s.loads {
		l.waiting = append(l.waiting, load.Waiting...)
	}
	slices.Sort(l.waiting)
	l.waiting = slices.Compact(l.waiting)
	return l
}

func (s survey) directories() directories {
	now := directories{}
	for worker, load := range s.loads {
		if load.Directory != 0 {
			now[worker] = load.Directory
		}
	}
	return now
}

func (s survey) starts() starts {
	now := starts{}
	for worker, load := range s.loads {
		if load.Start != 0 {
			now[worker] = load.Start
		}
	}
	for _, worker := range s.record.Removed { // the view no longer shows that it is gone
		now[worker] = removedStart
	}
	return now
}

// restarted counts the workers that have started, or been removed, since the check.
func (s survey) restarted(checked starts) int {
	fresh := s.starts()
	maps.DeleteFunc(fresh, func(worker string, start uint64) bool { return checked[worker] == start })
	return len(fresh)
}

// mayHaveLost says whether a worker has started since the check, and a second has too, or is out.
func (s survey) mayHaveLost(checked starts) bool {
	workers := slices.DeleteFunc(slices.Collect(maps.Keys(checked)), func(worker string) bool { return checked[worker] == removedStart })
	for _, m := range s.view.Workers() {
		workers = append(workers, m.Name)
	}
	restarted := s.restarted(checked)
	return restarted > 1 || restarted == 1 && slices.ContainsFunc(workers, s.out)
}

// repaired says whether every worker has answered, and none holds a lease that has lost a member.
func (s survey) repaired() bool {
	return !s.repairing() && !slices.ContainsFunc(s.view.Workers(), func(m cluster.Member) bool { return !s.serves(m.Name) })
}

func (s survey) repairing() bool {
	var f findings
	s.judgeTenants(&f)
	return len(f.risks) > 0
}

func (f *Fleet) searchHeads(ctx context.Context, s survey) error {
	state, err := read(ctx, func(ctx context.Context) (storage.State, error) {
		return f.Storage.Read(ctx, storage.CheckedStartsName)
	})
	if err != nil {
		return err
	}
	var checked starts
	_ = json.Unmarshal(state.Head.Settings, &checked) // with none, every start is new
	f.search.checked.Store(&checked)
	switch {
	case s.mayHaveLost(checked):
		if last := f.search.found.Load(); last == nil || !last.early || !maps.Equal(last.of, s.starts()) {
			found, err := f.scanForLosses(ctx, s, checked)
			found.early = err == nil && len(found.waiting)+len(found.forgotten)+len(found.unreadable) == 0
			if f.search.found.Store(&found); !found.early {
				return err
			}
		}
		if s.repairing() { // the scan may have left such a lease to its writer, which may yet be the only one that knows of it
			return nil
		}
	case s.restarted(checked) == 0 || !s.repaired(): // or else a rolling restart needs no scan
		return nil
	}
	f.search.found.Store(nil)
	now := s.starts()
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err = storage.Update(ctx, f.Storage, storage.CheckedStartsName, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		head.Settings, err = json.Marshal(now)
		return head, err
	})
	if err == nil {
		f.search.checked.Store(&now)
	}
	return err
}

// scanForLosses also has each forgotten tenant opened, since nothing else would repair its lease.
func (f *Fleet) scanForLosses(ctx context.Context, s survey, checked starts) (found losses, _ error) {
	r, err := s.findMembers(ctx, f.search.enrolled)
	if err != nil {
		return found, err
	}
	var open []storage.Entry
	now := s.starts()
	// A writer that has run since the check still has its replicas, and speaks for those leases itself.
	doubted := func(writer string) bool {
		return !s.serves(writer) || now[writer] != checked[writer] || now[writer] <= removedStart
	}
	found.unreadable, err = eachLease(ctx, f.Storage, doubted, func(e storage.Entry) {
		if r.hasLostTwo(e.Head) {
			found.waiting = append(found.waiting, e.Name)
		} else if len(e.Head.Members) > 1 {
			open = append(open, e)
		}
	})
	if err == nil {
		err = r.askForReplicas(ctx, f.search.ask, open, s.serves)
	}
	if err != nil {
		return found, err
	}
	reopen := map[string][]string{}
	for _, e := range open {
		if !r.forgotten(e.Head) {
			continue
		}
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, e.Name) })
		if err != nil {
			return found, err
		}
		if state.Head.Lease != e.Head.Lease || state.Head.Cold() { // its replicas were freed since the scan
			continue
		}
		found.forgotten = append(found.forgotten, e.Name)
		found.absent = union(found.absent, nodesOf(r.with(absent, e.Head)))
		opener := s.self
		if i := slices.IndexFunc(e.Head.Members, func(m lease.Member) bool { return s.serves(m.Node) }); i >= 0 {
			opener = e.Head.Members[i].Node
		}
		reopen[opener] = append(reopen[opener], e.Name)
	}
	for worker, tenants := range reopen {
		_, _ = f.search.ask(ctx, askWait, worker, question{Reopen: tenants}) // the next scan asks again
	}
	found.of = now
	return found, nil
}

func (l losses) judge(f *findings) {
	if len(l.waiting) > 0 {
		f.riskFor(l.waiting, "Start their workers with their former directories, and the storage as it was. If those are lost, "+
			"`paddock accept-loss --all` gives up the commits since each tenant's last checkpoint.",
			"These tenants wait, since two of their workers have lost their directories, or storage their heads: %s.", names(l.waiting))
	}
	if len(l.forgotten) > 0 {
		do := "Wait. They are being opened again."
		if len(l.absent) > 0 {
			do = startOrRemove(l.absent)
		}
		f.riskFor(l.forgotten, do, "These tenants were open, and no running worker has their logs: %s.", names(l.forgotten))
	}
	if len(l.unreadable) > 0 {
		f.note("Bring back their objects in the bucket's folder heads/. Until then, keep the workers' directories.",
			"The heads of these tenants can't be read, so they can't be opened, and nothing says which workers have their commits: %s.", names(l.unreadable))
	}
	if l.searching && len(l.waiting)+len(l.forgotten) == 0 {
		f.risk("Wait. It looks at their open tenants once. On S3, it looks at every tenant while `paddock_lease_lists_incomplete` is 1 or an upgrade is unfinished.", "Workers have restarted or been removed, and the search for tenants that they have lost hasn't finished.")
	}
}
