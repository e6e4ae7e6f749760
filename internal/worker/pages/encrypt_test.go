package pages_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/pagestest"
)

// An encryptedRig is a tenant that may get a key. What it writes doesn't compress, so a search finds it wherever it is in the clear.
type encryptedRig struct {
	*pagestest.Tenant
	t       *testing.T
	fatal   func(...any)
	key     *crypt.Key
	head    lease.Head
	content []byte
	secrets [][]byte // some of each write, and the checksum after it
	noise   *rand.ChaCha8
	caches  []*pages.Cache
}

func newEncryptedRig(t *testing.T, fatal func(...any)) *encryptedRig {
	r := &encryptedRig{t: t, fatal: fatal, key: crypt.NewKey(), noise: rand.NewChaCha8([32]byte{})}
	s := memory.New()
	r.Tenant = pagestest.Open(t, r.cache(s, r.key), s, "acme")
	return r
}

func (r *encryptedRig) check(err error) {
	if err != nil {
		r.fatal(err)
	}
}

func (r *encryptedRig) cache(s storage.Files, key *crypt.Key) *pages.Cache {
	keys := pagestest.Keys{r.key.ID(): key}
	cache, err := pages.NewCache(pages.Config{Storage: s, Keys: keys, Dir: r.t.TempDir(), MemoryBytes: 64 << 20, DiskBytes: 1 << 30})
	r.check(err)
	r.caches = append(r.caches, cache)
	return cache
}

func (r *encryptedRig) close() {
	for _, cache := range r.caches {
		r.check(cache.Close())
	}
}

func (r *encryptedRig) write(offset, length int) {
	data := make([]byte, length)
	_, _ = r.noise.Read(data)
	r.check(r.Write(r.t.Context(), data, int64(offset)))
	r.content = append(r.content, make([]byte, max(offset+length-len(r.content), 0))...)
	copy(r.content[offset:], data)
	sum, _ := r.Version()
	r.secrets = append(r.secrets, data[length/2:][:12], binary.LittleEndian.AppendUint64(nil, sum))
}

func (r *encryptedRig) save(retention time.Duration) pagefile.Manifest {
	var err error
	r.head, err = r.Save(r.t.Context(), pages.CheckpointOptions{Retention: retention, Sections: func(lease.TXID) (map[string][]byte, error) {
		if len(r.secrets) == 0 || len(r.Sections()) > 0 {
			return nil, nil
		}
		return map[string][]byte{"receipts": r.secrets[0]}, nil
	}})
	r.check(err)
	m, err := pagefile.ParseManifest(r.head.Manifest)
	r.check(err)
	return m
}

func (r *encryptedRig) encrypt() {
	_, err := r.NameKey(r.t.Context(), r.key.ID())
	r.check(err)
	r.save(time.Hour)
	r.check(r.Encrypt(r.t.Context(), r.key))
}

func (r *encryptedRig) files() map[string][]byte {
	listed, err := r.Storage.ListFiles(r.t.Context(), r.Name)
	r.check(err)
	files := map[string][]byte{}
	for _, f := range listed {
		files[f.Name] = make([]byte, f.Size)
		r.check(r.Storage.ReadFile(r.t.Context(), r.Name, f.Name, 0, files[f.Name]))
	}
	return files
}

// judge does what a backup does, which has no key.
func (r *encryptedRig) judge(files map[string][]byte) error {
	read := func(_ context.Context, id pagefile.FileID, offset int64, dst []byte) error {
		_, err := bytes.NewReader(files[id.String()]).ReadAt(dst, offset)
		return err
	}
	m, _ := pagefile.ParseManifest(r.head.Manifest)
	catalogs, err := pages.AddHistory(r.t.Context(), pagefile.Needs{}, pagefile.Uncached(read), m, pagefile.Link{})
	for verifier := pagefile.NewVerifier(read); err == nil && len(catalogs) > 0; catalogs = catalogs[1:] {
		err = verifier.Verify(r.t.Context(), catalogs[0], catalogs[0] != m.Oldest.Catalog)
	}
	return err
}

func (r *encryptedRig) read(s storage.Files, key *crypt.Key) ([]byte, error) {
	cache := r.cache(s, key)
	defer cache.Close()
	db, err := cache.Open(r.t.Context(), r.Source())
	if err != nil {
		return nil, err
	}
	return pagestest.Bytes(r.t.Context(), db)
}

