package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/statefile"
)

// ErrNoCluster means that a directory doesn't say which cluster it belongs to.
var ErrNoCluster = errors.New("the directory has never been part of a cluster")

// IDInDir returns the id of the cluster that a node's directory belongs to. It is how a cluster from before
// `paddock init` keeps its id: that of its storage. It changes nothing, and the node may be running.
func IDInDir(dir string, secret []byte) (clusterid.ID, error) {
	if l, _ := readLabel(dir); l.Storage != 0 { // a label that can't be read is the worker's to report
		return l.cluster(), nil
	}
	saved := savedViewOf(dir)
	if id, known := saved.cluster(); known {
		return id, nil
	}
	// From 0.2.0 on, a worker opens its log only once its label names its storage, and it announces that.
	logged, err := holdsLog(dir)
	if logged || saved.ofFirstRelease() {
		return clusterid.OfFirstRelease(secret), nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return clusterid.ID{}, err
	}
	return clusterid.ID{}, ErrNoCluster
}

// OwnCluster is [IDInDir] for a node that was given no id. If the directory last ran with other coordinators,
// it may be another cluster's, and the node would go there to take its namesake's place.
func (c Config) OwnCluster() (clusterid.ID, error) {
	var earlier, announced []string // addresses of coordinators
	for _, m := range savedViewOf(c.Dir) {
		earlier = append(earlier, strings.Fields(m.Site)...)
		if m.Role == Coordinator {
			announced = append(announced, m.Addr)
		}
	}
	familiar := func(addr string) bool { return slices.Contains(earlier, addr) || slices.Contains(announced, addr) }
	id, err := IDInDir(c.Dir, c.Secret)
	if err == nil && len(earlier) > 0 && !slices.ContainsFunc(strings.Fields(c.site()), familiar) {
		err = fmt.Errorf("the directory belongs to the cluster %v, but last ran with the coordinators %v, so that may be another", id, earlier)
	}
	return id, err
}

func savedViewOf(dir string) (saved savedView) {
	if (statefile.File{Path: filepath.Join(dir, "cluster", "view")}).Read(&saved) != nil {
		return nil
	}
	return saved
}
