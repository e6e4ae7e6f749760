package s3

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

const dueFolder = "due/"

// A reminder is an empty object whose key sorts by SweepAt. It is written before the head that sets
// that time, and dismissed once the time has come and the head has another. A tenant that wakes
// and sleeps again mostly has the same time as before, and needs no second reminder.
type reminder storage.Reminder

func (r reminder) key() string {
	return fmt.Sprintf("%019d!%s!%d!%d", r.At, r.Name, r.Version.Lease, r.Version.Seq)
}

func parseReminder(key string) (r reminder, ok bool) {
	_, err := fmt.Sscanf(strings.ReplaceAll(key, "!", " "), "%d %s %d %d", &r.At, &r.Name, &r.Version.Lease, &r.Version.Seq)
	return r, err == nil && r.key() == key
}

// spent says that the head has another time, and that the reminder's own head can't still arrive.
func (r reminder) spent(s storage.State) bool {
	return s.Head.SweepAt != r.At && (s.Head.Compare(r.Version) >= 0 || s.Promised > r.Version.Lease)
}

// remind writes the reminder that a head needs, unless it is the one that exists. It returns the time
// of the one that exists afterwards.
func (s *Storage) remind(ctx context.Context, name string, exists int64, head lease.Head) (int64, error) {
	if head.SweepAt <= 0 || head.SweepAt == exists {
		return exists, nil
	}
	_, err := s.put(ctx, dueFolder+reminder{Name: name, At: head.SweepAt, Version: head.Version}.key(), nil, condition{})
	return head.SweepAt, err
}

// Due implements [storage.Storage]. It reads no head, so one worker can find the work of all.
func (s *Storage) Due(ctx context.Context, now int64, limit int) (due []storage.Reminder, _ error) {
	for keys, err := range s.pages(ctx, dueFolder, "", "", max(limit, 16)) {
		if err != nil {
			return nil, err
		}
		for _, o := range keys {
			if r, ok := parseReminder(o.key); ok && (r.At > now || len(due) >= limit) {
				return due, nil
			} else if ok {
				due = append(due, storage.Reminder(r))
			}
		}
		if len(due) >= limit {
			break
		}
	}
	return due, nil
}

// Dismiss implements [storage.Storage]. It removes a spent reminder once no later head can rely on it.
func (s *Storage) Dismiss(ctx context.Context, r storage.Reminder) error {
	for {
		o, err := s.load(ctx, r.Name)
		if err != nil || !reminder(r).spent(o.State) {
			return err
		}
		if r.At == deletedAt && !o.checked && needsWitness(r.Name, o.Head) {
			if recorded, err := s.hasRecord(ctx, r.Name, o.Head); !recorded { // the reminder is the only witness
				return err
			}
		}
		if o.reminded == r.At {
			next := o
			next.reminded = 0
			if _, err := s.replace(ctx, r.Name, o, next); errors.Is(err, errConflict) {
				continue
			} else if err != nil {
				return err
			}
		}
		return s.delete(ctx, dueFolder+reminder(r).key())
	}
}
