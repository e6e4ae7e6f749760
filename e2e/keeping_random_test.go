package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A tag that a backup has had can be read from the place until a purge names it, and a hold lasts until it is lifted. That holds whatever
// old copy of storage comes back, however often the cluster is restored or a backup is killed, and though every master key is destroyed
// that the status calls free.
func TestRandomHistoriesThatGoBack(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 2, Coordinators: 1})
	h := &backHistory{site: s, place: t.TempDir(), random: rand.New(rand.NewPCG(*tagSeed, 2)), made: map[string]string{}, promised: map[string]string{}, held: map[string]bool{}}
	h.keys = t.TempDir()
	h.newMaster()
	h.terminal().Prints("", "retention 1s --yes")
	steps := []func(string){h.write, h.tag, h.tag, h.tag, h.tagGroup, h.delete, h.delete, h.purge, h.hold, h.backUp, h.tagEndless, h.tagGroupEndless, h.killBackup}
	for step := range *tagSteps / 2 {
		tenant := string(rune('a' + h.random.IntN(3)))
		if !h.lives(tenant) {
			h.sql(h.create(tenant, ""), "CREATE TABLE t AS SELECT 0 n").gives("")
		}
		if step%30 == 9 { // which only the record has, and the next step takes back
			h.tagGroupEndless(tenant)
		}
		steps[h.random.IntN(len(steps))](tenant)
		h.destroyFree()
		switch step % 30 { // so that each history has what was made after a copy, and what was deleted before a restore
		case 2, 14:
			h.copyOrGoBack()
		case 10, 22:
			h.backUp("")
			h.copyOrGoBack()
			h.backUp("")
		case 0, 12, 24:
			h.rotate()
		case 29:
			h.restore()
		}
	}
	h.backUp("")
}

type backHistory struct {
	site
	place, keys string
	random      *rand.Rand
	goBack      func() // if there is a copy of storage

	made, promised map[string]string // the row of each TENANT@TAG that the cluster has, and that a backup has had
	held           map[string]bool
	count          int
}

func (h *backHistory) lives(tenant string) bool {
	return h.admin("GET /v1/tenants/"+tenant, "").status == http.StatusOK
}

func (h *backHistory) write(tenant string) {
	h.count++
	h.sqlAt(h.AdminToken, tenant, fmt.Sprint("UPDATE t SET n = ", h.count)).gives("")
}

func (h *backHistory) tag(tenant string) {
	h.write(tenant)
	name := fmt.Sprint("own-", h.count)
	h.terminal().Prints("", "tag create --keep 10y --tenant", tenant, name)
	h.made[tenant+"@"+name] = fmt.Sprint(h.count)
}

func (h *backHistory) tagGroup(tenant string) {
	h.write(tenant)
	name := fmt.Sprint("group-", h.count)
	h.terminal().Prints("", "tag create --keep 10y --group default", name)
	h.awaitSealed(tenant, name)
	h.made[tenant+"@"+name] = fmt.Sprint(h.count)
}

func (h *backHistory) tagEndless(tenant string) {
	h.write(tenant)
	name := fmt.Sprint("endless-own-", h.count)
	h.terminal().Prints("", "tag create --tenant", tenant, name)
	h.made[tenant+"@"+name] = fmt.Sprint(h.count)
}

// tagGroupEndless leaves it pending.
func (h *backHistory) tagGroupEndless(tenant string) {
	h.write(tenant)
	name := fmt.Sprint("endless-group-", h.count)
	h.terminal().Prints("", "tag create --group default", name)
	h.made[tenant+"@"+name] = fmt.Sprint(h.count)
}

// giveUp ends the promises of the tags whose names start so.
func (h *backHistory) giveUp(prefix string) {
	for _, promises := range []map[string]string{h.made, h.promised} {
		maps.DeleteFunc(promises, func(name, _ string) bool { return strings.HasPrefix(name, prefix) })
	}
}

func (h *backHistory) newMaster() {
	master, _ := vaultSite{site: h.site}.masterFile()
	h.terminal().Prints("", "group encrypt default --kms", master)
}

// rotate gives the count some time. Keys that only the backup has may keep an earlier master key in use for good.
func (h *backHistory) rotate() {
	h.newMaster()
	for range 3 {
		time.Sleep(2 * time.Second)
		h.terminal().Prints("", "backup run --keys", h.keys, h.place)
	}
	h.destroyFree()
	h.backUp("")
}

// destroyFree waits while there is a copy of storage, which the status can't know of.
func (h *backHistory) destroyFree() {
	for _, key := range bodyOf[api.Status](h.admin("GET /v1/status", "")).EarlierKeys {
		if key.Free && h.goBack == nil && os.Remove(strings.TrimPrefix(key.KMS, "file://")) == nil {
			h.t.Log("destroyed", key.KMS)
		}
	}
}

