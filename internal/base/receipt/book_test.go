package receipt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

const (
	epoch = int64(1_800_000_000_000)
	hour  = int64(time.Hour / time.Millisecond)
	month = 30 * 24 * hour
)

// A world is one tenant's book with its log and its stored sections.
type world struct {
	rapid.TB
	book     *Book
	sections map[string][]byte
	log      []Receipt // the record at txid n is log[n-1]
	saved    lease.TXID

	elapsed, opened, skew int64
	alone                 bool // no other machine vouches for the writer's clock
}

func newWorld(t rapid.TB) *world {
	w := &world{TB: t, sections: map[string][]byte{}}
	w.book = NewBook(w.read)
	return w
}

func (w *world) read(_ context.Context, name string) ([]byte, error) {
	if w.sections[name] == nil {
		return nil, fmt.Errorf("no section %s", name)
	}
	return w.sections[name], nil
}

func (w *world) now() Time {
	now := Time{Open: w.elapsed - w.opened, Wall: epoch + w.elapsed + w.skew}
	if !w.alone {
		now.Passed = now.Wall
	}
	return now
}

// send makes one attempt, and returns its answer and whether it ran.
func (w *world) send(key Key) (answer string, ran bool, err error) {
	r, found, err := w.book.Find(context.Background(), key, w.now())
	if err != nil {
		return "", false, err
	}
	if !found {
		r = New(key, Print{}, fmt.Append(nil, "answer ", len(w.log)), nil)
		w.log = append(w.log, r)
		w.book.Add(lease.TXID(len(w.log)), r, w.now())
	}
	text, err := r.Answer(Print{})
	return string(text), !found, err
}

func (w *world) checkpoint(txid lease.TXID, stored bool) {
	v, err := w.book.Save(context.Background(), txid, w.now())
	if err != nil {
		w.Fatal(err)
	}
	if stored {
		maps.Copy(w.sections, v.Sections)
		maps.DeleteFunc(w.sections, func(_ string, b []byte) bool { return b == nil })
		w.saved = txid
		v.Done()
	}
}

// reopen does what a new writer does: it opens the checkpoint and replays the log after it.
func (w *world) reopen() {
	w.book, w.opened = NewBook(w.read), w.elapsed
	if len(w.sections) > 0 {
		var err error
		if w.book, err = OpenBook(context.Background(), w.read); err != nil {
			w.Fatal(err)
		}
	}
	for i, r := range w.log[w.saved:] {
		w.book.Add(w.saved+lease.TXID(i+1), Read(wire.NewReader(r.Append(nil))), w.now())
	}
}

func TestExactlyOnceWhateverTheClocksDo(t *testing.T) {
	type request struct {
		key    Key
		minter *Minter
		sentAt int64
		answer string
		ended  bool
	}
	keep := map[Class]time.Duration{Made: KeepMade, Stamped: KeepStamped, Plain: KeepPlain}
	skews := rapid.SampledFrom([]int64{0, -hour, hour})

	rapid.Check(t, func(t *rapid.T) {
		w, minters := newWorld(t), []*Minter{NewMinter(), NewMinter()}
		var requests []*request
		pick := func() *request {
			if len(requests) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(requests).Draw(t, "request")
		}
		attempt := func(q *request) {
			answer, ran, err := w.send(q.key)
			young := w.elapsed-q.sentAt < keep[q.key.Class].Milliseconds() && !q.ended
			switch {
			case err != nil && (young || !errors.As(err, new(*ExpiredError))):
				t.Fatalf("refused: %v", err)
			case err != nil:
			case ran && q.answer != "":
				t.Fatal("applied twice")
			case ran:
				q.answer = answer
			case answer != q.answer:
				t.Fatalf("got %q, and the first answer was %q", answer, q.answer)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"new": func(t *rapid.T) {
				q, stamp := &request{sentAt: w.elapsed}, epoch+w.elapsed
				switch class := rapid.SampledFrom([]Class{Made, Stamped, Plain}).Draw(t, "class"); class {
				case Made:
					q.minter = rapid.SampledFrom(minters).Draw(t, "origin")
					q.key = q.minter.Begin("t", stamp+skews.Draw(t, "skew"))
				case Plain:
					stamp += skews.Draw(t, "skew")
					fallthrough
				default:
					q.key = ClientKey(class, fmt.Sprint(len(requests)), stamp)
				}
				requests = append(requests, q)
				if rapid.Bool().Draw(t, "arrives") {
					attempt(q)
				}
			},
			"again": func(*rapid.T) { attempt(pick()) },
			"end": func(*rapid.T) {
				if q := pick(); q.minter != nil {
					q.ended = true
					q.minter.End("t", q.key)
				}
			},
			"wait": func(t *rapid.T) {
				w.elapsed += rapid.SampledFrom([]int64{1, 40_000, 400_000, 2 * hour, 13 * hour}).Draw(t, "ms")
			},
			"jump": func(t *rapid.T) { w.skew = skews.Draw(t, "skew") },
			"checkpoint": func(t *rapid.T) {
				w.checkpoint(rapid.Map(rapid.IntRange(int(w.saved), len(w.log)), func(n int) lease.TXID { return lease.TXID(n) }).Draw(t, "txid"),
					rapid.Bool().Draw(t, "stored"))
			},
			"reopen": func(*rapid.T) { w.reopen() },
		})
	})
}

