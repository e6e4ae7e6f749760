package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys"
)

// Copies of a key may arrive in any order, as from two runs, or from storage that has gone back.
func TestTheKeysPlaceHasTheLatestOfEachKeyAndNothingOfAShreddedOne(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		place, err := OpenPlace(t.Context(), t.TempDir())
		if err != nil {
			rt.Fatal(err)
		}
		place.(*directory).syncDir = func(string) error { return nil }
		p, want := keyPlace{place}, map[string]keys.Record{}
		names := []string{keys.NameOf("acme", crypt.KeyID{1}), keys.NameOf("acme", crypt.KeyID{2}), keys.NameOf("acme-eu", crypt.KeyID{1})}
		for range 6 {
			at := rapid.IntRange(0, 5).Draw(rt, "at")
			r := keys.Record{Name: rapid.SampledFrom(names).Draw(rt, "name"), At: time.Unix(int64(at), 0), Shredded: at == 5}
			if !r.Shredded {
				r.Wrapped = fmt.Append(nil, at)
			}
			was, had := want[r.Name]
			if err := p.keep(t.Context(), r); (err != nil) != (was.Shredded && !r.Shredded) || err != nil && !errors.Is(err, errRevived) {
				rt.Fatalf("keeping %+v after %+v gave %v", r, was, err)
			}
			if !had || r.At.After(was.At) {
				want[r.Name] = r
			}
		}
		for _, name := range names {
			got, err := p.find(t.Context(), name)
			objects, _ := p.objects(t.Context(), name)
			r, had := want[name]
			if errors.Is(err, fs.ErrNotExist) == had || !slices.Equal(got.Wrapped, r.Wrapped) || got.Shredded != r.Shredded || len(objects) != min(len(r.Wrapped), 1) {
				rt.Fatalf("%s is %+v in %v, and %v; want %+v", name, got, objects, err, r)
			}
		}
		shredded, _ := p.shredded(t.Context())
		listed := map[string]bool{}
		for after, more := "", true; more; { // one at a time, as a restore that is cut short again and again
			more = false
			for name, err := range p.names(t.Context(), after, shredded) {
				listed[name], after, more = true, name, !listed[name] && err == nil
				break
			}
		}
		if len(listed) != len(want) {
			rt.Fatalf("it lists %v of %v", listed, want)
		}
	})
}

func TestThePlaceTellsOfAKeyThatIsDamagedInTheClusterOrHasGoneBack(t *testing.T) {
	place, err := OpenPlace(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	p, name := keyPlace{place}, keys.NameOf("acme", crypt.KeyID{1})
	under := func(master string, at int64) api.Stored {
		r := keys.Record{Name: name, At: time.Unix(at, 0), Wrapping: keys.Wrapping{KMS: master}, Wrapped: []byte(master)}
		return api.Stored{Name: name, Head: r.Head().Append(nil)}
	}
	for i, step := range []struct {
		stored api.Stored
		want   string
	}{{api.Stored{Name: name}, ""}, {under("later", 2), ""}, {under("earlier", 1), "later"}, {api.Stored{Name: name}, "later"}} {
		if r, err := p.keepOrFind(t.Context(), step.stored); err != nil || r.KMS != step.want {
			t.Errorf("step %d gave %+v, %v", i, r, err)
		}
	}
}

// racedPlace has something happen just before a shred's mark is stored.
type racedPlace struct {
	Place
	before func()
}

func (p racedPlace) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, shreddedFolder) {
		p.before()
	}
	return p.Place.Put(ctx, key, data)
}

func TestAShredErasesAKeyThatIsCopiedBesideIt(t *testing.T) {
	place, err := OpenPlace(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	name := keys.NameOf("acme", crypt.KeyID{1})
	raced := keyPlace{racedPlace{place, func() {
		if err := (keyPlace{place}).keep(t.Context(), keys.Record{Name: name, At: time.Unix(1, 0), Wrapped: []byte("wrapped")}); err != nil {
			t.Error(err)
		}
	}}}
	err = raced.keep(t.Context(), keys.Record{Name: name, Shredded: true})
	if objects, _ := raced.objects(t.Context(), name); err != nil || len(objects) > 0 {
		t.Errorf("it gave %v, and left %q", err, objects)
	}
}

func TestADirectoryOfKeysKeepsItsNameOnAnotherHostButItsCopyDoesNot(t *testing.T) {
	r, root := newRig(t), filepath.Join(t.TempDir(), "keys")
	r.must(os.Mkdir(root, 0o700))
	place, err := OpenPlace(t.Context(), root)
	r.must(errors.Join(err, save(t.Context(), place, keyOwnerKey, "one")))
	name := func() string {
		name, err := keyPlace{place}.name(t.Context())
		r.must(err)
		return name
	}
	var first map[string]any
	name()
	r.must(load(t.Context(), place, keyNameKey, &first))
	first["Name"] = "another-host:" + root
	if r.must(save(t.Context(), place, keyNameKey, first)); name() != first["Name"] {
		t.Errorf("on this host it is called %s", name())
	}
	r.must(os.Rename(root, root+".original"))
	if r.must(os.CopyFS(root, os.DirFS(root+".original"))); name() != place.String() {
		t.Errorf("its copy is called %s", name())
	}
}

func TestNoRunSucceedsWithoutAPlaceForTheClustersKeys(t *testing.T) {
	r := newRig(t)
	r.touch("acme")
	key := keys.Record{Name: keys.NameOf("acme", crypt.KeyID{1}), Shredded: true}
	r.must(r.storage.Publish(t.Context(), key.Name, key.Head()))
	r.mustRun()
	key = keys.Record{Name: keys.NameOf("acme", crypt.KeyID{2}), Wrapped: []byte("wrapped")}
	r.must(r.storage.Publish(t.Context(), key.Name, key.Head()))
	if _, err := r.run(); !errors.Is(err, errNoKeyPlace) || !strings.Contains(err.Error(), "tenant shred") {
		t.Errorf("the run gave %v", err)
	}
}

func TestARestoredClusterTakesNoInheritedPlaceOfKeysForCurrent(t *testing.T) {
	r := newRig(t)
	s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
	r.must(err)
	later := *s
	later.ID = idAfter(s.ID, s.Time)
	later.Cluster.Record, _ = json.Marshal(cluster.Record{KeyChanges: cluster.KeyChanges{Count: 9}, KeyBackups: []api.KeyBackup{{Where: "old", Changes: 9}}})
	r.must(save(t.Context(), r.place, snapshotKey(later.ID), later))
	view, err := viewOf(t.Context(), r.place, s)
	r.must(err)
	var order api.Rebuild
	var restored cluster.Record
	r.must((&Restore{Snapshot: s, place: r.place}).complete(t.Context(), view, r.place, &order))
	r.must(json.Unmarshal(order.Record, &restored))
	left := cluster.EarlierKey{KeyCount: cluster.KeyCount{Released: true, Changes: restored.KeyChanges.Count + 1}}
	if got := keys.BackupsUnder(&restored, left); !slices.Equal(got, []string{"old"}) {
		t.Errorf("a master key that the new cluster leaves is needed by %q", got)
	}
}
