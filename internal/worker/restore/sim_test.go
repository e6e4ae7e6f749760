package restore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/provision"
)

var seeds = flag.Uint64("seeds", 150, "how many restores to simulate")

// surely repeats a step, at any worker, until it succeeds.
func (w *world) surely(step func(context.Context, *worker) error) {
	for tries := 0; ; tries++ {
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		err := step(ctx, w.anyWorker())
		if cancel(); err == nil {
			return
		}
		if tries == 200 {
			w.Errorf("a step never succeeds: %v", err)
			return
		}
	}
}

// begin says whether the cluster took the restore.
func (w *world) begin() (taken bool) {
	w.surely(func(ctx context.Context, k *worker) error {
		record, err := k.Update(ctx, func(r *cluster.Record) error {
			if r.Blank() {
				r.Restoring, r.Restore = "snapshot", &cluster.Restore{Shares: Shares(w), Round: 1}
			}
			return nil
		})
		taken = record.FromBackup()
		return err
	})
	return taken
}

func (w *world) copying() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record.Copying()
}

// An owner is the only client of one of the backup's names, and so knows what that must hold.
type owner struct {
	*world
	Found
	acknowledged atomic.Uint64
	ending       atomic.Bool
	ended        atomic.Bool
	purged       bool
	successor    lease.TenantID
}

func (o *owner) pause() { time.Sleep(time.Duration(o.roll(8000)) * time.Millisecond) }

func (o *owner) live() {
	for range o.roll(4) {
		o.pause()
		o.surely([]func(context.Context, *worker) error{o.commit, o.read, o.createInVain}[o.roll(3)])
	}
	if storage.IsTemplate(o.Name) || o.roll(2) == 0 {
		return
	}
	o.pause()
	o.purged = o.roll(3) == 0
	o.ending.Store(true)
	o.surely(o.delete)
	o.ended.Store(true)
	if o.pause(); o.roll(2) == 0 {
		o.surely(o.createAgain)
	}
	if o.purged = o.purged || o.roll(2) == 0; o.purged {
		o.surely(o.erase)
	}
}

func (o *owner) check(how string, head lease.Head, atLeast uint64) {
	if !head.Exists() || head.Tenant != o.Head.Tenant || uint64(head.TXID) < atLeast {
		o.Errorf("%s shows %s as %+v, after txid %d", how, o.Name, head, atLeast)
	}
}

func (o *owner) commit(ctx context.Context, k *worker) error {
	head, err := storage.Update(ctx, k.Restorer, o.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		o.check("a claim", head, o.acknowledged.Load())
		head.TXID++
		return head, nil
	})
	if err == nil {
		o.acknowledged.Store(uint64(head.TXID))
	}
	return err
}

func (o *owner) read(ctx context.Context, k *worker) error {
	state, err := k.Read(ctx, o.Name)
	if err != nil {
		return err
	}
	o.check("a read", state.Head, o.acknowledged.Load())
	listed, err := k.ListFiles(ctx, o.Name)
	for _, file := range o.Files {
		part := make([]byte, 1)
		if err == nil {
			err = k.ReadFile(ctx, o.Name, file.Name, 0, part)
		}
		if errors.Is(err, storage.ErrNoFile) || err == nil && (part[0] != file.Name[0] || !slices.Contains(listed, file)) {
			o.Errorf("%s lacks %s, among %v: %q, %v", o.Name, file.Name, listed, part, err)
		}
	}
	return err
}

func (o *owner) createInVain(ctx context.Context, k *worker) error {
	_, err := k.provisioner.Empty(ctx, o.Name, nil)
	if err == nil {
		o.Errorf("%s was created over the backup's", o.Name)
	}
	if errors.Is(err, provision.ErrExists) {
		return nil
	}
	return err
}

func (o *owner) delete(ctx context.Context, k *worker) error {
	_, err := storage.Update(ctx, k.Restorer, o.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if head.Deleted, head.SweepAt = true, 1; o.purged {
			head.Manifest = nil
		}
		return head, nil
	})
	return err
}

func (o *owner) createAgain(ctx context.Context, k *worker) error {
	if _, err := k.provisioner.Empty(ctx, o.Name, nil); err != nil && !errors.Is(err, provision.ErrExists) {
		return err
	}
	head, err := k.provisioner.Settled(ctx, o.Name)
	if o.successor = head.Tenant; err == nil && head.Tenant == o.Head.Tenant {
		o.Errorf("%s came back after its deletion", o.Name)
	}
	return err
}

// erase does what a purge and the janitor do.
func (o *owner) erase(ctx context.Context, k *worker) error {
	head, err := storage.Update(ctx, k.Restorer, o.Name, func(_ lease.Number, head lease.Head) (lease.Head, error) { return head, nil })
	if err == nil && head.Deleted {
		err = deleted.Keep(ctx, k.Restorer, o.Name, head, time.Now())
	}
	gone := deleted.Tenant{Name: o.Name, Head: o.Head}
	if err == nil {
		err = deleted.Purge(ctx, k.Restorer, gone, func(deleted.Tenant) error { return nil })
	}
	if err == nil {
		head, err = k.provisioner.Settled(ctx, gone.Key())
	}
	if err == nil {
		gone, err = deleted.Read(gone.Key(), head)
	}
	if err != nil {
		return err
	}
	return deleted.Erase(ctx, k.Restorer, gone)
}

