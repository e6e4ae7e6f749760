package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"paddock/internal/storage"
)

func (r *rig) checkInPassing(tenants int) {
	r.Helper()
	r.each(0, tenants+1, func(ctx context.Context, i int) error {
		const offset = 7
		want := content(i)[offset:]
		got, parts := make([]byte, len(want)), []storage.Part{{End: 10}, {Start: 10, End: 11}, {Start: len(want) / 2, End: len(want)}}
		err := r.ReadFile(ctx, tenant(i), "1-a", offset, got, parts...)
		if i == tenants && errors.Is(err, storage.ErrNoFile) { // which its company doesn't suffer from
			return nil
		}
		for _, p := range parts {
			if err != nil || !bytes.Equal(got[p.Start:p.End], want[p.Start:p.End]) {
				return fmt.Errorf("part %v of %s is wrong: %w", p, tenant(i), err)
			}
		}
		return nil
	})
}

func TestPassingReadsOutlastDamageAndAStoppedStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 200)
	r.checkInPassing(200)
	if r.calls("a", opReadMany)+r.calls("b", opReadMany)+r.calls("c", opReadMany) == 0 {
		t.Error("no read went in a convoy")
	}
	for _, path := range r.packs("a") {
		info, err := os.Stat(path)
		must(t, errors.Join(err, os.WriteFile(path, make([]byte, info.Size()), 0o600)))
	}
	r.checkInPassing(200)
	r.stop("a")
	r.checkInPassing(200)
}

func TestReadsWaitForCompanyOnlyBehindACall(t *testing.T) {
	t.Parallel()
	var d readQueue
	add := func(size int) int {
		d.mu.Lock()
		d.next.add(&passingRead{parts: []storage.Part{{End: size}}})
		return len(d.dispatch().reads)
	}
	if got := fmt.Sprint(add(100), add(100), add(100), add(readBatchBytes)); got != "1 0 0 3" {
		t.Errorf("the calls took %s reads", got)
	}
}

func FuzzAReadBatchIsBounded(f *testing.F) {
	f.Add((&readBatch{reads: []*passingRead{{key: "k", offset: 3, parts: []storage.Part{{End: 5}, {Start: 9, End: 20}}}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		v, err := decodeReadBatch(data)
		if again, _ := decodeReadBatch(v.encode()); err == nil && (v.bytes > readBatchBytes+maxPassingRead || again.bytes != v.bytes) {
			t.Errorf("its reply has %d bytes, and then %d", v.bytes, again.bytes)
		}
	})
}
