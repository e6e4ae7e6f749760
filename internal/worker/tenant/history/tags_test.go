package history_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/tags"
)

var tagKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// A tagged tenant is a keyed one in a group that gets tags, with a plain copy for each.
type tagged struct {
	*keyed
	record atomic.Pointer[cluster.Record]
	copies map[string][]byte
}

func newTagged(t *testing.T) *tagged {
	s := &tagged{keyed: newKeyed(t), copies: map[string][]byte{}}
	s.record.Store(&cluster.Record{Retention: time.Minute})
	return s
}

func (s *tagged) change(edit func(*cluster.Record)) {
	text, err := json.Marshal(s.record.Load())
	must(s.T, err)
	next := new(cluster.Record)
	must(s.T, json.Unmarshal(text, next))
	edit(next)
	s.record.Store(next)
}

func (s *tagged) tagAt(name string, at time.Time, content []byte) {
	s.copies[name] = bytes.Clone(content)
	s.change(func(r *cluster.Record) {
		r.AddTag("", cluster.GroupTag{ID: cluster.TagID(len(s.copies)), Name: name, Time: at, Created: time.Now(), Until: time.Now().Add(200 * time.Hour)})
	})
}

func (s *tagged) tag(name string) {
	s.tagAt(name, time.Now(), s.content)
	time.Sleep(time.Millisecond)
}

// janitorOn learns of changes only by reading the record again, which takes a turn at storage.
func (s *tagged) janitorOn(in storage.Storage) *history.Janitor {
	j := s.janitor(in)
	var known atomic.Pointer[cluster.Record]
	known.Store(s.record.Load())
	j.Sealer, j.Record = &history.Sealer{Cache: j.Cache, Key: tagKey}, known.Load
	j.Reread = func(ctx context.Context) error {
		known.Store(s.record.Load())
		_, err := in.Read(ctx, storage.RecordName)
		return err
	}
	return j
}

func (s *tagged) pass(d time.Duration) {
	j := s.janitorOn(s.storage)
	for range 5 {
		time.Sleep(d / 5)
		j.Round(s.Context())
	}
	must(s.T, j.Cache.Close())
}

func (s *tagged) delete() {
	_, err := storage.Update(s.Context(), s.storage, "books", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Deleted, head.SweepAt = true, 1
		return head, nil
	})
	must(s.T, err)
	_, err = deleted.Collect(s.Context(), s.storage, "books", time.Now())
	must(s.T, err)
}

// source returns the tenant, live or deleted, with nothing cached.
func (s *tagged) source() history.Source {
	s.Helper()
	source := history.Source{Cache: pagestest.NewCache(s, s.storage)}
	state, err := s.storage.Read(s.Context(), "books")
	must(s.T, err)
	if state.Head.Exists() {
		source.Tenant, err = tags.Of("books", state.Head, s.record.Load())
	} else if kept, _ := deleted.Named(s.Context(), s.storage, "books"); len(kept) == 1 {
		source.Tenant, err = history.OfDeleted(kept[0], s.record.Load())
	} else {
		err = errors.New("the deleted tenant is gone")
	}
	must(s.T, err)
	return source
}

func (s *tagged) wantTags(sealed bool) {
	s.Helper()
	source := s.source()
	defer source.Cache.Close()
	for name, want := range s.copies {
		db, place, err := source.At(s.Context(), history.Point{Tag: name})
		if err != nil {
			s.Fatalf("%s: %v", name, err)
		}
		got, err := pagestest.Bytes(s.Context(), db)
		if db.Close(); err != nil || !bytes.Equal(got, want) {
			s.Fatalf("%s has changed (%v)", name, err)
		}
		sum, tag := sha256.Sum256(want), source.Describe(place.Tag)
		if sealed && (!tag.SignedBy(tagKey.Public().(ed25519.PublicKey)) || tag.Proof.SHA256 != hex.EncodeToString(sum[:])) {
			s.Fatalf("%s has no proof of its content: %+v", name, tag)
		}
	}
}