// list checks a listing in short pages against what was acknowledged before it.
func (w *world) list(owners []*owner) {
	prefix := []string{"", "", "t00", "t002", storage.TemplatePrefix}[w.roll(5)]
	owners = slices.DeleteFunc(slices.Clone(owners), func(o *owner) bool {
		return !strings.HasPrefix(o.Name, prefix) || prefix == "" && storage.IsTemplate(o.Name)
	})
	before, ended := make([]uint64, len(owners)), make([]bool, len(owners))
	for i, o := range owners {
		before[i], ended[i] = o.acknowledged.Load(), o.ended.Load()
	}
	var entries []storage.Entry
	for page, limit, first := (storage.Page{}), 1+w.roll(8), true; first || page.Next != ""; first = false {
		after := page.Next
		w.surely(func(ctx context.Context, k *worker) (err error) {
			page, err = k.List(ctx, storage.Query{Prefix: prefix, After: after, Limit: limit})
			return err
		})
		if entries = append(entries, page.Entries...); len(page.Entries) > limit {
			w.Errorf("a page of %d has %d", limit, len(page.Entries))
		}
	}
	if !slices.EqualFunc(entries, owners, func(e storage.Entry, o *owner) bool { return e.Name == o.Name }) {
		w.Errorf("the listing of %q has %d names, and not %d", prefix, len(entries), len(owners))
		return
	}
	for i, o := range owners {
		if head := entries[i].Head; !o.ending.Load() {
			o.check("a listing", head, before[i])
		} else if ended[i] && head.Exists() && head.Tenant == o.Head.Tenant {
			w.Errorf("a listing has %s after its deletion", o.Name)
		}
	}
}

// audit looks at storage alone, as the workers will once the place is gone.
func (o *owner) audit() {
	state, _ := o.heads.Storage.Read(o.Context(), o.Name) // memory never fails
	switch head := state.Head; {
	case !o.ended.Load():
		o.check("storage", head, o.acknowledged.Load())
	case head.Exists() != (o.successor != lease.TenantID{}) || head.Exists() && head.Tenant != o.successor:
		o.Errorf("after its deletion %s is %+v", o.Name, head)
	}
	want := len(o.Files)
	if o.purged {
		want = 0
	}
	if files, _ := o.heads.ListFiles(o.Context(), o.Name); len(files) != want {
		o.Errorf("%s has the files %v, and not %d", o.Name, files, want)
	}
}

func simulate(t *testing.T, life func(context.Context, *world)) {
	t.Parallel()
	cache := pagestest.NewCache(t, memory.New())
	for seed := range *seeds {
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed, 1+int(seed%12), cache)
				ctx, cancel := context.WithCancel(t.Context())
				for number := range w.workers {
					w.start(ctx, number)
				}
				life(ctx, w)
				cancel()
				w.running.Wait()
				time.Sleep(workTimeout)
			})
		}) {
			return
		}
	}
}

func TestNothingIsLostOrRevivedWhateverHappensDuringARestore(t *testing.T) {
	simulate(t, func(ctx context.Context, w *world) {
		w.begin()
		var owners []*owner
		var clients sync.WaitGroup
		for _, f := range w.backup {
			o := &owner{world: w, Found: f}
			o.acknowledged.Store(uint64(f.Last()))
			owners = append(owners, o)
			clients.Go(o.live)
		}
		clients.Go(func() {
			for range w.roll(4) {
				ctxtime.Sleep(ctx, time.Duration(w.roll(8000))*time.Millisecond)
				w.start(ctx, w.roll(len(w.workers)))
			}
		})
		for range 3 {
			clients.Go(func() {
				for began := time.Now(); w.copying() && !w.Failed(); w.list(owners) {
					if time.Since(began) > time.Hour {
						w.Error("the restore never ends")
					}
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Minute) // for a worker that was doing a share a second time
		for _, o := range owners {
			if o.purged && w.rivals { // the janitor's later visits are for a file of a rival that died once the share was done
				w.surely(o.erase)
			}
			o.audit()
		}
		if p, err := Progress(ctx, w.heads.Storage, w.anyWorker().Current()); err != nil || !p.Done || p.Tenants != len(w.backup)-1 {
			w.Errorf("the progress is %+v, %v", p, err)
		}
	})
}

func TestOfACreationAndARestoreOnlyOneBegins(t *testing.T) {
	simulate(t, func(ctx context.Context, w *world) {
		created := make(chan error)
		go func() {
			_, err := w.anyWorker().provisioner.Empty(ctx, w.backup[1].Name, nil)
			created <- err
		}()
		time.Sleep(time.Duration(w.roll(150)) * time.Millisecond)
		if taken, err := w.begin(), <-created; taken && err == nil {
			w.Error("a tenant was created under a name of the backup's")
		}
	})
}

func TestEachTenantIsInOneShare(t *testing.T) {
	t.Parallel()
	for _, tenants := range []int{0, 1, 3, 7, 49, 50, 400} {
		synctest.Test(t, func(t *testing.T) {
			w, seen := newWorld(t, 0, tenants, nil), map[string]int{}
			for share := range Shares(w) {
				for failed := true; failed; {
					failed = false
					for f, err := range namesOf(t.Context(), w, share, "") {
						if failed = err != nil; !failed {
							seen[f.Name]++
						}
					}
				}
			}
			if slices.ContainsFunc(w.backup, func(f Found) bool { return seen[f.Name] != 1 }) {
				t.Errorf("the shares of %d tenants have %v", tenants, seen)
			}
		})
	}
}
