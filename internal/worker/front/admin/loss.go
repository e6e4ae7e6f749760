package admin

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A worker knows that a tenant waits only if it has a replica of it, or has been asked for it. To find
// the others takes a scan of all heads. So storage remembers with which directories a scan last found
// none, and there is no other until two workers differ from that.

// checkedName is the head whose settings are those directories, as JSON.
const checkedName = ".directories"

// directories are by worker.
type directories = map[string]lease.DirectoryID

type lossSearch struct {
	enrolled func(context.Context) (directories, error)
	running  singleflight.Group
	checked  atomic.Pointer[directories] // as last read from storage
	found    atomic.Pointer[[]string]    // by the last scan, which may have outlasted the call that began it
}

// losses is the part of a survey about tenants that wait.
type losses struct {
	waiting   []string
	searching bool // it failed, or hasn't finished
}

func (f *Fleet) findLosses(ctx context.Context, s survey) (l losses) {
	for _, load := range s.loads {
		l.waiting = append(l.waiting, load.Waiting...)
	}
	if checked := f.search.checked.Load(); checked == nil || s.mayHaveLost(*checked) {
		select {
		case result := <-f.search.running.DoChan("", func() (any, error) { return nil, f.searchHeads(context.WithoutCancel(ctx), s) }):
			l.searching = result.Err != nil && s.storage == nil
		case <-ctx.Done():
			l.searching = s.storage == nil
		}
		if found := f.search.found.Load(); found != nil {
			l.waiting = append(l.waiting, *found...)
		}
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

// mayHaveLost says whether a directory is new, and a second is new or gone.
func (s survey) mayHaveLost(checked directories) bool {
	fresh := s.directories()
	maps.DeleteFunc(fresh, func(worker string, id lease.DirectoryID) bool { return checked[worker] == id })
	return len(fresh) > 1 || len(fresh) == 1 && slices.ContainsFunc(slices.Collect(maps.Keys(checked)), s.gone)
}

func (f *Fleet) searchHeads(ctx context.Context, s survey) error {
	state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, checkedName) })
	if err != nil {
		return err
	}
	var checked directories
	_ = json.Unmarshal(state.Head.Settings, &checked) // with none, every directory is new
	f.search.checked.Store(&checked)
	if !s.mayHaveLost(checked) {
		f.search.found.Store(nil)
		return nil
	}
	r, err := s.callRoll(ctx, f.search.enrolled)
	if err != nil {
		return err
	}
	var found []string
	err = scan(ctx, f.Storage, "", func(e storage.Entry) {
		if r.hasLostTwo(e.Head) {
			found = append(found, e.Name)
		}
	})
	f.search.found.Store(&found)
	if err != nil || len(found) > 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err = storage.Update(ctx, f.Storage, checkedName, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		head.Settings, err = json.Marshal(s.directories())
		return head, err
	})
	return err
}

func (l losses) judge(f *findings) {
	if len(l.waiting) > 0 {
		f.risk("Start their workers with their former directories, and the storage as it was. If those are lost, and no worker "+
			"runs on them any more, `paddock accept-loss --all` gives up the commits since each tenant's last checkpoint.",
			"These tenants wait, since two of their workers have lost their directories, or storage their heads: %s.", names(l.waiting))
	} else if l.searching {
		f.risk("Wait.", "Workers have new directories, and the search for tenants that needed the old ones hasn't finished.")
	}
}
