package s3

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/level/leveltest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func coldHead(sweepAt int64) lease.Head {
	head := storagetest.Head(3, 1)
	head.Members, head.Born, head.SweepAt = nil, 1, sweepAt
	return head
}

func TestNoDamagedHeadWithAChecksumIsRead(t *testing.T) {
	leveltest.AtOldest(t)
	level.Own.Learn(level.Fifth.Stamp())
	sound := object{State: storage.State{Promised: 3, Head: coldHead(7)}, reminded: 7}.encode("acme")
	if o, err := decodeObject("acme", sound); err != nil || !o.checked || o.Head.SweepAt != 7 {
		t.Fatalf("the sound one is %+v: %v", o, err)
	}
	if _, err := decodeObject("bolt", sound); err == nil {
		t.Error("it passes for another name's")
	}
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, sound[:bit/8]} {
			if o, err := decodeObject("acme", damaged); err == nil {
				t.Errorf("%x is read as %+v", damaged, o)
			}
		}
	}
}

func TestNoFlippedBitMakesAHeadWithNoChecksumAbsentDeletedOrEmpty(t *testing.T) {
	leveltest.AtOldest(t)
	head := coldHead(2_000_000_000)
	head.Lease = 1
	sound := object{State: storage.State{Promised: 1, Head: head}, reminded: head.SweepAt}.encode("acme")
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		o, err := decodeObject("acme", flipped)
		believed := err == nil && (o.Head.Lease == 0 || contradiction("acme", o) == "" && !needsWitness("acme", o.Head))
		if believed && (!o.Head.Exists() || len(o.Head.Manifest) == 0 || o.Head.SweepAt > 0 && o.Head.SweepAt != head.SweepAt) {
			t.Errorf("with bit %d flipped, it is %+v", bit, o)
		}
	}
}

// spoil changes a name's object behind the storage's back, and returns a client that has nothing cached.
func spoil(t *testing.T, server, prefix, name string, change func(*object)) *Storage {
	s := open(t, server, prefix)
	o, err := s.fetch(t.Context(), name)
	must(t, err)
	change(&o)
	must(t, Bucket{s}.Put(t.Context(), headsFolder+name, o.encode(name)))
	return s
}

func testUnchecked(t *testing.T, server string) {
	leveltest.AtOldest(t)
	ctx, flip := t.Context(), func(o *object) { o.Head.Deleted = !o.Head.Deleted }
	for name, c := range map[string]struct {
		head   lease.Head
		damage func(*object)
	}{
		"idle":                         {coldHead(0), flip},
		"has-history":                  {coldHead(2_000_000_000), flip},
		"open":                         {storagetest.Head(3, 1), flip},
		"swept":                        {storagetest.Tombstone(coldHead(0)), flip},
		storage.TemplatePrefix + "a":   {coldHead(0), flip},
		storage.DeletedName("kept", 1): {coldHead(1), flip},
		storage.AuditPrefix + "hour":   {storagetest.Tombstone(coldHead(2_000_000_000)), func(o *object) { o.Head.SweepAt ^= 1 << 30 }},
	} {
		must(t, open(t, server, "unchecked").Publish(ctx, name, c.head))
		if _, err := open(t, server, "unchecked").Read(ctx, name); err != nil {
			t.Errorf("the sound head of %s: %v", name, err)
		}
		s := spoil(t, server, "unchecked", name, c.damage)
		_, readErr := s.Read(ctx, name)
		_, claimErr := s.Claim(ctx, name, 9)
		page, err := s.List(ctx, storage.Query{Names: []string{name}, KeepUnreadable: true})
		if must(t, err); !unreadable(readErr) || !unreadable(claimErr) || !page.Entries[0].Unreadable {
			t.Errorf("%s is listed as %+v. A read gives %v, and a claim %v", name, page.Entries, readErr, claimErr)
		}
	}

	// A creation takes over a fresh tombstone, and dies before it has made the record.
	s, tombstone := open(t, server, "retaken"), coldHead(deletedAt)
	tombstone.Deleted = true
	must(t, s.Publish(ctx, "acme", tombstone))
	tombstone.Lease, tombstone.SweepAt = 4, 2_000_000_000
	must(t, s.Publish(ctx, "acme", tombstone))
	for _, reminders := range []int{1, 0} {
		due, err := s.Due(ctx, deletedAt, 10)
		must(t, err)
		must(t, s.Dismiss(ctx, due[0]))
		due, err = s.Due(ctx, deletedAt, 10)
		must(t, err)
		if _, err := s.Read(ctx, "acme"); err != nil || len(due) != reminders {
			t.Errorf("with the reminders %v, a read gives %v", due, err)
		}
		must(t, s.Publish(ctx, storage.DeletedName("acme", 1), coldHead(0)))
	}
}

