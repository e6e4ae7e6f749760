package pagefile

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
)

// Readers check hashes, so a cache that gave wrong bytes would only be slow. This one has to be right.
func TestTheDiskCacheGivesBackWhatItWasGiven(t *testing.T) {
	const files, fileSize, room = 3, 20*chunkSize + 100, 40 * chunkSize
	content := make([]byte, files*fileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	path := filepath.Join(t.TempDir(), "cache")
	rapid.Check(t, func(t *rapid.T) {
		reopen := func(keep bool) *diskCache {
			c, err := openDiskCache(path, room, keep)
			if err != nil {
				t.Fatal(err)
			}
			c.syncing.Store(true) // which only takes time
			return c
		}
		c := reopen(false)
		defer func() { _ = c.close() }()
		draw := func(t *rapid.T) (fileKey, extent, []byte) {
			file, start := rapid.IntRange(0, files-1).Draw(t, "file"), chunkStart(rapid.Uint32Range(0, fileSize-1).Draw(t, "start"))
			at := extent{start, rapid.Uint32Range(start+1, fileSize).Draw(t, "end")}
			return fileKey{lease.TenantID{byte(file % 2)}, FileID{Lease: 1, Seq: uint64(file)}}, at, content[file*fileSize:][at.start:at.end]
		}
		read := func(key fileKey, at extent, want []byte) bool {
			got := make([]byte, len(want))
			found := c.read(key, at, got)
			if found && !bytes.Equal(got, want) {
				t.Fatalf("%v of %v has other bytes", at, key)
			}
			return found
		}
		write := func(t *rapid.T) {
			key, at, data := draw(t)
			fits := len(c.index)*chunkSize+len(data)+chunkSize <= room
			c.write(key, at.start, data)
			if !read(key, at, data) && fits {
				t.Fatal("it isn't there")
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write":  write,
			"read":   func(t *rapid.T) { read(draw(t)) },
			"forget": func(t *rapid.T) { key, at, _ := draw(t); c.forget(key, at) },
			"purge": func(t *rapid.T) {
				c.purge(func(file fileKey) bool { return file.owner[0] == 0 }, func() {
					if rapid.Bool().Draw(t, "meanwhile") {
						write(t)
					}
				})
			},
			"restart": func(t *rapid.T) {
				key, at, data := draw(t)
				had := read(key, at, data)
				_ = c.close()
				c = reopen(true)
				if had && !read(key, at, data) {
					t.Fatal("the restart lost it")
				}
			},
		})
	})
}

// A hole delays the fsyncs of the log, and the cache's lock delays reads.
func TestAPurgeErasesInSmallStepsAndOthersGoOnBetweenThem(t *testing.T) {
	const chunks = 10 * eraseSlots
	path := filepath.Join(t.TempDir(), "cache")
	c, err := openDiskCache(path, chunks*chunkSize, false)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	gone, stays := fileKey{owner: lease.TenantID{1}}, fileKey{owner: lease.TenantID{2}}
	c.write(gone, 0, bytes.Repeat([]byte{1}, chunks*chunkSize))
	held := func(b byte) int {
		file, _ := os.ReadFile(path)
		return bytes.Count(file, []byte{b})
	}
	left, added := held(1), 0
	c.purge(func(file fileKey) bool { return file == gone }, func() {
		if erased := left - held(1); erased > eraseSlots*chunkSize {
			t.Errorf("one step erased %d chunks", erased/chunkSize)
		}
		c.write(stays, uint32(added)*chunkSize, bytes.Repeat([]byte{2}, 100))
		left, added = held(1), added+1
	})
	if held(1) != 0 || held(2) != 100*added {
		t.Errorf("the file has %d bytes of the purged tenant, and %d of the other's %d", held(1), held(2), 100*added)
	}
}

func FuzzParseEntry(f *testing.F) {
	f.Add(make([]byte, entrySize))
	f.Fuzz(func(t *testing.T, b []byte) {
		var entry [entrySize]byte
		copy(entry[:], b)
		if s := parseEntry(entry[:]); s.length > chunkSize {
			t.Errorf("a slot has %d bytes", s.length)
		}
	})
}
