// Package replay makes a tenant out of what is stored of it: a head's checkpoint, and the log after that.
//
// A [State] is all of a tenant at its last record, and makes its next checkpoint. The writer keeps one while the
// tenant is open, and so may a standby. Restores, backups and the janitor each use one briefly. A [History] has the changes that led there, and
// [At] the pages at any earlier txid, for forks, exports, feeds and backups.
package replay

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/settings"
)

// A Source says where a tenant comes from, and how its checkpoints are stored.
type Source struct {
	Name string
	Head lease.Head
	// Log has the records after the head's checkpoint. It is kept, since each checkpoint reads its span of history from it.
	Log record.Log
	// Lease and Renew are as in [pages.Source].
	Lease func() lease.Number
	Renew func(context.Context, lease.Number) bool
	// Keeper, if set, bounds the memory for the indexes of saved receipts.
	Keeper receipt.Keeper
	// Crowded, if set, says after each record whether unsaved receipts of so many bytes must be stored now.
	Crowded func(bytes int) bool
	// Early comes before a checkpoint that frees memory in the middle of a replay, and returns its options. Whoever
	// wrote the log may have had more room. Such a checkpoint is a draft that may lack receipts or pages, so it is never published.
	Early func(context.Context) (pages.CheckpointOptions, error)
}

// A State is a tenant's pages, receipts and settings. Only [State.Now] is safe for concurrent use.
//
// A writer goes on to apply its own commits to the pages and the book, and keeps the settings itself.
type State struct {
	DB   *pages.DB
	Book *receipt.Book
	// Settings are those of the last record that was replayed, with the head's usage, which changes with no record.
	Settings settings.Settings
	// Replayed is about how many bytes of log that took.
	Replayed int64
	// SchemaChanges are those in that log that belong in the audit log.
	SchemaChanges []SchemaChange

	source Source
	key    *crypt.Key // until there is a DB, which then has it
	clock  *clock.Clock
	opened time.Time
	booked lease.TXID // up to which the book is saved
}

// A SchemaChange is a commit that made one.
type SchemaChange struct {
	TXID lease.TXID
	By   api.Author
}

// Open opens the source's checkpoint, and replays its log up to last. The caller closes the state's DB.
func Open(ctx context.Context, cache *pages.Cache, source Source, last lease.TXID) (*State, error) {
	s := &State{source: source, clock: cache.Clock()}
	var err error
	if s.key, err = cache.KeyToOpen(ctx, source.Name, source.Head); err != nil {
		return nil, err
	}
	if s.DB, err = cache.Open(ctx, s.pagesUpTo(last)); err != nil {
		return nil, err
	}
	if err = s.openRest(ctx); err != nil {
		s.DB.Close()
		return nil, err
	}
	return s, nil
}

func (s *State) pagesUpTo(last lease.TXID) pages.Source {
	log := s.source.Log
	return pages.Source{
		Name: s.source.Name, Head: s.source.Head, Last: last,
		Log: func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
			return log.Changes(s.Key())(after, upTo, fn)
		},
		Lease: s.source.Lease, Renew: s.source.Renew, Store: s.storePages,
	}
}

// Key returns the tenant's, or nil.
func (s *State) Key() *crypt.Key {
	if s.DB == nil {
		return s.key
	}
	return s.DB.Key()
}

// openRest takes the receipts and the settings from the head, and brings them up to the pages.
func (s *State) openRest(ctx context.Context) (err error) {
	head := s.source.Head
	s.opened, s.booked, s.Replayed, s.SchemaChanges = time.Now(), head.TXID, 0, nil
	if s.Settings, err = settings.Read(head.Settings); err != nil {
		return err
	}
	if err := s.openBook(ctx); err != nil {
		return err
	}
	return s.replayRest(ctx, head.TXID, s.DB.TXID())
}

// Head returns the head that the state builds on, unless it has made checkpoints of its own.
func (s *State) Head() lease.Head { return s.source.Head }

// Rebase makes a state with no lease what [Open] would make of a later head, and keeps its pages. The caller vouches that
// the records which were applied passed through the head's checkpoint. The log must have those after it.
// Nobody may be reading the pages. After an error the state is of no more use.
func (s *State) Rebase(ctx context.Context, head lease.Head) error {
	old := s.source.Head
	s.source.Head = head
	if head.Tenant == old.Tenant && head.Checkpoint() == old.Checkpoint() && bytes.Equal(head.Manifest, old.Manifest) && bytes.Equal(head.Settings, old.Settings) {
		return nil
	}
	if err := s.DB.Rebase(ctx, s.source.Name, head); err != nil {
		return err
	}
	return s.openRest(ctx)
}

// Promote makes a state with no lease what [Open] would make of a source that has one. All else is as in [State.Rebase].
func (s *State) Promote(ctx context.Context, source Source, last lease.TXID) error {
	head := source.Head
	source.Head = s.source.Head
	s.source = source
	s.DB.Promote(ctx, s.pagesUpTo(last))
	if err := s.Rebase(ctx, head); err != nil {
		return err
	}
	if source.Keeper != nil {
		s.Book.KeepWith(source.Keeper)
	}
	if err := s.Advance(ctx, last); err != nil {
		return err
	}
	return s.saveIfCrowded(ctx, last) // what it noted before had no such bound
}

// HasSavedReceipts says whether the latest checkpoint has a book.
func (s *State) HasSavedReceipts() bool {
	return slices.Contains(s.DB.Sections(), receipt.IndexSection)
}

func (s *State) openBook(ctx context.Context) (err error) {
	if s.HasSavedReceipts() {
		s.Book, err = receipt.OpenBook(ctx, s.DB.ReadSection)
	} else {
		s.Book = receipt.NewBook(s.DB.ReadSection)
	}
	if err == nil && s.source.Keeper != nil {
		s.Book.KeepWith(s.source.Keeper)
	}
	return err
}

