package receipt

import (
	"errors"
	"testing"

	"paddock/internal/base/lease"
)

func TestAKeyDoesNotExpireWhileItsAttemptWaits(t *testing.T) {
	for _, pinned := range []bool{true, false} {
		w, minter := newWorld(t), NewMinter()
		waiting := minter.Begin("a", epoch)
		w.book.Pin(waiting)
		if !pinned {
			w.book.Unpin(waiting)
		}
		if _, _, err := w.send(minter.Begin("a", epoch)); err != nil {
			t.Fatal(err)
		}
		w.elapsed += month
		w.checkpoint(lease.TXID(len(w.log)), true)
		_, ran, err := w.send(waiting)
		if _, expired := errors.AsType[*ExpiredError](err); ran != pinned || expired == pinned {
			t.Errorf("pinned: %v, ran: %v, error: %v", pinned, ran, err)
		}
	}
}
