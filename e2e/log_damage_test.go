package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster"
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