// Advance replays more of the log, up to last. Nobody may be reading the pages. After an error the state is of no more use.
// The state must have stored no checkpoint before an uploaded change that is yet to come: see [pages.Log.LastUploaded].
func (s *State) Advance(ctx context.Context, last lease.TXID) error {
	// Each record is read once, unless the book gets crowded: it can't be saved in the middle of a batch of changes.
	noted := s.DB.TXID()
	changes := func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
		return s.source.Log.Records(s.Key(), after, upTo, func(txid lease.TXID, r record.Record) error {
			if txid == noted+1 && !s.crowded() {
				s.note(txid, r)
				noted++
			}
			return fn(txid, r.Change)
		})
	}
	if err := s.DB.Replay(ctx, changes, last, s.storePages); err != nil {
		return err
	}
	return s.replayRest(ctx, noted, last)
}

// note takes a record's receipt and settings, and any change of schema.
func (s *State) note(txid lease.TXID, r record.Record) {
	s.Replayed += int64(len(r.Change) + r.Receipt.Size())
	if r.Settings != nil {
		r.Settings.Usage = s.Settings.Usage
		s.Settings = *r.Settings
	}
	s.Book.Add(txid, r.Receipt, s.Now())
	if len(r.Change) == 0 {
		return
	}
	if author := pages.ChangeAuthor(r.Change); call.ChangedSchema(author) {
		by, _ := call.ReadAuthor(author) // the change is recorded, whoever made it
		s.SchemaChanges = append(s.SchemaChanges, SchemaChange{txid, by})
	}
}

func (s *State) crowded() bool {
	if s.source.Crowded == nil {
		return false
	}
	unsaved, _ := s.Book.Memory()
	return s.source.Crowded(unsaved)
}

// replayRest takes the receipts and the settings from records whose changes the pages have.
func (s *State) replayRest(ctx context.Context, after, last lease.TXID) error {
	if last <= after {
		return nil
	}
	return s.source.Log.Records(s.Key(), after, last, func(txid lease.TXID, r record.Record) error {
		s.note(txid, r)
		return s.saveIfCrowded(ctx, txid)
	})
}

func (s *State) saveIfCrowded(ctx context.Context, upTo lease.TXID) error {
	if !s.crowded() {
		return nil
	}
	saving, err := s.Book.Save(ctx, upTo, s.Now())
	if err == nil {
		err = s.storeEarly(ctx, s.DB, saving.Sections)
	}
	if err == nil {
		saving.Done()
	}
	return err
}

func (s *State) storePages(ctx context.Context, db *pages.DB) error {
	return s.storeEarly(ctx, db, nil)
}

func (s *State) storeEarly(ctx context.Context, db *pages.DB, sections map[string][]byte) error {
	o, err := s.source.Early(ctx)
	if err != nil {
		return err
	}
	o.Draft, o.Sections = true, func(lease.TXID) (map[string][]byte, error) { return sections, nil }
	_, err = db.Checkpoint(ctx, o)
	return err
}

// Now returns the time by which the book's receipts age.
func (s *State) Now() receipt.Time {
	return receipt.Time{
		Open: time.Since(s.opened).Milliseconds(), Wall: s.clock.Now().UnixMilli(), Passed: max(s.clock.Passed().UnixMilli(), 0),
	}
}

// Checkpointed returns the txid of the state's latest whole checkpoint, published or not.
func (s *State) Checkpointed() lease.TXID { return s.booked }

// Checkpoint is [pages.DB.Checkpoint] with the receipts. Commits may go on meanwhile. The caller adds the settings to the content.
func (s *State) Checkpoint(ctx context.Context, o pages.CheckpointOptions) (lease.Content, error) {
	var receipts *receipt.Saving
	o.Sections = func(txid lease.TXID) (_ map[string][]byte, err error) {
		if prunes := o.Compact && s.HasSavedReceipts(); txid == s.booked && !prunes {
			return nil, nil
		}
		if receipts, err = s.Book.Save(ctx, txid, s.Now()); err != nil {
			return nil, err
		}
		return receipts.Sections, nil
	}
	content, err := s.DB.Checkpoint(ctx, o)
	if err == nil && receipts != nil {
		receipts.Done()
		s.booked = content.TXID
	}
	if err == nil && o.Cold && content.SweepAt == 0 {
		content.SweepAt = s.receiptsExpireAt()
	}
	return content, err
}

// receiptsExpireAt returns the Unix second at which a compaction would drop the saved receipts, or 0.
func (s *State) receiptsExpireAt() int64 {
	if last := s.Book.Expiry(); last != 0 {
		return last/1000 + 1
	}
	return 0
}

// LegacySize returns about how many bytes [Legacy] gives at most.
func LegacySize(ctx context.Context, cache *pages.Cache, name string, head lease.Head) (int64, error) {
	s, err := Open(ctx, cache, Source{Name: name, Head: head}, head.TXID)
	if err != nil {
		return 0, err
	}
	defer s.DB.Close()
	return s.Book.LegacySize(), nil
}

// Legacy returns the keys that clients have used up to a txid, by a head's checkpoint, as [receipt.Inherit] reads them.
// The caller closes it.
func Legacy(ctx context.Context, cache *pages.Cache, name string, head lease.Head, upTo lease.TXID) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		s, err := Open(ctx, cache, Source{Name: name, Head: head}, head.TXID)
		if err == nil {
			err = s.Book.Bequeath(ctx, w, upTo, s.Now())
			s.DB.Close()
		}
		w.CloseWithError(err)
	}()
	return r
}
