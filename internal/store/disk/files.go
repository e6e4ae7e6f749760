package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/buffer"
	"paddock/internal/base/fault"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/store/slots"
)

const (
	blockSize    = 16 << 10
	keySeparator = "+" // in no name
)

var (
	// ErrDeleted means that the file was deleted lately. Its name is never used again.
	ErrDeleted = storage.ErrDeleted
	// ErrDamaged means that this store's copy is corrupt or gone.
	ErrDamaged = errors.New("the store's copy of the file is damaged")
	// ErrDifferent means that a file of that name exists, with other content.
	ErrDifferent = errors.New("a different file has that name")
	// ErrRange means that a read reaches outside the file.
	ErrRange = errors.New("the range is outside the file")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// SlotPrefix starts the keys of all files in a slot, so that a move finds them without a search.
func SlotPrefix(slot int) string { return fmt.Sprintf("%03x%s", slot, keySeparator) }

// FileKey names a file among those of all names.
func FileKey(name, file string) string {
	return SlotPrefix(slots.Of(name)) + name + keySeparator + file
}

// SplitFileKey is the reverse of [FileKey].
func SplitFileKey(key string) (name, file string) {
	_, rest, _ := strings.Cut(key, keySeparator)
	name, file, _ = strings.Cut(rest, keySeparator)
	return name, file
}

// SlotsWithFiles returns those of the slots that have any file or mark, in order.
func (d *Disk) SlotsWithFiles(these []int) []int { return d.occupied(Files, these) }

// FileInfo describes a file, or marks it as deleted so that no peer brings it back.
type FileInfo struct {
	DeletedAt int64 // Unix seconds, or 0
	Size      int64
	pack      uint64 // 0 for an empty file
	offset    int64
	sums      []byte // a CRC-32C for each block
}

func (f FileInfo) encode() []byte {
	b := wire.Int(wire.Int(nil, f.DeletedAt), f.Size)
	return append(wire.Int(wire.Uint(b, f.pack), f.offset), f.sums...)
}

// Differs says whether two copies, on any stores, have other content.
func (f FileInfo) Differs(other FileInfo) bool {
	return f.Size != other.Size || !bytes.Equal(f.sums, other.sums)
}

func (f FileInfo) extent() extent { return extent{f.pack, f.offset, f.Size} }

// DecodeFileInfo decodes a value of the table Files. The result points into value.
func DecodeFileInfo(value []byte) (FileInfo, error) {
	r := wire.NewReader(value)
	f := FileInfo{r.Int(), r.Int(), r.Uint(), r.Int(), r.Rest()}
	if f.Size < 0 || f.Size > storage.MaxFile || int64(len(f.sums)) != blocks(f.Size)*crc32.Size {
		r.Fail(wire.ErrMalformed)
	}
	return f, r.Close()
}

func blocks(size int64) int64 { return (size + blockSize - 1) / blockSize }

func checksums(data []byte) (sums []byte) {
	for block := range slices.Chunk(data, blockSize) {
		sums = binary.LittleEndian.AppendUint32(sums, crc32.Checksum(block, castagnoli))
	}
	return sums
}

// Stat describes a file. Its error is storage.ErrNoFile or ErrDeleted.
func (d *Disk) Stat(key string) (FileInfo, error) {
	value, ok := d.get(Files, key)
	if !ok {
		return FileInfo{}, storage.ErrNoFile
	}
	info, err := DecodeFileInfo(value)
	if !d.check(err) {
		return FileInfo{}, storage.ErrNoFile
	}
	if info.DeletedAt != 0 {
		return info, ErrDeleted
	}
	return info, nil
}

// PutFile stores a file. If the file is there already, it repairs the copy if that is damaged.
func (d *Disk) PutFile(key string, data []byte) error { return d.Put(key, data, Manner{}) }

// A Manner is how a file is stored.
type Manner struct {
	// Uncached is for a file that is read from another store while that is well. It takes no
	// room in the kernel's cache, so the three stores of a group cache different files.
	Uncached  bool
	Unhurried bool // it waits for others to share its fsync
}

// Put is PutFile in a given manner.
func (d *Disk) Put(key string, data []byte, how Manner) error {
	info := FileInfo{Size: int64(len(data)), sums: checksums(data)}
	defer d.lock(key)()
	old, err := d.Stat(key)
	switch {
	case errors.Is(err, ErrDeleted):
		return err
	case err == nil && old.Differs(info):
		return ErrDifferent
	case err == nil:
		if _, err := d.read(old, 0, old.Size, nil); err == nil {
			return nil
		}
	}
	if room, _ := d.Room(); !room {
		return syscall.ENOSPC
	}
	if len(data) == 0 {
		d.replace(key, old, info)
		return d.Err()
	}
	err = d.writePacked(data, how, func(e extent) {
		info.pack, info.offset = e.pack, e.offset
		d.replace(key, old, info)
	})
	return cmp.Or(err, d.Err())
}

// Whole is the length that reads to the end of the file.
const Whole = -1

// ReadFile returns a checked range of a file.
func (d *Disk) ReadFile(key string, offset, length int64) ([]byte, error) {
	return d.readFile(key, offset, length, nil)
}

// ViewFile shows what ReadFile would return, in memory that is then used again.
func (d *Disk) ViewFile(key string, offset, length int64, view func([]byte)) error {
	room := buffer.Get(int(length) + 2*blockSize)
	defer buffer.Put(room)
	data, err := d.readFile(key, offset, length, *room)
	if err == nil {
		view(data)
	}
	return err
}

func (d *Disk) readFile(key string, offset, length int64, room []byte) ([]byte, error) {
	info, err := d.Stat(key)
	if err != nil {
		return nil, err
	}
	if length == Whole {
		length = info.Size - offset
	}
	if offset < 0 || length < 0 || offset > info.Size-length {
		return nil, fmt.Errorf("%w: %d bytes at %d of %d", ErrRange, length, offset, info.Size)
	}
	data, err := d.read(info, offset, length, room)
	if err != nil {
		if _, gone := d.Stat(key); gone != nil {
			return nil, gone // deleted meanwhile, not damaged
		}
	}
	return data, err
}

// CheckFile reads a whole file from the disk itself, since a sound copy in the kernel's cache would hide damage there.
func (d *Disk) CheckFile(key string) error {
	if info, err := d.Stat(key); err == nil {
		d.packs.uncache(info.extent())
	}
	_, err := d.ReadFile(key, 0, Whole)
	return err
}

func (d *Disk) read(info FileInfo, offset, length int64, room []byte) (data []byte, err error) {
	first, end := offset/blockSize, blocks(offset+length)
	start := first * blockSize
	size := min(end*blockSize, info.Size) - start
	if length == 0 {
		return nil, nil
	}
	data, err = d.packs.read(extent{info.pack, info.offset + start, size}, room)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if int64(len(data)) != size || !bytes.Equal(checksums(data), info.sums[first*crc32.Size:end*crc32.Size]) {
		return nil, fmt.Errorf("%w: a checksum is wrong", ErrDamaged)
	}
	return data[offset-start:][:length], nil
}

// DeleteFile removes a file, there or not, and leaves a mark. at is the time of the first deletion
// on any store, or 0 for now.
func (d *Disk) DeleteFile(key string, at int64) {
	if at == 0 {
		at = fault.Now().Unix()
	}
	defer d.lock(key)()
	if old, err := d.Stat(key); !errors.Is(err, ErrDeleted) {
		d.replace(key, old, FileInfo{DeletedAt: at})
	}
}

// ForgetFile removes a file or its mark, and leaves no trace.
func (d *Disk) ForgetFile(key string) {
	defer d.lock(key)()
	old, _ := d.Stat(key)
	d.write(func(b *pebble.Batch) {
		orderHole(b, old.extent())
		_ = b.Delete(Files.key(key), nil)
	})
	d.replaced(old, 0)
}

// replace changes a file's entry, and frees the bytes of the old one.
func (d *Disk) replace(key string, old, next FileInfo) {
	d.writeLogged(Files, key, func(b *pebble.Batch) {
		orderHole(b, old.extent())
		d.raiseLength(b, next.pack, next.offset+next.Size)
		_ = b.Set(Files.key(key), next.encode(), nil)
	})
	d.replaced(old, next.Size)
}

// replaced follows the write that has ended an old entry. size is that of the new file, if any.
func (d *Disk) replaced(old FileInfo, size int64) {
	d.stored.Add(aligned(size) - aligned(old.Size))
	d.growth.Add(min(size, 1) - min(old.Size, 1))
	if old.pack != 0 {
		d.holesOrdered.Store(true)
	}
}

// Growth returns by how many files, empty ones aside, the disk has grown since it was opened.
func (d *Disk) Growth() int64 { return d.growth.Load() }

func (d *Disk) lock(key string) (unlock func()) {
	mu := &d.locks[xxhash.Sum64String(key)%uint64(len(d.locks))]
	mu.Lock()
	return mu.Unlock
}
