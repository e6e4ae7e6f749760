package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/partition"
	"paddock/internal/lab/verify/check"
)

// A kind is one way to harm one node. Its harm returns once the node is healed or left stopped.
type kind struct {
	name   string
	weight int
	harm   func(*strike)
	traits trait
}

type trait int

const (
	silences    trait = 1 << iota // the victim may be unable to answer
	spoilsDisk                    // the fault model allows one of these at a time
	injected                      // it needs a test build
	workersOnly                   // the victim is a worker
	storesOnly                    // the victim is a store
	skews                         // it sets a clock wrong
	alone                         // it is never part of a storm
	needsStores                   // it can't harm a cluster on S3
)

func (k kind) is(t trait) bool { return k.traits&t != 0 }

var kinds = []kind{
	{"kill", 6, (*strike).kill, silences},
	{"terminate", 2, (*strike).terminate, silences},
	{"pause", 6, (*strike).pause, silences},
	{"isolate", 4, (*strike).isolate, 0},
	{"one-way", 4, (*strike).oneWay, 0},
	{"partial", 4, (*strike).partial, 0},
	{"no-storage", 3, (*strike).noStorage, workersOnly},
	{"slow-net", 2, (*strike).slowNet, 0},
	{"slow-cpu", 1, (*strike).slowCPU, 0},
	{"abandon", 1, (*strike).abandon, workersOnly | alone | silences},
	{"drain", 1, (*strike).drain, workersOnly | alone},
	{"slow-disk", 2, (*strike).slowDisk, injected},
	{"full-disk", 2, (*strike).fullDisk, injected | silences},
	{"failed-fsync", 2, (*strike).failedFsync, injected | silences},
	{"clock", 2, (*strike).clock, injected | skews},
	{"torn", 2, (*strike).torn, silences | spoilsDisk},
	{"corrupt", 2, (*strike).corrupt, silences | spoilsDisk},
	{"old-disk", 2, (*strike).oldDisk, silences | spoilsDisk},
	{"empty-disk", 2, (*strike).emptyDisk, silences | spoilsDisk},
	{"other-disk", 2, (*strike).otherDisk, silences | spoilsDisk},
	{lostPacks, 3, (*strike).losePacks, storesOnly | silences | spoilsDisk},
	{freeze, 6, (*strike).freeze, injected | silences},
}

// A strike is one fault, with every choice already drawn or seeded.
type strike struct {
	kind
	n      *Nemesis
	ctx    context.Context
	victim *devcluster.Node
	length time.Duration
	random *rand.Rand
	detail string
	err    error // what the cluster failed to do
}

func (s *strike) hold() { ctxtime.Sleep(s.ctx, s.length) }

func (s *strike) kill() {
	s.victim.Kill()
	s.hold()
}

// abandon kills a worker, and leaves it dead until the others have made the cluster redundant without it.
func (s *strike) abandon() {
	others := s.n.Names("worker", s.victim.Name)
	s.kill()
	if len(others) < 3 {
		return // a writer and two standbys
	}
	for deadline := time.Now().Add(check.RepairLimit); s.ctx.Err() == nil && time.Now().Before(deadline); ctxtime.Sleep(s.ctx, 100*time.Millisecond) {
		s.err = s.n.Redundant(context.WithoutCancel(s.ctx), s.n.Node(others[0]))
		if s.err == nil {
			return
		}
	}
}

func (s *strike) terminate() {
	s.err = s.victim.Stop()
	s.hold()
}

func (s *strike) pause() {
	s.victim.Pause()
	defer s.victim.Resume()
	s.hold()
}

func (s *strike) isolate() {
	defer s.n.Isolate(s.victim.Name)()
	s.hold()
}

func (s *strike) oneWay() { s.cutOneWay(s.n.Names("")) }

func (s *strike) cutOneWay(others []string) {
	from, to := []string{s.victim.Name}, others
	s.detail = "unheard"
	if s.random.IntN(2) == 0 {
		from, to, s.detail = to, from, "deaf"
	}
	defer s.n.Network.Cut(from, to)()
	s.hold()
}

