package s3

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

const dueFolder = "due/"

// A reminder is an empty object whose key sorts by SweepAt. It is written before the head that sets
// that time, and removed by Due once the time has come and the head has another. A tenant that wakes
// and sleeps again mostly has the same time as before, and needs no second reminder.
type reminder struct {
	at      int64
	name    string
	version lease.Version
}

func (r reminder) key() string {
	return fmt.Sprintf("%019d!%s!%d!%d", r.at, r.name, r.version.Lease, r.version.Seq)
}

func parseReminder(key string) (r reminder, ok bool) {
	_, err := fmt.Sscanf(strings.ReplaceAll(key, "!", " "), "%d %s %d %d", &r.at, &r.name, &r.version.Lease, &r.version.Seq)
	return r, err == nil && r.key() == key
}

// spent says that the head has another time, and that the reminder's own head can't still arrive.
func (r reminder) spent(s storage.State) bool {
	return s.Head.SweepAt != r.at && (s.Head.Compare(r.version) >= 0 || s.Promised > r.version.Lease)
}

// remind writes the reminder that a head needs, unless it is the one that exists. It returns the time
// of the one that exists afterwards.
func (s *Storage) remind(ctx context.Context, name string, exists int64, head lease.Head) (int64, error) {
	if head.SweepAt <= 0 || head.SweepAt == exists {
		return exists, nil
	}
	_, err := s.put(ctx, dueFolder+reminder{head.SweepAt, name, head.Version}.key(), nil, condition{})
	return head.SweepAt, err
}

// Due implements [storage.Storage]. Names whose heads can't be read come last, so that the caller reports them, and they hold up no other.
func (s *Storage) Due(ctx context.Context, now int64, limit int) (names []string, _ error) {
	var unread []string
	for keys, err := range s.pages(ctx, dueFolder, "", "", max(limit, 16)) {
		if err != nil {
			return nil, err
		}
		var due []reminder
		more := true
		for _, o := range keys {
			if r, ok := parseReminder(o.key); ok && r.at <= now {
				due = append(due, r)
			} else if ok {
				more = false
			}
		}
		states, err := s.sift(ctx, due)
		if err != nil {
			return nil, err
		}
		for i, r := range due {
			if states[i] == current && len(names) < limit && !slices.Contains(names, r.name) {
				names = append(names, r.name)
			} else if states[i] == unknown && len(unread) < limit && !slices.Contains(unread, r.name) {
				unread = append(unread, r.name)
			}
		}
		if !more || len(names) >= limit {
			break
		}
	}
	unread = slices.DeleteFunc(unread, func(name string) bool { return slices.Contains(names, name) })
	return append(names, unread[:min(len(unread), limit-len(names))]...), nil
}

// A reminderState is what a reminder's head says of it.
type reminderState int

const (
	outdated reminderState = iota
	current
	unknown
)

// sift says which reminders agree with their heads, and removes those that are spent.
func (s *Storage) sift(ctx context.Context, reminders []reminder) ([]reminderState, error) {
	states := make([]reminderState, len(reminders))
	return states, parallel.Times(ctx, readsAtOnce, len(reminders), func(ctx context.Context, i int) error {
		r := reminders[i]
		o, err := s.load(ctx, r.name)
		switch {
		case unreadable(err):
			states[i] = unknown
			return nil
		case err != nil:
			return err
		case o.Head.SweepAt == r.at:
			states[i] = current
		}
		if !r.spent(o.State) {
			return nil
		}
		return s.discard(ctx, r, o)
	})
}

// discard removes a spent reminder, once no later head can rely on it.
func (s *Storage) discard(ctx context.Context, r reminder, o object) error {
	if o.reminded == r.at {
		next := o
		next.reminded = 0
		if _, err := s.replace(ctx, r.name, o, next); errors.Is(err, errConflict) {
			return nil // the next call looks again
		} else if err != nil {
			return err
		}
	}
	return s.delete(ctx, dueFolder+r.key())
}
