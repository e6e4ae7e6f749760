package e2e

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

var (
	tagSeed  = flag.Uint64("tag-seed", 1, "of the random history of tags")
	tagSteps = flag.Int("tag-steps", 120, "in that history")
)

// Each tag is compared with a plain copy of its tenant's rows, which the test took when it made the tag.
func TestRandomHistoriesOfTags(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, storage := range []string{"stores", "S3"} {
		t.Run(storage, func(t *testing.T) {
			t.Parallel()
			config := devcluster.Config{Workers: 4, Coordinators: 1, WorkerArgs: []string{"--idle-after=2s", "--checkpoint-after=500ms"}}
			if storage == "S3" {
				config.Storage = s3test.Location(s3test.Start(t), "books")
				config.Prepare = func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }
			}
			s := startSite(t, config)
			h := &tagHistory{
				site: s, ctx: t.Context(), c: s.clientOf(s.URLs()...), place: t.TempDir(), random: rand.New(rand.NewPCG(*tagSeed, uint64(len(storage)))),
				live: map[string]bool{}, copies: map[string]string{}, digests: map[string]string{},
			}
			s.must(h.c.SetSettings(h.ctx, api.Settings{RetentionS: 1}))
			h.run()
		})
	}
}

type tagHistory struct {
	site
	ctx    context.Context
	c      *client.Client
	place  string
	random *rand.Rand

	live    map[string]bool
	copies  map[string]string // the rows of each TENANT@TAG
	digests map[string]string // likewise, as first seen
	groups  []string          // the group's tags
	mine    map[string][]string
	tags    int
}

const allRows = "SELECT coalesce(group_concat(id || ':' || hex(substr(scan, 1, 4)) || hex(substr(scan, -4)) || length(scan), ','), '') FROM (SELECT * FROM t ORDER BY id)"

func (h *tagHistory) rows(name string) string {
	h.t.Helper()
	result, err := h.c.Tenant(name).Query(h.ctx, allRows)
	if err != nil {
		h.t.Fatalf("%s: %v", name, err)
	}
	return fmt.Sprint(result.Rows[0].Values[0])
}

func (h *tagHistory) run() {
	h.mine = map[string][]string{}
	steps := []struct {
		weight int
		do     func(tenant string)
	}{
		{30, h.write}, {6, h.tagGroup}, {8, h.tagTenant}, {5, h.restore}, {4, h.delete}, {1, h.purge}, {3, h.dropTag},
		{5, h.sleep}, {2, h.failOver}, {2, h.backUp}, {12, h.checkOne},
	}
	var bag []func(string)
	for _, step := range steps {
		bag = append(bag, slices.Repeat([]func(string){step.do}, step.weight)...)
	}
	for range *tagSteps {
		tenant := string(rune('a' + h.random.IntN(4)))
		if !h.live[tenant] {
			_, err := h.c.CreateTenantWith(h.ctx, tenant, api.CreateTenant{})
			h.must(err)
			h.must(h.c.Tenant(tenant).Script(h.ctx, "CREATE TABLE t(id INTEGER PRIMARY KEY, scan)"))
			h.live[tenant], h.mine[tenant] = true, nil
		}
		bag[h.random.IntN(len(bag))](tenant)
	}
	for name := range h.copies {
		tenant, tag, _ := strings.Cut(name, "@")
		h.awaitSealed(tenant, tag)
	}
	for tenant := range h.live {
		h.awaitExpired(tenant)
	}
	h.Kill()
	h.must(h.Restart(h.ctx))
	for name := range h.copies {
		h.check(name)
	}
	for _, tag := range h.groups {
		h.checkAcross(tag)
	}
	h.backUp("")
	h.t.Logf("%d tags of tenants are as they were", len(h.copies))
}

func (h *tagHistory) write(tenant string) {
	size := []int{10, 3000, 200_000, 1_500_000}[h.random.IntN(4)] // the last is uploaded, and not logged
	sql := fmt.Sprintf("REPLACE INTO t VALUES (%d, randomblob(%d))", h.random.IntN(8), size)
	switch h.random.IntN(10) {
	case 0:
		sql = fmt.Sprint("DELETE FROM t WHERE id > ", h.random.IntN(8))
	case 1:
		sql = "VACUUM"
	}
	_, err := h.c.Tenant(tenant).Exec(h.ctx, sql)
	h.must(err)
}

func (h *tagHistory) newName() string {
	h.tags++
	return fmt.Sprint("tag-", h.tags)
}

func (h *tagHistory) remember(tenant, tag, rows string) {
	h.copies[tenant+"@"+tag], h.mine[tenant] = rows, append(h.mine[tenant], tag)
}

func (h *tagHistory) tagGroup(string) {
	name := h.newName()
	for tenant := range h.live {
		h.remember(tenant, name, h.rows(tenant))
	}
	_, err := h.c.GroupTags(api.DefaultGroup).Create(h.ctx, name, api.CreateTag{KeepS: 3600})
	h.must(err)
	h.groups = append(h.groups, name)
	var writing sync.WaitGroup // before any writer has sealed it
	for tenant := range h.live {
		writing.Go(func() {
			if _, err := h.c.Tenant(tenant).Exec(h.ctx, "REPLACE INTO t VALUES (0, randomblob(9))"); err != nil {
				h.t.Error(err)
			}
		})
	}
	writing.Wait()
	h.checkAcross(name)
}