func TestADayOfCheckpointsLeavesFewSectionsAndEveryKey(t *testing.T) {
	w := newWorld(t)
	key := func(minute int) Key { return ClientKey(Plain, fmt.Sprint(minute), w.now().Wall) }
	const minutes = 30 * 60
	for minute := range minutes {
		w.elapsed += 60_000
		if _, ran, err := w.send(key(minute)); !ran {
			t.Fatal(err)
		}
		w.checkpoint(lease.TXID(len(w.log)), true)
		if len(w.sections) > 80 {
			t.Fatalf("%d sections after %d minutes", len(w.sections), minute)
		}
	}
	w.reopen()
	for minute := minutes - 24*60; minute < minutes; minute++ {
		if answer, _, err := w.send(key(minute)); answer != fmt.Sprint("answer ", minute) {
			t.Fatalf("minute %d: %q, %v", minute, answer, err)
		}
	}
	if _, ran, _ := w.send(key(0)); !ran {
		t.Error("a key of 30 hours ago is still held")
	}
}

func TestAKeyIsTheSameWhateverItsStamp(t *testing.T) {
	classes := rapid.SampledFrom([]Class{Stamped, Plain})
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		first, _, _ := w.send(ClientKey(classes.Draw(t, "first"), "k", w.now().Wall))
		for w.elapsed++; w.elapsed < KeepStamped.Milliseconds(); w.elapsed += 100_000 {
			if rapid.Bool().Draw(t, "checkpoint") {
				w.checkpoint(lease.TXID(len(w.log)), true)
			}
			if rapid.Bool().Draw(t, "reopen") {
				w.reopen()
			}
			stamp := w.now().Wall + rapid.SampledFrom([]int64{0, -month, hour, month}).Draw(t, "skew")
			if answer, ran, err := w.send(ClientKey(classes.Draw(t, "again"), "k", stamp)); ran || answer != first {
				t.Fatalf("got %q, %v; the first answer was %q", answer, err, first)
			}
		}
	})
}

// The send with the stamp never arrived. Its client's clock may differ from that of the worker that stamped the other.
func TestAStampedKeyNeverRunsAgainAfterASendWithoutItsStamp(t *testing.T) {
	for _, skew := range []int64{-hour, 0, 1, 20 * hour} {
		for _, cold := range []bool{false, true} {
			w := newWorld(t)
			stamped := ClientKey(Stamped, "k", epoch+skew)
			first, _, _ := w.send(ClientKey(Plain, "k", epoch))
			w.checkpoint(1, true)
			for w.elapsed < 30*hour {
				if w.elapsed += hour / 2; cold {
					w.reopen()
				}
				for range 2 { // before and after a checkpoint that may forget it
					answer, ran, err := w.send(stamped)
					if expired := errors.As(err, new(*ExpiredError)); ran || !expired && answer != first {
						t.Fatalf("skew %d, cold %v, after %d ms: got %q, %v", skew, cold, w.elapsed, answer, err)
					}
					w.checkpoint(lease.TXID(len(w.log)), true)
				}
			}
			if _, ran, err := w.send(ClientKey(Stamped, "new", epoch+24*hour-MaxSkew.Milliseconds())); !ran {
				t.Errorf("skew %d, cold %v: a key that was new when that one could first be forgotten got %v", skew, cold, err)
			}
		}
	}
}

// The writer's clock is wrong for two days, and it stamps the keys that it receives itself.
func TestOneWrongClockLosesNoReceiptAndBlocksNoKey(t *testing.T) {
	for _, skew := range []int64{-month, month} {
		w, minter := newWorld(t), NewMinter()
		key := func(class Class, text string) Key {
			if class == Made {
				return minter.Begin("t", w.now().Wall)
			}
			return ClientKey(class, fmt.Sprint(class, text), w.now().Wall)
		}
		send := func(text string, wantRan bool, classes ...Class) {
			for _, class := range classes {
				if _, ran, err := w.send(key(class, text)); ran != wantRan || err != nil {
					t.Errorf("skew %d, class %d, key %q: ran is %v, %v", skew, class, text, ran, err)
				}
			}
			w.checkpoint(lease.TXID(len(w.log)), true)
			w.reopen()
		}
		send("before", true, Made, Stamped, Plain)
		w.skew, w.alone = skew, true
		send("during", true, Made, Stamped, Plain)
		w.skew, w.alone = 0, false
		send("after", true, Made, Stamped, Plain)
		send("before", false, Stamped, Plain)
		send("during", false, Stamped, Plain)

		w.skew, w.alone = skew, true
		w.elapsed += 48 * hour
		w.checkpoint(lease.TXID(len(w.log)), true)
		w.skew, w.alone = 0, false
		send("later", true, Made, Stamped, Plain)
	}
}