func testAddChecksums(t *testing.T, server string) {
	leveltest.AtOldest(t)
	defer func(usual int) { rewritePage = usual }(rewritePage)
	rewritePage = 3
	ctx, earlier, names := t.Context(), open(t, server, "rewritten"), []string{storage.RecordName, storage.KeyPrefix + "a.1", "a", "a-b"}
	for i := range 6 {
		names = append(names, fmt.Sprint("t", i))
	}
	for _, name := range append(names, "damaged") {
		must(t, earlier.Publish(ctx, name, coldHead(0)))
	}
	spoil(t, server, "rewritten", "damaged", func(o *object) { o.Head.Deleted = true })

	level.Own.Learn(level.Fifth.Stamp())
	var logged bytes.Buffer
	for done := false; !done; { // each page is another worker's
		var err error
		done, err = open(t, server, "rewritten").rewriteSome(ctx, slog.New(slog.NewTextHandler(&logged, nil)))
		must(t, err)
	}
	if _, err := earlier.Read(ctx, "damaged"); !unreadable(err) || !bytes.Contains(logged.Bytes(), []byte("head of damaged")) {
		t.Errorf("the damaged head gives %v, and the log has %s", err, &logged)
	}

	leveltest.AtOldest(t) // a worker that has yet to hear of the level takes no checksum away
	_, err := earlier.Claim(ctx, "a", 4)
	must(t, err)
	for _, name := range names {
		if o, err := earlier.fetch(ctx, name); err != nil || !o.checked || !bytes.Equal(o.Head.Append(nil), coldHead(0).Append(nil)) {
			t.Errorf("%s has %+v: %v", name, o, err)
		}
	}
}

func testADamagedKeyCanBeShredded(t *testing.T, server string) {
	s, name := open(t, server, "shreds"), storage.KeyPrefix+"acme.1"
	_, err := s.put(t.Context(), headsFolder+name, []byte("no head"), condition{})
	must(t, err)
	head := coldHead(0)
	if s.Publish(t.Context(), name, head) == nil {
		t.Error("a key has replaced a damaged one")
	}
	head.Deleted = true
	must(t, s.Publish(t.Context(), name, head))
	if state, err := s.Read(t.Context(), name); err != nil || !state.Head.Deleted {
		t.Errorf("after its shred it is %+v: %v", state, err)
	}
}

func testStrayHead(t *testing.T, server string) {
	ctx, s := t.Context(), open(t, server, "stray")
	reservation, err := storage.Reserve(ctx, s)
	must(t, errors.Join(err, storage.Found(ctx, s, reservation, storagetest.Cluster)))
	identity, err := storage.ReadIdentity(ctx, s)
	must(t, err)
	s.Bind(identity.ID())
	for _, name := range []string{"acme", "bolt"} {
		must(t, s.Publish(ctx, name, coldHead(0)))
	}
	s = spoil(t, server, "stray", "acme", func(o *object) { o.storage ^= 1 << 6 })
	s.Bind(identity.ID())
	page, err := s.List(ctx, storage.Query{Names: []string{"acme", "bolt"}, KeepUnreadable: true})
	if must(t, err); len(page.Entries) != 2 || !page.Entries[0].Unreadable || page.Entries[1].Unreadable {
		t.Errorf("the listing has %+v", page.Entries)
	}
	if _, err := s.Read(ctx, "acme"); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("a read gives %v", err)
	}
	s.Bind(identity.ID() + 1)
	if _, err := s.Read(ctx, "bolt"); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("in another cluster's bucket, a read gives %v", err)
	}
}
