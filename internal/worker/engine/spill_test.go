package engine_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/worker/engine"
)

// A keptAnswer is that of a request which only its stream can repeat.
type keptAnswer struct {
	tn           *tenant
	body, answer []byte
}

func (k keptAnswer) resend() []byte {
	answer, _, err := k.tn.Serve(k.tn.t.(*testing.T).Context(), k.tn.request("k", k.body), nil)
	must(k.tn.t, err)
	return answer
}

// keepAnswers has an engine keep three times as much for resends as it has memory for open transactions.
func keepAnswers(t *testing.T, dir string) (e *engine.Engine, kept []keptAnswer) {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: dir, BusyMemory: 8 << 20})
	must(t, err)
	t.Cleanup(e.Close)
	for range 8 {
		tn := newTenant(t, e, bank)
		for i := range 10 { // the first two make room for later ones
			large := execute(fmt.Sprintf(`SELECT hex(randomblob(%d))`, 60_000+7001*i))
			s, last := tn.stream().script(`BEGIN CONCURRENT`), execute(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`)
			k := keptAnswer{tn: tn, body: s.body(large, last)}
			if i%2 == 1 {
				k.body = s.body(large, execute(`DELETE FROM accounts`), execute(`ROLLBACK`), closeStream)
			}
			if k.answer = k.resend(); i >= 2 {
				kept = append(kept, k)
			}
			time.Sleep(time.Second)
		}
	}
	return e, kept
}

// openIn returns this process's descriptors of the files in a folder, as paths.
func openIn(dir string) (paths []string) {
	all, _ := filepath.Glob("/proc/self/fd/*")
	for _, path := range all {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, dir+"/") {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestAnswersThatAreKeptForAResendLeaveTheMemoryToTransactions(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dir := t.TempDir()
		e, kept := keepAnswers(t, dir)
		bystander := newTenant(t, e, bank)
		for range 3 {
			bystander.stream().script(`BEGIN CONCURRENT`).script(balances)
		}
		for i, k := range kept {
			if again := k.resend(); len(again) < 120_000 || !bytes.Equal(again, k.answer) {
				t.Fatalf("resend %d got %.200s", i, again)
			}
		}

		gone := kept[len(kept)-1]
		gone.tn.Close()
		synctest.Wait()
		content, err := os.ReadFile(openIn(dir)[0])
		must(t, err)
		equal(t, bytes.Contains(content, gone.answer[1000:1100]), false)
		time.Sleep(6 * time.Minute)
		equal(t, len(openIn(dir)), 0)
	})
}

func TestAKeptAnswerThatTheDiskHasDamagedIsNeverSent(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		dir := t.TempDir()
		_, kept := keepAnswers(t, dir)
		k, path := kept[len(kept)-2], openIn(dir)[0]
		content, err := os.ReadFile(path)
		must(t, err)
		content[bytes.Index(content, k.answer[1000:1100])] ^= 1
		must(t, os.WriteFile(path, content, 0o600))
		results, err := k.tn.stream().take(k.resend())
		must(t, err)
		equal(t, results[1].String(), "STREAM_EXPIRED")
	})
}

func TestAResendPassesTheAnswersThatWaitToBeErased(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		e, kept := keepAnswers(t, t.TempDir())
		queue, _ := e.SpillLocks()
		queue.Lock()
		defer queue.Unlock()
		kept[len(kept)-9].tn.Close()
		k := kept[len(kept)-1]
		equal(t, bytes.Equal(k.resend(), k.answer), true)
	})
}

func TestAResendThatTheDiskKeepsPastItsDeadlineIsRefusedAndMayBeSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		e, kept := keepAnswers(t, t.TempDir())
		_, access := e.SpillLocks()
		for _, k := range kept[len(kept)-2:] {
			req := k.tn.request("k", k.body)
			req.Deadline = time.Now()
			access.Lock()
			_, _, err := k.tn.Serve(t.Context(), req, nil)
			access.Unlock()
			is(t, err, engine.ErrOverloaded)
			equal(t, bytes.Equal(k.resend(), k.answer), true)
		}
	})
}

func TestAStreamGoesOnWhileItsAnswerIsWrittenToTheDisk(t *testing.T) {
	dir := t.TempDir()
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: dir, BusyMemory: 8 << 20})
	must(t, err)
	t.Cleanup(e.Close)
	_, access := e.SpillLocks()
	tn := newTenant(t, e, bank)
	s := tn.stream().script(`BEGIN CONCURRENT`)
	large, undo := execute(`SELECT hex(randomblob(400000))`), execute(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`)

	access.RLock()
	first := keptAnswer{tn: tn, body: s.body(large, undo)}
	first.answer = first.resend()
	for access.TryRLock() { // until the write has begun to wait
		access.RUnlock()
		time.Sleep(time.Millisecond)
	}
	equal(t, bytes.Equal(first.resend(), first.answer), true)
	_, err = s.take(first.answer)
	must(t, err)
	s.script(`ROLLBACK`)
	s.script(`BEGIN CONCURRENT`)
	next := keptAnswer{tn: tn, body: s.body(large, undo)}
	next.answer = next.resend()
	access.RUnlock()

	onDisk := func(k keptAnswer) bool {
		return slices.ContainsFunc(openIn(dir), func(path string) bool {
			content, _ := os.ReadFile(path) // it may just have closed
			return bytes.Contains(content, k.answer[1000:1100])
		})
	}
	for !onDisk(next) || onDisk(first) {
		time.Sleep(time.Millisecond)
	}
	equal(t, bytes.Equal(next.resend(), next.answer), true)
}
