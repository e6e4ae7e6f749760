package history_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/history"
)

// The book's compressor makes a channel at its first use, which must not be inside one test's bubble.
func init() {
	book := receipt.NewBook(nil)
	book.Add(1, receipt.New(receipt.ClientKey(receipt.Plain, "", 1), receipt.Print{}, nil, nil), receipt.Time{})
	_, _ = book.Save(context.Background(), 1, receipt.Time{})
}

// A keyed tenant is written with clients' keys, as through the proxy.
type keyed struct {
	*testing.T
	storage storage.Storage
	random  *rand.ChaCha8
	head    lease.Head
	state   *replay.State
	log     [][]byte

	content  []byte
	replaced [][]byte // a sample of each write that is no longer in the content
	answers  map[receipt.Key][]byte
}

func newKeyed(t *testing.T) *keyed {
	k := &keyed{T: t, storage: memory.New(), random: rand.NewChaCha8([32]byte{}), answers: map[receipt.Key][]byte{}}
	k.wake()
	return k
}

// wake opens the tenant under a new lease, with nothing cached.
func (k *keyed) wake() {
	head, err := storage.Update(k.Context(), k.storage, "books", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !head.Exists() {
			head.Tenant = lease.NewTenantID()
		}
		return head, nil
	})
	must(k.T, err)
	k.head, k.log = head, nil
	k.state, err = replay.Open(k.Context(), pagestest.NewCache(k, k.storage), k.sourceOf(head), head.TXID)
	must(k.T, err)
}

func (k *keyed) sourceOf(head lease.Head) replay.Source {
	return replay.Source{
		Name: "books", Head: head, Lease: func() lease.Number { return head.Lease },
		Log: func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
			return record.After(head.TXID, k.log)(after, upTo, fn)
		},
	}
}

// noise doesn't compress, and an answer keeps it as it is.
func (k *keyed) noise(size int) []byte {
	data := make([]byte, size)
	_, _ = k.random.Read(data)
	for i := range data {
		data[i] |= 0x80
	}
	return data
}

func (k *keyed) write(class receipt.Class, offset, size int) {
	w, data := k.state.DB.Writer(), k.noise(size)
	must(k.T, w.WriteAt(k.Context(), data, int64(offset)))
	w.Commit()
	if offset < len(k.content) {
		k.replaced = append(k.replaced, bytes.Clone(k.content[offset:offset+32]))
	}
	k.content = append(k.content, make([]byte, max(offset+size-len(k.content), 0))...)
	copy(k.content[offset:], data)
	var r receipt.Receipt
	if class != receipt.None {
		key := receipt.ClientKey(class, fmt.Sprint(len(k.answers)), time.Now().UnixMilli())
		k.answers[key] = k.noise(32)
		r = receipt.New(key, receipt.Print{}, k.answers[key], nil)
	}
	encoded, err := new(record.Encoder).EncodeDraft(k.Context(), r, w)
	must(k.T, err)
	k.log = append(k.log, encoded)
	txid := k.head.TXID + lease.TXID(len(k.log))
	k.state.Book.Add(txid, r, k.state.Now())
	w.Apply(txid)
}

func (k *keyed) checkpoint(cold bool) {
	content, err := k.state.Checkpoint(k.Context(), pages.CheckpointOptions{Retention: time.Minute, Cold: cold})
	must(k.T, err)
	head := k.head
	k.head.Seq++
	head.Seq, head.Content = k.head.Seq, content
	must(k.T, k.storage.Publish(k.Context(), "books", head))
}

// overwritten returns a cold tenant that has replaced all its content in each of some checkpoints.
func overwritten(t *testing.T, class receipt.Class) *keyed {
	k := newKeyed(t)
	for i := range 12 {
		k.write(class, 0, 100_000)
		k.checkpoint(i == 11)
		time.Sleep(time.Second)
	}
	return k
}

func (k *keyed) janitor(s storage.Storage) *history.Janitor {
	return &history.Janitor{Storage: s, Cache: pagestest.NewCache(k, s), Record: func() *cluster.Record { return &cluster.Record{Retention: time.Minute} }, Logger: slog.New(slog.DiscardHandler)}
}

// visitsIn lets the time pass with a janitor at work.
func (k *keyed) visitsIn(d time.Duration) (visits int) {
	j := k.janitor(k.storage)
	for range 20 {
		time.Sleep(d / 20)
		visits += j.Round(k.Context())
	}
	return visits
}

func (k *keyed) stored() (all []byte) {
	files, err := k.storage.ListFiles(k.Context(), "books")
	must(k.T, err)
	for _, f := range files {
		data := make([]byte, f.Size)
		must(k.T, k.storage.ReadFile(k.Context(), "books", f.Name, 0, data))
		all = append(all, data...)
	}
	return all
}

func (k *keyed) wantOnlyThePresent() {
	k.Helper()
	all := k.stored()
	if len(all) > len(k.content)+len(k.content)/20 {
		k.Errorf("storage has %d bytes for a content of %d", len(all), len(k.content))
	}
	for i, sample := range k.replaced {
		if bytes.Contains(all, sample) {
			k.Errorf("storage still has what write %d replaced", i)
		}
	}
}

