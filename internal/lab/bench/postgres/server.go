// Package postgres runs a real PostgreSQL to compare Paddock with: a primary and two standbys, of
// which any one must have a commit on disk before it is acknowledged.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/zones"
)

const segmentMB = 16

// MaxConns is the most connections that the generator may have. The servers allow some more, for Node.js and the standbys.
const MaxConns = 240

var standbys = []string{"standby1", "standby2"}

// settings are the best that were found. The verb takes the size of the log that is written beforehand. The log
// may grow far beyond that, since frequent checkpoints would put whole pages into it again and again.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 4GB
huge_pages = try
wal_buffers = 64MB
min_wal_size = %dMB
max_wal_size = 32GB
checkpoint_timeout = 15min
random_page_cost = 1.1
effective_cache_size = 16GB
jit = off
plan_cache_mode = force_generic_plan
`

// Config says which PostgreSQL to run.
type Config struct {
	Bin    string // the folder of its programs; "" looks on the PATH
	WALMB  int    // the size of each server's log
	Pooled bool   // callers go through a PgBouncer in their own zone
}

// A Cluster is a running primary with its standbys, each in a zone of its own.
type Cluster struct {
	Config
	lab       bench.Lab
	network   *bench.Network
	addresses []string // of the servers and then of the poolers, by zone
	dir       string
	owner     *syscall.Credential // nil unless we are root, which PostgreSQL refuses to be
	password  string
	url       string
	servers   []server
}

type server struct {
	*exec.Cmd
	role string
}

// Check reports a PostgreSQL that isn't installed.
func (c Config) Check() error {
	if _, err := exec.LookPath(filepath.Join(c.Bin, "initdb")); err != nil {
		return fmt.Errorf("PostgreSQL was not found (%w): give the folder that holds initdb with --postgres-bin", err)
	}
	if _, err := exec.LookPath(pooler); err != nil && c.Pooled {
		return fmt.Errorf("PgBouncer was not found (%w): install it, or leave it out of --systems", err)
	}
	return nil
}

// With runs fn on a new, empty cluster, on the lab's cores.
func (c Config) With(ctx context.Context, lab bench.Lab, network *bench.Network, fn func(*Cluster) error) (err error) {
	dir, remove, err := lab.TempDir()
	if err != nil {
		return err
	}
	addresses, release := devcluster.Reserve(2 * zones.Count)
	defer release()
	cluster := &Cluster{Config: c, lab: lab, network: network, addresses: addresses, password: rand.Text()}
	defer func() { cluster.stop(); err = errors.Join(err, remove()) }()
	if cluster.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	lab.Log.Printf("starting PostgreSQL in %s", dir)
	for _, step := range []func(context.Context) error{cluster.chooseOwner, cluster.joinZones, cluster.startPrimary, cluster.startStandbys, cluster.recycleLog} {
		if err := step(ctx); err != nil {
			return fmt.Errorf("start PostgreSQL: %w", err)
		}
	}
	return fn(cluster)
}

func (c *Cluster) chooseOwner(context.Context) error {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	c.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(c.dir, uid, gid)
}

func (c *Cluster) joinZones(ctx context.Context) error {
	homes := map[string]int{}
	for i, address := range c.addresses {
		homes[address] = i % zones.Count
	}
	c.url = urlAt(c.addresses[0])
	return c.network.Connect(ctx, homes)
}

// urlAt returns a server's URL, without the password.
func urlAt(address string) string { return "postgres://bench@" + address + "/postgres?sslmode=disable" }

func (c *Cluster) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	argv := slices.Concat(c.lab.Pin, []string{program}, args)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "PGPASSWORD="+c.password, "HOME="+c.dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: c.owner}
	return cmd
}

func (c *Cluster) run(ctx context.Context, program string, args ...string) error {
	if out, err := c.command(ctx, filepath.Join(c.Bin, program), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

func (c *Cluster) startPrimary(ctx context.Context) error {
	// The folder around the password is private.
	if err := os.WriteFile(filepath.Join(c.dir, "password"), []byte(c.password), 0o644); err != nil {
		return err
	}
	if err := c.run(ctx, "initdb", "-D", "primary", "-U", "bench", "--pwfile=password", "--auth=scram-sha-256", "--locale=C", "-E", "UTF8"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.dir, "primary", "postgresql.conf"), fmt.Appendf(nil, settings, c.WALMB), 0o600); err != nil {
		return err
	}
	return c.serve(ctx, 0, "primary", "-c", "synchronous_standby_names=ANY 1 (standby1, standby2)")
}

func (c *Cluster) startStandbys(ctx context.Context) error {
	for i, name := range standbys {
		if err := c.run(ctx, "pg_basebackup", "-D", name, "-d", c.url, "--checkpoint=fast", "--write-recovery-conf", "--create-slot", "--slot", name); err != nil {
			return err
		}
		if err := c.serve(ctx, 1+i, name, "-c", "cluster_name="+name); err != nil {
			return err
		}
	}
	return nil
}

// serve starts a server on the named data folder.
func (c *Cluster) serve(ctx context.Context, zone int, name string, args ...string) error {
	_, port, _ := strings.Cut(c.addresses[zone], ":")
	cmd := c.command(context.WithoutCancel(ctx), filepath.Join(c.Bin, "postgres"), append([]string{"-D", name, "-p", port}, args...)...)
	return c.start(ctx, server{cmd, []string{"primary", "standby"}[min(zone, 1)]}, name, zone, c.addresses[zone])
}

// start returns once the server takes connections.
func (c *Cluster) start(ctx context.Context, s server, name string, zone int, address string) error {
	log, err := os.Create(filepath.Join(c.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	s.Stdout, s.Stderr = log, log
	if err := c.network.Zones[zone].Do(s.Start); err != nil {
		return err
	}
	c.servers = append(c.servers, s)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		err := c.exec(ctx, urlAt(address))
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			said, _ := os.ReadFile(log.Name())
			return fmt.Errorf("%s: %w\n%s", name, err, said)
		}
	}
}

// recycleLog writes the whole log once. Commits then overwrite files, as on a server that has run
// for a while, which makes each fsync much cheaper.
func (c *Cluster) recycleLog(ctx context.Context) error {
	fill := slices.Repeat([]string{"SELECT pg_logical_emit_message(true, 'bench', '')", "SELECT pg_switch_wal()"}, c.WALMB/segmentMB)
	return c.exec(ctx, c.url, append(fill, "CHECKPOINT")...)
}

// URL returns the primary's, with its password.
func (c *Cluster) URL() string { return c.url + "&password=" + c.password }

// Connect returns a connection to the primary.
func (c *Cluster) Connect(ctx context.Context) (*pgx.Conn, error) {
	return pgx.Connect(ctx, c.URL())
}

func (c *Cluster) exec(ctx context.Context, url string, statements ...string) error {
	conn, err := pgx.Connect(ctx, url+"&password="+c.password)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

// CPU returns the processor time of all servers and poolers, and of their children.
func (c *Cluster) CPU(context.Context) (bench.CPU, error) {
	const tick = 10 * time.Millisecond
	processes, err := procfs.AllProcs()
	used := bench.CPU{}
	for _, process := range processes {
		stat, err := process.Stat()
		ours := func(s server) bool { return s.Process.Pid == stat.PID || s.Process.Pid == stat.PPID }
		if i := slices.IndexFunc(c.servers, ours); err == nil && i >= 0 {
			used[c.servers[i].role] += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
		}
	}
	return used, err
}

func (c *Cluster) stop() {
	for _, s := range c.servers {
		_ = s.Process.Signal(syscall.SIGQUIT) // immediate shutdown; it may have ended already
		_ = s.Wait()
	}
}