func TestANewKeyReadsNoSegmentThatHasExpired(t *testing.T) {
	w := newWorld(t)
	_, _, _ = w.send(ClientKey(Stamped, "old", epoch))
	w.checkpoint(1, true)
	w.elapsed += 4 * hour
	w.reopen()
	clear(w.sections)
	if _, ran, err := w.send(ClientKey(Stamped, "new", w.now().Wall)); !ran {
		t.Fatal(err)
	}
	if _, ran, err := w.send(ClientKey(Stamped, "old", epoch)); ran || err == nil {
		t.Fatal("an old key was judged without its segment")
	}
}

func TestFinishedMadeKeysTakeNoRoom(t *testing.T) {
	w, m := newWorld(t), NewMinter()
	for range 1000 {
		key := m.Begin("t", epoch)
		_, _, _ = w.send(key)
		m.End("t", key)
	}
	w.checkpoint(1000, true)
	if size := len(w.sections[IndexSection]); len(w.sections) > 1 || size > 64 {
		t.Errorf("%d sections, and an index of %d bytes", len(w.sections), size)
	}
}

func TestQuota(t *testing.T) {
	w := newWorld(t)
	old := ClientKey(Plain, "old", epoch)
	_, _, _ = w.send(old)
	w.checkpoint(1, true)
	w.book.plain.keys = MaxPlainKeys
	if _, _, err := w.send(ClientKey(Plain, "new", epoch)); !errors.Is(err, ErrQuota) {
		t.Errorf("a new key got %v", err)
	}
	for _, key := range []Key{old, ClientKey(Stamped, "new", epoch)} {
		if _, _, err := w.send(key); err != nil {
			t.Errorf("class %d got %v", key.Class, err)
		}
	}
}

func TestAnswer(t *testing.T) {
	key := ClientKey(Plain, "k", epoch)
	if _, err := New(key, Print{hash: 1}, []byte("a"), nil).Answer(Print{hash: 2}); !errors.Is(err, ErrReused) {
		t.Errorf("another body got %v", err)
	}
	if _, err := New(key, Print{hash: 1}, bytes.Repeat([]byte("x"), MaxAnswer+1), nil).Answer(Print{hash: 1}); !errors.Is(err, ErrAnswerLost) {
		t.Errorf("a large answer got %v", err)
	}
	rows := bytes.Repeat([]byte(`{"type":"null"},`), 100_000)
	if got, err := New(key, Print{hash: 1}, rows, nil).Answer(Print{hash: 1}); !bytes.Equal(got, rows) {
		t.Errorf("a large answer that packs well got %v", err)
	}
}

func TestAReceiptKeepsWhatItsAnswerShows(t *testing.T) {
	const own = 1 << 40
	if len(phrases) > min(shows, digested) {
		t.Fatal("a phrase has the code that marks a txid or a digest")
	}
	rapid.Check(t, func(t *rapid.T) {
		answer, want := rapid.SliceOf(rapid.ByteRange(0, control)).Draw(t, "answer"), lease.TXID(own)
		r := New(ClientKey(Plain, "k", epoch), Print{hash: 1}, answer, nil)
		if rapid.Bool().Draw(t, "unchanged") {
			want = lease.TXID(rapid.Uint64Max(own).Draw(t, "shown"))
			r = r.Showing(want)
		}
		r = Read(wire.NewReader(r.Append(nil)))
		if got, err := r.Answer(Print{hash: 1}); err != nil || !bytes.Equal(got, answer) || r.Shown(own) != want {
			t.Fatalf("got %q as of %d, %v", got, r.Shown(own), err)
		}
	})
}

func FuzzPack(f *testing.F) {
	f.Add(postingAnswer(1))
	f.Add([]byte("\x00\x01\n\x1f{"))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := unpack(pack(nil, b)); len(b) < MaxAnswer/2 && (err != nil || !bytes.Equal(got, b)) {
			t.Fatalf("%q came back as %q, %v", b, got, err)
		}
		_, _ = unpack(b)
	})
}

func FuzzSections(f *testing.F) {
	w := newWorld(f)
	keys := []Key{NewMinter().Begin("t", epoch), ClientKey(Plain, "k", epoch)}
	for _, key := range keys {
		_, _, _ = w.send(key)
	}
	w.checkpoint(2, true)
	f.Add(w.sections[IndexSection], w.sections["k0"], w.sections["r0"])
	f.Fuzz(func(t *testing.T, book, index, entries []byte) {
		sections := map[string][]byte{IndexSection: book, "k0": index, "r0": entries}
		b, err := OpenBook(t.Context(), func(_ context.Context, name string) ([]byte, error) { return sections[name], nil })
		if err != nil {
			return
		}
		for _, key := range keys {
			if r, found, _ := b.Find(t.Context(), key, Time{Wall: epoch}); found {
				if r.Key.ID != key.ID {
					t.Fatal("found another key's receipt")
				}
				_, _ = r.Answer(Print{})
			}
		}
	})
}
