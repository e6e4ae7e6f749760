package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"paddock/api"
	"paddock/internal/base/fsutil"
)

// resumeWithin is well inside the day for which tenants remember a key.
const resumeWithin = 12 * time.Hour

// A restoreOrder is the first line of a log.
type restoreOrder struct {
	Version int       `json:"version"`
	Cluster string    `json:"cluster"` // as in [api.Time]
	Asked   string    `json:"asked"`   // --at-time as it was typed, which may say how long ago
	Choice  string    `json:"choice"`  // a digest of what chose the tenants
	AtTime  time.Time `json:"at_time"`
	Began   time.Time `json:"began"`
	Key     string    `json:"key"` // by which a tenant that the log lacks knows that it was restored after all
}

// finishedLine follows a run that has restored all its tenants.
const finishedLine = `{"finished":true}` + "\n"

type restoredLine struct {
	Tenant   string   `json:"tenant"`
	UndoTXID uint64   `json:"undo_txid"`
	Held     api.Hold `json:"held,omitempty"`
}

// A restoreLog has a line of JSON for each tenant that is restored. A second restore would undo what the tenant has committed since.
type restoreLog struct {
	restoreOrder
	earlier map[string]bool // the tenants of earlier runs, and whether each was held
	file    *os.File
}

// openRestoreLog starts a log for the order, or goes on with one that has the same.
func openRestoreLog(path string, order restoreOrder) (*restoreLog, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, errors.New("it must be a plain file")
	}
	text, err := readOrStart(path, order)
	if err != nil {
		return nil, err
	}
	log := &restoreLog{earlier: map[string]bool{}}
	first, rest, _ := bytes.Cut(text, []byte("\n"))
	finished := bytes.Contains(rest, []byte(finishedLine))
	switch {
	case json.Unmarshal(first, &log.restoreOrder) != nil || log.Version != 1 || log.Key == "":
		return nil, errors.New("that file isn't the log of a restore: choose a new one")
	case log.Cluster != order.Cluster:
		return nil, errors.New("that is the log of a restore in another cluster: choose a new file")
	// "30m" is another time in each run. It stands for the log's only in the very command that was interrupted.
	case !log.AtTime.Equal(order.AtTime) && (log.Asked != order.Asked || log.Choice != order.Choice || finished):
		return nil, fmt.Errorf("that is the log of a restore to %s: give that time to go on with it, or choose a new file", log.AtTime.Format(time.RFC3339Nano))
	case order.Began.Sub(log.Began) > resumeWithin:
		return nil, fmt.Errorf("that restore began over %.0f hours ago, and tenants may have forgotten it: choose a new file, and leave out the tenants in this one", resumeWithin.Hours())
	}
	for line := range bytes.Lines(rest) {
		var done restoredLine
		if json.Unmarshal(line, &done) == nil && done.Tenant != "" { // or else it was cut short, and the key covers it
			log.earlier[done.Tenant] = done.Held != ""
		}
	}
	if log.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err == nil && !bytes.HasSuffix(text, []byte("\n")) {
		_, err = log.file.WriteString("\n")
	}
	return log, err
}

// readOrStart returns a log's text. Under its lock, runs that start together all get the key of the first.
func readOrStart(path string, order restoreOrder) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lock := flock.New(path)
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	text, err := io.ReadAll(file)
	if err != nil || !unstarted(text) {
		return text, err
	}
	if err := file.Truncate(0); err != nil {
		return nil, err
	}
	var first bytes.Buffer
	order.Version, order.Key = 1, "restore-"+rand.Text()
	err = errors.Join(json.NewEncoder(io.MultiWriter(file, &first)).Encode(order), file.Sync(), fsutil.SyncDir(filepath.Dir(path)))
	return first.Bytes(), err
}

// unstarted says whether a text is less than a log's first line, as a full disk may leave it. No tenant has been restored then.
func unstarted(text []byte) bool {
	opening := []byte(`{"version":1,"cluster":"`)
	return bytes.HasPrefix(opening, text[:min(len(text), len(opening))]) && !bytes.ContainsAny(text, "}\n")
}

func (l *restoreLog) add(t api.Tenant) error {
	return json.NewEncoder(l.file).Encode(restoredLine{t.Name, t.UndoTXID, t.Held})
}

func (l *restoreLog) close(finished bool) (err error) {
	if finished {
		_, err = l.file.WriteString(finishedLine)
	}
	return errors.Join(err, l.file.Sync(), l.file.Close())
}
