// Package fleet turns a list of hosts into each one's configuration, and runs a host's nodes from it.
package fleet

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"paddock/internal/base/placement"
	"paddock/internal/cluster"
)

// maxWorkers keeps a host's client ports below its peer ports.
const maxWorkers = workerPeerPort - workerClientPort

// A Host is one line of a list of hosts.
type Host struct {
	Addr               string // a name or an IP address, at which the other hosts reach it
	Domain             string
	Coordinator, Store bool
	Workers            int
}

// ParseHosts reads lines of the form
//
//	ADDRESS [coordinator] [store] [workers=N] [domain=PATH]  # a comment
//
// A host that doesn't say gets so many workers, and is a failure domain of its own.
func ParseHosts(text string, workers int) (hosts []Host, err error) {
	text = strings.NewReplacer("\uFEFF", "", "\r\n", "\n", "\r", "\n").Replace(text)
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		host, err := parseHost(words, workers)
		if err == nil && slices.ContainsFunc(hosts, func(h Host) bool { return h.Addr == host.Addr }) {
			err = fmt.Errorf("%s is listed twice", host.Addr)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errors.New("it lists no hosts")
	}
	return hosts, nil
}

func parseHost(words []string, workers int) (h Host, err error) {
	h = Host{Addr: words[0], Domain: words[0], Workers: workers}
	if strings.Contains(h.Addr, ":") && net.ParseIP(h.Addr) == nil || h.Addr[0] == '.' || cluster.CheckName(h.workerName(maxWorkers)) != nil {
		return h, fmt.Errorf("%q should be a host's name or IP address, with no port", h.Addr)
	}
	for _, word := range words[1:] {
		switch key, value, _ := strings.Cut(word, "="); {
		case word == "coordinator":
			h.Coordinator = true
		case word == "store":
			h.Store = true
		case key == "workers":
			h.Workers, err = strconv.Atoi(value)
		case key == "domain":
			if err := placement.CheckDomain(value); err != nil {
				return h, err
			}
			h.Domain = value
		default:
			return h, fmt.Errorf("%q should be coordinator, store, workers=N or domain=PATH", word)
		}
	}
	if err != nil || h.Workers < 0 || h.Workers > maxWorkers {
		return h, fmt.Errorf("the number of workers should be 0 to %d", maxWorkers)
	}
	return h, nil
}

// A worker is named after its host, so that changing one line of the list renames no other.
func (h Host) workerName(i int) string {
	return fmt.Sprintf("worker-%s-%d", strings.ReplaceAll(h.Addr, ":", "-"), i)
}

func (h Host) port(port int) string { return net.JoinHostPort(h.Addr, strconv.Itoa(port)) }

// listen returns the address to listen on: the host's own if it is listed by IP address, and otherwise
// all, since a host often takes its own name for loopback.
func (h Host) listen(port int) string {
	if net.ParseIP(h.Addr) != nil {
		return h.port(port)
	}
	return ":" + strconv.Itoa(port)
}