func TestTagsCostAboutWhatChangedBetweenThem(t *testing.T) {
	devtest.Long(t)
	synctest.Test(t, func(t *testing.T) {
		const size, months, monthly = 1 << 20, 120, 4 * pages.PageSize
		s := newTagged(t)
		s.write(receipt.None, 0, size/2)
		s.write(receipt.None, size/2, size/2)
		var between [][]byte
		for month := range months {
			at := month * 37 % (size / monthly) * monthly
			for range 2 { // of which only the second is in a tag
				s.write(receipt.Stamped, at, monthly)
				s.checkpoint(false)
			}
			between = append(between, s.replaced[len(s.replaced)-1])
			s.tag(fmt.Sprint("month-", month))
			s.write(receipt.Stamped, 0, 1)
			s.checkpoint(true)
			s.pass(time.Hour)
			must(t, s.state.DB.Err())
			s.state.DB.Close()
			s.wake()
		}
		s.checkpoint(true)
		s.pass(time.Hour)
		s.wantTags(true)
		all := s.stored()
		t.Logf("%d tags, a content of %d bytes and %d of changes take %d", months, size, months*monthly, len(all))
		if limit := 2*size + months*monthly*5/4; len(all) > limit { // the first tag has a copy of its own, once the content has moved on
			t.Errorf("storage has %d bytes, and should have at most %d", len(all), limit)
		}
		for month, sample := range between {
			if bytes.Contains(all, sample) {
				t.Errorf("storage still has what came and went in month %d", month)
			}
		}

		s.change(func(r *cluster.Record) {
			for id := range cluster.TagID(months) {
				r.EndTag("", id+1)
			}
		})
		s.pass(time.Hour)
		s.wantOnlyThePresent()
	})
}

// atEachStep runs a story once for each of a janitor's calls to storage, with something that happens just before that call.
func atEachStep(t *testing.T, story func(s *tagged, interrupted func(at func() error) (happened bool))) {
	for step, more := 1, true; more && !t.Failed(); step++ {
		synctest.Test(t, func(t *testing.T) {
			s := newTagged(t)
			defer func() {
				if t.Failed() {
					t.Log("at step", step)
				}
			}()
			story(s, func(at func() error) bool {
				var calls atomic.Int64
				j := s.janitorOn(storage.Intercept(s.storage, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
					if calls.Add(1) == int64(step) {
						if err := at(); err != nil {
							return err
						}
					}
					return run(ctx)
				}))
				j.Round(s.Context())
				more = calls.Load() >= int64(step)
				return more
			})
		})
	}
}

// aged writes one version each 20 s, and returns the time and the content of the one from 50 s ago. Earlier ones are due to expire.
func (s *tagged) aged() (at time.Time, content []byte) {
	for i := range 10 {
		s.write(receipt.None, 0, 30_000)
		s.checkpoint(false)
		if s.write(receipt.None, 100, 10); i == 7 {
			at, content = time.Now().Add(10*time.Second), bytes.Clone(s.content)
		}
		time.Sleep(20 * time.Second)
	}
	s.checkpoint(true)
	return at, content
}

func TestATagOutlastsAJanitorThatWasPausedAtAnyStep(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		atEachStep(t, func(s *tagged, interrupted func(func() error) bool) {
			at, content := s.aged()
			s.tagAt("first", time.Now().Add(-time.Second), s.content)
			if deletes {
				s.delete()
			}
			if interrupted(func() error {
				s.tagAt("meanwhile", at, content)
				s.pass(2 * time.Minute) // by another janitor
				return nil
			}) {
				s.wantTags(false)
				s.pass(2 * time.Hour)
				s.wantTags(true)
			}
		})
	}
}

func TestAJanitorThatHasNotHeardOfATagStillSparesIt(t *testing.T) {
	atEachStep(t, func(s *tagged, interrupted func(func() error) bool) {
		at, content := s.aged()
		if interrupted(func() error {
			s.tagAt("meanwhile", at, content)
			time.Sleep(2 * time.Minute) // after which all the history is due
			return nil
		}) {
			s.pass(2 * time.Hour)
			s.wantTags(true)
		}
	})
}

func TestSealingThatFailsOrMeetsAWriterAtAnyStepLosesNothing(t *testing.T) {
	for _, mishap := range []string{"failure", "writer", "deleted tenant's failure"} {
		atEachStep(t, func(s *tagged, interrupted func(func() error) bool) {
			at, content := s.aged()
			s.tagAt("first", at, content)
			s.tag("second")
			if mishap == "deleted tenant's failure" {
				s.delete()
			}
			time.Sleep(2 * time.Minute)
			interrupted(func() error {
				if mishap != "writer" {
					return errors.New("storage is down")
				}
				s.wake()
				s.write(receipt.None, 0, 30_000)
				s.checkpoint(true)
				return nil
			})
			s.wantTags(false)
			s.pass(3 * time.Hour)
			s.wantTags(true)
			if all := s.stored(); len(all) > 4*len(s.content) {
				s.Errorf("storage has %d bytes for two tags and a content of %d", len(all), len(s.content))
			}
		})
	}
}

// The janitor lists a deleted tenant's files under no lease of their name, so only its record can tell it that it was overtaken.
func TestAPausedJanitorDeletesNoLaterTableOfADeletedTenant(t *testing.T) {
	atEachStep(t, func(s *tagged, interrupted func(func() error) bool) {
		at, content := s.aged()
		s.tagAt("first", at, content)
		s.tag("second")
		s.delete()
		s.pass(10 * time.Second)
		time.Sleep(2 * time.Minute)
		interrupted(func() error {
			s.change(func(r *cluster.Record) { r.EndTag("", 1) })
			delete(s.copies, "first")
			s.pass(time.Minute)
			return nil
		})
		s.pass(time.Hour)
		s.wantTags(true)
	})
}

