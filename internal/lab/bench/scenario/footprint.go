package scenario

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// A footprint is what a cluster takes up. Sizes are in bytes.
type footprint struct {
	// Of all workers together.
	memory, logs, caches float64
	pages                float64 // the part of memory
	live                 float64 // the tenants' own pages as of their checkpoints, compressed
	written              float64 // to storage, so far
	// Of one store.
	store, files float64
}

func (f footprint) String() string {
	return fmt.Sprintf("live data %.0f MB; workers: memory %.0f, of which pages %.0f; logs %.0f, disk caches %.0f MB; a store: %.0f MB in %.0f files",
		f.live/1e6, f.memory/1e6, f.pages/1e6, f.logs/1e6, f.caches/1e6, f.store/1e6, f.files)
}

func (s *stage) footprint(ctx context.Context) (f footprint, err error) {
	for _, worker := range s.Local.Role(api.RoleWorker) {
		f.memory += float64(worker.RSS())
		f.logs += diskUse(filepath.Join(worker.Dir, "log"))
		f.caches += diskUse(filepath.Join(worker.Dir, "pages"))
		if err := s.addMetrics(ctx, worker, map[string]*float64{
			"paddock_pages_memory_bytes": &f.pages, "paddock_pages_live_bytes": &f.live, "paddock_pages_stored_bytes_total": &f.written,
		}); err != nil {
			return f, err
		}
	}
	store := s.Local.Role(api.RoleStore)[0]
	f.store = diskUse(store.Dir)
	err = s.addMetrics(ctx, store, map[string]*float64{"paddock_store_files_growth": &f.files})
	return f, err
}

// addMetrics adds some of a node's metrics to sums, by name.
func (s *stage) addMetrics(ctx context.Context, node *devcluster.Node, sums map[string]*float64) error {
	return s.AddMetrics(ctx, cmp.Or(node.URL, strings.TrimSuffix(node.MetricsURL, "/metrics")), sums)
}

func diskUse(dir string) (bytes float64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += float64(info.Sys().(*syscall.Stat_t).Blocks * 512)
			}
		}
		return nil
	})
	return bytes
}
