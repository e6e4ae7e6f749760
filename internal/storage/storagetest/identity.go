package storagetest

import (
	"errors"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/storage"
)

// Cluster is an id for tests that need only one.
var Cluster = clusterid.ID{Number: 0x1234}

// Found gives empty storage to a cluster, and returns it.
func Found[S storage.Storage](t testing.TB, s S, id clusterid.ID) S {
	t.Helper()
	reservation, err := storage.Reserve(t.Context(), s)
	Must(t, errors.Join(err, storage.Found(t.Context(), s, reservation, id)))
	return s
}
