package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"sync"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/wire"
)

// All that this package stores or sends is JSON, behind a version and a checksum.
const format = 1

func encode(value any) []byte {
	text, err := marshal(value)
	if err != nil {
		panic(err) // only plain structs get here
	}
	return append(wire.Uint([]byte{format}, crc32.ChecksumIEEE(text)), text...)
}

func decode(what string, b []byte, value any) error {
	r := wire.NewReader(b)
	r.Version(what, format)
	sum, text := r.Uint(), r.Rest()
	if sum != uint64(crc32.ChecksumIEEE(text)) {
		r.Fail(fmt.Errorf("%w: %s fails its checksum", wire.ErrMalformed, what))
	}
	if err := r.Close(); err != nil {
		return err
	}
	if record, ok := value.(*Record); ok { // as in marshal
		return record.UnmarshalJSON(text)
	}
	return json.Unmarshal(text, value)
}

func marshal(value any) ([]byte, error) {
	if record, ok := value.(*Record); ok { // which may have megabytes, and package json would scan them again
		return record.MarshalJSON()
	}
	return json.Marshal(value)
}

// A cache is a file that lets a node start while the source of its content is down. A node can do
// without it, so failures are only logged.
type cache struct {
	path string
	log  *slog.Logger
}

func (c cache) load(value any) bool {
	err := c.read(value)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("ignoring a cache", "error", err)
	}
	return err == nil
}

func (c cache) read(value any) error {
	b, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	return decode(c.path, b, value)
}

func (c cache) save(value any) { c.warn(c.replace(encode(value))) }

func (c cache) warn(err error) {
	if err != nil {
		c.log.Warn("can't save a cache", "error", err)
	}
}

// keep saves the value after each call of changed, on a goroutine of its own, so that a disk that hangs holds up nothing else.
// finish waits for the last of those saves.
func (c cache) keep(value func() any) (changed, finish func()) {
	news, finishing := make(chan struct{}, 1), make(chan struct{})
	var saving sync.WaitGroup
	saving.Go(func() {
		for last := false; !last || len(news) > 0; {
			select {
			case <-news:
				c.save(value())
			case <-finishing:
				last = true
			}
		}
	})
	return func() { signal(news) }, func() { close(finishing); saving.Wait() }
}

func (c cache) replace(content []byte) error {
	if err := fault.Disk(fault.Write); err != nil {
		return err
	}
	return fsutil.Replace(c.path, bytes.NewReader(content))
}
