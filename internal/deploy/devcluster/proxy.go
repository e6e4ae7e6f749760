package devcluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// A Proxy is a running `paddock proxy`.
type Proxy struct {
	*Node
	ports *layout
}

// StartProxy runs a proxy for the workers at urls, which may be anywhere, and returns once it listens.
// Of the config it uses Binary, Prepare and Exited, and Dir for its log if that is set. The token is its own, and may be empty.
func StartProxy(ctx context.Context, config Config, urls []string, token string) (*Proxy, error) {
	hasDir := config.Dir != ""
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	config.Port = 0
	ports := &layout{Config: config, nextPort: (lowestPort + rand.N(highestPort()-lowestPort-4*portBlock)) / portBlock * portBlock}
	listen, metrics := ports.port(), ports.port()
	n := &Node{Role: "proxy", URL: "http://" + listen, MetricsURL: "http://" + metrics + "/metrics"}
	n.Name = "proxy"
	n.Argv = []string{config.Binary, "proxy", "--listen", listen, "--metrics-listen", metrics, "--url", strings.Join(urls, ",")}
	if token != "" {
		n.Env = append(n.Env, "PADDOCK_PROXY_TOKEN="+token)
	}
	if hasDir {
		n.Log = filepath.Join(config.Dir, "logs", "proxy.log")
		err = os.MkdirAll(filepath.Dir(n.Log), 0o700)
	}
	if config.Exited != nil {
		n.Exited = func(how string) { config.Exited(n, how) }
	}
	p := &Proxy{Node: ports.finish(n), ports: ports}
	if err == nil {
		err = p.Restart(ctx)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Restart starts the proxy unless it is running, and returns once it listens.
func (p *Proxy) Restart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return errors.Join(p.Start(), poll(ctx, []*Node{p.Node}, func() error {
		socket, err := net.Dial("tcp", strings.TrimPrefix(p.URL, "http://"))
		if err != nil {
			return err
		}
		return socket.Close()
	}))
}

// Close kills the proxy, and gives up its ports.
func (p *Proxy) Close() {
	p.Kill()
	p.ports.release()
}
