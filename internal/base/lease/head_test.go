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
	Members: []Member{{"worker-0", 11}, {"worker-1", 12}},
	Content: Content{TXID: 1 << 40, Size: 4096, Manifest: []byte("files"), Settings: []byte("limits"), SweepAt: 1800000000},
}

func decode(b []byte) (Head, error) {
	r := wire.NewReader(b)
	head := ReadHead(r)
	return head, r.Close()
}

func TestHeadIsReadWholeOrRefused(t *testing.T) {
	b := sample.Append(nil)
	if got, err := decode(b); err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("got %+v, %v", got, err)
	}
	for cut := range b {
		if _, err := decode(b[:cut]); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("its first %d bytes gave %v", cut, err)
		}
	}
	b[0]++
	if _, err := decode(b); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a later version gave %v", err)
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
