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

func TestSlowRequestsKeepFewReceiptsOfLaterOnes(t *testing.T) {
	w, minter := newWorld(t), NewMinter()
	var slow []Key
	for i := range 3000 {
		key := minter.Begin("a", epoch)
		if _, ran, err := w.send(key); !ran || err != nil {
			t.Fatalf("request %d ran: %v, with %v", i, ran, err)
		}
		if i%1000 == 0 {
			slow = append(slow, key)
		} else {
			minter.End("a", key)
		}
	}
	held := 0
	for _, from := range w.book.made.byID {
		held += len(from.held)
	}
	if held > len(slow)*(maxPassed+1)+1 {
		t.Errorf("%d receipts are held", held)
	}
	for _, key := range slow {
		if _, ran, err := w.send(key); ran || err != nil {
			t.Errorf("a repeat ran: %v, with %v", ran, err)
		}
	}
}
