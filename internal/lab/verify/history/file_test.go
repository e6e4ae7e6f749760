package history

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestHistorySurvivesItsFileWholeOrNotAtAll(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	r, err := Create(path, 7, "setup")
	if err != nil {
		t.Fatal(err)
	}
	want := History{
		Ops:    []Op{{ID: 1, Tenant: "a", Sends: []Send{{Step: Read, Status: 200, Digest: 1<<64 - 1, Saw: []Sight{{Length: 1}}}}}},
		Faults: []Fault{{Kind: "kill", Victims: []string{"w"}, End: 5}},
		Books:  []Book{{Tenant: "a", Marks: []Mark{4}}},
	}
	r.Op(want.Ops[0])
	r.Fault(want.Faults[0])
	r.Book(want.Books[0])
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}

	got, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	want.Run = got.Run
	if got.Run.Seed != 7 || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %+v, want %+v", *got, want)
	}

	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil {
		t.Error("half a history was accepted")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(`{"run":{"version":1}}` + "\n" + `{"op":{"id":1,"sends":[{"step":"read"}]}}`)
	f.Add(`{"run":{"version":2}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if h, err := decode(strings.NewReader(text)); err == nil && h.Run.Version != version {
			t.Errorf("accepted version %d", h.Run.Version)
		}
	})
}
