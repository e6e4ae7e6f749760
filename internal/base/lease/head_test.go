package lease

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"paddock/internal/base/wire"
)

var sample = Head{
	Version: Version{Lease: 7, Seq: 2}, Tenant: TenantID{1, 2, 3}, Born: 4, Sum: 99,
	Members: []Member{{"worker-0", 21, 11}, {"worker-1", 22, 12}},
	Content: Content{TXID: 1 << 40, Size: 4096, Manifest: []byte("files"), Settings: []byte("limits"), SweepAt: 1800000000},
}

func decode(b []byte) (Head, error) {
	r := wire.NewReader(b)
	head := ReadHead(r)
	return head, r.Close()
}

func TestHeadIsReadWholeOrRefused(t *testing.T) {
	check := func(head Head) []byte {
		b := head.Append(nil)
		if got, err := decode(b); err != nil || !reflect.DeepEqual(got, head) {
			t.Errorf("got %+v, %v", got, err)
		}
		for cut := range b {
			if _, err := decode(b[:cut]); !errors.Is(err, wire.ErrMalformed) {
				t.Errorf("in format %d, its first %d bytes gave %v", b[0], cut, err)
			}
		}
		return b
	}
	b := check(sample)
	for _, with := range []Head{{Full: true}, {Floor: 1 << 41}, {Full: true, Floor: 1 << 41}} {
		head := sample
		head.Full, head.Floor = with.Full, with.Floor
		b = check(head)
	}
	b[0]++
	if _, err := decode(b); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a later version gave %v", err)
	}
}

func TestMembersOfFormat1GoByName(t *testing.T) {
	head, err := decode([]byte("\x01\x07\x02" + "sixteen-byte-id!" + "\x04\x00" + "\x01\x02w0\x0b\x00\x00\x00\x00\x00\x00\x00" + "\x05loghash!\x00\x00\x00\x00"))
	if err != nil || head.TXID != 5 || !reflect.DeepEqual(head.Members, []Member{{Node: "w0", Replica: 11}}) {
		t.Fatalf("got %+v, %v", head, err)
	}
	if !head.Members[0].In(33) || sample.Members[0].In(33) || !sample.Members[0].In(21) {
		t.Error("a member must be in its own directory only, or in any if it names none")
	}
}

func FuzzHead(f *testing.F) {
	f.Add(sample.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if head, err := decode(b); err == nil {
			if again, err := decode(head.Append(nil)); err != nil || !reflect.DeepEqual(again, head) {
				t.Errorf("%+v came back as %+v, %v", head, again, err)
			}
		}
	})
}

func TestValidName(t *testing.T) {
	for name, want := range map[string]bool{
		"a": true, "0-a_b": true, strings.Repeat("x", 64): true,
		"": false, "-a": false, "_a": false, ".cluster": false, "A": false, "a/b": false, "é": false, strings.Repeat("x", 65): false,
	} {
		if ValidName(name) != want {
			t.Errorf("ValidName(%q) = %v", name, !want)
		}
	}
}