func (h *tagHistory) tagTenant(tenant string) {
	name := h.newName()
	h.remember(tenant, name, h.rows(tenant))
	_, err := h.c.TenantTags(tenant).Create(h.ctx, name, api.CreateTag{KeepS: 3600})
	h.must(err)
}

func (h *tagHistory) restore(tenant string) {
	if mine := h.mine[tenant]; len(mine) > 0 {
		tag := mine[h.random.IntN(len(mine))]
		_, err := h.c.RestoreTenant(h.ctx, tenant, api.Point{AtTag: tag})
		if h.must(err); h.rows(tenant) != h.copies[tenant+"@"+tag] {
			h.t.Fatalf("%s wasn't restored to %s", tenant, tag)
		}
	}
}

func (h *tagHistory) delete(tenant string) {
	h.must(h.c.DeleteTenant(h.ctx, tenant))
	delete(h.live, tenant)
}

func (h *tagHistory) purge(tenant string) {
	var named []string
	maps.DeleteFunc(h.copies, func(name, _ string) bool {
		tag, its := strings.CutPrefix(name, tenant+"@")
		if its {
			named = append(named, tag)
		}
		return its
	})
	if len(named) > 0 {
		if err := h.c.PurgeTenantWith(h.ctx, tenant, api.Purge{Tags: named[1:]}); api.CodeOf(err) != api.Kept {
			h.t.Fatalf("a purge of %s that doesn't name %s: %v", tenant, named[0], err)
		}
	}
	h.must(h.c.PurgeTenantWith(h.ctx, tenant, api.Purge{Tags: named}))
	delete(h.live, tenant)
}

func (h *tagHistory) anyCopy() string {
	names := slices.Sorted(maps.Keys(h.copies))
	if len(names) == 0 {
		return ""
	}
	return names[h.random.IntN(len(names))]
}

func (h *tagHistory) dropTag(string) {
	tenant, tag, found := strings.Cut(h.anyCopy(), "@")
	if !found {
		return
	}
	owner, is := h.c.TenantTags(tenant), func(name string) bool { return name == tag }
	if slices.Contains(h.groups, tag) {
		owner, h.groups = h.c.GroupTags(api.DefaultGroup), slices.DeleteFunc(h.groups, is)
	}
	h.must(owner.Purge(h.ctx, tag))
	maps.DeleteFunc(h.copies, func(name, _ string) bool { return strings.HasSuffix(name, "@"+tag) })
	for name := range h.mine {
		h.mine[name] = slices.DeleteFunc(h.mine[name], is)
	}
	if _, err := h.c.Tenant(tenant+"@"+tag).Query(h.ctx, allRows); api.CodeOf(err) != api.OutOfRange && api.CodeOf(err) != api.TenantNotFound {
		h.t.Fatalf("%s@%s after its purge: %v", tenant, tag, err)
	}
}

func (h *tagHistory) sleep(tenant string) {
	_, err := h.c.SleepTenant(h.ctx, tenant)
	h.must(err)
}

func (h *tagHistory) failOver(tenant string) {
	h.write(tenant)
	writer := h.Node(cmp.Or(h.show(tenant).Writer, "worker-1"))
	writer.Kill()
	h.checkOne(tenant)
	h.write(tenant)
	h.start(writer)
}

func (h *tagHistory) checkOne(string) {
	if name := h.anyCopy(); name != "" {
		h.check(name)
	}
}

func (h *tagHistory) check(name string) {
	h.t.Helper()
	if got := h.rows(name); got != h.copies[name] {
		h.t.Fatalf("%s has %s, and had %s", name, got, h.copies[name])
	}
	tenant, tagName, _ := strings.Cut(name, "@")
	tag, err := h.c.TenantTags(tenant).Show(h.ctx, tagName)
	h.must(err)
	file, err := h.c.ExportTenantAt(h.ctx, name, api.Point{})
	h.must(err)
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	h.must(err)
	sum := hex.EncodeToString(digest.Sum(nil))
	if first := cmp.Or(h.digests[name], sum); sum != first || tag.Proof != nil && tag.Proof.SHA256 != sum {
		h.t.Fatalf("the export of %s has the digest %s. It had %s, and its proof is %+v", name, sum, first, tag.Proof)
	}
	h.digests[name] = sum
}

func (h *tagHistory) checkAcross(tag string) {
	h.t.Helper()
	got, want := map[string]string{}, maps.Clone(h.copies)
	maps.DeleteFunc(want, func(name, _ string) bool { return !strings.HasSuffix(name, "@"+tag) })
	for result, err := range h.c.QueryTenants(h.ctx, api.Query{Selector: api.Selector{All: true}, SQL: allRows, AtTag: tag}) {
		h.must(err)
		got[result.Tenant+"@"+tag] = fmt.Sprint(result.Rows[0].Values[0])
	}
	if !maps.Equal(got, want) {
		h.t.Fatalf("a query at %s gives %v, and not %v", tag, got, want)
	}
}

func (h *tagHistory) backUp(string) {
	cli, file := h.terminal(), filepath.Join(h.t.TempDir(), "copy.db")
	cli.Prints("", "backup run", h.place)
	cli.Prints("", "backup prune --keep-days 0", h.place)
	cli.Prints("sound", "backup check", h.place)
	for name, want := range h.copies {
		if cli.Prints("Wrote", "backup export --force", h.place, name, file); h.plainSQLite(file, "", allRows) != want {
			h.t.Fatalf("the backup has other rows for %s", name)
		}
	}
}
