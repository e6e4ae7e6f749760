package tenant

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/tenant/settings"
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

// unanswered is storage that takes the head of each checkpoint of the tenant "a", and loses the reply.
type unanswered struct {
	storage.Storage
	*testing.T
	mu       sync.Mutex
	requests int64 // the most that a head has counted
}

func (s *unanswered) Publish(ctx context.Context, name string, head lease.Head, opts ...storage.PublishOption) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Storage.Publish(ctx, name, head, opts...); err != nil || name != "a" {
		return err
	}
	requests := must(settings.Read(head.Settings)).Usage.Requests
	if requests < s.requests {
		s.Errorf("the head %+v counts %d requests, after %d", head.Version, requests, s.requests)
	}
	if s.requests = requests; head.Seq > 0 && !head.Cold() {
		return errors.New("no answer")
	}
	return nil
}

func TestUsageDoesNotFallAfterACheckpointThatGotNoAnswer(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.storage.Storage = &unanswered{Storage: f.storage.Storage, T: t}
	f.create("a")
	var head lease.Head
	f.eventually("storage has a checkpoint", func() bool {
		if writer := f.workers[0].lookup("a"); writer != nil {
			_, _ = writer.saver.checkpoint(t.Context())
		}
		head = f.head("a")
		return len(head.Members) > 1 && must(settings.Read(head.Settings)).Usage.Requests > 0
	})
	f.kill(int(head.Members[1].Node[1] - '0'))
	f.eventually("the writer takes a new lease", func() bool { return f.head("a").Lease > head.Lease })
}
