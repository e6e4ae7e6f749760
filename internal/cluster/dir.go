package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/lease"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
)

var errDirInUse = errors.New("another process is using")

func lockPath(dir string) string { return filepath.Join(dir, "cluster", "lock") }

// hasHeldNode says whether a node of any release has been started on dir.
func hasHeldNode(dir string) bool {
	_, err := os.Stat(lockPath(dir))
	return err == nil
}

func lockDir(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(filepath.Join(dir, "cluster"), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(lockPath(dir))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("%w %s: stop it, or give this node a directory of its own", errDirInUse, dir)
	}
	return lock, err
}

// All that this package stores or sends has the form of a state file.
var encode, decode = statefile.Encode, statefile.Decode

func (n *Node) cache(name string) statefile.File {
	return statefile.File{Path: filepath.Join(n.config.Dir, "cluster", name), Log: n.config.Logger}
}

// A label says whose a worker's directory is. A store keeps the like in its index, and a coordinator
// keeps nothing.
type label struct {
	Worker    string            `json:"worker"`
	Directory lease.DirectoryID `json:"directory"`
	Storage   storage.ID        `json:"storage,omitempty"` // 0 until the worker has reached storage
	Founded   bool              `json:"founded,omitempty"` // its cluster's id isn't an adopted one
	Branch    uint64            `json:"branch,omitempty"`  // of the log's note, as release 0.3 left it. The log now keeps its own
}

func (l label) cluster() clusterid.ID {
	return clusterid.ID{Number: uint64(l.Storage), Adopted: !l.Founded}
}

// A label can't be fetched again, so it is in two files, and twice in each, a block apart. The file
// beside the log comes first, since it goes wherever the log goes.
const (
	labelBlock  = 4096
	labelCopies = 2
)

func labelPaths(dir string) []string {
	return []string{filepath.Join(dir, "log", "label"), filepath.Join(dir, "cluster", "label")}
}

// readLabel returns the first copy that can be read and is sound. Its error is [fs.ErrNotExist] only if there is no file.
func readLabel(dir string) (label, error) {
	failure := fs.ErrNotExist
	for _, path := range labelPaths(dir) {
		for block := range int64(labelCopies) {
			l, err := readLabelCopy(path, block*labelBlock)
			if err == nil {
				return l, nil
			}
			if !errors.Is(err, fs.ErrNotExist) {
				failure = err
			}
		}
	}
	return label{}, failure
}

// readLabelCopy reads one block alone, since the other may lie on a bad sector.
func readLabelCopy(path string, offset int64) (l label, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return l, err
	}
	defer f.Close()
	block := make([]byte, labelBlock)
	if _, err := f.ReadAt(block, offset); err != nil && err != io.EOF {
		return l, err
	}
	err = decode(path, bytes.TrimRight(block, "\x00"), &l)
	return l, err
}

func (l label) write(dir string) error {
	block := make([]byte, labelBlock)
	copy(block, encode(l))
	for _, path := range labelPaths(dir) {
		if err := fsutil.Replace(path, bytes.NewReader(bytes.Repeat(block, labelCopies))); err != nil {
			return err
		}
	}
	return errors.Join(fsutil.SyncDir(dir), fsutil.SyncDir(filepath.Dir(dir)))
}

// ownDir keeps a worker off another worker's directory or another cluster's, and gives a directory with no log a new identity.
func (n *Node) ownDir() (err error) {
	dir, name := n.config.Dir, n.config.Name
	if err := os.MkdirAll(filepath.Join(dir, "log"), 0o700); err != nil {
		return err
	}
	if n.hadLog, err = holdsLog(dir); err != nil {
		return err
	}

	l, err := readLabel(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = n.cache("worker").Read(&l.Worker) // all that release 0.1 wrote
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = n.checkUnmarked()
	}
	if err != nil && n.hadLog {
		return fmt.Errorf("can't tell whose commits %s holds (%w): if the other workers have their disks, empty it and start again", dir, err)
	}
	if l.Worker != "" && l.Worker != name {
		return fmt.Errorf("%s is the directory of the worker %s, and may hold its commits: run it under that name, or give %s a directory of its own",
			dir, l.Worker, name)
	}
	if l.Storage != 0 && uint64(l.Storage) != n.config.Cluster.Number {
		return fmt.Errorf("%s belongs to the cluster %v, and may hold its commits, but this worker was given the id %v: correct that id, or --dir", dir, l.cluster(), n.config.Cluster)
	}
	if l.Directory == 0 || !n.hadLog {
		l.Directory = 1 + rand.N(lease.DirectoryID(math.MaxUint64))
	}
	l.Worker = name
	n.label = l
	if makeRoom := n.config.MakeRoom; makeRoom != nil {
		if err := makeRoom(); err != nil {
			return err
		}
	}
	return l.write(dir) // which also repairs a damaged copy
}

func holdsLog(dir string) (bool, error) {
	files, err := os.ReadDir(filepath.Join(dir, "log"))
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool { return strings.HasSuffix(f.Name(), ".log") }), err
}

// checkUnmarked passes a directory that names no worker only if it is from before that was written down. Whatever
// writes a name also notes where storage is, before it saves a record.
func (n *Node) checkUnmarked() error {
	_, record := os.Stat(n.cache("record").Path)
	if _, location := os.Stat(n.cache("storage").Path); record == nil && errors.Is(location, fs.ErrNotExist) {
		return nil
	}
	return errors.New("log/label and cluster/label are both missing")
}

// Directory returns the identity of a worker's directory. It is new whenever the log is.
func (n *Node) Directory() lease.DirectoryID { return n.label.Directory }
