package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/storage"
)

// Each worker that has ever run has a head under [storage.EnrolmentPrefix], whose settings are an enrolment.
// Unlike a view, that list is never behind. A worker writes its head and then reads the record, and whoever
// changes the record and then lists the heads either finds the worker, or was read by it.

var errNotEnrolled = errors.New("this worker hasn't reached storage since it started, so it doesn't know which tokens were revoked")

// An enrolment describes the latest start of a worker.
type enrolment struct {
	Name      string            `json:"name"`
	Start     lease.Number      `json:"start"` // the lease under which it enrolled
	Directory lease.DirectoryID `json:"directory"`
	Site      string            `json:"site,omitempty"`
	Addr      string            `json:"addr,omitempty"` // this and Started are as in its [Member]
	Started   int64             `json:"started,omitempty"`

	// The starts before Ousted were given up with a loss, but for Spared (A3).
	Ousted  lease.Number `json:"ousted,omitempty"`
	Spared  lease.Number `json:"spared,omitempty"`
	Permits []permit     `json:"warrants,omitempty"` // of earlier starts too
}

// readEnrolment also reads those of releases 0.1 and 0.2, which are only the name.
func readEnrolment(head lease.Head) (e enrolment, _ error) {
	if decode("a worker's head", head.Settings, &e.Name) == nil {
		return e, nil
	}
	err := decode("a worker's head", head.Settings, &e)
	return e, err
}

// replaces says whether an earlier start must end. A twin in another cluster is more likely a mistake
// than a replacement, and T2 keeps the two apart until the operator accepts a loss.
func (e enrolment) replaces(s start, site string) bool {
	return e.bars(s) || s.enrolled && s.number < e.Start && site == e.Site
}

func (e enrolment) bars(s start) bool {
	return s.number < e.Ousted && (!s.enrolled || s.number == 0 || s.number != e.Spared)
}

// enrolmentName hashes a worker's name, since storage's names have no capitals.
func enrolmentName(worker string) string {
	return fmt.Sprintf("%s%x", storage.EnrolmentPrefix, sha256.Sum256([]byte(worker)))
}

// Enrolled is closed once this worker is in [Records.Workers], and OnChange has since shown a record
// from storage. Until then the record may be an old copy from the disk.
func (r *Records) Enrolled() <-chan struct{} { return r.enrolled }

// Start returns the number under which this start of a worker has enrolled, or 0.
func (n *Node) Start() lease.Number {
	if s := n.term.start.Load(); s != nil && s.enrolled {
		return s.number
	}
	return 0
}

// enrol begins the worker's first term. An earlier start's enrolment will do for that if this one's can't be written, as on
// full stores. Either way the worker then has every earlier change of the record, and later ones find it.
func (r *Records) enrol() {
	n := r.node
	head := r.enrolledEarlier(n.ctx) // first, since a failed try may leave a head that listings miss
	// A bucket may answer where no node does, and enrolling ends a replacement too.
	if e, err := readEnrolment(head); err == nil && e.Addr != "" && e.Site == n.config.site() && n.peers.Vet(peer.Holder{Addr: e.Addr, Started: e.Started}) != nil {
		return
	}
	n.awaitPermit()
	for range recordRetries.Tries(n.ctx) {
		if r.tryEnrol(n.ctx) == nil {
			r.record.update(func(same *Record) *Record { return same }) // waits for subscribers that are being told
			close(r.enrolled)
			return
		}
		if head.Lease != 0 {
			n.term.start.Store(&start{number: head.Lease})
		}
	}
}

// awaitPermit gives a worker a moment to learn what a permit needs, so that its first term comes with one. It must be able to start without.
func (n *Node) awaitPermit() {
	ctx, cancel := context.WithTimeout(n.ctx, n.term.length/30)
	defer cancel()
	for {
		if _, possible := n.draftPermit(n.beginRenewal()); possible || !ctxtime.Sleep(ctx, 5*time.Millisecond) {
			return
		}
	}
}

// enrolledEarlier waits until storage gives the worker's enrolment, or says that there is none.
func (r *Records) enrolledEarlier(ctx context.Context) lease.Head {
	for range recordRetries.Tries(ctx) {
		step, cancel := context.WithTimeout(ctx, readTimeout)
		state, err := r.storage.Read(step, enrolmentName(r.node.config.Name))
		cancel()
		if err == nil {
			return state.Head
		}
	}
	return lease.Head{}
}

func (r *Records) tryEnrol(ctx context.Context) error {
	n := r.node
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	by := n.beginRenewal()
	first, permitted := n.draftPermit(by)
	head, err := r.changeEnrolment(ctx, n.config.Name, func(number lease.Number, e *enrolment) error {
		if by.start != nil && e.bars(*by.start) { // it has served, so it mustn't pass for a start after the bar
			return errNoTerm
		}
		e.Start, e.Directory, e.Site, e.Permits = number, n.Directory(), n.config.site(), condense(e.Permits)
		e.Addr, e.Started = n.member().Addr, n.member().Started
		if first.Start = number; permitted {
			e.Permits = append(withdraw(e.Permits, number, n.clock.Passed()), first)
		}
		return nil
	})
	if err == nil {
		_, err = r.Refresh(ctx)
	}
	if err != nil {
		return err
	}
	if permitted {
		n.term.permit.Store(&heldPermit{first, by.began, true})
	}
	by.start = &start{head.Lease, true} // only now, since another try would pass for a later start
	n.term.start.Store(by.start)
	n.peers.SetOrdinal(uint64(head.Lease))
	_ = n.heed(ctx, by, head) // or else a later renewal begins the term
	return nil
}

func (r *Records) changeEnrolment(ctx context.Context, worker string, change func(lease.Number, *enrolment) error) (lease.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	return storage.Update(ctx, r.storage, enrolmentName(worker), func(n lease.Number, head lease.Head) (lease.Head, error) {
		e, _ := readEnrolment(head) // a new worker has none
		e.Name = worker
		err := change(n, &e)
		head.Settings = encode(e)
		return head, err
	})
}

// Directories returns the directory on which each worker that has ever enrolled last did so, or 0 if that isn't known.
func (r *Records) Directories(ctx context.Context) (map[string]lease.DirectoryID, error) {
	directories := map[string]lease.DirectoryID{}
	for entry, err := range storage.Scan(ctx, r.storage, storage.EnrolmentPrefix) {
		if err != nil {
			return nil, fmt.Errorf("listing the workers: %w", err)
		}
		e, err := readEnrolment(entry.Head)
		if err != nil {
			return nil, err
		}
		directories[e.Name] = e.Directory
	}
	return directories, nil
}

// Workers returns, in no order, the workers that enrolled before the call and aren't removed.
func (r *Records) Workers(ctx context.Context) (names []string, _ error) {
	directories, err := r.Directories(ctx)
	for name := range directories {
		if !slices.Contains(r.Current().Removed, name) {
			names = append(names, name)
		}
	}
	return names, err
}
