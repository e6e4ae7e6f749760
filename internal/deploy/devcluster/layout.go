package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Free ports lie between these. The tests' S3 server takes its own from just above, long before it listens on them.
const lowestPort, portCeiling = 10000, 32000

// highestPort keeps free ports below the range that the kernel gives to outgoing connections, so that none
// of those takes the port of a node while it is down. A range that starts very low can't be avoided.
var highestPort = sync.OnceValue(func() int {
	ephemeral := 32768
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &ephemeral) // where it can't be read, Linux's default stands
	return min(max(ephemeral, 16384), portCeiling) - portBlock
})

const portBlock = 32

// A layout makes the nodes' names, addresses and command lines.
type layout struct {
	Config
	nextPort int
	guards   []net.Listener // one for each block of ports that is ours
	common   []string       // flags that every node gets
	storage  []string       // flags that say where storage is
}

func nodeName(role string, i int) string { return fmt.Sprintf("%s-%d", role, i) }

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// port returns the next address. With a fixed first port, one that is taken is the node's to report.
func (l *layout) port() string {
	for {
		if l.Port == 0 && l.nextPort%portBlock == 0 {
			l.reserve()
		}
		addr := loopback(l.nextPort)
		l.nextPort++
		if l.Port != 0 || free(addr) == nil {
			return addr
		}
	}
}

func free(addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return listener.Close()
}

// reserve takes the next block of ports that no other cluster has, by listening on its first port.
// Asking whether a port is free isn't enough: its node may be about to start, or down for a while.
func (l *layout) reserve() {
	for ; l.nextPort < highestPort(); l.nextPort += portBlock {
		if guard, err := net.Listen("tcp", loopback(l.nextPort)); err == nil {
			l.guards = append(l.guards, guard)
			return
		}
	}
}

func (l *layout) release() {
	for _, guard := range l.guards {
		guard.Close()
	}
}

// nodes lays out the whole cluster: the workers, whose client ports come first, then the others.
func (l *layout) nodes() (_ []*Node, err error) {
	l.nextPort = l.Port
	if l.Port == 0 {
		room := highestPort() - lowestPort - 4*(l.Workers+l.Stores+l.Coordinators+portBlock)
		l.nextPort = (lowestPort + rand.N(max(room, 1))) / portBlock * portBlock
	} else if err = free(loopback(l.Port)); err != nil {
		err = errors.Join(err, errors.New("choose other ports with --port, or free ones with --port 0"))
	}
	if err != nil {
		return nil, err
	}
	var clientAddrs []string
	for range l.Workers {
		clientAddrs = append(clientAddrs, l.port())
	}
	coordinators, stores := l.coordinators(), l.stores()
	l.common = []string{"--secret-file", l.secretFile(), "--coordinators", list(coordinators)}
	l.storage = []string{"--storage", l.Storage}
	if l.Storage == "" {
		l.storage = []string{"--stores", list(stores[:l.GroupSize])}
	}

	var nodes []*Node
	for i, addr := range clientAddrs {
		nodes = append(nodes, l.worker(i, addr))
	}
	for group := range slices.Chunk(stores, l.GroupSize) {
		for _, n := range group {
			nodes = append(nodes, l.finish(n, append([]string{"--group", list(group)}, l.storage...)...))
		}
	}
	for _, n := range coordinators {
		nodes = append(nodes, l.finish(n))
	}
	return nodes, nil
}

func (l *layout) coordinators() (nodes []*Node) {
	for i := range l.Coordinators {
		n := l.begin("coordinator", i)
		l.listen(n, "etcd")
		l.listen(n, "raft")
		nodes = append(nodes, n)
	}
	return nodes
}

func (l *layout) stores() (nodes []*Node) {
	for i := range l.Stores {
		n, metrics := l.begin("store", i), l.port()
		n.Argv, n.MetricsURL = append(n.Argv, "--metrics-listen", metrics), "http://"+metrics+"/metrics"
		nodes = append(nodes, n)
	}
	return nodes
}

func (l *layout) worker(i int, clientAddr string) *Node {
	n := l.begin("worker", i)
	n.URL = "http://" + clientAddr
	n.MetricsURL = n.URL + "/metrics"
	if l.SimulatedMachines {
		n.SimulateMachine()
	}
	own := []string{"--listen", clientAddr, "--url", n.URL, "--idle-after", l.IdleAfter.String(), "--workers-on-host", strconv.Itoa(l.Workers)}
	return l.finish(n, slices.Concat(own, l.storage, l.WorkerArgs)...)
}

func (l *layout) begin(role string, i int) *Node {
	name := nodeName(role, i)
	n := &Node{Role: role, Dir: filepath.Join(l.Dir, name)}
	n.Name, n.Log = name, filepath.Join(l.Dir, "logs", name+".log")
	if l.Exited != nil {
		n.Exited = func(how string) { l.Exited(n, how) }
	}
	n.Argv = []string{l.Binary, role, "--name", name, "--domain", name, "--dir", n.Dir}
	n.addr = l.listen(n, "peer")
	return n
}

// listen gives the node a port for a service, and returns the address that others dial.
func (l *layout) listen(n *Node, service string) string {
	listen := l.port()
	advertise := l.Advertise(n.Name, listen)
	n.Argv = append(n.Argv, "--"+service+"-listen", listen, "--"+service+"-advertise", advertise)
	return advertise
}

func (l *layout) finish(n *Node, args ...string) *Node {
	n.Argv = slices.Concat(n.Argv, l.common, args)
	if l.Prepare != nil {
		l.Prepare(n)
	}
	return n
}

func list(nodes []*Node) string {
	var items []string
	for _, n := range nodes {
		items = append(items, n.Name+"="+n.addr)
	}
	return strings.Join(items, ",")
}
