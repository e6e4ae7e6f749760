// Package admin carries out what an operator asks of tenants and of the fleet. Any worker can: the
// state is in storage, and what needs a tenant's writer is sent there.
//
// Errors meant for the operator are *api.Error. Any other leaves the outcome unknown.
package admin

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
)

// storageWait keeps a call that only needs storage within the ten seconds that every request has.
const storageWait = 9 * time.Second

// CheckName refuses a name that no tenant or template can have.
func CheckName(name string) error {
	if !lease.ValidName(name) {
		return api.Errorf(api.BadRequest, "%.80q is not a valid name: use 1 to 64 of a-z, 0-9, '-' and '_', starting with a letter or a digit", name)
	}
	return nil
}

// read runs a step that changes nothing, and whose failure therefore means "not applied".
func read[T any](ctx context.Context, step func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	result, err := step(ctx)
	if err != nil {
		return result, noStorage(err)
	}
	return result, nil
}

func noStorage(err error) error {
	return api.Errorf(api.Unavailable, "storage doesn't answer: %v", err)
}
