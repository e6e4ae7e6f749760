package pagefile

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/room"
	"paddock/internal/storage"
	"paddock/internal/worker/admit"
)

// Storage reads wait in one queue, first come first served. A tenant can have only a small share
// of its places, so a scan doesn't hold up its neighbours.
const (
	workerReads = 1024
	tenantReads = 320 // one for each rehearsal of a write, and some for whole files
)

// Config sizes a [Store].
type Config struct {
	Storage      storage.Files
	CachePath    string // the disk cache's file
	KeepCache    bool   // use what an earlier process left there, rather than empty it
	DiskBytes    int64
	IndexBytes   int64 // memory for index nodes
	BulkBytes    int64 // memory for whole files on their way
	TransitBytes int64 // memory for files that are being written, and as much again for large reads
	Metrics      prometheus.Registerer
}

// A Store is one worker's way to all tenants' files: storage, with a disk cache in front of it.
type Store struct {
	storage   storage.Files
	disk      *diskCache
	nodes     *nodeCache
	reads     *semaphore.Weighted
	bulk      *pace.Gate          // calls for whole files of this worker's tenants
	copying   *pace.Gate          // the same, of others'
	inBulk    sync.RWMutex        // read-locked by each call of the first kind
	readBytes *semaphore.Weighted // of the reads over smallFetch
	building  *admit.Pool
	lastSeq   atomic.Uint64
	latency   latency

	mu      sync.Mutex
	flights map[chunkKey]chan struct{} // chunks being fetched; closed when they have arrived

	fetches, fetchedBytes, storedBytes, damaged prometheus.Counter
}

// NewStore returns a store.
func NewStore(c Config) (*Store, error) {
	disk, err := openDiskCache(c.CachePath, c.DiskBytes, c.KeepCache)
	if err != nil {
		return nil, fmt.Errorf("create the disk cache: %w", err)
	}
	metrics := promauto.With(c.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	room.Local().SetCache(room.Cache{Bytes: disk.bytes, Shrink: disk.shrink})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_pages_disk_cache_bytes", Help: "Stored files cached on this worker's disk."},
		func() float64 { return float64(disk.bytes()) })
	nodes := newNodeCache(c.IndexBytes)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_pages_index_bytes", Help: "Indexes of stored pages held in memory."},
		func() float64 { return float64(nodes.bytes()) })
	bulkWidth := float64(max(c.BulkBytes/maxFetch, 1))
	building := admit.NewPool("worker's memory for new files", max(c.TransitBytes, 3*fileTarget))
	admit.Report(c.Metrics, "files", building)
	return &Store{
		readBytes: semaphore.NewWeighted(max(c.TransitBytes, 2*fileTarget)),
		building:  building,
		storage:   c.Storage,
		disk:      disk,
		nodes:     nodes,
		reads:     semaphore.NewWeighted(workerReads),
		bulk:      pace.NewGate(pace.Config{Limits: pace.Limits{Floor: bulkWidth / 4, Usual: bulkWidth, Ceiling: bulkWidth}}),
		copying:   pace.NewGate(pace.Config{Limits: copyLimits}),
		flights:   map[chunkKey]chan struct{}{},

		fetches:      counter("paddock_pages_fetches_total", "Reads of page files from storage."),
		fetchedBytes: counter("paddock_pages_fetched_bytes_total", "Bytes of page files read from storage."),
		storedBytes:  counter("paddock_pages_stored_bytes_total", "Bytes of page files written to storage."),
		damaged:      counter("paddock_pages_damaged_blocks_total", "Blocks that failed their checksum, in the disk cache or in storage."),
	}, nil
}

// Close waits for the whole files that are on their way, and closes the disk cache.
func (s *Store) Close() error {
	s.inBulk.Lock()
	defer s.inBulk.Unlock()
	return s.disk.close()
}

// Latency returns how long storage takes to answer, or 0 if that isn't known yet.
func (s *Store) Latency() time.Duration { return s.latency.least() }

// Purge removes all that is cached of the tenants and templates that doomed picks. It calls rest between its steps.
func (s *Store) Purge(doomed func(lease.TenantID) bool, rest func()) {
	s.nodes.purge(doomed)
	s.disk.purge(func(file fileKey) bool { return doomed(file.owner) }, rest)
}

// PurgePlain removes from the disk cache the files that tenants had before they were encrypted.
func (s *Store) PurgePlain(encrypted func(lease.TenantID) bool, rest func()) {
	s.disk.purge(func(file fileKey) bool { return file.file.plain() && encrypted(file.owner) }, rest)
}

// Age frees the index nodes that haven't been used since its last call.
func (s *Store) Age() { s.nodes.age() }

// An Owner is the name in storage that files lie beneath, and the tenant or template that has it.
type Owner struct {
	Name string
	ID   lease.TenantID
	Born lease.Number // files of earlier leases belong to earlier tenants of the name
	// Encrypted says that nothing may be written without a key.
	Encrypted bool `leveltest:"zero"`
}

// Files reads and writes the files of one tenant, and reads those of its template.
type Files struct {
	Blocks
	store         *Store
	own, template Owner
	reads         *semaphore.Weighted
	misses        misses
	passing       *passing // may be nil
	dataKey       atomic.Pointer[crypt.Key]
}

// Unlock has the files read and written with the tenant's key from now on. Catalogs that were read without it are outlines, with no pages.
func (f *Files) Unlock(key *crypt.Key) { f.dataKey.Store(key) }

// Key returns what [Files.Unlock] was given, or nil.
func (f *Files) Key() *crypt.Key { return f.dataKey.Load() }

// Files returns the way to one tenant's files.
func (s *Store) Files(own, template Owner) *Files {
	f := &Files{store: s, own: own, template: template, reads: semaphore.NewWeighted(tenantReads)}
	f.Blocks = func(ctx context.Context, k Block) ([]byte, error) { return f.readBlock(ctx, k, k.at) }
	return f
}

// Name returns the tenant's.
func (f *Files) Name() string { return f.own.Name }

// Owners returns the ids of the tenant and of its template.
func (f *Files) Owners() (own, template lease.TenantID) { return f.own.ID, f.template.ID }

func (f *Files) owner(id FileID) Owner {
	if id.Shared {
		return f.template
	}
	return f.own
}

func (f *Files) key(id FileID) fileKey { return fileKey{f.owner(id).ID, id} }
