package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/httpconn"
	"paddock/internal/cluster"
	"paddock/internal/worker/restore"
)

// Config describes one worker.
type Config struct {
	Node   cluster.Config
	Listen string // for clients

	PublicURL string // of the gateway that clients use; may be empty

	TLSCert, TLSKey string // PEM files; without them clients speak plain HTTP

	Storage      string        // an s3:// URL, in place of Node.Stores
	StorageDelay time.Duration // added to every storage call, to try out slower storage

	Standbys        int
	IdleAfter       time.Duration
	CheckpointAfter time.Duration
	Balance         bool // take part in evening out the workers' loads

	Memory, CacheDisk int64 // bytes; 0 is a share of the machine's
	OnHost            int   // workers that share the machine, and so the defaults of those two

	// OpenBackup opens the backup that a restore of the whole cluster names. Without keys it uses the worker's own.
	OpenBackup func(ctx context.Context, place, keyPlace string, keys *api.BucketKeys, cut []byte, without []string) (restore.Backup, error)
}

func (c *Config) check() error {
	if (c.Storage == "") == (len(c.Node.Stores) == 0) {
		return errors.New("give either --stores NAME=HOST:PORT,... or --storage s3://BUCKET/PREFIX")
	}
	return c.CheckSettings()
}

// CheckSettings finds the mistakes that are such on any machine and in any cluster.
func (c *Config) CheckSettings() error {
	switch {
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	case c.Standbys < 0 || c.Standbys > 2:
		return errors.New("--standbys must be 1 or 2")
	case c.Memory != 0 && c.Memory < minMemory:
		return fmt.Errorf("--memory must be at least %d MiB", minMemory>>20)
	case c.OnHost < 1:
		return errors.New("--workers-on-host must be at least 1")
	case c.IdleAfter < 0 || c.CheckpointAfter < 0 || c.StorageDelay < 0:
		return errors.New("a duration can't be negative")
	}
	_, err := c.site()
	return err
}

func (c *Config) site() (httpconn.Site, error) {
	return httpconn.NewSite(c.Node.URL, c.PublicURL)
}

func (c *Config) clientTLS() (*tls.Config, error) {
	return httpconn.LoadTLS(c.TLSCert, c.TLSKey, c.Node.Logger)
}
