package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"paddock/internal/backup"
	"paddock/internal/base/clusterid"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/worker"
)

func init() {
	cmd, _ := newWorkerCommand()
	root.AddCommand(cmd, newAdminTokenCommand())
}

// newWorkerCommand also returns a check of the values of its flags, which needs nothing of the worker's machine.
func newWorkerCommand() (cmd *cobra.Command, check func() error) {
	cmd = &cobra.Command{
		Use:   "worker",
		Short: "Run a worker, which serves clients and writes tenants",
		Long: `Run a worker. It accepts any tenant's requests, writes some tenants, and stands by for others.
On SIGTERM it hands its tenants over before it stops.`,
		Example: `  paddock worker --name w1 --dir /var/lib/paddock/w1 --secret-file /etc/paddock/secret \
    --coordinators c1=a:7200,c2=b:7200,c3=c:7200 --stores s1=a:7300,s2=b:7300,s3=c:7300`,
		Args: cobra.NoArgs,
	}
	config := worker.Config{OpenBackup: backup.OpenForWorker}
	node, f := addNodeFlags(cmd, cluster.Worker), cmd.Flags()
	f.StringVar(&config.Storage, "storage", "", "s3://BUCKET/PREFIX, in place of --stores")
	f.StringVar(&config.Listen, "listen", ":7400", "the address to listen on for clients")
	url := f.String("url", "", "the URL at which clients reach this worker directly; in the environment, PADDOCK_WORKER_URL (default: from --listen and --peer-advertise)")
	f.Lookup("url").Annotations = map[string][]string{variable: {"PADDOCK_WORKER_URL"}}
	f.StringVar(&config.PublicURL, "public-url", "", publicURLUsage)
	f.StringVar(&config.TLSCert, "tls-cert", "", "a PEM certificate chain, to serve clients with TLS; a renewed file is picked up within a minute")
	f.StringVar(&config.TLSKey, "tls-key", "", "the PEM key of that certificate")
	f.Var((*byteSize)(&config.Memory), "memory", "the memory to fit in, such as 2GiB (default: half the machine's, up to 4GiB)")
	f.Var((*byteSize)(&config.CacheDisk), "cache-disk", "the disk for cached pages (default: a quarter of the disk, up to 32GiB)")
	f.IntVar(&config.OnHost, "workers-on-host", 1, "how many workers share this machine, and so its memory, disk and cores")
	f.BoolVar(&config.Balance, "balance", true, "take part in evening out the workers' loads")
	f.IntVar(&config.Standbys, "standbys", 2, "standbys for each tenant that this worker writes: 1 or 2")
	f.DurationVar(&config.IdleAfter, "idle-after", 2*time.Minute, "a tenant with no request for this long goes cold")
	f.DurationVar(&config.CheckpointAfter, "checkpoint-after", 10*time.Minute, "a commit reaches shared storage within about this long, or sooner if there is much log")
	outlast := f.Duration("outlast-storage", cluster.DefaultOutlast, "how long open tenants go on while storage is down; accept-loss waits as long if the coordinators were lost too")
	f.DurationVar(&config.StorageDelay, "storage-delay", 0, "add this to every storage call, to try out slower storage")
	check = func() error {
		if *url != "" && !workerURL.MatchString(*url) {
			return fmt.Errorf("--url (or PADDOCK_WORKER_URL) is %q: give this worker's own URL, like http://10.0.0.1:7400", *url)
		}
		if *outlast < time.Second {
			return fmt.Errorf("--outlast-storage is %v: give at least 1s", *outlast)
		}
		return cmp.Or(config.CheckSettings(), checkTLSFlags(node.node.TLS))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := check(); err != nil {
			return err
		}
		if config.Node, err = node.config(cmd.Context()); err != nil {
			return err
		}
		reportLoop(config.Node.Metrics)
		config.Node.OutlastStorage = *outlast
		config.Node.URL = cmp.Or(*url, defaultURL(config))
		return worker.Run(cmd.Context(), config)
	}
	return cmd, check
}

const publicURLUsage = "the URL of the load balancer or gateway that clients use, up to /db/TENANT/; needed if that hides the host, the port or a prefix of the path"

var workerURL = regexp.MustCompile(`^https?://[^,\s]+$`)

func defaultURL(c worker.Config) string {
	host, _, _ := net.SplitHostPort(c.Node.Advertise) // checked already
	if c.TLSCert != "" {
		return "https://" + withHost(c.Listen, host)
	}
	return "http://" + withHost(c.Listen, host)
}

func newAdminTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "admin-token",
		Short:   "Print the admin token, from the cluster's secret and id",
		Example: "  paddock admin-token --secret-file /etc/paddock/secret",
		Args:    cobra.NoArgs,
	}
	var keys keyFlags
	var output connection
	cmd.Flags().BoolVar(&output.json, "json", false, "print JSON")
	keys.add(cmd.Flags())
	generation := cmd.Flags().Int("generation", 0, "after a rotation, the number that a worker names when it refuses an older token")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		secret, err := keys.readSecret()
		if err != nil {
			return err
		}
		id, err := keys.givenID()
		if errors.Is(err, fs.ErrNotExist) {
			cmd.PrintErrf("There is no id in %s, so this token is only for a cluster from before `paddock init`.\n", keys.place())
			id = clusterid.ID{Adopted: true}
		} else if err != nil {
			return err
		}
		return output.printToken(cmd, token.AdminAt(id.Key(secret), *generation))
	}
	return cmd
}

// A byteSize is a flag such as 512MiB.
type byteSize int64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.IBytes(uint64(*s))
}

func (s *byteSize) Set(text string) error {
	size, err := parseBytes(text)
	*s = byteSize(min(size, math.MaxInt64/100))
	return err
}
