package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/s2"

	"paddock/internal/base/fsutil"
)

// What a stopping worker can't store waits in this file for its next start. It is JSON in an S2 stream, which has checksums.
// It may outlast its events being stored, since to store a batch again changes nothing.
const unsentFile = "audit"

type kept struct {
	Format  int     `json:"format"`
	Batches []batch `json:"batches"`
}

func (l *Log) unsentPath() string { return filepath.Join(l.Dir, unsentFile) }

func (l *Log) keepUnsent() error {
	var content bytes.Buffer
	w := s2.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(w).Encode(kept{format, l.unsent}), w.Close()); err != nil {
		return err
	}
	return fsutil.Replace(l.unsentPath(), &content)
}

func (l *Log) loadUnsent() error {
	content, err := os.ReadFile(l.unsentPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	l.onDisk = true
	var k kept
	if err == nil {
		content, err = io.ReadAll(s2.NewReader(bytes.NewReader(content)))
	}
	if err == nil {
		err = json.Unmarshal(content, &k)
	}
	if err != nil || k.Format != format {
		return fmt.Errorf("%s is damaged, or of format %d and not %d: %w", l.unsentPath(), k.Format, format, err)
	}
	// Storage refuses an hour that the janitor has been to.
	l.unsent = slices.DeleteFunc(k.Batches, func(b batch) bool { return l.Now().Sub(b.Hour) >= Retention })
	return nil
}
