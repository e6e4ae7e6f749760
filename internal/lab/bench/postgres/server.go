// Package postgres runs a real PostgreSQL to compare Paddock with: a primary and two standbys, of
// which any one must have a commit on disk before it is acknowledged.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"paddock/internal/lab/bench"
)

const segmentMB = 16

// settings are the best that were found for the posting. The verb takes the size of the log.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 300
shared_buffers = 4GB
huge_pages = try
wal_buffers = 64MB
min_wal_size = %[1]dMB
max_wal_size = %[1]dMB
checkpoint_timeout = 15min
jit = off
plan_cache_mode = force_generic_plan
`

// Config says which PostgreSQL to run.
type Config struct {
	Bin   string // the folder of its programs; "" looks on the PATH
	WALMB int    // the size of each server's log
}

// A Cluster is a running primary with its standbys.
type Cluster struct {
	Config
	lab      bench.Lab
	dir      string
	owner    *syscall.Credential // nil unless we are root, which PostgreSQL refuses to be
	password string
	url      string
	servers  []*exec.Cmd
}

// Check reports a PostgreSQL that isn't installed.
func (c Config) Check() error {
	if _, err := exec.LookPath(filepath.Join(c.Bin, "initdb")); err != nil {
		return fmt.Errorf("PostgreSQL was not found (%w): give the folder that holds initdb with --postgres-bin", err)
	}
	return nil
}

// With runs fn on a new, empty cluster, on the lab's cores.
func (c Config) With(ctx context.Context, lab bench.Lab, fn func(*Cluster) error) (err error) {
	dir, remove, err := lab.TempDir()
	if err != nil {
		return err
	}
	cluster := &Cluster{Config: c, lab: lab, password: rand.Text()}
	defer func() { cluster.stop(); err = errors.Join(err, remove()) }()
	if cluster.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	lab.Log.Printf("starting PostgreSQL in %s", dir)
	for _, step := range []func(context.Context) error{cluster.chooseOwner, cluster.startPrimary, cluster.startStandbys, cluster.recycleLog} {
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

func (c *Cluster) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	argv := slices.Concat(c.lab.Pin, []string{filepath.Join(c.Bin, program)}, args)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "PGPASSWORD="+c.password, "HOME="+c.dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: c.owner}
	return cmd
}

func (c *Cluster) run(ctx context.Context, program string, args ...string) error {
	if out, err := c.command(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

func (c *Cluster) startPrimary(ctx context.Context) (err error) {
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
	c.url, err = c.serve(ctx, "primary", "-c", "synchronous_standby_names=ANY 1 (standby1, standby2)")
	return err
}

func (c *Cluster) startStandbys(ctx context.Context) error {
	for _, name := range []string{"standby1", "standby2"} {
		if err := c.run(ctx, "pg_basebackup", "-D", name, "-d", c.url, "--checkpoint=fast", "--write-recovery-conf", "--create-slot", "--slot", name); err != nil {
			return err
		}
		if _, err := c.serve(ctx, name, "-c", "cluster_name="+name); err != nil {
			return err
		}
	}
	return nil
}

// serve starts a server on the named data folder, and returns its URL once it takes connections.
func (c *Cluster) serve(ctx context.Context, name string, args ...string) (string, error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	free.Close()
	port := strconv.Itoa(free.Addr().(*net.TCPAddr).Port)
	log, err := os.Create(filepath.Join(c.dir, name+".log"))
	if err != nil {
		return "", err
	}
	defer log.Close()
	server := c.command(context.WithoutCancel(ctx), "postgres", append([]string{"-D", name, "-p", port}, args...)...)
	server.Stdout, server.Stderr = log, log
	if err := server.Start(); err != nil {
		return "", err
	}
	c.servers = append(c.servers, server)
	url := "postgres://bench@127.0.0.1:" + port + "/postgres?sslmode=disable"
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		err := c.exec(ctx, url)
		if err == nil {
			return url, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			said, _ := os.ReadFile(log.Name())
			return "", fmt.Errorf("%s: %w\n%s", name, err, said)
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

// CPU returns the processor time of all three servers and their children.
func (c *Cluster) CPU(context.Context) (time.Duration, error) {
	const tick = 10 * time.Millisecond
	processes, err := procfs.AllProcs()
	var ticks int
	for _, process := range processes {
		stat, err := process.Stat()
		ours := func(server *exec.Cmd) bool { return server.Process.Pid == stat.PID || server.Process.Pid == stat.PPID }
		if err == nil && slices.ContainsFunc(c.servers, ours) {
			ticks += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(ticks) * tick, err
}

func (c *Cluster) stop() {
	for _, server := range c.servers {
		_ = server.Process.Signal(syscall.SIGQUIT) // immediate shutdown; it may have ended already
		_ = server.Wait()
	}
}
