package tenant

import (
	"encoding/json"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/settings"
)

func TestADamagedTenantsTokensCanBeRevoked(t *testing.T) {
	for name, before := range map[string]func(*fleet){
		"cold": func(f *fleet) { f.admin("a", call.Sleep, "") },
		"with commits in its log": func(f *fleet) {
			must(f.workers[0].lookup("a").saver.checkpoint(f.Context()))
			f.expect("a", "UPDATE t SET n = 2", "")
		},
		"with settings in its log": func(f *fleet) {
			must(f.workers[0].lookup("a").saver.checkpoint(f.Context()))
			f.plan(step("one", "UPDATE t SET n = 2"))
			f.expect("a", "SELECT n FROM t", "2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, Config{})
			f.create("a")
			f.expect("a", "INSERT INTO t VALUES (1)", "")
			read := request("a", call.PipelineV2, pipeline("", true, "SELECT n FROM t"))
			read.Grant = call.Grant{}
			must(0, json.Unmarshal(must(f.send(request("a", call.NewGrant, ""))).Body, &read.Grant))
			must(f.send(read))
			before(f)
			want := f.sql("a", "SELECT n FROM t")
			if name == "cold" {
				f.admin("a", call.Sleep, "")
			}
			mend := f.damageForAWhile()
			f.kill(0)

			f.admin("a", call.Revoke, "")
			if stored := must(settings.Read(f.head("a").Settings)); stored.Epoch == read.Grant.Epoch {
				t.Error("the head has the old epoch")
			}
			mend()
			f.expect("a", "SELECT n FROM t", want)
			f.refused(read, api.Unauthorized)
		})
	}
}

// damageForAWhile is damage, until the files are put back.
func (f *fleet) damageForAWhile() (mend func()) {
	files := map[string][]byte{}
	for _, file := range must(f.storage.ListFiles(f.Context(), "a")) {
		files[file.Name] = make([]byte, file.Size)
		must(0, f.storage.ReadFile(f.Context(), "a", file.Name, 0, files[file.Name]))
	}
	f.damage()
	return func() {
		for name, data := range files {
			must(0, f.storage.PutFile(f.Context(), "a", f.head("a").Lease, name, data))
		}
	}
}
