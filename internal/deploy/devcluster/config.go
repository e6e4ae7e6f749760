package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/voting"
)

// Defaults of `paddock dev`.
const (
	DefaultDir       = ".paddock"
	DefaultIdleAfter = 2 * time.Minute
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	Binary string // the paddock program; by default, this one
	Dir    string

	Workers, Stores, Coordinators int // by default 3, one group and 3
	GroupSize                     int // of the stores: 3 by default, or 6
	CommitDisks                   int // if not 0, the start sets [api.Settings.CommitDisks] to this
	// KMS, if set, is the master key under which the start encrypts the default group.
	KMS string
	// UnusedStores keeps the stores after the first group out of the cluster until [Cluster.AddStoreGroups].
	UnusedStores bool
	// SimulatedMachines has each worker pass for a machine of its own: see [Node.SimulateMachine].
	SimulatedMachines bool

	Port       int    // the first worker's; 0 picks free ports
	Storage    string // an S3 URL, in place of stores
	IdleAfter  time.Duration
	WorkerArgs []string
	InitArgs   []string // for `paddock init`
	// Founded is what [Found] has returned, if Binary may be a release that makes its tokens in another way.
	Founded *Manifest

	// Advertise is called once for each address at which a node listens for other nodes, and returns
	// the one that they should dial, such as a proxy's.
	Advertise func(name, listen string) string
	// Prepare may change a node's Argv and Env before it first starts.
	Prepare func(*Node)
	// Exited hears of a node that ended without being asked to.
	Exited func(n *Node, how string)
}

func (c Config) withDefaults() (_ Config, err error) {
	c.GroupSize = cmp.Or(c.GroupSize, voting.Holding)
	if err := voting.CheckSize(c.GroupSize); err != nil {
		return c, err
	}
	c.Workers, c.Stores, c.Coordinators = cmp.Or(c.Workers, 3), cmp.Or(c.Stores, c.GroupSize), cmp.Or(c.Coordinators, 3)
	if !slices.Contains([]int{0, 2, 3}, c.CommitDisks) {
		return c, errors.New("--commit-disks must be 2 or 3")
	}
	c.IdleAfter = cmp.Or(c.IdleAfter, DefaultIdleAfter)
	if c.Storage != "" {
		c.Stores = 0
	}
	if c.Stores%c.GroupSize != 0 {
		return c, fmt.Errorf("stores come in groups of %d, so there can't be %d", c.GroupSize, c.Stores)
	}
	if slices.ContainsFunc(c.WorkerArgs, func(arg string) bool { return strings.HasPrefix(arg, "--tls-cert") }) {
		return c, errors.New("a local cluster's workers serve plain HTTP: to try TLS, put `paddock proxy --tls-cert` in front of it")
	}
	if c.Advertise == nil {
		c.Advertise = func(_, listen string) string { return listen }
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
	} else {
		c.Binary, err = filepath.Abs(c.Binary)
	}
	if err != nil {
		return c, err
	}
	c.Dir, err = filepath.Abs(c.Dir)
	return c, err
}

func (c Config) secretFile() string { return filepath.Join(c.Dir, "secret") }

// checkReuse refuses a start that would leave out a node of an earlier one, with data on it.
func (c Config) checkReuse() error {
	for role, count := range map[string]int{"worker": c.Workers, "store": c.Stores} {
		if _, err := os.Stat(filepath.Join(c.Dir, nodeName(role, count))); err == nil {
			return fmt.Errorf("%s was made with more than %d %ss, and tenants may need them all: start it with as many, or use another directory", c.Dir, count, role)
		}
	}
	return nil
}
