package disk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
)

const (
	packBytes = 256 << 20
	packAlign = 4 << 10 // so that a deleted file frees whole blocks
	packSlack = 1 << 20 // unused space in a pack that is not worth a search
)

var padding [packAlign]byte

// An extent is where a file is.
type extent struct {
	pack         uint64
	offset, size int64
}

func (e extent) end() int64 { return e.offset + aligned(e.size) }

func aligned(size int64) int64 { return (size + packAlign - 1) / packAlign * packAlign }

// packs holds files end to end, which takes under half the CPU of a file and two fsyncs each.
// Nothing in a pack ever moves: a deleted file leaves a hole, and the file system has the space back.
type packs struct {
	dir string

	mu      sync.Mutex
	last    extent         // the latest one given out; its pack is 0 if the next needs a new one
	writing map[uint64]int // by pack: the extents that the database doesn't list yet
}

func (p *packs) path(pack uint64) string { return filepath.Join(p.dir, fmt.Sprintf("%016x", pack)) }

// reserve returns room for a file. The caller releases it once the database lists it, or never will.
func (p *packs) reserve(size int) (extent, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := extent{p.last.pack, p.last.end(), int64(size)}
	if e.pack == 0 || e.end() > packBytes {
		// Random, so that no index, however old, takes a new pack for one that it knew.
		e.pack, e.offset = max(1, rand.Uint64()), 0
		if err := errors.Join(os.WriteFile(p.path(e.pack), nil, 0o600), fsutil.SyncDir(p.dir)); err != nil {
			return extent{}, err
		}
	}
	p.last = e
	p.writing[e.pack]++
	return e, nil
}

func (p *packs) release(e extent, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.writing[e.pack]--
	if p.writing[e.pack] == 0 {
		delete(p.writing, e.pack)
	}
	if failed && p.last.pack == e.pack {
		p.last = extent{}
	}
}

