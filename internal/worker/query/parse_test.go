package query

import (
	"reflect"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/query/job"
)

func FuzzPosition(f *testing.F) {
	for _, seed := range []string{"", "acme", "@", "acme@:5,directory:2", "a@:", "a@@:1", "A"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := parsePosition(text); err == nil && p.migrations != nil {
			if again, err := parsePosition(p.String()); err != nil || !reflect.DeepEqual(again, p) {
				t.Fatalf("%q is %+v, which comes back as %+v: %v", text, p, again, err)
			}
		}
	})
}

func FuzzBatch(f *testing.F) {
	items := []item{{name: "a"}, {"b", lease.Head{Version: lease.Version{Lease: 3}}}}
	f.Add((&batch{terms{Job: &job.Job{Args: api.Values{1.0, []byte{1}}}}, items}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := decodeBatch(data); err == nil {
			if again, err := decodeBatch(b.encode()); err != nil || !reflect.DeepEqual(again.items, b.items) {
				t.Fatalf("%+v comes back as %+v: %v", b, again, err)
			}
		}
	})
}
