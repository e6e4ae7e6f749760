package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/history"
)

const lostPacks = "lost-packs"

// losePacks takes a store's files and leaves its index, so it can still prove its disk.
func (s *strike) losePacks() {
	s.victim.Kill()
	s.n.must(os.RemoveAll(filepath.Join(s.victim.Dir, "packs")))
	s.hold()
}

// changeStores records a change of the groups of stores, during which the faults go on.
func (n *Nemesis) changeStores(ctx context.Context, kind, detail string, change func(context.Context) error) (succeeded bool) {
	f := history.Fault{Kind: kind, Detail: detail, Start: n.history.Now()}
	patience, cancel := context.WithTimeout(ctx, 3*recoveryLimit)
	defer cancel()
	err := change(patience)
	if err != nil && ctx.Err() == nil {
		f.Error = err.Error()
	}
	f.End = n.history.Now()
	n.history.Fault(f)
	return err == nil
}

// weighGroups drains, undrains and weighs the groups at random until some time, and lets no move finish first. So slots turn back on their way, and return.
func (n *Nemesis) weighGroups(ctx context.Context, until time.Time, random *rand.Rand) {
	groups := slices.Collect(slices.Chunk(n.Names("store"), n.GroupSize))
	for more := true; more; more = ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(6*time.Second)))) && time.Now().Before(until) {
		method, path, body := http.MethodPost, groups[random.IntN(len(groups))][0]+"/drain", ""
		switch random.IntN(3) {
		case 0:
			method = http.MethodDelete
		case 1:
			method, path, body = http.MethodPut, strings.Replace(path, "/drain", "/weight", 1), fmt.Sprintf(`{"weight": %d}`, 1+random.IntN(300))
		}
		n.changeStores(ctx, "weigh-stores", strings.TrimSpace(method+" "+path+" "+body), func(ctx context.Context) error {
			return n.onAnyWorker(ctx, func(ctx context.Context, via *devcluster.Node) error {
				_, err := n.send(ctx, method, via.URL+"/v1/store-groups/"+path, body)
				if err != nil && strings.Contains(err.Error(), "no other group could take") {
					return nil
				}
				return err
			})
		})
	}
}

// removeGroup drains the last group, removes it, and kills its stores. Nobody may miss them.
func (n *Nemesis) removeGroup(ctx context.Context) {
	stores := n.Names("store")
	last := stores[len(stores)-n.GroupSize:]
	removed := n.changeStores(ctx, "remove-stores", strings.Join(last, ","), func(ctx context.Context) (err error) {
		for _, call := range [][2]string{{http.MethodDelete, stores[0] + "/drain"}, {http.MethodPost, last[0] + "/drain"}, {http.MethodPost, last[0] + "/remove"}} {
			if err == nil {
				err = n.onAnyWorker(ctx, func(ctx context.Context, via *devcluster.Node) error {
					_, err := n.Call(ctx, call[0], via.URL+"/v1/store-groups/"+call[1])
					return err
				})
			}
		}
		return err
	})
	if !removed {
		return
	}
	n.mu.Lock()
	n.retired = append(n.retired, last...)
	n.mu.Unlock()
	for _, name := range last {
		n.Node(name).Kill()
	}
}
