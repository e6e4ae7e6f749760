package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/placement"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
)

// Every host uses the same ports. A coordinator also takes the two after its own, and workers count up.
// A store or a coordinator serves its metrics at its own port plus metricsOffset.
const (
	coordinatorPort  = 7200
	storePort        = 7300
	workerClientPort = 7400
	workerPeerPort   = 7500
	metricsOffset    = 90
)

// spread is over how many zones each three nodes of a role go.
const spread = 3

// Options are the choices that hold for all hosts.
type Options struct {
	Storage    string   `json:"storage,omitempty"` // an S3 URL, in place of stores
	WorkerArgs []string `json:"worker_args,omitempty"`
	Workers    *int     `json:"workers,omitempty"`    // that the hosts were parsed with, for the next plan
	GroupSize  int      `json:"group_size,omitempty"` // of the stores, if not 3
	// Removed are the stores of the groups that have left the cluster. Their names are never used again.
	Removed []string `json:"removed_stores,omitempty"`
}

func (o Options) groupSize() int { return cmp.Or(o.GroupSize, voting.Holding) }

// A Config is all that one host needs, apart from the secret and the cluster's id.
type Config struct {
	Version int        `json:"version"`
	Host    string     `json:"host"`
	Args    []string   `json:"args"` // for every node
	Nodes   []NodeSpec `json:"nodes"`
}

const configVersion = 1

// A NodeSpec is one node on a host.
type NodeSpec struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
	URL  string       `json:"url,omitempty"`
	Args []string     `json:"args"`
}

// Plan returns each host's configuration. If no host is marked as a coordinator, or as a store, three that are
// far apart are, or six stores. Both stay where the earlier plan has them, as long as that host may have one.
func (e Earlier) Plan(hosts []Host, o Options) ([]Config, error) {
	coordinators := e.pick(hosts, cluster.Coordinator, spread, coordinatorPort, nil, func(h Host) bool { return h.Coordinator })
	var groups [][]placedNode
	storage := []string{"--storage", o.Storage}
	if o.Storage == "" {
		var err error
		if groups, err = e.groupStores(hosts, o.groupSize(), o.Removed); err != nil {
			return nil, err
		}
		storage = []string{"--stores", list(groups[0][:voting.Holding])}
	} else if slices.ContainsFunc(hosts, func(h Host) bool { return h.Store }) {
		return nil, errors.New("a cluster on S3 has no stores: unmark them, or leave out --storage")
	}

	var configs []Config
	for _, h := range hosts {
		c := Config{Version: configVersion, Host: h.Addr, Args: []string{"--domain", h.Domain, "--coordinators", list(coordinators)}}
		if i := find(coordinators, h); i >= 0 {
			c.Nodes = append(c.Nodes, coordinators[i].spec())
		}
		for _, group := range groups {
			if i := find(group, h); i >= 0 {
				c.Nodes = append(c.Nodes, group[i].spec(append([]string{"--group", list(group)}, storage...)...))
			}
		}
		for i := range h.Workers {
			c.Nodes = append(c.Nodes, workerSpec(h, i, slices.Concat(storage, o.WorkerArgs)))
		}
		configs = append(configs, c)
	}
	return configs, nil
}

// A placedNode is a node on a host.
type placedNode struct {
	name string
	role cluster.Role
	host Host
	port int
	kept bool // from the earlier plan
}

// pick puts the nodes of a role on the marked hosts, or else on so many, spreading each three of them.
func (e Earlier) pick(hosts []Host, role cluster.Role, usual, port int, removed []string, marked func(Host) bool) []placedNode {
	free, count := slices.Clone(hosts), min(usual, len(hosts))
	if slices.ContainsFunc(hosts, marked) {
		free = slices.DeleteFunc(free, func(h Host) bool { return !marked(h) })
		count = len(free)
	}
	placed, before := make([]placedNode, count), hostsOf(role, e.configs)
	var names []string
	for i := 0; len(names) < count; i++ {
		if name := nodeName(role, i); !slices.Contains(removed, name) {
			names = append(names, name)
		}
	}
	put := func(i int, h Host, kept bool) {
		placed[i] = placedNode{names[i], role, h, port, kept}
		free = slices.DeleteFunc(free, func(other Host) bool { return other == h })
	}
	for i := range placed {
		if j := slices.IndexFunc(free, func(h Host) bool { return slices.Contains(before[names[i]], h.Addr) }); j >= 0 {
			put(i, free[j], true)
		}
	}
	for i := range placed {
		if placed[i].kept {
			continue
		}
		var group []Host
		for _, p := range placed[i-i%spread : min(i-i%spread+spread, count)] {
			group = append(group, p.host)
		}
		put(i, placement.Spread(free, group, 1, func(h Host) string { return h.Domain })[0], false)
	}
	return placed
}

func nodeName(role cluster.Role, i int) string { return fmt.Sprintf("%s-%d", role, i) }

func find(placed []placedNode, h Host) int {
	return slices.IndexFunc(placed, func(p placedNode) bool { return p.host == h })
}

func list(placed []placedNode) string {
	var items []string
	for _, p := range placed {
		items = append(items, p.name+"="+p.host.port(p.port))
	}
	return strings.Join(items, ",")
}

func (p placedNode) spec(args ...string) NodeSpec {
	own := []string{"--peer-listen", p.host.listen(p.port), "--peer-advertise", p.host.port(p.port)}
	if p.role != cluster.Worker {
		own = append(own, "--metrics-listen", p.host.listen(p.port+metricsOffset))
	}
	return NodeSpec{Name: p.name, Role: p.role, Args: append(own, args...)}
}

func workerSpec(h Host, i int, args []string) NodeSpec {
	scheme := "http://"
	if slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "--tls-cert") }) {
		scheme = "https://"
	}
	url := scheme + h.port(workerClientPort+i)
	own := []string{"--listen", h.listen(workerClientPort + i), "--url", url, "--workers-on-host", strconv.Itoa(h.Workers)}
	spec := placedNode{name: h.workerName(i), role: cluster.Worker, host: h, port: workerPeerPort + i}.spec(append(own, args...)...)
	spec.URL = url
	return spec
}
