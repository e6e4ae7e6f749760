package history

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A branch's own head says when it expires. A reminder, which is a head with only a sweep time, calls the janitor
// to it then, whether it is cold or open. So expiry costs nothing for the tenants that have none.

// Remind has the janitor look, from the given second on, whether the tenant of that name has expired.
// It must come before the tenant's first head. One that finds no such tenant does no harm.
func Remind(ctx context.Context, s storage.Storage, name string, at int64) error {
	_, err := storage.Update(ctx, s, fmt.Sprintf("%s%s.%d", storage.ExpiryPrefix, name, at), func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Content: lease.Content{SweepAt: at}}, nil
	})
	return err
}

func isReminder(key string) bool { return strings.HasPrefix(key, storage.ExpiryPrefix) }

// heed is sweep for a reminder. If the branch isn't there, it may still be being made.
func (j *Janitor) heed(ctx context.Context, key string) (int64, error) {
	name, second, _ := strings.Cut(strings.TrimPrefix(key, storage.ExpiryPrefix), ".")
	at, err := strconv.ParseInt(second, 10, 64)
	if err != nil {
		return 0, err
	}
	if deleted, err := j.Expire(ctx, name, j.passed()); api.CodeOf(err) == api.Kept { // by a legal hold, whose lifting brings another reminder
		return j.Cache.Clock().Now().Add(heldRetry).Unix(), nil
	} else if deleted || err != nil {
		return 0, err
	}
	return j.nextVisit(time.Unix(at, 0)), nil
}
