package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/provision"
)

// flushWait bounds an open tenant's checkpoint for a backup.
const flushWait = time.Minute

// writerWait is how long a backup waits for a tenant that has no writer.
const writerWait = 45 * time.Second

// checkStored refuses a name that is neither a tenant's nor a template's.
func checkStored(name string) error {
	return CheckName(strings.TrimPrefix(name, provision.TemplatePrefix))
}

// ListStored returns a page of the tenants' settled heads, or of the templates', tombstones included. A name whose head can't be read has none.
// For within, see [storage.Query.ChangedWithin]. With tags, storage may leave heads unread.
func (t *Tenants) ListStored(ctx context.Context, templates bool, after string, within time.Duration, tags bool) (api.StoredList, error) {
	q := storage.Query{After: after, Limit: maxPage - 1, ChangedWithin: within, AllKnown: tags} // one call to S3 then shows that there are more
	if templates {
		q.Prefix = provision.TemplatePrefix
	}
	return t.listStored(ctx, q)
}

func (t *Tenants) listStored(ctx context.Context, q storage.Query) (api.StoredList, error) {
	q.KeepUnreadable = true
	entries, err := read(ctx, func(ctx context.Context) ([]storage.Entry, error) {
		for page, err := range storage.Pages(ctx, t.Storage, q) {
			if err != nil || len(page.Entries) > 0 {
				return page.Entries, cmp.Or(err, t.settle(ctx, page.Entries, true))
			}
		}
		return nil, nil
	})
	if err == nil {
		err = parallel.Times(ctx, settledAtOnce, len(entries), func(ctx context.Context, i int) error {
			if e := &entries[i]; deleted.Pending(e.Head) && t.recordKept(ctx, e.Name, e.Head) != nil {
				e.Unreadable = true // so the name is missed, and keeps its copy
			}
			return nil
		})
	}
	list := api.StoredList{Names: []api.Stored{}}
	for _, e := range entries {
		stored := api.Stored{Name: e.Name, Tag: e.Tag, Unread: e.Known}
		if !e.Unreadable && !e.Known {
			stored.Head = e.Head.Append(nil)
		}
		list.Names = append(list.Names, stored)
	}
	return list, err
}

// recordKept comes before a backup hears of a deletion, which may have been cut short before its record was made.
// Only that record brings the tenant among those of [Tenants.ListKept].
func (t *Tenants) recordKept(ctx context.Context, name string, last lease.Head) (err error) {
	if !storage.IsTemplate(name) && t.outlastsRetention(deleted.Tenant{Name: name, Head: last}) {
		_, err = t.kept(ctx, name)
	}
	return err
}

