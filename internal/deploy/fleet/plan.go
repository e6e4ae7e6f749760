package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/placement"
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

const groupSize = 3

// Options are the choices that hold for all hosts.
type Options struct {
	Storage    string   `json:"storage,omitempty"` // an S3 URL, in place of stores
	WorkerArgs []string `json:"worker_args,omitempty"`
	Workers    *int     `json:"workers,omitempty"` // that the hosts were parsed with, for the next plan
}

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
// far apart are. Both stay where the earlier plan has them, as long as that host may have one.
func (e Earlier) Plan(hosts []Host, o Options) ([]Config, error) {
	coordinators := e.pick(hosts, cluster.Coordinator, coordinatorPort, func(h Host) bool { return h.Coordinator })
	var stores []post
	storage := []string{"--storage", o.Storage}
	if o.Storage == "" {
		stores = e.pick(hosts, cluster.Store, storePort, func(h Host) bool { return h.Store })
		if err := checkGroups(stores, hosts); err != nil {
			return nil, err
		}
		storage = []string{"--stores", list(stores[:groupSize])}
	} else if slices.ContainsFunc(hosts, func(h Host) bool { return h.Store }) {
		return nil, errors.New("a cluster on S3 has no stores: unmark them, or leave out --storage")
	}

	var configs []Config
	for _, h := range hosts {
		c := Config{Version: configVersion, Host: h.Addr, Args: []string{"--domain", h.Domain, "--coordinators", list(coordinators)}}
		if i := find(coordinators, h); i >= 0 {
			c.Nodes = append(c.Nodes, coordinators[i].spec())
		}
		if i := find(stores, h); i >= 0 {
			group := stores[i-i%groupSize:][:groupSize]
			c.Nodes = append(c.Nodes, stores[i].spec(append([]string{"--group", list(group)}, storage...)...))
		}
		for i := range h.Workers {
			c.Nodes = append(c.Nodes, workerSpec(h, i, slices.Concat(storage, o.WorkerArgs)))
		}
		configs = append(configs, c)
	}
	return configs, nil
}

// A post is a node on a host.
type post struct {
	name string
	role cluster.Role
	host Host
	port int
	kept bool // from the earlier plan
}

// pick puts the nodes of a role on the marked hosts, spreading each three of them.
func (e Earlier) pick(hosts []Host, role cluster.Role, port int, marked func(Host) bool) []post {
	free, count := slices.Clone(hosts), min(groupSize, len(hosts))
	if slices.ContainsFunc(hosts, marked) {
		free = slices.DeleteFunc(free, func(h Host) bool { return !marked(h) })
		count = len(free)
	}
	placed, before := make([]post, count), hostsOf(role, e.configs)
	put := func(i int, h Host, kept bool) {
		placed[i] = post{nodeName(role, i), role, h, port, kept}
		free = slices.DeleteFunc(free, func(other Host) bool { return other == h })
	}
	for i := range placed {
		if j := slices.IndexFunc(free, func(h Host) bool { return slices.Contains(before[nodeName(role, i)], h.Addr) }); j >= 0 {
			put(i, free[j], true)
		}
	}
	for i := range placed {
		if placed[i].kept {
			continue
		}
		var group []Host
		for _, p := range placed[i-i%groupSize : min(i-i%groupSize+groupSize, count)] {
			group = append(group, p.host)
		}
		put(i, placement.Spread(free, group, 1, func(h Host) string { return h.Domain })[0], false)
	}
	return placed
}

func nodeName(role cluster.Role, i int) string { return fmt.Sprintf("%s-%d", role, i) }

// checkGroups wants the stores of a group in different failure domains, and those of a new group in different zones if there are three.
func checkGroups(stores []post, hosts []Host) error {
	if len(stores)%groupSize != 0 {
		return fmt.Errorf("stores come in groups of %d, each on a host of its own, so there can't be %d", groupSize, len(stores))
	}
	zones := map[string]bool{}
	for _, h := range hosts {
		zones[placement.Zone(h.Domain)] = true
	}
	for i, s := range stores {
		isNew := !slices.ContainsFunc(stores[i-i%groupSize:][:groupSize], func(p post) bool { return p.kept })
		for _, earlier := range stores[i-i%groupSize : i] {
			if placement.Together(earlier.host.Domain, s.host.Domain) {
				return fmt.Errorf("the stores on %s and %s would be in one group and one failure domain: reorder the hosts", earlier.host.Addr, s.host.Addr)
			}
			if isNew && len(zones) >= groupSize && placement.Nearness(earlier.host.Domain, s.host.Domain) > 0 {
				return fmt.Errorf("the stores on %s and %s would be in one group and one zone: mark as many hosts in each zone", earlier.host.Addr, s.host.Addr)
			}
		}
	}
	return nil
}

func find(placed []post, h Host) int {
	return slices.IndexFunc(placed, func(p post) bool { return p.host == h })
}

func list(placed []post) string {
	var items []string
	for _, p := range placed {
		items = append(items, p.name+"="+p.host.port(p.port))
	}
	return strings.Join(items, ",")
}

func (p post) spec(args ...string) NodeSpec {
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
	spec := post{name: h.workerName(i), role: cluster.Worker, host: h, port: workerPeerPort + i}.spec(append(own, args...)...)
	spec.URL = url
	return spec
}