// killBackup cuts a run and a prune short, while the tenant commits.
func (h *backHistory) killBackup(tenant string) {
	for _, args := range [][]string{{"run", "--keys", h.keys}, {"prune", "--keep-days", "0"}} {
		cmd := exec.CommandContext(h.t.Context(), devtest.Binary(h.t), slices.Concat([]string{"backup"}, args, []string{h.place})...)
		cmd.Env = append(os.Environ(), h.terminal().Env...)
		h.must(cmd.Start())
		h.write(tenant)
		time.Sleep(time.Duration(h.random.IntN(200)) * time.Millisecond)
		_, _ = cmd.Process.Kill(), cmd.Wait() // it may have ended
	}
}

func (h *backHistory) delete(tenant string) {
	if h.held[tenant] {
		h.terminal().Fails("legal hold", "tenant delete", tenant)
	} else {
		h.terminal().Prints("", "tenant delete", tenant)
		h.giveUp(tenant + "@endless-own-")
	}
}

func (h *backHistory) purge(tenant string) {
	if h.held[tenant] {
		h.terminal().Fails("legal hold", "tenant delete --purge", tenant)
		return
	}
	h.giveUp(tenant + "@endless-")
	named := []string{"none"}
	for _, tag := range bodyOf[api.TagList](h.admin("GET /v1/tenants/"+tenant+"/tags", "")).Tags {
		named = append(named, tag.Name)
		delete(h.made, tenant+"@"+tag.Name)
		delete(h.promised, tenant+"@"+tag.Name)
	}
	h.terminal().Prints("", "tenant delete --purge --tags", strings.Join(named, ","), tenant)
}

// hold places one, or lifts it. An old copy may bring back one that was lifted, so none is while there is a copy.
func (h *backHistory) hold(tenant string) {
	if !h.held[tenant] {
		h.terminal().Prints("", "tenant legal-hold --reason case", tenant)
		h.held[tenant] = true
	} else if h.goBack == nil {
		h.terminal().Prints("", "tenant legal-hold --lift", tenant)
		delete(h.held, tenant)
	}
}

func (h *backHistory) copyOrGoBack() {
	if h.goBack == nil {
		h.goBack = h.copyStorage()
		return
	}
	h.goBack()
	h.goBack = nil
	h.confirmMigrations()
	for tenant := range h.held {
		h.terminal().Prints(`(?m)^`+tenant+` `, "tenant legal-hold")
	}
	maps.DeleteFunc(h.made, func(name, _ string) bool { return h.sqlAt(h.AdminToken, name, "SELECT 1").status != http.StatusOK })
	for _, tenant := range []string{"a", "b", "c"} { // or else each run fails for a name that storage has lost
		if !h.lives(tenant) {
			h.sql(h.create(tenant, ""), "CREATE TABLE t AS SELECT 0 n").gives("")
		}
	}
}

func (h *backHistory) backUp(string) {
	cli, file := h.terminal(), filepath.Join(h.t.TempDir(), "copy.db")
	cli.Prints("", "backup run --keys", h.keys, h.place)
	maps.Copy(h.promised, h.made)
	if said, err := h.tryBackup("prune", "--keep-days", "0", h.place); err != nil && len(h.held) == 0 {
		h.t.Fatal(err, said)
	}
	ids := regexp.MustCompile(`(?m)^\d{8}T\S+`).FindAllString(cli.Prints("", "backup list", h.place), -1)
	slices.Reverse(ids)
	for name, want := range h.promised {
		if !slices.ContainsFunc(ids, func(id string) bool {
			_, err := h.tryBackup("export", "--force", "--snapshot", id, h.place, name, file)
			return err == nil && h.plainSQLite(file, "", "SELECT n FROM t") == want
		}) {
			h.t.Fatalf("no state of the place has %s", name)
		}
	}
}

// restore goes on with a new place, which is promised only what the cluster had.
func (h *backHistory) restore() {
	h.backUp("")
	h.must(h.StartAfresh(h.t.Context()))
	h.AdminToken = h.terminal().Prints("^paddock-admin-", "backup restore-cluster", h.place)
	h.confirmMigrations()
	for name, want := range h.made {
		h.sqlAt(h.AdminToken, name, "SELECT n FROM t").gives(want)
	}
	for _, old := range bodyOf[api.Status](h.admin("GET /v1/status", "")).KeyBackups {
		h.terminal().Prints("", "backup forget-keys", old.Where)
	}
	h.place, h.keys, h.promised, h.goBack = h.t.TempDir(), h.t.TempDir(), map[string]string{}, nil
}
