// Package maroon finds out whether a worker is marooned: storage answers other workers, but not this
// one. It should then leave its tenants to them. If storage answers nobody, it must keep them, since
// nobody could take them over.
//
// It gathers the evidence, which the health table weighs. That costs nothing until a call to storage fails or is slow.
// A wrong verdict costs time, never data.
package maroon

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/peer"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

const (
	round = timing.WitnessRound
	// A witness must be far quicker than this worker, or storage that is slow for all would maroon some.
	witnessWait = round * 4 / 5
	ownWait     = timing.StorageCall

	witnessCount = 3
	// maxRounds ends an inquiry that finds nothing, so that one about another name can begin.
	maxRounds = 20
)

// ErrMarooned is the error of every call to storage while the worker is marooned.
var ErrMarooned = errors.New("this worker can't reach storage, though others can")

// Config ties a Watch to one worker.
type Config struct {
	Storage   storage.Storage
	Peers     *peer.Transport
	Witnesses func() []string // the workers that may be asked
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
}

// A Watch is safe for concurrent use.
type Watch struct {
	cfg      Config
	troubles chan string // names whose calls failed or are slow
	spell    atomic.Pointer[spell]
}

// A spell is a time in reach of storage. It ends when the worker is marooned.
type spell struct {
	context.Context
	end context.CancelFunc
}

func newSpell() *spell {
	ctx, end := context.WithCancel(context.Background())
	return &spell{ctx, end}
}

// New returns a watch that bears witness for other workers at once, and judges its own once it runs.
func New(cfg Config) *Watch {
	w := &Watch{cfg: cfg, troubles: make(chan string, 1)}
	w.spell.Store(newSpell())
	cfg.Peers.Handle(peer.Witness, func(r *peer.Request) error {
		_, err := cfg.Storage.Read(r.Context(), string(r.Body))
		return err
	})
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_storage_marooned", Help: "1 while storage answers other workers but not this one, which then holds no tenants.",
	}, func() float64 {
		if w.Marooned() {
			return 1
		}
		return 0
	})
	return w
}

// Marooned gives the table's verdict.
func (w *Watch) Marooned() bool { return w.cfg.Peers.Health().Has(health.Marooned) }

// Storage returns the storage that is watched. Once the worker is marooned its calls fail, even those
// under way, so that their requests can go elsewhere.
func (w *Watch) Storage() storage.Storage { return storage.Intercept(w.cfg.Storage, w.guard) }

func (w *Watch) guard(ctx context.Context, call storage.Call, run func(context.Context) error) error {
	spell := w.spell.Load()
	if spell.Err() != nil {
		return ErrMarooned
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(spell, cancel)()
	defer time.AfterFunc(round, func() {
		for slow := true; slow; slow = ctxtime.Sleep(ctx, round) {
			w.suspect(call.Name)
		}
	}).Stop()
	err := run(ctx)
	switch {
	case err == nil || errors.Is(err, storage.ErrStale) || errors.Is(err, storage.ErrNoFile):
	case spell.Err() != nil:
		return ErrMarooned
	default:
		w.suspect(call.Name)
	}
	return err
}

func (w *Watch) suspect(name string) {
	if name == "" {
		return
	}
	select {
	case w.troubles <- name:
	default:
	}
}

// Run looks into trouble until ctx ends, and calls changed after each change of the verdict.
func (w *Watch) Run(ctx context.Context, changed func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case name := <-w.troubles:
			w.inquire(ctx, name, changed)
			ctxtime.Sleep(ctx, round)
		}
	}
}

// inquire compares this worker's reads of one name with other workers', until it is answered itself.
// The name matters, since the worker may lack only one group of stores.
func (w *Watch) inquire(ctx context.Context, name string, changed func()) {
	unanswered, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for unanswered.Err() == nil && !w.reads(unanswered, name) {
			ctxtime.Sleep(unanswered, round/2)
		}
	}()
	rounds := time.NewTicker(round)
	defer rounds.Stop()
	table := w.cfg.Peers.Health()
	var witness string
	for n, suspect := 0, false; unanswered.Err() == nil && (n < maxRounds || suspect); n++ {
		select {
		case <-rounds.C:
			witness = w.witness(unanswered, name, witness)
			suspect = table.Witnessed(witness != "" && !fault.Off(fault.Timeouts))
			w.follow(changed)
		case <-unanswered.Done():
		}
	}
	if ctx.Err() == nil {
		table.Acquit()
		w.follow(changed)
	}
}

func (w *Watch) reads(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, ownWait)
	defer cancel()
	_, err := w.cfg.Storage.Read(ctx, name)
	return err == nil
}

// witness returns one of a few other workers that storage answers promptly, or "". The one from the
// round before is asked again, since this worker may be cut off from most others too.
func (w *Watch) witness(ctx context.Context, name, before string) string {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	all := w.cfg.Witnesses()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if i := slices.Index(all, before); i > 0 {
		all[0], all[i] = all[i], all[0]
	}
	answered, asked := make(chan string, witnessCount), 0
	for _, node := range all {
		if asked == witnessCount || !w.cfg.Peers.Reachable(node) {
			continue
		}
		asked++
		go func() {
			if _, err := w.cfg.Peers.Call(ctx, node, peer.Witness, []byte(name)); err != nil {
				node = ""
			}
			answered <- node
		}()
	}
	for range asked {
		if node := <-answered; node != "" {
			return node
		}
	}
	return ""
}

// follow ends or begins a spell if the verdict has changed.
func (w *Watch) follow(changed func()) {
	switch marooned := w.Marooned(); {
	case marooned == (w.spell.Load().Err() != nil):
		return
	case marooned:
		w.spell.Load().end()
		w.cfg.Logger.Warn("storage answers other workers but not this one, so they take its tenants; check its network, and its keys if storage is S3")
	default:
		w.spell.Store(newSpell())
		w.cfg.Logger.Info("no longer the only one without storage, so taking tenants again")
	}
	changed()
}
