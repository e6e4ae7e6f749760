package pagefile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A second file says what each slot of the disk cache holds, so that the cache outlasts its process.
// Nothing orders the writes of the two. An entry that is out of date costs a reader a failed hash
// and a fetch, as any damage does.

const (
	entrySize   = 64 // a checksum, the fields, and zeros
	entryFormat = 1
)

// describe writes the entries of slots that follow each other. If that fails, the next process just lacks the chunks.
func (c *diskCache) describe(first int, slots ...diskSlot) {
	entries := make([]byte, len(slots)*entrySize)
	for i, s := range slots {
		if s.length == 0 {
			continue
		}
		entry := entries[i*entrySize:][:entrySize]
		b := append(append(entry[:4], entryFormat), s.key.owner[:]...)
		_ = wire.Uint(wire.Uint(s.key.file.append(b), s.key.index), s.length) // in place: it has at most 50 bytes
		binary.LittleEndian.PutUint32(entry, crc32.ChecksumIEEE(entry[4:]))
	}
	_, _ = c.entries.WriteAt(entries, int64(first)*entrySize)
}

// parseEntry returns a free slot for an entry that is empty, damaged or of another format.
func parseEntry(entry []byte) diskSlot {
	if binary.LittleEndian.Uint32(entry) != crc32.ChecksumIEEE(entry[4:]) || entry[4] != entryFormat {
		return diskSlot{}
	}
	var owner lease.TenantID
	r := wire.NewReader(entry[5+copy(owner[:], entry[5:]):])
	s := diskSlot{key: chunkKey{fileKey{owner, readFileID(r)}, uint32(r.Uint())}, length: uint32(r.Uint())}
	if r.Err() != nil || s.length > chunkSize {
		return diskSlot{}
	}
	return s
}

// load takes over the slots that an earlier process left, up to a number, and cuts off the rest.
func (c *diskCache) load(most int) error {
	data, err := c.file.Stat()
	if err != nil {
		return err
	}
	most = min(most, int((data.Size()+chunkSize-1)/chunkSize))
	entries, entry := bufio.NewReaderSize(c.entries, 1<<20), make([]byte, entrySize)
	for slot := range most {
		if _, err := io.ReadFull(entries, entry); err != nil {
			break
		}
		c.slots, c.dirty = append(c.slots, diskSlot{}), append(c.dirty, chunkSize)
		if s := parseEntry(entry); s.length > 0 {
			c.link(slot, s)
		} else {
			c.free = append(c.free, slot)
		}
	}
	kept := int64(len(c.slots))
	return errors.Join(c.file.Truncate(min(kept*chunkSize, data.Size())), c.entries.Truncate(kept*entrySize))
}

func openDiskCache(path string, bytes int64, keep bool) (*diskCache, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOATIME, 0o600)
	if err != nil {
		return nil, err
	}
	entries, err := os.OpenFile(path+".index", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	c := &diskCache{file: file, entries: entries, limit: max(int(bytes/chunkSize), 1), index: map[chunkKey]int{}, chunks: map[fileKey]int{}}
	most := 0
	if keep {
		most = c.limit
	}
	if err := c.load(most); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *diskCache) close() error { return errors.Join(c.file.Close(), c.entries.Close()) }
