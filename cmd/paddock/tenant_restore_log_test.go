package main

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestRunsThatStartTogetherShareTheirLogsKey(t *testing.T) {
	t.Parallel()
	for range 20 {
		path, keys := filepath.Join(t.TempDir(), "log"), make([]string, 8)
		var runs sync.WaitGroup
		for i := range keys {
			runs.Go(func() {
				log, err := openRestoreLog(path, restoreOrder{})
				if err == nil {
					keys[i], err = log.Key, log.close()
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		if runs.Wait(); len(slices.Compact(keys)) != 1 {
			t.Fatalf("the runs have the keys %v", keys)
		}
	}
}
