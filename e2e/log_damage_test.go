package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

func (s site) segments(worker *devcluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(worker.Dir, "log", "*.log"))
	s.ok(err)
	return paths
}

// inLog returns the segment that has the text, and where.
func (s site) inLog(worker *devcluster.Node, text string) (path string, at int) {
	s.soon(worker.Name+" has "+text, func() bool {
		for _, path = range s.segments(worker) {
			content, _ := os.ReadFile(path) // it may have been recycled
			if at = bytes.Index(content, []byte(text)); at >= 0 {
				return true
			}
		}
		return false
	})
	return path, at
}

func (s site) damageLog(worker *devcluster.Node, text string) {
	path, at := s.inLog(worker, text)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	s.ok(err)
	_, err = f.WriteAt([]byte{^text[0]}, int64(at))
	s.ok(err)
	s.ok(f.Close())
}

// withLoggedRow returns a tenant's token once all three workers have its row in their logs, and nothing else has.
func (s site) withLoggedRow(name, row string) (token string) {
	token = s.create(name, "")
	s.sql(token, "CREATE TABLE t(v)").gives("")
	s.soon("two standbys", func() bool { return len(s.show(name).Standbys) == 2 })
	s.sql(token, fmt.Sprintf("INSERT INTO t VALUES ('%s')", row)).gives("")
	for _, worker := range s.Role("worker") {
		s.inLog(worker, row)
	}
	return token
}

func TestDamagedLogsLoseNoSoundRecord(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const note, row = "a note that nobody needs", "a row that was acknowledged"
	exit := func(s site) {
		for _, worker := range s.Role("worker") {
			s.soon(worker.Name+" exits", func() bool { return !worker.Running() })
		}
	}
	for name, harm := range map[string]func(s site){
		"damage before the record, and a crash": func(s site) {
			killAll(s.Role("worker"))
			for _, worker := range s.Role("worker") {
				s.damageLog(worker, note)
			}
		},
		"damage after the record, which the scrub finds": func(s site) {
			s.withLoggedRow("later", "another "+note)
			s.admin("POST /v1/tenants/later/sleep", "").is(http.StatusOK)
			for _, worker := range s.Role("worker") {
				s.damageLog(worker, "another "+note)
			}
			exit(s)
		},
		"every segment is deleted": func(s site) {
			for _, worker := range s.Role("worker") {
				for _, path := range s.segments(worker) {
					s.ok(os.Remove(path))
				}
			}
			exit(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--balance=false"}})
			s.withLoggedRow("gone", note)
			s.admin("POST /v1/tenants/gone/sleep", "").is(http.StatusOK)
			token := s.withLoggedRow("acme", row)
			harm(s)
			s.ok(s.Restart(t.Context()))
			s.awaitStatus(true, `"problems":[]`)
			s.sql(token, "SELECT v FROM t").gives(row)
		})
	}
}

var logNote = regexp.MustCompile(`\{"directory":([^,]+),(?:"branch":\d+,)?"offset":(\d+)\}`)

// logNotes counts the notes of each directory's log that the stores have been given.
func (s site) logNotes() map[string]int {
	counts, seen := map[string]int{}, map[string]bool{}
	for _, store := range s.Role("store") {
		_ = filepath.WalkDir(store.Dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go
			content, _ := os.ReadFile(path)
			for _, note := range logNote.FindAllSubmatch(content, -1) {
				if !seen[string(note[0])] {
					seen[string(note[0])] = true
					counts[string(note[1])]++
				}
			}
			return nil
		})
	}
	return counts
}

// commitUntilNoted adds rows until every worker has noted some of them.
func (s site) commitUntilNoted(token string) (rows int) {
	before := s.logNotes()
	s.soon("two more notes of each log, since one may have been on its way", func() bool {
		s.sql(token, "INSERT INTO t VALUES ('after')").gives("")
		rows++
		notes := s.logNotes()
		maps.DeleteFunc(notes, func(directory string, count int) bool { return count < before[directory]+2 })
		return len(notes) == len(s.Role("worker"))
	})
	return rows
}

func TestATenantWaitsIfItsWorkersGoBackToCopiesOfTheirLogs(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: []string{"--balance=false"}})
	token, workers := s.withLoggedRow("acme", "before the copies"), s.Role("worker")
	for _, w := range workers {
		s.soon("a copy", func() bool {
			return os.RemoveAll(w.Dir+".copy") == nil && os.CopyFS(w.Dir+".copy", os.DirFS(w.Dir+"/log")) == nil
		})
	}
	rows := 1 + s.commitUntilNoted(token)
	swapLogs := func() {
		killAll(workers)
		for _, store := range s.Role("store") { // so the workers start without their notes
			store.Pause()
			defer store.Resume()
		}
		for _, w := range workers {
			s.ok(errors.Join(os.Rename(w.Dir+"/log", w.Dir+".other"), os.Rename(w.Dir+".copy", w.Dir+"/log"), os.Rename(w.Dir+".other", w.Dir+".copy")))
		}
		s.must(process.Each(workers, (*devcluster.Node).Start))
		for _, w := range workers {
			s.awaitListening(w)
		}
	}
	swapLogs()
	s.sql(token, "SELECT count(*) FROM t").refused(api.Unavailable)
	s.awaitStatus(false, "acme")

	// What the copies take meanwhile doesn't count against the real logs.
	s.commitUntilNoted(s.withLoggedRow("other", "on the copies"))
	s.soon("sleep", func() bool { return s.admin("POST /v1/tenants/other/sleep", "").status < http.StatusMultipleChoices })
	swapLogs()
	s.awaitStatus(true, `"problems":[]`)
	s.sql(token, "SELECT count(*) FROM t").gives(fmt.Sprint(rows))
}
