package feed_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/rows"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
)

func TestACursorThatLeadsNowhereOrdersAFreshStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.exec("CREATE TABLE t(x)")
	_, first := r.poll(api.AfterNow)
	refused := func(cursor string, code api.Code, text string) {
		t.Helper()
		if err := r.send(cursor, io.Discard); api.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
			t.Errorf("%s: got %v, want %s and %q", cursor, err, code, text)
		}
	}
	at, _ := commits.ParsePosition(first.Cursor)
	refused(commits.Position{TXID: at.TXID, Sum: at.Sum}.String(), api.StartAfresh, "another has its name")
	refused(commits.Position{ID: at.ID, TXID: at.TXID, Sum: at.Sum + 1}.String(), api.StartAfresh, "other content")
	refused(commits.Position{ID: at.ID, TXID: at.TXID + 1, Sum: at.Sum}.String(), api.StartAfresh, "has only come to txid 1")
	for _, cursor := range []string{"1", first.Cursor[:len(first.Cursor)-1], first.Cursor + "x", "1-zz-1", "-" + first.Cursor} {
		refused(cursor, api.BadRequest, "must be a cursor")
	}

	r.exec("INSERT INTO t VALUES (1)")
	_, second := r.poll(first.Cursor)
	r.poll(second.Cursor)
	must(r.tenant.Record(t.Context()))
	for range 2 {
		r.checkpoint(-time.Hour)
	}
	refused(first.Cursor, api.StartAfresh, "passed the retention")
	refused(api.AfterBirth, api.StartAfresh, "passed the retention")
	for range 2 { // with a parked follower and without
		if events, end := r.poll(second.Cursor); len(events) != 0 || *end.TXID != 3 {
			t.Errorf("after a record with no change has expired: %v, %v", events, end)
		}
	}
}

func TestAReaderOutlivesItsCheckpoint(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, nil), t.Context()
	r.exec("CREATE TABLE t(x)", strings.Replace(series, "#", "300", 1)+"INSERT INTO t SELECT randomblob(3000) FROM s")
	r.checkpoint(time.Hour)
	history := r.feeds.History
	reader := must(history.Open(ctx, must(history.Tail(ctx, "acme", commits.None)), 1))
	defer reader.Close()
	copied := must(io.ReadAll(reader.Content().Reader(ctx)))
	for i := range 24 {
		r.exec(fmt.Sprint("UPDATE t SET x = randomblob(3000) WHERE rowid % 6 = ", i%6), "INSERT INTO t VALUES (randomblob(3e5))")
		must(0, reader.Refresh(ctx))
		c := must(reader.Next(ctx))
		if !bytes.Equal(copied, must(io.ReadAll(c.Before.Reader(ctx)))) {
			t.Fatalf("the pages so far don't add up to the content before txid %d", c.TXID)
		}
		copied = append(copied, make([]byte, c.After.Size()-c.Before.Size())...)
		for _, n := range c.Pages {
			must(c.After.ReadAt(ctx, copied[n*4096:][:4096], int64(n)*4096))
		}
		r.checkpoint(time.Duration(12-i) * time.Hour) // so in the second half, all history expires
		history.Pages.Purge(c.ID)
	}
}

func TestAReaderLeavesFilesThatHaveExpired(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, nil), t.Context()
	r.exec("CREATE TABLE t(x)")
	for range 8 {
		r.exec("INSERT INTO t VALUES (randomblob(20000))")
		r.checkpoint(time.Hour)
	}
	history := r.feeds.History
	reader := must(history.Open(ctx, must(history.Tail(ctx, "acme", commits.None)), r.tenant.TXID()))
	defer reader.Close()
	must(r.tenant.Save(ctx, pages.CheckpointOptions{Cold: true})) // which packs it into a new file
	r.checkpoint(-time.Hour)
	history.Pages.Purge(reader.Position().ID)
	r.exec("INSERT INTO t VALUES (1)")
	must(0, reader.Refresh(ctx))
	if got := must(io.ReadAll(must(reader.Next(ctx)).After.Reader(ctx))); !bytes.Equal(got, must(pagestest.Bytes(ctx, r.tenant.DB))) {
		t.Error("the reader has other content than the tenant")
	}
}

func TestTextThatIsNotUTF8KeepsItsBytes(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.exec("CREATE TABLE t AS SELECT CAST(x'61ff' AS TEXT) AS x")
	if events, _ := r.poll(api.AfterSnapshot); fmt.Sprintf("%#v", events[2].After["x"]) != "[]byte{0x61, 0xff}" {
		t.Errorf("got %v", events)
	}
}

