package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"paddock/internal/base/fault"
	"paddock/internal/base/wire"
)

const (
	readBlock = 4 << 10
	// A segment with more blocks that can't be read has no bad sectors, but a bad disk, which may yet come back whole.
	maxUnreadable = 64
)

// readFile is a variable so that tests can have bad sectors.
var readFile = (*os.File).ReadAt

// A Replay hears what a start finds in the log, in order.
type Replay struct {
	// Entry gets a sound entry, which is valid only during the call.
	Entry func(offset uint64, entry []byte) error
	// Damage says that entries are missing here that had been on disk, or may have been. A power cut never leads to it.
	Damage func(offset uint64)
}

// A reader is one start's pass over the files.
type reader struct {
	Replay
	segments *segments
	end      uint64 // of the last sound entry or beacon
	write    uint64 // where the write that it belongs to began
	flaw     uint64 // the end of the last part of a file that is missing or can't be read
}

// read replays the segments that start at these offsets, which rise. It returns where the next write must say
// that the one before it ended.
func (r *reader) read(starts []uint64) (end uint64, _ error) {
	if len(starts) == 0 {
		return 0, nil
	}
	buf, next := make([]byte, SegmentSize), starts[0]
	if r.end = starts[0]; r.segments.front < r.end {
		r.Damage(r.segments.front)
	}
	for _, start := range starts {
		if start > next {
			r.flaw = start
		}
		if err := r.segment(start, buf); err != nil {
			return 0, fmt.Errorf(nameFormat+": %w", start, err)
		}
		next = start + SegmentSize
	}
	if err := r.writeAgain(buf); err != nil || r.flaw <= r.end {
		return r.end, err
	}
	// No beacon says whether the log went on into the flaw. The next will say that it did, so that later starts know too.
	if err := r.salvage(next); err != nil {
		return 0, err
	}
	r.follow(next)
	return next, nil
}

func (r *reader) segment(start uint64, buf []byte) error {
	file, err := os.OpenFile(r.segments.path(start), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	f := &segment{File: file, written: SegmentSize}
	r.segments.files[start] = f
	if err := r.load(start, buf); err != nil {
		return err
	}
	// A damaged header hides nothing, since each entry's checksum covers its offset.
	if version, check := buf[len(magic)], buf[len(magic)+1]; bytes.HasPrefix(buf, []byte(magic)) && version > format && check == ^version {
		v := wire.NewReader([]byte{version})
		v.Version("the log", format)
		return v.Err()
	}
	for at, key := uint64(headerSize), uint64(0); at < SegmentSize; {
		if b, ok := parseBeacon(buf[at:], start+at, key); ok {
			if err := r.salvage(b.before); err != nil {
				return err
			}
			key = b.key
		}
		size, err := r.take(buf[at:], start+at, key)
		if err != nil {
			return err
		}
		if size == 0 {
			key = r.segments.key
			size = skipToBeacon(buf[at:], key)
		}
		at += size
	}
	return f.Sync() // a copy that was just restored may be only in the kernel's memory
}

// salvage searches for sound entries from the last one up to an offset. All of that was once on disk.
func (r *reader) salvage(upTo uint64) error {
	var buf []byte
	for from := r.end; from < upTo; from = segmentOf(from) + SegmentSize {
		start := segmentOf(from)
		if r.segments.files[start] == nil {
			continue
		}
		if buf == nil {
			buf = make([]byte, SegmentSize)
		}
		if err := r.load(start, buf); err != nil {
			return err
		}
		for at, end := from-start, min(upTo-start, SegmentSize); at < end; {
			size, err := r.take(buf[at:end], start+at, r.segments.key)
			if err != nil {
				return err
			}
			at += max(size, 1)
		}
	}
	return nil
}

// take passes on the beacon or the entry at the start of b, and returns its size, or 0 if there is none.
func (r *reader) take(b []byte, offset, key uint64) (size uint64, err error) {
	if n, ok := parseBeacon(b, offset, key); ok {
		r.follow(n.before)
		size, key, r.write = beaconSize, n.key, offset
	} else if content, ok := parse(b, offset, key); ok {
		if key != 0 { // version 1 can't tell
			r.follow(offset)
		}
		size, err = Overhead+uint64(len(content)), r.Entry(offset, content)
	} else {
		return 0, nil
	}
	f := r.segments.files[segmentOf(offset)]
	if offset == r.end && len(f.found) > 0 {
		f.found[len(f.found)-1].to += size
	} else {
		f.found, r.write = append(f.found, span{offset, offset + size}), offset
	}
	f.key, r.end = key, offset+size
	return size, err
}

// follow reports damage, unless the sound entries reach the offset.
func (r *reader) follow(offset uint64) {
	if offset > r.end {
		r.Damage(r.end)
	}
}

// load reads a whole segment, with zeros for what its file lacks and for bad sectors.
func (r *reader) load(start uint64, buf []byte) error {
	f := r.segments.files[start]
	if n, err := readFile(f.File, buf, 0); n == len(buf) {
		return err
	}
	f.flawed = true
	for at, unreadable := 0, 0; at < len(buf); at += readBlock {
		n, err := readFile(f.File, buf[at:at+readBlock], int64(at))
		if n == readBlock {
			continue
		}
		clear(buf[at+n : at+readBlock])
		r.flaw = max(r.flaw, start+uint64(at+readBlock))
		if errors.Is(err, io.EOF) {
			continue
		}
		if unreadable++; unreadable > maxUnreadable {
			return err
		}
	}
	return nil
}

// writeAgain puts the last write on disk. After a failed fsync, Linux keeps the pages in its cache and calls them clean,
// so they can be read, and another fsync writes nothing. No other write can have such pages: each begins once the one
// before is on disk, and a start comes here before it writes anything new.
func (r *reader) writeAgain(buf []byte) error {
	if r.write == 0 {
		return nil
	}
	f, at, data := r.segments.files[segmentOf(r.write)], int64(r.write%SegmentSize), buf[:r.end-r.write]
	if _, err := f.ReadAt(data, at); err != nil {
		return err
	}
	_, err := f.WriteAt(data, at)
	if err = cmp.Or(err, f.Sync(), fault.Disk(fault.Sync)); err == nil {
		fault.Wrote(f.File, at, int64(len(data)), true)
	}
	return err
}
