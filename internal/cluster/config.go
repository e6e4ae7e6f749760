package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
	"paddock/internal/base/peer"
)

// Config is what a node of any role needs to join a cluster.
type Config struct {
	Name   string
	Role   Role
	Domain string // nodes that can fail together share a domain
	Dir    string // the node's data; this package uses Dir/cluster

	Listen    string // for other nodes
	Advertise string // where they reach Listen; by default the address listened on
	URL       string // where clients reach a worker

	Cluster clusterid.ID
	Level   *level.Tracker // [level.Own], unless several nodes share a process
	Secret  []byte
	TLS     TLSFiles // the operator's own certificates, in place of those derived from Secret and Cluster

	Coordinators []string          // their names
	Etcd         []string          // URLs of the operator's own etcd, in place of coordinators
	Stores       []string          // the names of the first group
	Seeds        map[string]string // addresses of those nodes, used until the view has them

	OutlastStorage time.Duration // how long a worker may go on without storage; 0 for [DefaultOutlast]

	StayAtWork bool         // never say that any node is slow
	MakeRoom   func() error // a worker's; it is called once Dir is known to be its own, before anything is written there

	Metrics *prometheus.Registry
	Logger  *slog.Logger
}

// TLSFiles are the paths of PEM files.
type TLSFiles struct{ CA, Cert, Key string }

// Identity returns the node's identity. A derived certificate also lists hosts.
func (c Config) Identity(hosts ...string) (*peer.Identity, error) {
	if c.TLS != (TLSFiles{}) {
		return peer.LoadIdentity(c.Name, c.TLS.CA, c.TLS.Cert, c.TLS.Key, cmp.Or(c.Logger, slog.Default()))
	}
	return peer.NewIdentity(c.Name, c.Key(), hosts...)
}

// Key returns what the cluster's certificates and tokens are derived from.
func (c Config) Key() []byte { return c.Cluster.Key(c.Secret) }

// TrimSecret removes from a secret what editors add around a line.
func TrimSecret(text []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF"))) }

var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

// CheckName returns an error unless name can be a node's.
func CheckName(name string) error {
	if !nodeName.MatchString(name) {
		return fmt.Errorf("%q can't name a node: use 1 to 100 letters, digits, '.', '_' and '-', starting with a letter or a digit", name)
	}
	return nil
}

// CheckAddress returns an error unless other machines could dial addr.
func CheckAddress(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || port == "" || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other nodes can't dial %q: give HOST:PORT, with a real host", addr)
	}
	return nil
}

// site tells a cluster from a twin that was started with its id on its bucket, by where its coordinators are.
func (c Config) site() string {
	addresses := slices.Clone(c.Etcd)
	for _, name := range c.Coordinators {
		addresses = append(addresses, c.Seeds[name])
	}
	slices.Sort(addresses)
	return strings.Join(addresses, " ")
}