func TestALegalHoldKeepsHistoryTagsAndADeletedTenant(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTagged(t)
			at, content := s.aged()
			s.tag("kept")
			s.change(func(r *cluster.Record) { r.PlaceHold(api.LegalHold{Tenant: "books", Reason: "a case"}) })
			s.pass(10 * time.Second)
			if s.change(func(r *cluster.Record) { r.EndTag("", 1) }); deletes {
				s.delete()
			}
			s.pass(20 * time.Hour)
			s.wantTags(true)
			db, _, err := s.source().At(t.Context(), history.Point{Time: at})
			must(t, err)
			if got, err := pagestest.Bytes(t.Context(), db); err != nil || !bytes.Equal(got, content) {
				t.Fatalf("the history has changed (%v)", err)
			}
			s.change(func(r *cluster.Record) { r.LegalHolds, r.Lowerings = nil, r.Lowerings+1 })
			if s.pass(time.Hour); deletes {
				s.content = nil
			}
			s.wantOnlyThePresent()
		})
	}
}

func TestASealedTagOutlastsARecordThatHasGoneBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTagged(t)
		s.aged()
		s.tag("kept")
		s.pass(time.Hour)
		s.record.Store(&cluster.Record{Retention: time.Minute, Lowerings: 7})
		s.pass(190 * time.Hour)
		s.wantTags(true)
		s.pass(20 * time.Hour)
		s.wantOnlyThePresent()
	})
}

func TestATagFromBeforeTheHistoryIsLostAndOneFromBeforeTheTenantIsNotItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTagged(t)
		born := time.Now()
		manifest, err := pages.ManifestOf("books", s.head)
		must(t, err)
		manifest.Oldest.Time, manifest.Latest.Time = clock.At(born.UnixMicro()), clock.At(born.UnixMicro())
		_, err = s.storage.Claim(t.Context(), "books", s.head.Lease+1)
		must(t, err)
		s.head.Lease, s.head.Manifest = s.head.Lease+1, manifest.Bytes()
		must(t, s.storage.Publish(t.Context(), "books", s.head))
		s.wake()
		s.aged()
		s.pass(time.Hour)
		s.tagAt("unborn", born.Add(-time.Second), nil)
		s.tagAt("expired", born.Add(time.Second), nil)
		s.pass(time.Hour)
		all, err := s.source().AllTags(t.Context())
		if err != nil || len(all) != 1 || all[0].Name != "expired" || !all[0].Lost || s.source().Behind() {
			t.Fatalf("it has %+v (%v)", all, err)
		}
	})
}

func TestATagThatTheClocksLeaveInDoubtWaitsForADeclaration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTagged(t)
		s.write(receipt.None, 0, 30_000)
		want := bytes.Clone(s.content)
		s.checkpoint(true)
		s.wake()
		unvouched, err := pages.NewCache(pages.Config{Storage: s.storage, Clock: new(clock.Clock), Dir: t.TempDir(), MemoryBytes: 16 << 20, DiskBytes: 16 << 20})
		must(t, err)
		defer unvouched.Close()
		s.state, err = replay.Open(t.Context(), unvouched, s.sourceOf(s.head), s.head.TXID)
		must(t, err)
		s.tagAt("doubted", time.Now(), want)
		time.Sleep(time.Second)
		s.write(receipt.None, 0, 30_000)
		s.checkpoint(true)
		s.pass(10 * time.Hour)
		source := s.source()
		if _, _, err := source.At(t.Context(), history.Point{Tag: "doubted"}); api.CodeOf(err) != api.OutOfRange {
			t.Fatalf("the tag was guessed: %v", err)
		}
		_, err = storage.Update(t.Context(), s.storage, "books", func(n lease.Number, head lease.Head) (lease.Head, error) {
			out, err := s.janitorOn(s.storage).Sealer.Apply(t.Context(), history.Change{
				Permit: tags.Permit{Tenant: source.Tenant, AsOf: time.Now(), Record: s.record.Load()}, Lease: func() lease.Number { return n },
				Order: history.Order{Do: history.Create, Name: "doubted", ID: 99, At: api.Point{AtTXID: new(uint64(1))}},
			})
			source.Manifest.Tags = out.Tags
			head.Manifest = source.Manifest.Bytes()
			return head, err
		})
		must(t, err)
		s.pass(10 * time.Hour)
		if s.wantTags(true); s.source().Manifest.Oldest.TXID != 2 {
			t.Error("the history still waits for the tag")
		}
	})
}
