package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// adoptionsInPage ends a page early, so that it takes no longer than about one adoption.
const adoptionsInPage = 64

// behind makes a call to storage, which says whether its answer depends on something being absent. If so, it returns the
// backup that must be asked too, if any. It goes by the record from before the call, since the copying may end meanwhile (B2).
func (r *Restorer) behind(ctx context.Context, name string, call func() (absent bool)) (*source, error) {
	record := r.cfg.Records.Current()
	if !call() || !restorable(name) {
		return nil, nil
	}
	if record.Blank() { // a restore may have begun that this worker hasn't heard of
		var err error
		if record, err = r.cfg.Records.Refresh(ctx); err != nil || !record.FromBackup() || !call() {
			return nil, err
		}
	}
	return r.source(ctx, record)
}

// lookBehind is [Restorer.behind] for one name. It returns no source unless the backup has that.
func (r *Restorer) lookBehind(ctx context.Context, name string, call func() (absent bool)) (*source, Found, error) {
	from, err := r.behind(ctx, name, call)
	if from == nil {
		return nil, Found{}, err
	}
	f, ok, err := from.Find(ctx, name)
	if !ok {
		return nil, Found{}, unread(err)
	}
	return from, f, nil
}

// Read implements [storage.Storage]. It gives a name of the backup its first head.
func (r *Restorer) Read(ctx context.Context, name string, opts ...storage.ReadOption) (state storage.State, err error) {
	if storage.IsKey(name) {
		return r.readKey(ctx, name)
	}
	from, f, failure := r.lookBehind(ctx, name, func() bool {
		state, err = r.Storage.Read(ctx, name, opts...)
		return err == nil && state.Head.Lease == 0
	})
	for err = cmp.Or(failure, err); from != nil && err == nil && state.Head.Lease == 0; {
		if _, err = r.adopt(ctx, from, f); err == nil {
			state, err = r.Storage.Read(ctx, name, opts...) // since the adoption may have begun before this call
		}
	}
	return state, err
}

// Claim implements [storage.Storage]. A claim that finds no head may lead to a new tenant, so it loses if the backup has the name.
func (r *Restorer) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	record := r.cfg.Records.Current()
	head, err := r.Storage.Claim(ctx, name, n)
	if err != nil || head.Lease != 0 || !restorable(name) {
		return head, err
	}
	if record.Blank() { // B1
		if record, err = share(ctx, &r.flights, ".used", r.cfg.Records.MarkUsed); err == nil && record.FromBackup() {
			err = storage.ErrStale
		}
		return head, err
	}
	from, err := r.source(ctx, record)
	if from == nil {
		return head, err
	}
	f, ok, err := from.Find(ctx, name)
	if !ok {
		return head, unread(err)
	}
	_, err = r.adopt(ctx, from, f) // the caller has read a head that only one store has, and might read it for ever
	return head, cmp.Or(err, storage.ErrStale)
}

// List implements [storage.Storage]. For [storage.Query.ChangedWithin], the backup's names count as changed when the restore began.
func (r *Restorer) List(ctx context.Context, q storage.Query) (page storage.Page, err error) {
	began := time.Now()
	from, failure := r.behind(ctx, q.Prefix, func() bool {
		page, err = r.Storage.List(ctx, q)
		return err == nil
	})
	if from != nil && q.ChangedWithin > 0 { // so a name that the page lacks may well have a head
		if began.Sub(from.since) > q.ChangedWithin {
			return page, nil
		}
		q.ChangedWithin = 0
		return r.List(ctx, q)
	}
	if from == nil {
		return page, cmp.Or(failure, err)
	}
	page, unfolded, err := from.complete(ctx, page, q.Prefix, q.After, q.Limit)
	if err != nil {
		return storage.Page{}, unread(err)
	}
	var adopting errgroup.Group
	for i := range page.Entries {
		if f, ok := unfolded[page.Entries[i].Name]; ok {
			adopting.Go(func() (err error) {
				if page.Entries[i], err = r.adopt(ctx, from, f); errors.Is(err, ErrDamaged) {
					page.Entries[i], err = f.stranded(), nil
				}
				return err
			})
		}
	}
	if err := adopting.Wait(); err != nil {
		return storage.Page{}, err
	}
	return page, nil
}