func TestAConvertedTenantKeepsItsContentAndLeavesNothingInTheClear(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r := newEncryptedRig(t, rt.Fatal)
		defer r.close()
		for convertAt, step := rapid.IntRange(0, 12).Draw(rt, "convert at"), 0; step < 16; step++ {
			switch kind := rapid.IntRange(0, 9).Draw(rt, "kind"); {
			case step == convertAt:
				r.encrypt()
			case kind < 6:
				length := rapid.SampledFrom([]int{40, 40, 300, 300, 9000, 9000, 70_000, pages.MaxChange + 1}).Draw(rt, "length")
				r.write(rapid.IntRange(0, len(r.content)).Draw(rt, "offset"), length)
			case kind < 9:
				r.save(time.Hour)
			default:
				r.check(r.Reopen(t.Context(), r.cache(r.Storage, r.key)))
			}
		}
		if got, err := r.read(r.Storage, r.key); err != nil || !bytes.Equal(got, r.content) {
			rt.Fatalf("it has other content, or %v", err)
		}
		if m := r.save(time.Hour); !m.Converted() {
			rt.Fatalf("it isn't converted: %+v", m)
		}
		r.check(r.judge(r.files()))

		r.write(0, 40)
		if m := r.save(-time.Hour); !m.AllEncrypted() {
			rt.Fatalf("its plain history hasn't expired: %+v", m)
		}
		for name, data := range r.files() {
			for _, secret := range r.secrets {
				if pagefile.IsPlain(name) || bytes.Contains(data, secret) {
					rt.Fatalf("the file %s is plain, or has %x", name, secret)
				}
			}
		}
		if got, err := r.read(r.Storage, r.key); err != nil || !bytes.Equal(got, r.content) {
			rt.Fatalf("in the end it has other content, or %v", err)
		}
	})
}

// spoiled serves files from memory.
type spoiled struct {
	storage.Files
	files map[string][]byte
}

func (s spoiled) ReadFile(_ context.Context, _, file string, offset int64, dst []byte, _ ...storage.Part) error {
	_, err := bytes.NewReader(s.files[file]).ReadAt(dst, offset)
	return err
}

func TestAChangedByteOrAWrongKeyIsAnErrorAndABackupNoticesTheByte(t *testing.T) {
	r := newEncryptedRig(t, t.Fatal)
	defer r.close()
	r.encrypt()
	for _, length := range []int{9000, 40, 40} { // whole pages, and then two patches
		r.write(100, length)
		r.save(time.Hour)
	}
	if _, err := r.read(r.Storage, crypt.NewKey()); !errors.Is(err, pages.ErrCorrupt) {
		t.Errorf("another key gave %v", err)
	}
	if _, err := r.read(r.Storage, nil); !errors.Is(err, crypt.ErrNoKey) {
		t.Errorf("no key gave %v", err)
	}
	files, failed := r.files(), 0
	for name, data := range files {
		for at := 1; at < len(data); at += 1 + len(data)/40 {
			data[at] ^= 4
			got, err := r.read(spoiled{files: files}, r.key)
			if err != nil {
				failed++
			}
			if judged := r.judge(files); err == nil && !bytes.Equal(got, r.content) || err != nil && judged == nil {
				t.Fatalf("with byte %d of %s changed, a read gave %v, and a backup %v", at, name, err, judged)
			}
			data[at] ^= 4
		}
	}
	if failed < 20 {
		t.Errorf("only %d reads failed", failed)
	}
}

func TestALargeTenantIsConvertedInRounds(t *testing.T) {
	r := newEncryptedRig(t, t.Fatal)
	defer r.close()
	r.write(0, 70<<20)
	r.encrypt()
	rounds := 1
	for ; !r.save(time.Hour).Converted(); rounds++ {
		r.write(rounds<<20, 40)
	}
	if got, err := r.read(r.Storage, r.key); rounds < 2 || rounds > 4 || err != nil || !bytes.Equal(got, r.content) {
		t.Fatalf("after %d rounds it has other content, or %v", rounds, err)
	}
}

func TestNothingIsWrittenForAnEncryptedTenantWithoutItsKey(t *testing.T) {
	r := newEncryptedRig(t, t.Fatal)
	defer r.close()
	r.encrypt()
	files, _, err := r.caches[0].Files(r.Name, r.head)
	r.check(err)
	b := files.NewBuilder(t.Context(), func() lease.Number { return r.head.Lease })
	if _, _, err := b.Finish(pagefile.Catalog{Image: &pagefile.Image{}}); !errors.Is(err, crypt.ErrNoKey) {
		t.Fatal(err)
	}
}
