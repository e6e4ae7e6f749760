package loan

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
)

var (
	someSteps = []Step{{Body: []byte("{}"), Times: []int64{1, -2}, Plans: []uint64{3}, Answer: [2]uint64{4, 5}}, {Body: []byte("{ }"), Cursor: true}}
	someLoan  = Loan{
		Contended: true, Name: 1, Tenant: lease.TenantID{2}, Pos: lease.Pos{TXID: 3, Sum: 4}, Sum: 5, Replica: 6, Queued: 7, MaxBody: 8, Terms: []byte{9}, Steps: someSteps,
	}
)

func TestMessagesArriveAsTheyWereSent(t *testing.T) {
	same := func(got any, err error, want any) {
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
	offer, returned, id := Offer{"w", "1.0", true}, Return{7, someSteps}, ID{"acme", 7}
	l, err := ReadLoan(someLoan.Append(nil))
	same(l, err, someLoan)
	rider, err := ReadRider(offer.Append(nil))
	same(rider, err, Rider{Offer: offer})
	rider, err = ReadRider(returned.Append(nil))
	same(rider, err, Rider{Return: returned})
	recalled, err := ReadID(id.Append(nil))
	same(recalled, err, id)
}

func FuzzMessages(f *testing.F) {
	f.Add(someLoan.Append(nil))
	f.Add(Return{7, someSteps}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = ReadID(b)
		if rider, err := ReadRider(b); err == nil && rider.Offer == (Offer{}) {
			if again, err := ReadRider(rider.Return.Append(nil)); err != nil || !reflect.DeepEqual(again, rider) {
				t.Errorf("%+v became %+v: %v", rider, again, err)
			}
		}
		if l, err := ReadLoan(b); err == nil {
			if again, err := ReadLoan(l.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), l.Append(nil)) {
				t.Errorf("%+v became %+v: %v", l, again, err)
			}
		}
	})
}

func TestAWriterThatWasLateStillGivesItsBorrowerTheTimeToAnswer(t *testing.T) {
	var l Lender
	l.Lend(1, 0)
	const late = 10 * timing.ReadLeaseWait
	action, again := l.Review(late, Urgent)
	if soon, _ := l.Review(late+again-1, Urgent); action != Recall || soon != Wait {
		t.Fatalf("it took the actions %d and %d", action, soon)
	}
	if action, _ := l.Review(late+again, Urgent); action != Lose || l.Return(1) {
		t.Errorf("it took the action %d, or a return afterwards", action)
	}
}

func TestALoanThatWasRecalledOnItsWayIsNeverAccepted(t *testing.T) {
	var all Loans[struct{}]
	all.Recall(ID{"acme", 1})
	if all.Accept(ID{"acme", 1}, Ask{}, 0) != nil || all.Accept(ID{"other", 1}, Ask{}, 0) == nil {
		t.Error("the recall counted for the wrong loan")
	}
}

func TestALongQueueTakesNothingFromAReadLease(t *testing.T) {
	at := func(d time.Duration) readlease.Reading {
		return readlease.Reading{Clock: readlease.Clock{Machine: 1}, Millis: uint64(d.Milliseconds())}
	}
	var all Loans[struct{}]
	b := all.Accept(ID{"acme", 1}, Ask{0, at(0)}, time.Second)
	for now, want := range map[time.Duration]bool{time.Second + RecallAfter: true, time.Second + timing.ReadLease: false} {
		if b.Covers(now, at(now)) != want {
			t.Errorf("at %v it is covered: %v", now, !want)
		}
	}
}
