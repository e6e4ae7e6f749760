package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/threads"
	"paddock/internal/clients/proxy"
)

func init() { root.AddCommand(newProxyCommand()) }

// A proxy keeps only a few megabytes, so by default it would collect garbage several times a second.
const (
	proxyGCPercent = 800
	proxyMemory    = 1 << 30 // at which it collects, whatever it keeps
)

func newProxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proxy",
		Short: "Run a proxy, which takes stock clients' requests straight to their writers",
		Long: `Run a proxy, beside the application or in place of a load balancer. It sends each request straight to
its tenant's writer, and again through another worker if that one fails. None is applied twice.

With a token of its own, which opens no tenant, it confirms each read beside the request, and so saves a round trip
between zones. Only unread answers past 256 MiB go to the disk, in $TMPDIR. On SIGTERM it stops once no request is under way.
On SIGUSR2 it first starts a new proxy in its place, on the same ports, as for an upgrade.`,
		Example: `  paddock proxy --url http://db1:7400,http://db2:7400,http://db3:7400
  paddock proxy                        # for the cluster of 'paddock dev'`,
		Args: cobra.NoArgs,
	}
	var cluster connection
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&cluster.urls, "url", nil, "some workers' `URLs`, with commas; it learns of the others from their answers")
	f.StringVar(&cluster.dir, "cluster", "", "without --url, use the cluster in this `folder` of 'paddock dev' or 'paddock fleet plan'")
	f.StringVar(&cluster.ca, "ca", "", "trust the authority in this PEM `file` for https URLs")
	token := f.String("proxy-token", "", "the proxy's own token, with the scope proxy; a cluster's folder has one")
	listen := f.String("listen", "127.0.0.1:7100", "the address to listen on for clients, unless systemd passes a socket")
	cert := f.String("tls-cert", "", "a PEM certificate chain, to serve clients with TLS; a renewed file is picked up within a minute")
	key := f.String("tls-key", "", "the PEM key of that certificate")
	public := f.String("public-url", "", publicURLUsage)
	metrics := addMetricsFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var ports proxyPorts
		config := proxy.Config{PublicURL: *public, Port: ports.leave, Logger: slog.New(slog.NewTextHandler(queuedStderr(), nil))}
		workers, reachErr := cluster.reach()
		var tlsErr error
		config.TLS, tlsErr = httpconn.LoadTLS(*cert, *key, config.Logger)
		if err := errors.Join(reachErr, tlsErr); err != nil {
			return err
		}
		registry := newRegistry()
		reportLoop(registry)
		config.Workers, config.WorkerTLS, config.Metrics = workers.URLs, workers.TLS, registry
		if config.Token = cmp.Or(strings.Trim(*token, "\ufeff \t\r\n"), cluster.proxyToken); config.Token == "" {
			config.Logger.Info("reads would be quicker with a token of the proxy's own: set PADDOCK_PROXY_TOKEN")
		}
		p, err := proxy.New(config)
		if err != nil {
			return err
		}
		listener, err := ports.listen("tcp", *listen)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		if err := metrics.serveWith(ports.listen, registry, config.Logger); err != nil {
			return err
		}
		if err := ports.takeOver(config.Logger); err != nil {
			return err
		}
		fsutil.GrowFileTable()
		debug.SetGCPercent(proxyGCPercent)
		debug.SetMemoryLimit(proxyMemory)
		threads.Keep(threads.Cores())
		config.Logger.Info("serving", "address", listener.Addr(), "workers", len(config.Workers))
		return p.Serve(cmd.Context(), listener)
	}
	return cmd
}