func TestRowsThatOnlyMoveAreNoChanges(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.exec("CREATE TABLE t(id INTEGER PRIMARY KEY, x)", strings.Replace(series, "#", "500", 1)+"INSERT INTO t SELECT i, randomblob(i * 20) FROM s")
	r.exec("DELETE FROM t WHERE id % 2")
	_, start := r.poll(api.AfterNow)
	r.exec("VACUUM")
	r.exec("ALTER TABLE t ADD y DEFAULT 7")
	events, _ := r.poll(start.Cursor)
	if len(events) != 5 || events[3].Type != api.ChangeAlter || events[3].Added["y"] != int64(7) {
		t.Errorf("got %d events: %.1000v", len(events), fmt.Sprint(events))
	}
}

func TestATenantsFollowersGetOnlyItsShareOfMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.feeds.Memory = admit.NewPool("memory", 1<<20)
	var err error
	for i := 0; i < 10 && err == nil; i++ {
		_, err = r.feeds.Rows(t.Context(), "acme", call.Grant{Admin: true}, api.AfterNow)
	}
	if api.CodeOf(err) != api.Overloaded || r.feeds.Memory.Used() > 1<<19 {
		t.Errorf("got %v, with %d bytes in use", err, r.feeds.Memory.Used())
	}
}

// A gauge notes the most live heap, at every 16 MiB that it is given.
type gauge struct{ bytes, most uint64 }

func liveHeap() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc
}

func (g *gauge) Write(p []byte) (int, error) {
	if g.bytes += uint64(len(p)); g.bytes%(16<<20) < uint64(len(p)) {
		g.most = max(g.most, liveHeap())
	}
	return len(p), nil
}

var largeMB = flag.Int("large-mb", 24, "the size of the large transaction")

func TestALargeTransactionTakesLittleMemory(t *testing.T) { // not parallel, since it measures the heap
	for _, kind := range []string{"", "WITHOUT ROWID"} {
		r := newRig(t, nil)
		r.exec("CREATE TABLE t(id INTEGER PRIMARY KEY, n, x)"+kind, strings.Replace(series, "#", fmt.Sprint(*largeMB*1200), 1)+"INSERT INTO t SELECT i, 2, zeroblob(900) FROM s")
		_, start := r.poll(api.AfterNow)
		r.exec("UPDATE t SET n = 3")
		var g gauge
		before, began := liveHeap(), time.Now()
		must(0, r.send(start.Cursor, &g))
		grown := int64(g.most - before)
		if t.Logf("%d MB of events in %v, with %d KB more heap", g.bytes>>20, time.Since(began), grown>>10); g.bytes < uint64(*largeMB)<<21 || grown > 16<<20+int64(*largeMB)<<16 {
			t.Fail()
		}
	}
}

type content []byte

func (c content) Size() int64 { return int64(len(c)) }
func (c content) ReadAt(_ context.Context, p []byte, offset int64) (int, error) {
	return bytes.NewReader(c).ReadAt(p, offset)
}

type unmetered struct{}

func (unmetered) Read() error      { return nil }
func (unmetered) Keep(int64) error { return nil }
func (unmetered) Hold(int64) error { return nil }

// diffDamaged goes from a sound file to one with damage, and back.
func diffDamaged(ctx context.Context, describer *rows.Describer, sound content, at uint32, damage []byte) error {
	damaged, ignore := content(bytes.Clone(sound)), func(*rows.Event) error { return nil }
	at %= uint32(len(sound))
	copy(damaged[at:], damage)
	d, changed := rows.NewDiffer(describer), []uint32{at / 4096, at/4096 + 1}
	if d.Diff(ctx, sound, damaged, changed, unmetered{}, ignore) == nil {
		_ = d.Diff(ctx, damaged, sound, changed, unmetered{}, ignore)
	}
	return rows.NewDiffer(describer).Diff(ctx, nil, damaged, nil, unmetered{}, ignore)
}

func soundFile(t testing.TB) (content, *rows.Describer) {
	fill := strings.Replace(series, "#", "60", 1)
	return newFile(t, `PRAGMA page_size = 512; CREATE TABLE t(x, y); CREATE TABLE w(k PRIMARY KEY, v) WITHOUT ROWID;`+
		fill+`INSERT INTO t SELECT i / 2.0, zeroblob(i * 12) FROM s; INSERT INTO w SELECT * FROM t; DELETE FROM t WHERE x > 25`), rows.NewDescriber(newRig(t, nil).feeds.Engine)
}

