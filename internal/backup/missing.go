package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/restore"
	"paddock/internal/worker/tenant/history"
)

// A Difference is something that the old cluster has, and the one that was restored from its backup lacks.
type Difference struct {
	Tenant string `json:"tenant"`
	What   string `json:"what"`            // changed, created, deleted, replaced, diverged or left-out
	After  string `json:"after,omitempty"` // if it has changed, the cursor from which its feed gives the commits that weren't restored
}

// A comparison goes through the old cluster's names beside those that were restored.
type comparison struct {
	cluster *Cluster
	view    *View
	reader  *Reader
}

// Missing passes visit, in order, each tenant that differs between the old cluster and what was restored from its place.
func Missing(ctx context.Context, old *Cluster, place Place, visit func(Difference) error) (err error) {
	c := comparison{cluster: old}
	if c.view, err = restoredView(ctx, place); err != nil {
		return err
	}
	if asked, err := old.describe(ctx, "cluster"); err != nil || asked.Storage != c.view.Cluster().Storage {
		return cmp.Or(err, fmt.Errorf("run this against the old cluster, %s, and not against %s", c.view.Cluster().Storage, asked.Storage))
	}
	if c.reader, err = NewReader(ctx, place, c.view.snapshot); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.reader.Close()) }()
	for after := ""; ; {
		page, err := get[api.StoredList](ctx, old, "names?of=tenants&after="+url.QueryEscape(after))
		if err != nil {
			return err
		}
		differences, err := c.page(ctx, page.Names, c.view.After(ctx, false, after))
		for i := 0; i < len(differences) && err == nil; i++ {
			err = visit(differences[i])
		}
		if err != nil || len(page.Names) == 0 {
			return err
		}
		after = page.Names[len(page.Names)-1].Name
	}
}

// restoredView opens what the restore that fenced the place has chosen, without what it has given up.
func restoredView(ctx context.Context, place Place) (*View, error) {
	var without []string
	var h hold
	by, err := place.Get(ctx, fenceKey)
	if err == nil {
		err = load(ctx, place, holdKey(string(by)), &h)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("no cluster has been restored from that place, except perhaps with --no-fence")
	}
	if cluster, _, _ := strings.Cut(string(by), "_"); err == nil {
		without, err = givenUp(ctx, place, cluster)
	}
	if err != nil {
		return nil, err
	}
	view, err := OpenView(ctx, place, h.Cut)
	if err == nil {
		view.giveUp(without)
	}
	return view, err
}

// page compares a page of the old cluster's names, which has its tombstones too.
func (c comparison) page(ctx context.Context, names []api.Stored, restored iter.Seq2[restore.Found, error]) ([]Difference, error) {
	found := map[string]restore.Found{}
	for f, err := range restored {
		if err != nil {
			return nil, err
		}
		if len(names) == 0 || f.Name > names[len(names)-1].Name {
			break
		}
		found[f.Name] = f
	}
	differences, err := parallel.TryMap(ctx, namesAtOnce, names, func(ctx context.Context, stored api.Stored) (d Difference, err error) {
		if d, err = c.compare(ctx, stored, found[stored.Name]); err != nil {
			err = fmt.Errorf("comparing %s: %w", stored.Name, err)
		}
		return d, err
	})
	return slices.DeleteFunc(differences, func(d Difference) bool { return d.What == "" }), err
}

func (c comparison) compare(ctx context.Context, stored api.Stored, restored restore.Found) (Difference, error) {
	d := Difference{Tenant: stored.Name}
	old, err := newEntry(row{Name: stored.Name, Head: stored.Head})
	switch has, had := old.head.Exists(), restored.Name != ""; {
	case err != nil || !has && !had:
	case has && c.view.leavesOut(ctx, old):
		d.What = "left-out"
	case !had:
		d.What = "created"
	case !has:
		d.What = "deleted"
	case old.head.Tenant != restored.Head.Tenant:
		d.What = "replaced"
	default:
		d.What, d.After, err = c.histories(ctx, old)
	}
	return d, err
}

// histories compares those of a tenant that both have. An open one is asked for a checkpoint.
func (c comparison) histories(ctx context.Context, old entry) (what, after string, _ error) {
	restored, err := c.view.find(ctx, c.view.snapshot, old.Name)
	if err == nil && !old.head.Cold() {
		var stored api.Stored
		if stored, err = get[api.Stored](ctx, c.cluster, namePath(old.Name)); err == nil {
			old, err = newEntry(row{Name: old.Name, Head: stored.Head})
		}
	}
	if err != nil {
		return "", "", err
	}
	later, earlier, read := restored, old, restored.reader(c.view.place, newSmallFiles())
	ahead := old.head.TXID > restored.end().TXID
	if ahead {
		later, earlier, read = old, restored, c.cluster.reader(old.Name)
	}
	switch continued, err := continues(ctx, later, earlier, read); {
	case err != nil && !errors.Is(err, errExpired):
		return "", "", err
	case !continued:
		return "diverged", "", nil
	case !ahead:
		return "", "", nil
	}
	after, err = c.cursor(ctx, restored)
	return "changed", after, err
}

func (c comparison) cursor(ctx context.Context, e entry) (string, error) {
	defer c.reader.files.remove(e.Name)
	head, err := c.reader.open(ctx, e)
	if err != nil {
		return "", err
	}
	db, err := history.At(ctx, c.reader.cache, e.Name, head, history.Point{TXID: &head.TXID}, replay.Forever)
	if err != nil {
		return "", err
	}
	defer db.Close()
	content := db.Snapshot()
	defer content.Release()
	return commits.Position{ID: head.Tenant, TXID: head.TXID, Sum: content.Sum()}.String(), nil
}
