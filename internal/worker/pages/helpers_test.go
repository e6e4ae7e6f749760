package pages_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

const pageSize = pages.PageSize

var week = pages.CheckpointOptions{Retention: 7 * 24 * time.Hour}

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(b)
	return b
}

func wantBytes(t fataler, what string, got, want []byte) {
	t.Helper()
	if bytes.Equal(got, want) {
		return
	}
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	t.Fatalf("%s has %d bytes, want %d; they differ at byte %d, in page %d", what, len(got), len(want), at, at/pageSize)
}

func wantContent(t fataler, db *pages.DB, want []byte) {
	t.Helper()
	got, err := pagestest.Bytes(context.Background(), db)
	must(t, err)
	wantBytes(t, "the database", got, want)
}

var errDown = errors.New("storage is down")

// A probe is a storage that counts calls on files, and can be slow or fail.
type probe struct {
	storage.Storage
	delay               time.Duration
	failPuts, failReads atomic.Bool
	damageReads         atomic.Bool
	reads, readBytes    atomic.Int64
	puts, putBytes      atomic.Int64
}

func newProbe() *probe { return &probe{Storage: memory.New()} }

func (p *probe) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	p.puts.Add(1)
	p.putBytes.Add(int64(len(data)))
	err := p.Storage.PutFile(ctx, name, n, file, data)
	if p.failPuts.Load() {
		return errDown // though the file arrived
	}
	return err
}

func (p *probe) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	p.reads.Add(1)
	p.readBytes.Add(int64(len(dst)))
	time.Sleep(p.delay)
	if p.failReads.Load() {
		return errDown
	}
	err := p.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
	for i := 0; p.damageReads.Load() && i < len(dst); i += 500 {
		dst[i]++
	}
	return err
}

func newCache(t testing.TB, config pages.Config) *pages.Cache {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	config.MemoryBytes, config.DiskBytes = cmp.Or(config.MemoryBytes, 256<<20), cmp.Or(config.DiskBytes, 4<<30)
	cache, err := pages.NewCache(config)
	must(t, err)
	t.Cleanup(func() { must(t, cache.Close()) })
	return cache
}
