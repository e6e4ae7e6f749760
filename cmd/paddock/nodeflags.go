package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"paddock/internal/base/level"
	"paddock/internal/base/placement"
	"paddock/internal/cluster"
)

// nodeFlags are the flags that nodes of every role have.
type nodeFlags struct {
	node                 cluster.Config
	keys                 keyFlags
	coordinators, stores []string
	logLevel             string
}

var defaultPeerPorts = map[cluster.Role]string{cluster.Coordinator: "7200", cluster.Store: "7300", cluster.Worker: "7500"}

func addNodeFlags(cmd *cobra.Command, role cluster.Role) *nodeFlags {
	n := &nodeFlags{node: cluster.Config{Role: role, Level: level.Own}}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&n.node.Name, "name", "", "the node's name, unique in the cluster and kept for life (required)")
	f.StringVar(&n.node.Dir, "dir", "", "the directory for the node's data (required)")
	f.StringVar(&n.node.Domain, "domain", "", "the failure domain, which nodes that can fail together share: a name, or a path such as zone-a/rack-3/host-7 (default: the host's name)")
	f.StringVar(&n.node.Listen, "peer-listen", ":"+defaultPeerPorts[role], "the address to listen on for other nodes")
	f.StringVar(&n.node.Advertise, "peer-advertise", "", "the address at which other nodes reach this one (default: --peer-listen, with the host's name if it has no host)")
	n.keys.add(f)
	f.StringSliceVar(&n.coordinators, "coordinators", nil, "every coordinator, as NAME=HOST:PORT,...")
	if role != cluster.Coordinator {
		f.StringSliceVar(&n.node.Etcd, "etcd", nil, "URLs of your own etcd, in place of --coordinators")
		f.StringSliceVar(&n.stores, "stores", nil, firstGroupHelp)
	}
	f.StringVar(&n.node.TLS.CA, "peer-ca", "", "your own authority's PEM certificate, in place of the one derived from the secret")
	f.StringVar(&n.node.TLS.Cert, "peer-cert", "", "this node's PEM certificate from that authority, issued to its name")
	f.StringVar(&n.node.TLS.Key, "peer-key", "", "the PEM key of that certificate")
	f.StringVar(&n.logLevel, "log-level", "info", "debug, info, warn or error")
	return n
}

// config checks the flags, and adds the node's logger and its registry of metrics.
func (n *nodeFlags) config(ctx context.Context) (cluster.Config, error) {
	c := n.node
	if err := n.checkPresent(); err != nil {
		return c, err
	}
	host, err := os.Hostname()
	if err != nil {
		return c, err
	}
	c.Domain = cmp.Or(c.Domain, host)
	c.Advertise = cmp.Or(c.Advertise, withHost(c.Listen, host))
	c.Seeds = map[string]string{}

	var least slog.Level
	var coordinatorsErr, storesErr, secretErr error
	c.Coordinators, coordinatorsErr = parseNodes("--coordinators", n.coordinators, c.Seeds)
	c.Stores, storesErr = parseNodes("--stores", n.stores, c.Seeds)
	c.Secret, secretErr = n.keys.readSecret()
	err = errors.Join(cluster.CheckName(c.Name), cluster.CheckAddress(c.Advertise), placement.CheckDomain(c.Domain),
		coordinatorsErr, storesErr, secretErr, least.UnmarshalText([]byte(n.logLevel)))

	c.Logger = slog.New(slog.NewTextHandler(queuedStderr(), &slog.HandlerOptions{Level: least})).With("node", c.Name)
	slog.SetDefault(c.Logger)
	c.Metrics = newRegistry()
	if err != nil {
		return c, err
	}
	if c.Cluster, err = n.keys.nodeID(ctx, c); err == nil {
		c.Logger.Info("starting", "cluster", c.Cluster)
	}
	return c, err
}

func (n *nodeFlags) checkPresent() error {
	switch {
	case n.node.Name == "" || n.node.Dir == "":
		return errors.New("a node needs --name and --dir")
	case (len(n.coordinators) == 0) == (len(n.node.Etcd) == 0):
		return errors.New("give either --coordinators NAME=HOST:PORT,... or, for your own etcd, --etcd URL")
	}
	return checkTLSFlags(n.node.TLS)
}

func checkTLSFlags(tls cluster.TLSFiles) error {
	if tls != (cluster.TLSFiles{}) && (tls.CA == "" || tls.Cert == "" || tls.Key == "") {
		return errors.New("--peer-ca, --peer-cert and --peer-key go together")
	}
	return nil
}

// parseNodes returns the names in a list of NAME=HOST:PORT, and adds their addresses to addrs.
func parseNodes(flag string, list []string, addrs map[string]string) (names []string, err error) {
	for _, item := range list {
		name, addr, ok := strings.Cut(strings.TrimSpace(item), "=")
		if !ok || slices.Contains(names, name) {
			return nil, fmt.Errorf("%s: %q should be NAME=HOST:PORT, with a name of its own", flag, item)
		}
		if err := errors.Join(cluster.CheckName(name), cluster.CheckAddress(addr)); err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		names, addrs[name] = append(names, name), addr
	}
	return names, nil
}

// withHost puts host into an address that stands for all interfaces.
func withHost(addr, host string) string {
	own, port, err := net.SplitHostPort(addr)
	if err == nil && (own == "" || net.ParseIP(own).IsUnspecified()) {
		return net.JoinHostPort(host, port)
	}
	return addr
}
