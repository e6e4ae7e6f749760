// Package dns keeps one silent name server from stopping every lookup.
//
// Go's resolver gives each server 5 s before it asks the next, and remembers nothing. Dials between nodes,
// etcd's among them, give up long before that.
package dns

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

// headStart is how long the server that Go has chosen is the only one asked.
const headStart = 300 * time.Millisecond

// Resolver returns one that repeats a late query to the machine's other name servers, and takes the first answer.
func Resolver() *net.Resolver {
	return racing(func() []netip.AddrPort {
		conf, _ := os.ReadFile("/etc/resolv.conf") // without it there is only Go's choice
		return serversIn(string(conf))
	})
}

func serversIn(conf string) (servers []netip.AddrPort) {
	for line := range strings.Lines(conf) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
			if addr, err := netip.ParseAddr(words[1]); err == nil {
				servers = append(servers, netip.AddrPortFrom(addr, 53))
			}
		}
	}
	return servers
}

func racing(servers func() []netip.AddrPort) *net.Resolver {
	return &net.Resolver{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		all := servers()
		chosen, err := netip.ParseAddrPort(address)
		if err != nil || network != "udp" || len(all) < 2 {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		socket, err := net.ListenUDP(network, nil)
		if err != nil {
			return nil, err
		}
		return &query{socket, chosen, slices.DeleteFunc(all, func(a netip.AddrPort) bool { return a == chosen })}, nil
	}}
}

// A query is the socket of one question. Go closes it once it has the answer.
type query struct {
	*net.UDPConn
	chosen netip.AddrPort
	others []netip.AddrPort
}

func (q *query) Write(question []byte) (int, error) {
	again := slices.Clone(question)
	time.AfterFunc(headStart, func() {
		for _, server := range q.others {
			_, _ = q.WriteToUDPAddrPort(again, server) // fails if the answer has come
		}
	})
	return q.WriteToUDPAddrPort(question, q.chosen)
}

// Read ignores strangers, as a connected socket would.
func (q *query) Read(answer []byte) (int, error) {
	for {
		n, from, err := q.ReadFromUDPAddrPort(answer)
		if from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()); err != nil || from == q.chosen || slices.Contains(q.others, from) {
			return n, err
		}
	}
}
