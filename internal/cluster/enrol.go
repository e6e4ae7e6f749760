package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Each worker that has ever run has a head under this prefix, whose settings are an enrolment. Unlike a
// view, that list is never behind. A worker writes its head and then reads the record, and whoever
// changes the record and then lists the heads either finds the worker, or was read by it.
const enrolledPrefix = ".worker."

// An enrolment describes the latest start of a worker.
type enrolment struct {
	Name      string            `json:"name"`
	Start     lease.Number      `json:"start"` // the lease under which it enrolled
	Directory lease.DirectoryID `json:"directory"`
	Site      string            `json:"site,omitempty"`
	Ousted    lease.Number      `json:"ousted,omitempty"` // the starts before this one were given up with a loss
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
func (e enrolment) replaces(start lease.Number, site string) bool {
	return start < e.Ousted || start < e.Start && site == e.Site
}

// enrolmentName hashes a worker's name, since storage's names have no capitals.
func enrolmentName(worker string) string {
	return fmt.Sprintf("%s%x", enrolledPrefix, sha256.Sum256([]byte(worker)))
}

// Enrolled is closed once this worker is in [Records.Workers], and OnChange has since shown a record
// from storage. Until then the record may be an old copy from the disk.
func (r *Records) Enrolled() <-chan struct{} { return r.enrolled }

// Informed is like [Records.Enrolled], but an earlier start's enrolment will do if this one's can't be
// written, as on full stores. Either way the worker has every earlier change, and later ones find it.
func (r *Records) Informed() <-chan struct{} { return r.informed }

func (r *Records) enrol() {
	ctx, name := r.node.ctx, r.node.config.Name
	inform := sync.OnceFunc(func() {
		r.record.update(func(same *Record) *Record { return same }) // waits for subscribers that are being told
		close(r.informed)
	})
	earlier := r.enrolledEarlier(ctx, name) // first, since a failed try may leave a head that listings miss
	for range recordRetries.Tries(ctx) {
		if r.tryEnrol(ctx, name) == nil {
			r.record.update(func(same *Record) *Record { return same }) // likewise
			inform()
			close(r.enrolled)
			return
		}
		if earlier && r.refreshWithin(ctx, readTimeout) == nil {
			earlier = false
			inform()
		}
	}
}

// enrolledEarlier waits until storage says whether the worker has a head.
func (r *Records) enrolledEarlier(ctx context.Context, name string) bool {
	for range recordRetries.Tries(ctx) {
		step, cancel := context.WithTimeout(ctx, readTimeout)
		state, err := r.storage.Read(step, enrolmentName(name))
		cancel()
		if err == nil {
			return len(state.Head.Settings) > 0
		}
	}
	return false
}

func (r *Records) tryEnrol(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	head, err := storage.Update(ctx, r.storage, enrolmentName(name), func(n lease.Number, head lease.Head) (lease.Head, error) {
		earlier, _ := readEnrolment(head) // a new worker has none
		head.Settings = encode(enrolment{name, n, r.node.Directory(), r.node.config.site(), earlier.Ousted})
		return head, nil
	})
	if err == nil {
		_, err = r.Refresh(ctx)
	}
	if err == nil { // only now, since another try would pass for a later start
		r.node.enrolledAt.Store(uint64(head.Lease))
	}
	return err
}

// Directories returns the directory on which each worker that has ever enrolled last did so, or 0 if that isn't known.
func (r *Records) Directories(ctx context.Context) (map[string]lease.DirectoryID, error) {
	directories := map[string]lease.DirectoryID{}
	for entry, err := range storage.Scan(ctx, r.storage, enrolledPrefix) {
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

// Oust ends every start of these workers, in whatever cluster, but the latest if that is on the given directory.
// It may not be, since a replacement serves before it has enrolled. Oust returns once those that reach storage have had the time to notice.
func (r *Records) Oust(ctx context.Context, kept map[string]lease.DirectoryID) error {
	return r.oust(ctx, slices.Sorted(maps.Keys(kept)), func(e enrolment) bool { return e.Directory == kept[e.Name] })
}

// OustWholly is [Records.Oust] for a worker's latest start too.
func (r *Records) OustWholly(ctx context.Context, worker string) error {
	return r.oust(ctx, []string{worker}, func(enrolment) bool { return false })
}

func (r *Records) oust(ctx context.Context, workers []string, spares func(latest enrolment) bool) error {
	for _, name := range workers {
		step, cancel := context.WithTimeout(ctx, readTimeout)
		_, err := storage.Update(step, r.storage, enrolmentName(name), func(n lease.Number, head lease.Head) (lease.Head, error) {
			e, _ := readEnrolment(head) // with none, there is no start to end
			e.Name, e.Ousted = name, max(e.Ousted, e.Start)
			if !spares(e) {
				e.Ousted = n
			}
			head.Settings = encode(e)
			return head, nil
		})
		cancel()
		if err != nil {
			return err
		}
	}
	if len(workers) > 0 && !ctxtime.Sleep(ctx, lookEvery+3*markWait+time.Second) {
		return ctx.Err()
	}
	return nil
}
