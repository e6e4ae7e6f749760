package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
)

// unreadLog returns the path of a pipe that nobody reads, and a function that fills it.
func (s site) unreadLog() (fifo string, fill func()) {
	fifo = filepath.Join(s.t.TempDir(), "log")
	s.must(unix.Mkfifo(fifo, 0o600))
	pipe, err := unix.Open(fifo, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	s.must(err)
	s.t.Cleanup(func() { unix.Close(pipe) })
	return fifo, func() {
		for err == nil {
			_, err = unix.Write(pipe, []byte{'x'})
		}
	}
}

func TestANodeThatFailsExitsThoughItsLogIsStalled(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	fifo, fill := s.unreadLog()
	fill()
	// Its directory is locked by the worker that runs.
	second := &process.Process{Name: "second", Argv: s.Node("worker-0").Argv, Env: s.Node("worker-0").Env, Log: fifo}
	s.must(second.Start())
	defer second.Kill()
	s.soon("it exits", func() bool { return !second.Running() })
}

func TestAStalledLogStopsNoFailover(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	fifo, fill := s.unreadLog()
	stalled := s.Node("worker-0")
	s.must(stalled.Stop())
	stalled.Log, fifo = fifo, stalled.Log
	s.start(stalled)
	stalled.Log = fifo // which a failure prints
	s.awaitStatus(true, "")

	var tokens []string
	for i := range 6 {
		name := fmt.Sprint("t", i)
		tokens = append(tokens, s.create(name, ""))
		s.sql(tokens[i], "CREATE TABLE t(v)").gives("")
		s.admin("POST /v1/tenants/"+name+"/move", fmt.Sprintf(`{"to": "worker-%d"}`, i%3)).is(http.StatusOK)
	}
	s.awaitStatus(true, "")
	fill()
	s.Node("worker-2").Kill()
	for _, token := range tokens {
		s.soon("a write commits", func() bool {
			return s.through("worker-1").sql(token, "INSERT INTO t VALUES (1)").status == http.StatusOK
		})
	}
}
