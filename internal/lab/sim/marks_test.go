package sim

import (
	"testing"
	"time"
)

// Its tenants are mostly cold, so that no replica shows that storage has gone back.
var oldBucket = scenario{script: &script{
	weather{
		Workers: 3, Domains: 3, Standbys: 2, Tenants: 4, Clients: 2, LogLimit: 1 << 30, CheckpointEvery: 100 * time.Millisecond, IdleAfter: 50 * time.Millisecond,
		Think: time.Second, Jitter: time.Millisecond, Fsync: time.Millisecond, Duration: 15 * time.Second, Bucket: true, Marks: true,
	},
	(*world).swapBucket,
}}

func TestNobodyServesFromAnOldCopyOfStorage(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 20 {
		if _, err := oldBucket.run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}
