package call

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/receipt"
)

var route = lease.Route{Lease: 9, Writer: "a", Standbys: []string{"b", "c"}}

func decodeRequest(b []byte) (*Request, error) {
	q := new(Request)
	return q, q.Decode(b)
}

func FuzzRequest(f *testing.F) {
	want := &Request{
		Tenant: "acme", Op: Cursor, Grant: Grant{ID: lease.NewTenantID(), Epoch: 3, ReadOnly: true, Source: Source{Kind: NamedToken, Number: 1 << 50, Checked: 9, Expires: 1 << 31}},
		Key: receipt.ClientKey(receipt.Stamped, "k", 12), Seen: 4, Meant: 3, Patience: time.Second, Body: []byte("{}"),
	}
	for i, expires := range []int64{1 << 31, 0, 1 << 31, 0} {
		want.Grant.Source.Expires, want.Grant.Rebuilds = expires, i >= 2
		seed := append(want.AppendHeader(nil), want.Body...)
		if got, err := decodeRequest(seed); err != nil || !reflect.DeepEqual(got, want) {
			f.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := decodeRequest(b)
		if err != nil {
			return
		}
		if !first.Clock.Known() {
			first.Clock = readlease.Reading{}
		}
		second, err := decodeRequest(append(first.AppendHeader(nil), first.Body...))
		if err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestACallersClockTravels(t *testing.T) {
	sent := &Request{Tenant: "acme", Clock: readlease.Reading{Clock: readlease.Clock{Machine: 1, Process: 2}, Millis: 3}}
	if got, err := decodeRequest(sent.AppendHeader(nil)); err != nil || got.Clock != sent.Clock {
		t.Errorf("it arrived as %v, %v", got.Clock, err)
	}
}

func FuzzReply(f *testing.F) {
	f.Add(append(AppendReplyHeader(nil, Answer{TXID: 5, Route: route}, nil), "{}"...))
	f.Add(AppendReplyHeader(nil, Answer{}, Elsewhere(route)))
	f.Fuzz(func(t *testing.T, b []byte) {
		first, refused := DecodeReply(b, lease.Route{})
		if _, ok := errors.AsType[*Refusal](refused); refused != nil && !ok {
			return
		}
		second, again := DecodeReply(append(AppendReplyHeader(nil, first, refused), first.Body...), route)
		if !reflect.DeepEqual(first, second) || !reflect.DeepEqual(refused, again) {
			t.Fatalf("%+v, %v came back as %+v, %v", first, refused, second, again)
		}
	})
}

func TestOnlyRefusalsPromiseThatNothingRan(t *testing.T) {
	for _, c := range []struct {
		err      error
		neverRan bool
	}{
		{Elsewhere(route), true},
		{api.Errorf(api.TooLarge, "too large"), true},
		{Refuse(api.OutcomeUnknown, "fenced"), false},
		{errors.New("anything else"), false},
	} {
		_, err := DecodeReply(AppendReplyHeader(nil, Answer{}, c.err), route)
		if got := AsRefusal(err); got.NeverRan() != c.neverRan || !reflect.DeepEqual(got, AsRefusal(c.err)) {
			t.Errorf("%v arrived as %+v", c.err, got)
		}
	}
}
