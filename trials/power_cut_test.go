package trials

import (
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/voting"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/store/disk"
)

func TestThreeDisksServeAfterAPowerCutThatLeavesAWorkerAndAStoreOff(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	config := verify.Config{Tenants: 9, Cluster: restless(4)}
	config.Cluster.GroupSize, config.Cluster.CommitDisks = voting.Wide, 3

	// Late standbys clear the marks, so on a slow machine these cuts may meet no full head.
	t.Run("busy", func(t *testing.T) {
		const pastThePromise = 11 * time.Second
		tr := startTrial(t, config)
		tr.Start(lightTraffic)
		for _, cut := range []nemesis.PowerCut{
			{Off: []string{"worker-0", "store-0"}, Length: pastThePromise},
			{Off: []string{"worker-1", "store-5"}, OldDisks: []string{"worker-2", "store-1"}, Length: pastThePromise},
			{Off: []string{"worker-3"}, OldDisks: []string{"worker-0"}, Length: pastThePromise},
		} {
			tr.Pause(2 * time.Second)
			tr.cutPower(cut)
		}
		tr.keptEveryPromise()
	})

	// With no commit waiting, no standby is late.
	t.Run("quiet", func(t *testing.T) {
		config := config
		config.Cluster.IdleAfter = time.Hour
		tr := startTrial(t, config)
		for tenant := range tr.Tenants {
			tr.await("a write", func() bool { return tr.Client(tenant, "worker-0").Write().OK() })
		}
		tr.await("every head to be full", func() bool {
			return tr.metric("paddock_leases_writing") >= float64(tr.Tenants) && tr.metric("paddock_leases_on_two_disks") == 0
		})
		if tr.cutPower(nemesis.PowerCut{Off: []string{"worker-0", "store-0"}}) == 0 {
			t.Error("no tenant of the worker that stayed off had a full head")
		}
		tr.keptEveryPromise()
	})
}

// cutPower holds each tenant to the heads that the stores have while the power is off. Unless it was on two disks and
// one of its workers stays off, it must serve. Otherwise the status must name it. It returns how many only a mark could save.
func (tr *trial) cutPower(cut nemesis.PowerCut) (saved int) {
	via := tr.n.Names("worker", cut.Off...)[0]
	lacksMember := func(h lease.Head) bool {
		return len(h.Members) > 1 && slices.ContainsFunc(cut.Off, func(node string) bool { return h.Rank(node) >= 0 })
	}
	judge := func(tenant int, heads []lease.Head) {
		name, mayServe, mayWait, byMark := tr.TenantName(tenant), false, false, true
		for _, h := range heads {
			waits := lacksMember(h) && !h.Full
			mayServe, mayWait, byMark = mayServe || !waits, mayWait || waits, byMark && lacksMember(h) && h.Full
		}
		if byMark {
			saved++
		}
		tr.Logf("without %v, %s may serve: %t, by its mark: %t, may wait: %t", cut.Off, name, mayServe, byMark, mayWait)
		tr.await(name+" to serve or be named, as its head requires", func() bool {
			return mayWait && tr.named(via, name) || mayServe && tr.Client(tenant, via).Write().OK()
		})
	}
	cut.Inspect = func() func() {
		claimable := tr.claimableHeads(tr.n.Names("store", cut.Off...))
		return func() {
			for tenant, heads := range claimable {
				judge(tenant, heads)
			}
		}
	}
	if !tr.n.CutPower(tr.Context(), cut) {
		tr.Fatal("\n", tr.report())
	}
	return saved
}

// claimableHeads reads the directories of stopped stores of one group. For each tenant, it returns the heads that are the
// latest at some quorum of them. Those differ only if the power failed during a publish.
func (tr *trial) claimableHeads(stores []string) [][]lease.Head {
	heads := make([][]lease.Head, tr.Tenants)
	for _, store := range stores {
		index, err := pebble.Open(filepath.Join(tr.n.Node(store).Dir, "index"), &pebble.Options{ReadOnly: true, Logger: onlyErrors{pebble.DefaultLogger}})
		tr.check(err)
		for tenant := range heads {
			value, closer, err := index.Get(append([]byte{byte(disk.Heads)}, tr.TenantName(tenant)...))
			if errors.Is(err, pebble.ErrNotFound) {
				continue
			}
			tr.check(err)
			state, err := disk.DecodeState(slices.Clone(value))
			tr.check(errors.Join(err, closer.Close()))
			heads[tenant] = append(heads[tenant], state.Head)
		}
		tr.check(index.Close())
	}
	for tenant, found := range heads {
		slices.SortFunc(found, func(a, b lease.Head) int { return b.Compare(a.Version) })
		heads[tenant] = found[:len(stores)-voting.Quorum(tr.n.GroupSize)+1]
	}
	return heads
}

type onlyErrors struct{ pebble.Logger }

func (onlyErrors) Infof(string, ...any) {}

// named says whether the status names the tenant, along with the command that would end its wait.
func (tr *trial) named(via, tenant string) bool {
	var status api.Status
	body, err := tr.n.Call(tr.Context(), http.MethodGet, tr.n.Node(via).URL+"/v1/status")
	return err == nil && json.Unmarshal(body, &status) == nil && slices.ContainsFunc(status.Problems, func(p api.Problem) bool {
		return slices.Contains(p.Tenants, tenant) && strings.Contains(p.Do, "`paddock node remove ")
	})
}
