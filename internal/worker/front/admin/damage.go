package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/store"
	"paddock/internal/worker/pages/pagefile"
)

// A store reports the files that it lists and can't read. It can't know which tenants need a template's, nor, once a loss
// of its peers is accepted, which files only they had. Those take a look at every head.

const inspectsAtOnce = 16

// An inspection is the one look at the files of every tenant and template that follows an accepted loss.
// The last is the settings of the head [storage.InspectedName], as JSON.
type inspection struct {
	Losses  uint64   `json:"losses"`
	Lacking []string `json:"lacking,omitempty"`
}

type damageSearch struct {
	running singleflight.Group
	last    atomic.Pointer[damage]
}

// damage is the part of a survey about tenants whose files are gone.
type damage struct {
	cause     string // what the stores said, when it was found
	tenants   []string
	searching bool      // the search has failed or not finished
	until     time.Time // for which a long search stands
}

func (f *Fleet) findDamage(ctx context.Context, stores []store.NodeStatus) damage {
	var losses uint64
	var templates []string
	for _, node := range stores {
		if node.State != store.Up {
			return damage{} // that is a risk already, and its files may be on their way
		}
		losses, templates = losses+node.Losses, append(templates, node.LostTemplates...)
	}
	if losses == 0 && len(templates) == 0 {
		return damage{}
	}
	cause := fmt.Sprint(losses, templates)
	if last := f.damage.last.Load(); last != nil && last.cause == cause && time.Now().Before(last.until) {
		return *last
	}
	select {
	case <-ctx.Done():
	case <-f.damage.running.DoChan("", func() (any, error) {
		began := time.Now()
		tenants, err := f.searchDamage(context.WithoutCancel(ctx), losses, templates)
		f.damage.last.Store(&damage{cause, tenants, err != nil, time.Now().Add(min(10*time.Since(began), time.Minute))})
		return nil, nil
	}):
	}
	if last := f.damage.last.Load(); last != nil && last.cause == cause {
		return *last
	}
	return damage{searching: true}
}

// searchDamage returns some of the tenants that lack a file, or whose template does, if there are any.
func (f *Fleet) searchDamage(ctx context.Context, losses uint64, templates []string) (tenants []string, _ error) {
	inspected, err := f.inspection(ctx, losses)
	if err != nil {
		return nil, err
	}
	for _, name := range inspected.Lacking { // it may have been purged or restored since
		template := storage.IsTemplate(name)
		if !template && len(tenants) > maxNamed {
			continue
		}
		switch lacks, err := f.lacksFile(ctx, name); {
		case err != nil:
			return tenants, err
		case lacks && template:
			templates = append(templates, name)
		case lacks:
			tenants = append(tenants, name)
		}
	}
	if len(templates) == 0 || len(tenants) > 0 {
		return tenants, nil
	}
	for e, err := range storage.Scan(ctx, f.Storage, "") {
		if err != nil || len(tenants) > maxNamed {
			return tenants, err
		}
		if m, _ := pagefile.ParseManifest(e.Head.Manifest); slices.Contains(templates, m.Template.Name) {
			tenants = append(tenants, e.Name)
		}
	}
	return tenants, nil
}

// inspection returns the one for these losses, and makes it if no worker has.
func (f *Fleet) inspection(ctx context.Context, losses uint64) (found inspection, _ error) {
	state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, storage.InspectedName) })
	_ = json.Unmarshal(state.Head.Settings, &found) // with none, it has no losses
	if err != nil || found.Losses == losses {
		return found, err
	}
	found = inspection{Losses: losses}
	var mu sync.Mutex
	group, looking := errgroup.WithContext(ctx)
	group.SetLimit(inspectsAtOnce)
	for _, prefix := range []string{storage.TemplatePrefix, ""} {
		err = errors.Join(err, scan(looking, f.Storage, prefix, func(e storage.Entry) {
			group.Go(func() error {
				lacks, err := f.lacksFile(looking, e.Name)
				mu.Lock()
				defer mu.Unlock()
				if lacks {
					found.Lacking = append(found.Lacking, e.Name)
				}
				return err
			})
		}))
	}
	if err = errors.Join(group.Wait(), err); err != nil {
		return found, err
	}
	slices.Sort(found.Lacking)
	if len(found.Lacking) > maxPage { // too many for a head, so the next search looks at them all again
		return found, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	_, err = storage.Update(ctx, f.Storage, storage.InspectedName, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		head.Settings, err = json.Marshal(found)
		return head, err
	})
	return found, err
}

// lacksFile says whether a file of the name's last checkpoint can't be read, though its head can.
func (f *Fleet) lacksFile(ctx context.Context, name string) (bool, error) {
	for failed := (lease.Version{}); ; {
		state, err := read(ctx, func(ctx context.Context) (storage.State, error) { return f.Storage.Read(ctx, name) })
		if err != nil || !state.Head.Exists() {
			return false, err
		}
		if state.Head.Version == failed { // or else a later checkpoint may have freed the file
			return true, nil
		}
		if f.touchFiles(ctx, name, state.Head) == nil {
			return false, nil
		}
		failed = state.Head.Version
	}
}

func (f *Fleet) touchFiles(ctx context.Context, name string, head lease.Head) error {
	needs := pagefile.Needs{}
	_, err := read(ctx, func(ctx context.Context) (any, error) { return nil, f.Pages.AddLatest(ctx, needs, name, head) })
	for file, size := range needs {
		if err == nil && size > 0 {
			_, err = read(ctx, func(ctx context.Context) (any, error) {
				return nil, f.Storage.ReadFile(ctx, name, file, size-1, make([]byte, 1))
			})
		}
	}
	if err == nil {
		_, err = read(ctx, func(ctx context.Context) (any, error) { return nil, f.touchTemplate(ctx, name, head) })
	}
	return err
}

// touchTemplate fails if the tenant shares pages with a template that storage no longer has, though it may have a namesake.
func (f *Fleet) touchTemplate(ctx context.Context, name string, head lease.Head) error {
	files, m, err := f.Pages.Files(name, head)
	if err != nil || m.Template.Name == "" {
		return err
	}
	if state, err := f.Storage.Read(ctx, m.Template.Name); err != nil || state.Head.Exists() && state.Head.Tenant == m.Template.ID {
		return err
	}
	catalog, err := files.Catalog(ctx, m.Latest.Catalog)
	if err == nil && slices.ContainsFunc(catalog.Image.Files(), func(id pagefile.FileID) bool { return id.Shared }) {
		return storage.ErrNoFile
	}
	return err
}

func (d damage) judge(f *findings) {
	if len(d.tenants) > 0 {
		some := strings.Join(d.tenants[:min(len(d.tenants), maxNamed)], ", ")
		if len(d.tenants) > maxNamed {
			some += " and more"
		}
		f.risk("Bring back a store's packs, or purge those tenants and restore them from a backup.",
			"Storage has lost files of these tenants, or of their templates: %s.", some)
	} else if d.searching {
		f.risk("Wait. It looks at every tenant once.", "Storage may have lost files, and the search for tenants that need them hasn't finished.")
	}
}
