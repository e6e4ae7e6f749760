package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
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
					keys[i], err = log.Key, log.close(false)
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

func TestALogWhoseFirstLineWasCutShortIsStartedAgain(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "log")
	for text, usable := range map[string]bool{`{"vers`: true, `{"version":1,"cluster":"c","asked":"1h`: true, `{"version":1,"name":"mine"}`: false, "notes": false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			log, err := openRestoreLog(path, restoreOrder{})
			if err == nil {
				err = log.close(false)
			}
			if left, _ := os.ReadFile(path); (err == nil) != usable || !usable && string(left) != text {
				t.Errorf("%s became %s: %v", text, left, err)
			}
		}
	}
}

func TestATimeAgoStandsForTheLogsOnlyInTheCommandThatWasInterrupted(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "log")
	for i, run := range []struct {
		choice           string
		minute           int64
		finishes, usable bool
	}{{"a", 0, false, true}, {"b", 1, false, false}, {"a", 2, true, true}, {"a", 3, false, false}, {"b", 0, false, true}} {
		log, err := openRestoreLog(path, restoreOrder{Asked: "30m", Choice: run.choice, AtTime: time.Unix(60*run.minute, 0)})
		if err == nil {
			err = log.close(run.finishes)
		}
		if (err == nil) != run.usable || err == nil && log.AtTime.Unix() != 0 {
			t.Errorf("run %d got %+v, %v", i, log, err)
		}
	}
}
