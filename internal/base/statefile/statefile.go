// Package statefile keeps a node's small files, and encodes what nodes tell each other about the cluster.
// Both are JSON, behind a version and a checksum.
package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/wire"
)

const format = 1

// Encode panics for a value that has no JSON.
func Encode(value any) []byte {
	text, err := marshal(value)
	if err != nil {
		panic(err) // only plain structs get here
	}
	return append(wire.Uint([]byte{format}, crc32.ChecksumIEEE(text)), text...)
}

// Decode undoes [Encode]. Its errors call the bytes what.
func Decode(what string, b []byte, value any) error {
	r := wire.NewReader(b)
	r.Version(what, format)
	sum, text := r.Uint(), r.Rest()
	if sum != uint64(crc32.ChecksumIEEE(text)) {
		r.Fail(fmt.Errorf("%w: %s fails its checksum", wire.ErrMalformed, what))
	}
	if err := r.Close(); err != nil {
		return err
	}
	if own, ok := value.(json.Unmarshaler); ok { // as in marshal
		return own.UnmarshalJSON(text)
	}
	return json.Unmarshal(text, value)
}

func marshal(value any) ([]byte, error) {
	if own, ok := value.(json.Marshaler); ok { // the cluster record may have megabytes, and package json would scan them again
		return own.MarshalJSON()
	}
	return json.Marshal(value)
}

// A File lets a node start while the source of its content is down. A node can do
// without it, so most failures are only logged.
type File struct {
	Path string
	Log  *slog.Logger
}

// Load says whether the file was there and sound.
func (f File) Load(value any) bool {
	err := f.Read(value)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Log.Warn("ignoring a cache", "error", err)
	}
	return err == nil
}

// Read is [File.Load] for a caller that needs the reason.
func (f File) Read(value any) error {
	b, err := os.ReadFile(f.Path)
	if err != nil {
		return err
	}
	return Decode(f.Path, b, value)
}

// Save returns once the value is on disk, or that has failed.
func (f File) Save(value any) { f.Warn(f.Replace(Encode(value))) }

// Warn logs a failure to save the file, if there is one.
func (f File) Warn(err error) {
	if err != nil {
		f.Log.Warn("can't save a cache", "error", err)
	}
}

// Replace changes the file's whole content, or nothing, and durably.
func (f File) Replace(content []byte) error {
	if err := fault.Disk(fault.Write); err != nil {
		return err
	}
	return fsutil.Replace(f.Path, bytes.NewReader(content))
}