// Capture returns a head that holds every commit acknowledged so far, and files among which are all that
// it names. A cold tenant stays cold.
func (t *Tenants) Capture(ctx context.Context, name string) (api.Stored, error) {
	if err := checkStored(name); err != nil {
		return api.Stored{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	head, err := t.flushed(ctx, name)
	for err == nil {
		listed := head
		stored, failure := t.withFiles(ctx, name, listed)
		if failure != nil {
			return api.Stored{}, failure
		}
		if head, err = t.head(ctx, name); err == nil && keepsFilesOf(head, listed) {
			return stored, nil
		} else if err == nil {
			head, err = t.sure(ctx, name)
		}
	}
	if api.CodeOf(err) == api.TenantNotFound { // the name leaves the backup, so that must be sure (S3)
		if head, err = t.settled(ctx, name); err == nil {
			err = api.Errorf(api.Conflict, "%s is being created or deleted", name)
		} else if deleted.Pending(head) {
			err = cmp.Or(t.recordKept(ctx, name, head), err)
		}
	}
	return api.Stored{}, err
}

// ListKept returns a page of the deleted tenants that are kept for their tags or for a legal hold, by the names of their records.
func (t *Tenants) ListKept(ctx context.Context, after string) (api.StoredList, error) {
	list := api.StoredList{Names: []api.Stored{}}
	if err := t.refresh(ctx); err != nil {
		return list, err
	}
	for more := true; more && len(list.Names) == 0; more = after != "" {
		var err error
		if list, after, err = t.listKept(ctx, storage.Query{Prefix: deleted.Prefix, After: after, Limit: maxPage}); err != nil {
			return list, err
		}
	}
	return list, nil
}

func (t *Tenants) listKept(ctx context.Context, q storage.Query) (list api.StoredList, next string, _ error) {
	list.Names = []api.Stored{}
	q.KeepUnreadable = true
	page, err := t.existing(ctx, q, func(lease.Head) bool { return true })
	for _, e := range page.Entries {
		k, unread := deleted.Read(e.Name, e.Head)
		if e.Unreadable || unread != nil { // so the backup keeps its copy, and names it
			list.Names = append(list.Names, api.Stored{Name: e.Name})
		} else if t.outlastsRetention(k) {
			list.Names = append(list.Names, api.Stored{Name: e.Name, Head: headToCopy(k).Append(nil), Revived: k.Revived})
		}
	}
	return list, page.Next, err
}

func (t *Tenants) outlastsRetention(k deleted.Tenant) bool {
	s := t.sourceOf(k)
	return hasTags(k) || s.Behind() || s.Keeping.Hold != nil || s.Keeping.Damage != nil
}

// headToCopy returns a deleted tenant's head, without what it names and no longer has.
func headToCopy(k deleted.Tenant) lease.Head {
	head := k.Head
	if m, err := pagefile.ParseManifest(head.Manifest); err == nil && k.OnlyTags {
		head.TXID, head.Size, head.Manifest = 0, 0, m.OnlyTags().Bytes()
	}
	return head
}

// CaptureDeleted is [Tenants.Capture] for the deleted tenant with that id, while its retention lasts, or if forTags while
// it is one of [Tenants.ListKept].
func (t *Tenants) CaptureDeleted(ctx context.Context, name, id string, forTags bool) (api.Stored, error) {
	if err := CheckName(name); err != nil {
		return api.Stored{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	kept, err := read(ctx, func(ctx context.Context) ([]deleted.Tenant, error) { return deleted.Glance(ctx, t.Storage, name) })
	i := slices.IndexFunc(kept, func(k deleted.Tenant) bool {
		if forTags { // the tenant of a pending tombstone has no date, and may have an earlier table than its record
			return k.Head.Tenant.String() == id && !k.At.IsZero() && t.outlastsRetention(k)
		}
		return k.Head.Tenant.String() == id && !t.expired(k)
	})
	if i < 0 && err == nil && forTags {
		err = t.checkRecorded(ctx, name, id)
	}
	if i < 0 {
		return api.Stored{}, cmp.Or[error](err, api.Errorf(api.NotFound, "no such deleted tenant %q is kept", name))
	}
	if kept[i].At.IsZero() {
		if err := t.recordKept(ctx, name, kept[i].Head); err != nil {
			return api.Stored{}, err
		}
	}
	stored, err := t.withFiles(ctx, name, headToCopy(kept[i]))
	if forTags {
		stored.DeletedAt, stored.OnlyTags, stored.Revived = kept[i].At.UTC(), kept[i].OnlyTags, kept[i].Revived
	}
	stored.Files = slices.DeleteFunc(stored.Files, func(f api.StoredFile) bool { return !kept[i].Owns(f.Name) })
	return stored, err
}

// checkRecorded refuses a deleted tenant of which storage has no record, not even an ended one. Storage has then lost it.
func (t *Tenants) checkRecorded(ctx context.Context, name, id string) error {
	for page, err := range storage.Pages(ctx, t.Storage, storage.Query{Prefix: deleted.Prefix + name + ".", Limit: maxPage}) {
		if err != nil {
			return noStorage(err)
		}
		if slices.ContainsFunc(page.Entries, func(e storage.Entry) bool { return e.Head.Tenant.String() == id }) {
			return nil
		}
	}
	return api.Errorf(api.OutOfRange, "storage has no trace of that deletion of %q", name)
}

func (t *Tenants) withFiles(ctx context.Context, name string, head lease.Head) (api.Stored, error) {
	files, err := t.Storage.ListFiles(ctx, name) // it takes a call for each thousand
	unsure := errors.Is(err, storage.ErrUnlisted)
	if unsure { // a backup compares the files with what the head needs
		files, err = t.Storage.ListFiles(ctx, name, storage.MayBeIncomplete)
	}
	if err != nil {
		return api.Stored{}, noStorage(err)
	}
	stored := api.Stored{Name: name, Head: head.Append(nil), Unsure: unsure}
	for _, f := range files {
		if pagefile.WrittenBy(f.Name) >= head.Born { // or else it is a deleted namesake's
			stored.Files = append(stored.Files, api.StoredFile{Name: f.Name, Size: f.Size})
		}
	}
	return stored, nil
}

// keepsFilesOf says whether no file that the earlier head names can have been deleted yet (F4).
func keepsFilesOf(later, earlier lease.Head) bool {
	now, nowErr := pagefile.ParseManifest(later.Manifest)
	then, thenErr := pagefile.ParseManifest(earlier.Manifest)
	return later.Tenant == earlier.Tenant && now.Oldest == then.Oldest && now.Tags.Table == then.Tags.Table && errors.Join(nowErr, thenErr) == nil
}

// sure is [Tenants.coldOrOpen], with a 404 for any tombstone. A cold head that was only read may have reached one store,
// and hold records that will never be committed (S3).
func (t *Tenants) sure(ctx context.Context, name string) (lease.Head, error) {
	head, err := t.coldOrOpen(ctx, name)
	return head, cmp.Or(err, missing(name, head))
}

// flushed returns the name's head, after a checkpoint if it is open.
func (t *Tenants) flushed(ctx context.Context, name string) (lease.Head, error) {
	return t.afterAsking(ctx, name, call.Checkpoint, storageWait)
}

// AwaitWriter returns only the name, once its tenant is cold or has a writer. Unlike a checkpoint, that costs storage no upload.
func (t *Tenants) AwaitWriter(ctx context.Context, name string) (api.Stored, error) {
	if err := CheckName(name); err != nil {
		return api.Stored{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	_, err := t.afterAsking(ctx, name, call.Show, writerWait)
	return api.Stored{Name: name}, err
}

// afterAsking returns the name's head, after its writer has done op if it is open. It tries again for as long as wait.
func (t *Tenants) afterAsking(ctx context.Context, name string, op call.Op, wait time.Duration) (lease.Head, error) {
	for giveUp := time.Now().Add(wait); ; {
		head, err := t.sure(ctx, name)
		if err != nil || head.Cold() {
			return head, err
		}
		req := request(ctx, name, op, nil)
		req.Grant.ID, req.Patience = head.Tenant, flushWait
		_, err = t.Router.Ask(ctx, head.Route().Writer, req)
		if err == nil {
			return t.sure(ctx, name)
		}
		if time.Now().After(giveUp) || !ctxtime.Sleep(ctx, showPause) {
			return head, api.Errorf(api.Conflict, "%s, which writes %s, made no checkpoint: %v", head.Route().Writer, name, err)
		}
		// If no member has a replica, only a request starts a takeover (L4). This one leaves a cold tenant cold.
		opening, cancel := context.WithDeadline(ctx, giveUp)
		_, _ = t.validity(opening, name) // the next round finds out how it went
		cancel()
	}
}

// ReadStored returns the first size bytes of a file.
func (t *Tenants) ReadStored(ctx context.Context, name, file string, size int) ([]byte, error) {
	if err := errors.Join(checkStored(name), storage.CheckFile(file, size)); err != nil || size < 0 {
		return nil, api.Errorf(api.BadRequest, "there can be no file %.200q of %d bytes beneath %.80q", file, size, name)
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait+provision.Allowance(int64(size)))
	defer cancel()
	data := make([]byte, size)
	switch err := t.Storage.ReadFile(ctx, name, file, 0, data); {
	case errors.Is(err, storage.ErrNoFile):
		return nil, api.Errorf(api.NotFound, "%v", err)
	case err != nil:
		return nil, noStorage(err)
	}
	return data, nil
}

// Stored returns what the cluster keeps beside its tenants and templates.
func (t *Tenants) Stored(ctx context.Context) (api.StoredCluster, error) {
	now := t.Pages.Clock().Now()
	return read(ctx, func(ctx context.Context) (api.StoredCluster, error) {
		record, recordErr := t.Fleet.Records.Refresh(ctx)
		identity, identityErr := storage.ReadIdentity(ctx, t.Storage)
		if err := errors.Join(recordErr, identityErr); err != nil {
			return api.StoredCluster{}, err
		}
		encoded, err := json.Marshal(record.Portable())
		return api.StoredCluster{Storage: identity.Cluster.String(), Record: encoded, Time: now, Version: record.Version, Unconfirmed: record.Unconfirmed()}, err
	})
}

// NoteBackup records a finished backup.
func (f *Fleet) NoteBackup(ctx context.Context, note api.BackupNote) (api.BackupNote, error) {
	if note.Time.IsZero() || note.DueS < 0 || note.DueS > maxTokenLife {
		return note, api.Errorf(api.BadRequest, "a backup needs a time, and due_s from 0 to %d", maxTokenLife)
	}
	note.Where = brief(note.Where)
	var followers int
	if note.Unfollowed {
		var err error
		if followers, err = read(ctx, func(ctx context.Context) (int, error) { return f.Records.Unfollow(ctx, note.Place) }); err != nil {
			return note, err
		}
	}
	return note, f.update(ctx, func(r *cluster.Record) error {
		if r.NoteBackup(note, f.Tokens.Clock.Now()); note.Unfollowed && r.Backup.Followers > 0 {
			r.Backup.Followers = followers
		}
		return nil
	})
}

// brief bounds a place's location, which is stored.
func brief(where string) string { return fmt.Sprintf("%.500s", where) }

func forPlace(where string) string {
	if where == "" {
		return ""
	}
	return fmt.Sprintf(" for %q", where)
}

func (s survey) judgeBackup(f *findings) {
	if s.record.Restoring != "" {
		f.note("Keep its place readable until it has. The same `paddock backup restore-cluster` shows how far it is, and what holds it up.", "A restore from a backup has not finished.")
	}
	last := s.record.MostUrgentBackup()
	if age := s.now.Sub(last.Time); last.Due > 0 && age > last.Due {
		f.note("Check that `paddock backup run --every` is running"+forPlace(last.Where)+", and read its log. To stop backing up, run it once without --every, to the same place or to an empty one.",
			"The last backup is %s old, and overdue.", age.Round(time.Second))
	}
}