func (k *keyed) wantWhole() {
	k.Helper()
	k.wake()
	if got, err := pagestest.Bytes(k.Context(), k.state.DB); err != nil || !bytes.Equal(got, k.content) {
		k.Fatalf("the content has changed (%v)", err)
	}
	for key, want := range k.answers {
		r, found, err := k.state.Book.Find(k.Context(), key, k.state.Now())
		if answer, _ := r.Answer(receipt.Print{}); err != nil || !found || !bytes.Equal(answer, want) {
			k.Errorf("a key has lost its answer: found %v, %v", found, err)
		}
	}
}

func TestAColdTenantKeepsNoExpiredHistoryWhateverSharesItsFiles(t *testing.T) {
	for name, class := range map[string]receipt.Class{"pages": receipt.None, "stamped keys": receipt.Stamped, "plain keys": receipt.Plain} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				k := overwritten(t, class)
				k.visitsIn(5 * time.Minute)
				k.wantOnlyThePresent()
				k.wantWhole()
			})
		})
	}
}

func TestAColdTenantsReceiptsGoWhenTheyExpireAndTheirKeysAreThenRefused(t *testing.T) {
	for _, wakes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k := overwritten(t, receipt.Plain)
			k.visitsIn(receipt.KeepPlain)
			if wakes {
				k.wantWhole()
				k.checkpoint(true)
			}
			if visits := k.visitsIn(10 * receipt.KeepPlain); visits != 1 {
				t.Errorf("the janitor came %d times", visits)
			}
			k.wantOnlyThePresent()
			k.wake()
			if sections := k.state.DB.Sections(); len(sections) != 1 {
				t.Errorf("the sections are %q", sections)
			}
			for key := range k.answers {
				if _, _, err := k.state.Book.Find(t.Context(), key, k.state.Now()); !errors.As(err, new(*receipt.ExpiredError)) {
					t.Errorf("a forgotten key may run again: %v", err)
				}
			}
		})
	}
}

func TestALargeColdTenantIsCompactedInRoundsAndKeepsItsSoundFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const file, files = 16 << 20, 5
		k := newKeyed(t)
		k.write(receipt.None, 0, files*file)
		k.checkpoint(false)
		before, err := k.storage.ListFiles(t.Context(), "books")
		must(t, err)
		for i := range files - 1 {
			k.write(receipt.Plain, i*file+file/2, file/6)
		}
		k.checkpoint(true)
		k.visitsIn(5 * time.Minute)
		k.wantOnlyThePresent()
		k.wantWhole()
		kept := 0
		for _, f := range before {
			if k.storage.ReadFile(t.Context(), "books", f.Name, f.Size-1, make([]byte, 1)) == nil && f.Size >= file {
				kept++
			}
		}
		if kept != 1 {
			t.Errorf("%d of the large files are left, though one had nothing replaced", kept)
		}
	})
}

// An interrupted storage calls a function at one of its writes, before or after that takes effect.
type interrupted struct {
	storage.Storage
	left atomic.Int64
	then func() error
}

func (s *interrupted) around(write func() error) error {
	for _, step := range []func() error{func() error { return nil }, write} {
		if err := step(); err != nil {
			return err
		}
		if s.left.Add(-1) == 0 {
			if err := s.then(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *interrupted) Publish(ctx context.Context, name string, head lease.Head, options ...storage.PublishOption) error {
	return s.around(func() error { return s.Storage.Publish(ctx, name, head, options...) })
}

func (s *interrupted) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	return s.around(func() error { return s.Storage.PutFile(ctx, name, n, file, data) })
}

func (s *interrupted) DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error {
	return s.around(func() error { return s.Storage.DeleteFiles(ctx, name, n, files) })
}

func TestACompactionThatFailsOrMeetsAWriterAtAnyStepLosesNothing(t *testing.T) {
	for _, wakes := range []bool{false, true} {
		for step, reached := int64(1), true; reached; step++ {
			synctest.Test(t, func(t *testing.T) {
				k := overwritten(t, receipt.Plain)
				s := &interrupted{Storage: k.storage, then: func() error {
					if !wakes {
						return errors.New("storage is down")
					}
					k.wantWhole()
					k.write(receipt.Plain, 0, 100_000)
					k.checkpoint(true)
					return nil
				}}
				s.left.Store(step)
				time.Sleep(5 * time.Minute)
				k.janitor(s).Round(t.Context())
				if reached = s.left.Load() <= 0; !reached && step < 12 {
					t.Errorf("the visit had only %d steps", step)
				}
				k.wantWhole()
				k.visitsIn(2 * time.Hour)
				k.wantOnlyThePresent()
				k.wantWhole()
			})
		}
	}
}

func TestAReplicaThatLacksNoCommitOutlastsCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := overwritten(t, receipt.Plain)
		h := commits.History{Pages: pagestest.NewCache(t, k.storage)}
		checkpoints := func() commits.Checkpoints {
			state, err := k.storage.Read(t.Context(), "books")
			must(t, err)
			c, err := h.Checkpoints(&commits.Tail{Name: "books", Head: state.Head})
			must(t, err)
			return c
		}
		known := checkpoints().Latest()
		k.visitsIn(2 * receipt.KeepPlain)
		for number := known; number <= known+2; number++ {
			if txid, err := checkpoints().TXID(t.Context(), number); err != nil || txid != 12 {
				t.Errorf("checkpoint %d is at txid %d: %v", number, txid, err)
			}
		}
	})
}
