package storage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// An ID tells one cluster's storage from any other, and from its own place once that is empty. It
// is random and never changes. 0 stands for none, and 1 is never used.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// IdentityName is the name whose head's settings are the storage's [Identity].
const IdentityName = ".identity"

// ErrWrongStorage means that a call reached storage that is empty, or is another cluster's.
var ErrWrongStorage = errors.New("the storage is empty, or is another cluster's")

// A Bindable is storage that can be held to one identity.
type Bindable interface {
	Storage
	// Bind makes every later call fail with [ErrWrongStorage], unless it reaches the storage that has id.
	Bind(id ID)
}

// An Identity is what storage says about itself.
type Identity struct {
	ID        ID
	Inherited bool // it held the data of release 0.1, which had no identities, when it got this one
}

const identityFormat = 1

// IdentityOf decodes the head of [IdentityName]. With no head, the ID is 0.
func IdentityOf(head lease.Head) (Identity, error) {
	if head.Lease == 0 {
		return Identity{}, nil
	}
	r := wire.NewReader(head.Settings)
	r.Version("the storage's identity", identityFormat)
	identity := Identity{ID(r.Fixed()), r.Bool()}
	return identity, r.Close()
}

// ReadIdentity changes nothing. What it returns may not be settled (S3).
func ReadIdentity(ctx context.Context, s Storage) (Identity, error) {
	state, err := s.Read(ctx, IdentityName)
	if err != nil {
		return Identity{}, err
	}
	return IdentityOf(state.Head)
}

// Identify returns the settled identity of s, and gives it one if it has none.
func Identify(ctx context.Context, s Storage) (Identity, error) {
	return IdentifyIf(ctx, s, func(Identity) error { return nil })
}

// IdentifyIf is [Identify], but first asks approve about each identity that it meets, since storage may be swapped between
// two calls. For storage that has none, the ID is 0, and Inherited says whether it is in use.
func IdentifyIf(ctx context.Context, s Storage, approve func(Identity) error) (Identity, error) {
	var inUse bool
	ask := func(head lease.Head) error {
		found, err := IdentityOf(head)
		if err != nil {
			return err
		}
		if found.ID == 0 {
			found.Inherited = inUse
		}
		return approve(found)
	}
	head, err := UpdateUnless(ctx, s, IdentityName, func(state State) (_ bool, err error) {
		if state.Head.Lease != 0 {
			if err := ask(state.Head); err != nil || Settles(ctx, s, IdentityName, state) { // as for most of the workers that start together
				return true, err
			}
		}
		if inUse, err = InUse(ctx, s); err != nil {
			return false, err
		}
		return false, ask(state.Head) // a refusal leaves no claim
	}, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		err := ask(head)
		if len(head.Settings) == 0 {
			id := 2 + rand.N(ID(math.MaxUint64-1))
			head.Settings = wire.Bool(wire.Fixed([]byte{identityFormat}, id), inUse)
		}
		return head, err
	})
	if err != nil {
		return Identity{}, err
	}
	return IdentityOf(head)
}

// InUse says whether s has any head but its identity.
func InUse(ctx context.Context, s Storage) (bool, error) {
	for _, prefix := range []string{".", ""} {
		for entry, err := range Scan(ctx, s, prefix) {
			if err != nil || entry.Name != IdentityName {
				return err == nil, err
			}
		}
	}
	return false, nil
}
