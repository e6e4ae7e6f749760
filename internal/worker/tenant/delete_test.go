package tenant

import (
	"bytes"
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
)

// delete deletes a tenant that exists. The router may send that twice, and the second then finds none: the admin API hides that.
func (f *fleet) delete(name, how string) {
	f.Helper()
	if head := f.head(name); !head.Exists() {
		f.Fatalf("before its deletion, %s has %+v", name, head)
	}
	_, err := f.send(request(name, call.Delete, how))
	if err != nil && (api.CodeOf(err) != api.TenantNotFound || !f.head(name).Deleted) {
		f.Fatalf("deleting %s: %v", name, err)
	}
}

// No router is in between, so it is sent once, and nothing excuses an error.
func TestTheWriterConfirmsADeletion(t *testing.T) {
	for _, how := range []string{`{}`, `{"purge":true}`} {
		for _, damaged := range []bool{false, true} {
			t.Run(fmt.Sprint(how, damaged), func(t *testing.T) {
				f := newFleet(t, 3, Config{})
				f.create("a")
				must(f.workers[0].lookup("a").saver.checkpoint(t.Context()))
				if damaged {
					f.damage()
				}
				if _, err := f.workers[0].Serve(t.Context(), request("a", call.Delete, how)); err != nil || !f.head("a").Deleted {
					t.Errorf("it gave %v and the head %+v", err, f.head("a"))
				}
			})
		}
	}
}

// damage takes all the files of the tenant "a" out of storage, and out of the caches.
func (f *fleet) damage() {
	head := f.head("a")
	for _, file := range must(f.storage.ListFiles(f.Context(), "a")) {
		must(0, f.storage.DeleteFiles(f.Context(), "a", head.Lease, []string{file.Name}))
	}
	for _, w := range f.workers {
		w.cfg.Pages.Purge(head.Tenant)
	}
}

func TestADamagedTenantCanBeDeletedOrPurged(t *testing.T) {
	for how, kept := range map[string]bool{`{}`: true, `{"purge":true}`: false} {
		t.Run(how, func(t *testing.T) {
			f := newFleet(t, 3, Config{})
			f.create("a")
			f.admin("a", call.Sleep, "")
			before := f.head("a")
			f.damage()
			f.delete("a", how)
			if head := f.head("a"); !head.Deleted || bytes.Equal(head.Manifest, before.Manifest) != kept {
				t.Errorf("the head is %+v", head)
			}
			must(f.workers[0].provisioner.Empty(t.Context(), "a", nil))
		})
	}
}

func TestOnlyAPurgeGivesUpCommitsThatADamagedTenantCannotStore(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	must(f.workers[0].lookup("a").saver.checkpoint(t.Context()))
	f.expect("a", "INSERT INTO t VALUES (1)", "")
	f.damage()
	f.kill(0)
	f.settle("a") // a send that met the takeover would leave the outcome unknown
	f.refused(request("a", call.Delete, `{}`), api.Conflict)
	f.delete("a", `{"purge":true}`)
	if head := f.head("a"); !head.Deleted || len(head.Manifest) > 0 { // or the refused deletion did it
		t.Errorf("the head is %+v", head)
	}
}