func TestDamagedTreesAreErrors(t *testing.T) {
	t.Parallel()
	sound, describer := soundFile(t)
	const root = 512
	for name, c := range map[string]struct {
		at     uint32
		damage string
	}{
		"no kind": {root, "\x07"}, "the other kind": {root, "\x02"}, "too many cells": {root + 3, "\xff"}, "a cycle": {root + 8, "\x00\x00\x00\x02"},
		"a child beyond the end": {root + 8, "\x01"}, "another tree's child": {root + 8, "\x00\x00\x00\x03"}, "a cell beyond the page": {root + 12, "\xff"},
		"a child twice": {root + 12, string(sound[root+14:][:2])}, "no page size": {16, "\x00\x03"},
	} {
		if err := diffDamaged(t.Context(), describer, sound, c.at, []byte(c.damage)); !errors.Is(err, sqlitefile.ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 { // none may panic or hang
		_ = diffDamaged(t.Context(), describer, sound, random.Uint32()/512*512+random.Uint32N(24), []byte{byte(random.Uint32() >> random.IntN(32))})
	}
}

func FuzzDamage(f *testing.F) {
	sound, describer := soundFile(f)
	f.Add(uint32(520), []byte{0, 0, 0, 2})
	f.Fuzz(func(t *testing.T, at uint32, damage []byte) {
		_ = diffDamaged(t.Context(), describer, sound, at, damage)
	})
}

// BenchmarkPostings derives the five rows of each, from stored history.
func BenchmarkPostings(b *testing.B) {
	r := newRig(b, nil)
	r.exec("CREATE TABLE accounts(id INTEGER PRIMARY KEY, name, balance)", "CREATE TABLE entries(id INTEGER PRIMARY KEY, ref UNIQUE, memo)",
		"CREATE TABLE lines(entry, account, amount)", "CREATE INDEX by_account ON lines(account)",
		strings.Replace(series, "#", "200", 1)+"INSERT INTO accounts SELECT i, 'Account ' || i, 0 FROM s",
		strings.Replace(series, "#", "100000", 1)+"INSERT INTO lines SELECT i / 2, i % 200, i FROM s")
	_, start := r.poll(api.AfterNow)
	const postings = 5000
	for i := range postings {
		from, to := 1+i*7%200, 1+(i*13+1)%200
		r.exec("BEGIN", fmt.Sprintf("INSERT INTO entries VALUES (%d, 'ref-%[1]d', 'Invoice')", i), fmt.Sprintf("INSERT INTO lines VALUES (%d, %d, 5), (%[1]d, %[3]d, -5)", i, from, to),
			fmt.Sprintf("UPDATE accounts SET balance = balance + iif(id = %d, 5, -5) WHERE id IN (%[1]d, %d)", from, to), "COMMIT")
	}
	r.checkpoint(time.Hour)
	for b.Loop() {
		must(0, r.send(start.Cursor, io.Discard))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/postings/float64(b.N), "µs/posting")
}

// After a loss was accepted, or the cluster restored, other commits take the same txids.
func TestAnotherHistoryNeverPassesForTheOneThatWasRead(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]string{"other content": "6", "the same content": "5"} {
		r := newRig(t, nil)
		r.exec("CREATE TABLE t AS SELECT 9 AS x")
		r.checkpoint(time.Hour)
		_, kept := r.poll(api.AfterNow)
		r.exec("UPDATE t SET x = 2")
		r.exec("UPDATE t SET x = 5")
		_, lost := r.poll(kept.Cursor)

		r.loseLog()
		r.exec("UPDATE t SET x = 3")
		r.exec("UPDATE t SET x = " + last)
		for _, follower := range []string{"parked", "new"} {
			var answer bytes.Buffer
			if err := r.send(lost.Cursor, &answer); !strings.Contains(answer.String()+string(api.CodeOf(err)), string(api.StartAfresh)) {
				t.Errorf("with %s, a %s follower gave %s and %v", name, follower, &answer, err)
			}
		}
		if events, _ := r.poll(kept.Cursor); len(events) != 6 || events[1].After["x"] != int64(3) {
			t.Errorf("after a cursor that both histories have: %v", events)
		}
	}
}

func TestAZeroThatChangesItsSignIsAnUpdate(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.exec("CREATE TABLE t(x)", "INSERT INTO t VALUES (0.0)")
	_, start := r.poll(api.AfterNow)
	r.exec("UPDATE t SET x = -0.0")
	if events, _ := r.poll(start.Cursor); fmt.Sprint(events[1].After["x"]) != "-0" {
		t.Errorf("got %v", events)
	}
}
