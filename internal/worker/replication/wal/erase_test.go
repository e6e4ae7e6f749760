package wal

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/storage/storagetest"
)

func TestAQuietLogErasesWhatWasReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret = "a deleted tenant's row"
		dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 0))
		l := openLog(t, dir)
		for range 50 { // into the fourth segment
			l.Append(nil, []byte(strings.Repeat(secret, 1<<20/len(secret))))
		}
		var kept []stored
		for minute := range 12 {
			kept = append(kept, l.add(r, 1, 100)...)
			l.sync()
			if minute == 7 {
				kept = kept[7:]
				l.Release(kept[0].offset)
			}
			time.Sleep(time.Minute)
		}
		kept = append(kept, l.add(r, 1, 100)...)
		l.sync()
		time.Sleep(2 * eraseEvery)
		l.mustClose()
		if files := storagetest.FilesWith(t, dir, secret); len(files) > 0 {
			t.Errorf("it is still in %v", files)
		}
		l = openLog(t, dir)
		defer l.mustClose()
		if !slices.EqualFunc(l.found[max(len(l.found)-len(kept), 0):], kept, stored.equal) {
			t.Errorf("of %d entries, %d are found", len(kept), len(l.found))
		}
	})
}