// partial cuts the victim off from one node, from one role, or from a random half.
func (s *strike) partial() {
	others := s.n.Names("", s.victim.Name)
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = [][]string{others[:1], others[:len(others)/2], s.n.Names(s.n.Node(others[0]).Role, s.victim.Name)}[s.random.IntN(3)]
	s.detail = "from " + strings.Join(slices.Sorted(slices.Values(others)), ",")
	defer s.n.Network.Split([]string{s.victim.Name}, others)()
	s.hold()
}

// noStorage cuts a worker off from the stores, both ways or one. The other workers still hear it.
func (s *strike) noStorage() {
	if s.random.IntN(2) == 0 {
		s.cutOneWay(s.n.Names("store"))
		return
	}
	defer s.n.Network.Split([]string{s.victim.Name}, s.n.Names("store"))()
	s.hold()
}

func (s *strike) slowNet() {
	lag := []partition.Lag{{Delay: 20 * time.Millisecond}, {Delay: 400 * time.Millisecond}, {Loss: 0.03}}[s.random.IntN(3)]
	s.detail = fmt.Sprintf("%v of delay, %g%% lost", lag.Delay, 100*lag.Loss)
	defer s.n.Network.Slow(s.victim.Name, lag)()
	s.hold()
}

func (s *strike) slowCPU() {
	defer s.victim.Stutter()()
	s.hold()
}

func (s *strike) drain() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), recoveryLimit)
	defer cancel()
	url := s.victim.URL + "/v1/nodes/" + s.victim.Name + "/drain"
	_, drainErr := s.n.Call(ctx, http.MethodPost, url)
	s.hold()
	_, undrainErr := s.n.Call(context.WithoutCancel(ctx), http.MethodDelete, url)
	s.err = errors.Join(drainErr, undrainErr)
}

// inject has the victim misbehave until the fault ends.
func (s *strike) inject(change func(*fault.Plan)) {
	s.n.Plan(s.victim.Name, change)
	s.hold()
	s.n.Plan(s.victim.Name, func(p *fault.Plan) { *p = fault.Plan{Off: p.Off} })
}

func (s *strike) slowDisk() {
	delay := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[s.random.IntN(3)]
	s.detail = fmt.Sprint(delay, " per fsync, and a tenth of that per read")
	s.inject(func(p *fault.Plan) { p.SyncDelay, p.ReadDelay = delay, delay/10 })
}

func (s *strike) fullDisk() { s.inject(func(p *fault.Plan) { p.DiskFull = true }) }

func (s *strike) failedFsync() { s.inject(func(p *fault.Plan) { p.SyncFails = true }) }

func (s *strike) clock() {
	skew := []time.Duration{time.Hour, -time.Hour}[s.random.IntN(2)]
	s.detail = skew.String()
	s.inject(func(p *fault.Plan) { p.ClockSkew = skew })
}

func (s *strike) torn() { s.spoil(tear) }

func (s *strike) corrupt() { s.spoil(corrupt) }

func (s *strike) spoil(how func(dir string, random *rand.Rand) (string, error)) {
	s.victim.Kill()
	var err error
	s.detail, err = how(s.victim.Dir, s.random)
	s.n.must(err)
	s.hold()
}

func (s *strike) emptyDisk() {
	s.n.must(s.victim.Wipe())
	s.hold()
}

// oldDisk takes a snapshot of the disk, lets the node work on, and then brings the snapshot back.
func (s *strike) oldDisk() {
	defer s.copyDisk()()
	s.hold()
}

// copyDisk takes a snapshot, and lets the node work on for a second. To restore it kills the node.
func (s *strike) copyDisk() (restore func()) {
	snapshot := filepath.Join(s.n.dir, s.victim.Name+"-old")
	s.victim.Pause()
	ctxtime.Sleep(s.ctx, 50*time.Millisecond) // for its system calls under way
	s.n.must(os.CopyFS(snapshot, os.DirFS(s.victim.Dir)))
	s.victim.Resume()
	ctxtime.Sleep(s.ctx, time.Second)
	return func() {
		s.victim.Kill()
		s.n.must(os.RemoveAll(s.victim.Dir))
		s.n.must(os.Rename(snapshot, s.victim.Dir))
	}
}