// stranded lists a tenant whose last records can't be made into a checkpoint, so that it stops no listing. It looks open,
// since nobody takes an open tenant's content from its head. Whoever then asks for the tenant gets the error.
func (f Found) stranded() storage.Entry {
	head := f.cold(f.floor(), f.Head.Content)
	head.Members = []lease.Member{{Node: "(damaged)"}}
	return storage.Entry{Name: f.Name, Head: head}
}

// complete adds to a page of storage's the names that only the backup has. It also returns those of them
// that must be adopted before they are shown: their heads lack their last records, or they have deleted tenants.
func (s *source) complete(ctx context.Context, page storage.Page, prefix, after string, limit int) (_ storage.Page, unfolded map[string]Found, _ error) {
	stored, unfolded := len(page.Entries), map[string]Found{}
	if last := len(prefix) - 1; last >= 0 { // no name has a tilde
		after = max(after, prefix[:last]+string(rune(prefix[last]-1))+"~")
	}
	for f, err := range s.After(ctx, storage.IsTemplate(prefix), after) {
		if err != nil {
			return page, nil, err
		}
		if f.Name > cmp.Or(page.Next, prefix+"~") {
			break
		}
		_, has := slices.BinarySearchFunc(page.Entries[:stored], f.Name, func(e storage.Entry, name string) int { return cmp.Compare(e.Name, name) })
		if has || s.leavesOut(f) && len(f.Kept) == 0 {
			continue
		}
		if f.Last() > f.Head.TXID || f.Lagging != nil || len(f.Kept) > 0 {
			unfolded[f.Name] = f
		}
		page.Entries = append(page.Entries, storage.Entry{Name: f.Name, Head: f.cold(f.floor(), f.Head.Content)})
		if len(page.Entries) == stored+limit || len(unfolded) == adoptionsInPage {
			page.Next = f.Name
			break
		}
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(e storage.Entry) bool { return page.Next != "" && e.Name > page.Next })
	slices.SortFunc(page.Entries, func(a, b storage.Entry) int { return cmp.Compare(a.Name, b.Name) })
	if len(page.Entries) > limit {
		page = storage.FirstPage(page.Entries, limit)
	}
	return page, unfolded, nil
}

// ReadFile implements [storage.Storage]. What isn't copied yet comes from the place.
func (r *Restorer) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) (err error) {
	_, f, failure := r.lookBehind(ctx, name, func() bool {
		err = r.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
		return errors.Is(err, storage.ErrNoFile)
	})
	is := func(has storage.File) bool { return has.Name == file }
	if k := slices.IndexFunc(f.Kept, func(k Found) bool { return slices.ContainsFunc(k.Files, is) }); k >= 0 {
		f = f.Kept[k]
	}
	i := slices.IndexFunc(f.Files, is)
	if i < 0 {
		return cmp.Or(failure, err)
	}
	if err = f.read(ctx, f.Files[i], offset, dst); err == nil && storage.IsTemplate(name) {
		_, err = r.Read(ctx, name) // a tenant now builds on it, so it must stay even if it is given up
	}
	return unread(err)
}

func (f Found) read(ctx context.Context, file storage.File, offset int64, dst []byte) error {
	if offset != 0 || int64(len(dst)) != file.Size {
		return f.ReadAt(ctx, file.Name, offset, dst)
	}
	data, err := f.ReadFile(ctx, file.Name) // a backup of this cluster would give a damaged file a new checksum
	copy(dst, data)
	return err
}

// ListFiles implements [storage.Storage]. Until the copying ends, it goes on listing the backup's files that have been deleted.
func (r *Restorer) ListFiles(ctx context.Context, name string, opts ...storage.FilesOption) (files []storage.File, err error) {
	from, f, failure := r.lookBehind(ctx, name, func() bool {
		files, err = r.Storage.ListFiles(ctx, name, opts...)
		return err == nil
	})
	if from == nil {
		return files, cmp.Or(failure, err)
	}
	files = append(files, f.allFiles()...)
	slices.SortFunc(files, func(a, b storage.File) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Compact(files), nil
}