// finished returns the packs that will get no more files: of those that are there, and of some that may be gone.
func (p *packs) finished(known []uint64) (map[uint64]bool, error) {
	entries, err := os.ReadDir(p.dir)
	for _, entry := range entries {
		if pack, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil {
			known = append(known, pack)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	finished := map[uint64]bool{}
	for _, pack := range known {
		if pack != p.last.pack && p.writing[pack] == 0 {
			finished[pack] = true
		}
	}
	return finished, err
}

// read uses room if that is large enough.
func (p *packs) read(e extent, room []byte) ([]byte, error) {
	f, err := os.OpenFile(p.path(e.pack), os.O_RDONLY|syscall.O_NONBLOCK, 0) // which files ignore, and which saves Go four system calls
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := slices.Grow(room[:0], int(e.size))[:e.size]
	_, err = f.ReadAt(data, e.offset)
	return data, errors.Join(err, fault.Disk(fault.Read))
}

func (p *packs) uncache(e extent) {
	if e.size == 0 { // which would mean all the rest
		return
	}
	if f, err := os.Open(p.path(e.pack)); err == nil { // or else the read fails too
		defer f.Close()
		fsutil.Uncache(f, e.offset, e.end()-e.offset)
	}
}

// writePacked puts data on disk, and only then has list record where it is.
func (d *Disk) writePacked(data []byte, how Manner, list func(extent)) (err error) {
	defer d.packSyncs.watch()()
	e, err := d.packs.reserve(len(data))
	if err != nil {
		return err
	}
	defer func() { d.packs.release(e, err != nil) }()
	if e.offset == 0 {
		d.write(func(b *pebble.Batch) { _ = b.Set(unsearched.key(e.key()), nil, nil) })
	}
	if own := (pendingFile{e, data, how.Uncached}); how.Unhurried {
		err = d.pendingFiles.do(own, d.writePendingFiles)
	} else {
		err = d.writePendingFiles([]pendingFile{own})
	}
	if err == nil {
		list(e)
	}
	return err
}

// A pendingFile is a file on its way into a pack.
type pendingFile struct {
	extent
	data     []byte
	uncached bool
}

// writePendingFiles makes one fsync for each of their packs.
func (d *Disk) writePendingFiles(all []pendingFile) (err error) {
	byPack := map[uint64][]pendingFile{}
	for _, p := range all {
		byPack[p.pack] = append(byPack[p.pack], p)
	}
	for pack, pendingFiles := range byPack {
		err = cmp.Or(err, d.writePack(pack, pendingFiles))
	}
	return err
}

func (d *Disk) writePack(pack uint64, pendingFiles []pendingFile) error {
	f, err := os.OpenFile(d.packs.path(pack), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	for _, p := range pendingFiles {
		// Padded, or the next file's write would read this one's last block and write it again.
		if err == nil {
			_, err = f.WriteAt(p.data, p.offset)
		}
		if err == nil {
			_, err = f.WriteAt(padding[:p.end()-p.offset-p.size], p.offset+p.size)
		}
	}
	if err == nil {
		err = d.syncPack(f)
	}
	for _, p := range pendingFiles {
		if err != nil {
			_ = fsutil.Punch(f, p.offset, p.end()-p.offset) // or else Reclaim finds it: the pack is finished, and unsearched
		} else if p.uncached {
			fsutil.Uncache(f, p.offset, p.end()-p.offset)
		}
	}
	return err
}

// syncPack fails the disk if the fsync fails. A second one could succeed without having written anything.
func (d *Disk) syncPack(f *os.File) error {
	err := errors.Join(fault.Disk(fault.Sync), f.Sync())
	if !errors.Is(err, syscall.ENOSPC) {
		d.check(err)
	}
	return err
}

// Reclaim removes the packs that hold no file, and frees the space that a crash has left in others.
func (d *Disk) Reclaim() error {
	d.reclaiming.Lock()
	defer d.reclaiming.Unlock()
	logged, _ := d.LogEnd()
	finished, err := d.packs.finished(slices.Collect(maps.Keys(d.listedLengths())))
	if err != nil {
		return err
	}
	base, uses := -d.stored.Load(), d.packUses()
	for _, use := range uses {
		base += use.bytes
	}
	d.storedBase.Store(base)
	if logged.Start != 0 {
		d.saveLengths(uses, finished)
	}
	if err := d.Sync(); err != nil { // or a crash could bring back what counts on a pack
		return err
	}
	wasteful := map[uint64][]extent{}
	var searched []extent
	for pack := range finished {
		var stat syscall.Stat_t
		bytes := uses[pack].bytes
		_, suspect := d.get(unsearched, extent{pack: pack}.key())
		if suspect {
			searched = append(searched, extent{pack: pack})
		}
		if bytes == 0 && d.Err() == nil {
			err = errors.Join(err, os.RemoveAll(d.packs.path(pack)))
		} else if suspect || syscall.Stat(d.packs.path(pack), &stat) == nil && stat.Blocks*512 > bytes+packSlack {
			wasteful[pack] = []extent{{pack, packBytes, 0}}
		}
	}
	if len(wasteful) > 0 {
		if failure := d.freeGaps(wasteful); failure != nil {
			return errors.Join(err, failure) // the packs stay unsearched
		}
	}
	d.write(func(b *pebble.Batch) {
		for _, e := range searched {
			_ = b.Delete(unsearched.key(e.key()), nil)
		}
	})
	return cmp.Or(d.Err(), err)
}

// freeGaps frees what no file uses in some packs. Each comes with an empty extent at its end.
func (d *Disk) freeGaps(extents map[uint64][]extent) (err error) {
	d.eachExtent(func(e extent) {
		if others, ok := extents[e.pack]; ok {
			extents[e.pack] = append(others, e)
		}
	})
	for pack, kept := range extents {
		slices.SortFunc(kept, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
		var gaps []extent
		from := int64(0)
		for _, e := range kept {
			if e.offset > from {
				gaps = append(gaps, extent{pack, from, e.offset - from})
			}
			from = e.end()
		}
		err = errors.Join(err, d.punch(pack, gaps, d.Err))
	}
	return err
}

func (d *Disk) eachExtent(visit func(extent)) {
	for _, value := range d.Scan(Files, "") {
		if info, err := DecodeFileInfo(value); d.check(err) && info.pack != 0 {
			visit(info.extent())
		}
	}
}
