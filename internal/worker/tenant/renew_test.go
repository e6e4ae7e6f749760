package tenant

import (
	"context"
	"strings"
	"sync"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

type overtaken struct {
	storage.Storage
	beforePut func()
}

func (s *overtaken) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	if len(data) > 1<<20 {
		s.beforePut()
	}
	return s.Storage.PutFile(ctx, name, n, file, data)
}

func TestALargeCommitOutlastsItsWritersOwnNextLease(t *testing.T) {
	for name, overtake := range map[string]func(f *fleet, head lease.Head){
		"a standby dies": func(f *fleet, head lease.Head) {
			f.kill(int(head.Members[1].Node[1] - '0'))
			f.eventually("it is replaced", func() bool { return f.head("a").Lease > head.Lease })
		},
		"a takeover dies after its claim": func(f *fleet, head lease.Head) { must(f.storage.Claim(f.Context(), "a", head.Lease+1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, Config{})
			f.storage.Storage = &overtaken{f.storage.Storage, sync.OnceFunc(func() { overtake(f, f.head("a")) })}
			f.create("a")
			begun := must(f.workers[0].Serve(t.Context(), request("a", call.PipelineV3, pipeline("", false, "BEGIN", "INSERT INTO t VALUES (randomblob(3000000))"))))
			answer, err := f.workers[0].Serve(t.Context(), request("a", call.PipelineV3, pipeline(parse(begun).Baton, true, "COMMIT", "SELECT length(n) FROM t")))
			if err != nil || !strings.Contains(string(answer.Body), `"3000000"`) {
				t.Errorf("the COMMIT gave %s, %v", answer.Body, err)
			}
		})
	}
}
