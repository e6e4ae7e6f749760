package protocol

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
)

func TestAMessageSurvivesItsEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.Make[Message]().Draw(t, "message")
		want.Kind %= Hailed + 1
		for field, value := range reflect.ValueOf(&want).Elem().Fields() {
			if rapid.Bool().Draw(t, "no "+field.Name) || value.Kind() == reflect.Slice && value.Len() == 0 {
				value.SetZero()
			}
		}
		for i := range want.Members {
			want.Members[i].Directory = 0
		}
		b := want.Append(nil)
		var got Message
		if err := got.Decode(b); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%x came back as %+v, %v", b, got, err)
		}
	})
}

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Kind: Confirmed, Round: 2, Asker: 5, Closed: []lease.ReplicaID{7}}).Append(nil))
	f.Add((&Message{Kind: Append, To: 7, Base: lease.Pos{TXID: 3, Sum: 9}, Records: [][]byte{[]byte("a"), {}}}).Append(nil))
	f.Add((&Message{Kind: Settled, Tenant: "acme", Lease: 4, Members: []lease.Member{{Node: "w", Replica: 1}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m, again Message
		if m.Decode(b) != nil {
			return
		}
		if err := again.Decode(m.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), m.Append(nil)) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		// No message may crash a worker, whatever its numbers.
		s := newScript(t, "a", "b", "c")
		s.open("a").append("x")
		s.run()
		for _, w := range s.workers {
			for _, r := range w.replicas {
				m.To = r.id
			}
			w.Receive("a", &m)
		}
		s.run()
	})
}

func FuzzRecovery(f *testing.F) {
	s := newScript(f, "a", "b")
	s.open("a").append("x")
	f.Add(s.workers["a"].entries[0], s.workers["a"].entries[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var found Recovery
		if found.Add(Ref{0, 1}, first) != nil || found.Add(Ref{1, 1}, second) != nil {
			return
		}
		for _, f := range found.replicas() {
			end := f.ends[len(f.ends)-1]
			if r := f.replica; r.state != restarted || end.TXID > r.base.TXID && r.end() != end && !r.short() {
				t.Fatalf("recovered %+v, which should end at %v, or say that it is short", r, end)
			}
		}
	})
}
