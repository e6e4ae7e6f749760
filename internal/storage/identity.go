package storage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// An ID is the number of the cluster that storage belongs to. It tells that storage from any other,
// and from its own place once that is empty. 0 stands for none.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

var (
	// ErrWrongStorage means that a call reached storage that is empty, or is another cluster's.
	ErrWrongStorage = errors.New("the storage is empty, or is another cluster's")
	// ErrInUse means that storage can't be a new cluster's.
	ErrInUse = errors.New("the storage already holds a cluster")
	// ErrNotReserved means that storage lacks the reservation on which a cluster was to be founded.
	ErrNotReserved = errors.New("the storage is not the one on which the founding began")
)

// A Bindable is storage that can be held to one identity.
type Bindable interface {
	Storage
	// Bind makes every later call fail with [ErrWrongStorage], unless it reaches the storage that has id.
	Bind(id ID)
}

// An Identity is what storage says about itself.
type Identity struct {
	Cluster   clusterid.ID // zero until a cluster is founded
	Inherited bool         // it held the data of release 0.1, which had no identities, when it got this one

	reservation Reservation
}

// ID returns the number of the storage's cluster.
func (i Identity) ID() ID { return ID(i.Cluster.Number) }

// Clusters from before `paddock init` have the first format, and keep it.
const adoptedFormat, foundedFormat = 1, 2

// IdentityOf decodes the head of [IdentityName], if there is one.
func IdentityOf(head lease.Head) (i Identity, _ error) {
	if head.Lease == 0 {
		return i, nil
	}
	r := wire.NewReader(head.Settings)
	i.Cluster.Adopted = r.VersionUpTo("the storage's identity", foundedFormat) == adoptedFormat
	i.Cluster.Number = r.Fixed()
	if i.Cluster.Adopted {
		i.Inherited = r.Bool()
	} else {
		i.reservation = Reservation(r.Fixed())
	}
	return i, r.Close()
}

func (i Identity) encode() []byte {
	if i.Cluster.Adopted {
		return wire.Bool(wire.Fixed([]byte{adoptedFormat}, i.ID()), i.Inherited)
	}
	return wire.Fixed(wire.Fixed([]byte{foundedFormat}, i.ID()), i.reservation)
}

// ReadIdentity changes nothing. What it returns may not be settled (S3).
func ReadIdentity(ctx context.Context, s Heads) (Identity, error) {
	state, err := s.Read(ctx, IdentityName)
	if err != nil {
		return Identity{}, err
	}
	return IdentityOf(state.Head)
}

// A Reservation marks one storage as the place of a cluster that is about to be founded. Whoever saves it before calling [Found]
// can be interrupted and try again, and yet never founds one cluster in two places. It is never 0.
type Reservation uint64

// Reserve marks storage that is empty, in place of any earlier reservation. No node can use it yet.
func Reserve(ctx context.Context, s Heads) (Reservation, error) {
	reservation := 1 + rand.N(Reservation(math.MaxUint64))
	if inUse, err := InUse(ctx, s); err != nil {
		return 0, err
	} else if inUse {
		return 0, ErrInUse
	}
	return reservation, changeIdentity(ctx, s, func(found Identity) (Identity, error) {
		if found.ID() != 0 {
			return found, ErrInUse
		}
		return Identity{reservation: reservation}, nil
	})
}

// Found gives the storage that has a reservation to a cluster, for good. It may be repeated.
func Found(ctx context.Context, s Heads, reservation Reservation, id clusterid.ID) error {
	return changeIdentity(ctx, s, func(found Identity) (Identity, error) {
		if found.Cluster != id && found.reservation != reservation {
			return found, ErrNotReserved
		}
		return Identity{Cluster: id}, nil
	})
}

// Inherit gives an identity to storage that holds the data of release 0.1. It leaves any other storage as it is.
func Inherit(ctx context.Context, s Heads, id clusterid.ID) error {
	if found, err := ReadIdentity(ctx, s); err != nil || found.ID() != 0 {
		return err
	}
	if inUse, err := InUse(ctx, s); err != nil || !inUse {
		return err
	}
	return changeIdentity(ctx, s, func(found Identity) (Identity, error) {
		if found.ID() != 0 {
			return found, nil
		}
		return Identity{Cluster: id, Inherited: true}, nil
	})
}

// BarEarlyReleases keeps workers of 0.2.0 and 0.3.0, which know no levels, from starting on the storage. They use none whose
// identity they can't read. So its head gets a floor, which means nothing there, but needs a format that came with 0.5.0.
func BarEarlyReleases(ctx context.Context, s Heads) error {
	if found, err := ReadIdentity(ctx, s); err != nil || !found.Cluster.Adopted { // they can't read a founded cluster's anyway
		return err
	}
	_, err := Update(ctx, s, IdentityName, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Floor = 1
		return head, nil
	})
	return err
}

// changeIdentity also tries the change on what it has only read, so that a refusal leaves no claim.
func changeIdentity(ctx context.Context, s Heads, change func(Identity) (Identity, error)) error {
	apply := func(_ lease.Number, head lease.Head) (lease.Head, error) {
		identity, err := IdentityOf(head)
		if err == nil {
			identity, err = change(identity)
		}
		head.Settings = identity.encode()
		return head, err
	}
	_, err := UpdateUnless(ctx, s, IdentityName, func(state State) (bool, error) {
		_, err := apply(0, state.Head)
		return false, err
	}, apply)
	return err
}

// InUse says whether s has any head but its identity.
func InUse(ctx context.Context, s Heads) (bool, error) {
	for _, prefix := range []string{".", ""} {
		for entry, err := range Scan(ctx, s, prefix) {
			if err != nil || entry.Name != IdentityName {
				return err == nil, err
			}
		}
	}
	return false, nil
}
