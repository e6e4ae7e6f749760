package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/oldcopy"
)

// work runs a worker until it has enrolled and changed the cluster record, and stops it cleanly.
func work(t *testing.T, dir string, s storage.Storage, removes string) *Record {
	t.Helper()
	n, err := Join(config("a", dir))
	must(t, err)
	defer n.Close()
	b, err := n.UseStorage(unchecked{s}, "", filepath.Join(dir, "pages"))
	must(t, err)
	r := open(t, n, b.Storage())
	<-r.Enrolled()
	remove(t, r, removes)
	return r.Current()
}

func copyOf(t *testing.T, s storage.Storage) storage.Storage {
	t.Helper()
	copied := memory.New()
	for e, err := range storage.Scan(t.Context(), s, ".") {
		must(t, errors.Join(err, copied.Publish(t.Context(), e.Name, e.Head)))
	}
	return copied
}

func TestAnOldCopyOfStorageIsRefusedUntilTheMarkIsDeleted(t *testing.T) {
	dir, own := t.TempDir(), founded(t)
	work(t, dir, own, "x")
	old := copyOf(t, own)
	work(t, dir, own, "y")
	if err := reach(t, dir, old, ""); !errors.Is(err, storage.ErrWrongStorage) || !strings.Contains(err.Error(), "old copy") {
		t.Fatalf("on an old copy: %v", err)
	}
	must(t, reach(t, dir, own, ""))
	must(t, reach(t, dir, copyOf(t, own), ""))

	cached := filepath.Join(dir, "pages")
	must(t, errors.Join(os.Mkdir(cached, 0o700), os.Remove(filepath.Join(dir, "cluster", "mark"))))
	if got := work(t, dir, old, "z").Removed; strings.Join(got, " ") != "x z" {
		t.Errorf("on the copy that was accepted, the record has %q", got)
	}
	if _, err := os.Stat(cached); err == nil {
		t.Error("files of the later history are still cached")
	}
}

func TestAWorkerWithAnOldMarkKeepsNoRecordOfALostHistory(t *testing.T) {
	dir, own := t.TempDir(), founded(t)
	work(t, dir, own, "x")
	old, path := copyOf(t, own), filepath.Join(dir, "cluster", "mark")
	idle, err := os.ReadFile(path)
	lost := work(t, dir, own, "y")
	must(t, errors.Join(err, os.WriteFile(path, idle, 0o600)))
	if err := reach(t, dir, old, ""); !errors.Is(err, storage.ErrWrongStorage) {
		t.Errorf("on a copy with an earlier record: %v", err)
	} else if wrong, _ := errors.AsType[*oldcopy.WrongStorage](err); wrong.Missing.Name != "" {
		t.Errorf("it would stop other workers, by telling them of %v", wrong.Missing)
	}

	other := *lost
	other.Removed = []string{"z"}
	head := lease.Head{Version: lease.Version{Lease: lease.Number(lost.Version), Seq: 1}, Content: lease.Content{Settings: encode(&other)}}
	must(t, old.Publish(t.Context(), storage.RecordName, head))
	if got := open(t, join(t, "a", dir), old).Current().Removed; strings.Join(got, " ") != "z" {
		t.Errorf("on a copy that has come as far, the record has %q", got)
	}
}

func TestWhichStartsAreReplaced(t *testing.T) {
	e := enrolment{Start: 7, Site: "here", Ousted: 4, Spared: 2}
	for _, c := range []struct {
		start start
		site  string
		ends  bool
	}{
		{start{7, true}, "here", false},
		{start{6, true}, "here", true},
		{start{6, true}, "there", false},
		{start{4, true}, "there", false},
		{start{3, true}, "there", true},
		{start{2, true}, "there", false},
		{start{2, false}, "there", true},
		{start{6, false}, "here", false}, // 7 may be a try of its own
	} {
		if e.replaces(c.start, c.site) != c.ends {
			t.Errorf("%+v", c)
		}
	}
}

func TestAnEnrolmentOfAnEarlierReleaseIsRead(t *testing.T) {
	e, err := readEnrolment(lease.Head{Content: lease.Content{Settings: encode("a")}})
	if err != nil || !reflect.DeepEqual(e, enrolment{Name: "a"}) {
		t.Errorf("got %+v, %v", e, err)
	}
}

func TestAReplacedWorkerEndsThoughNoPeerTellsIt(t *testing.T) {
	s, ended := founded(t), make(chan string, 16)
	for _, which := range []string{"old", "new"} {
		n := join(t, "a", t.TempDir())
		n.exit = func(int) { ended <- which }
		b, err := n.UseStorage(unchecked{s}, "")
		must(t, err)
		<-open(t, n, b.Storage()).Enrolled()
	}
	select {
	case which := <-ended:
		if which != "old" {
			t.Error("the replacement ended")
		}
	case <-time.After(time.Minute):
		t.Error("both still run")
	}
}
