package postgres

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"paddock/internal/lab/zones"
)

const pooler = "pgbouncer"

// poolerSettings give each caller a backend of its own. That is PgBouncer's cheapest mode, and keeps statements prepared.
const poolerSettings = `
[databases]
postgres = host=127.0.0.1 port=%s

[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = scram-sha-256
auth_file = users
pool_mode = session
max_client_conn = 300
default_pool_size = 300
log_connections = 0
log_disconnections = 0
`

// startPoolers starts one in each zone, where Paddock has a proxy.
func (c *Cluster) startPoolers(ctx context.Context) error {
	if !c.Pooled {
		return nil
	}
	// The folder around the password is private.
	if err := os.WriteFile(filepath.Join(c.dir, "users"), fmt.Appendf(nil, "%q %q\n", "bench", c.password), 0o644); err != nil {
		return err
	}
	_, primary, _ := strings.Cut(c.addresses[0], ":")
	for zone, address := range c.addresses[zones.Count:] {
		name := fmt.Sprint("pooler", zone)
		_, port, _ := strings.Cut(address, ":")
		if err := os.WriteFile(filepath.Join(c.dir, name+".ini"), fmt.Appendf(nil, poolerSettings, primary, port), 0o644); err != nil {
			return err
		}
		if err := c.start(ctx, server{c.command(context.WithoutCancel(ctx), pooler, name+".ini"), "pooler"}, name, zone, address); err != nil {
			return fmt.Errorf("start PgBouncer: %w", err)
		}
	}
	return nil
}

// urlFrom returns the URL by which a zone's callers reach the primary.
func (c *Cluster) urlFrom(zone int) string {
	if !c.Pooled {
		return c.URL()
	}
	return urlAt(c.addresses[zones.Count+zone]) + "&password=" + c.password
}
