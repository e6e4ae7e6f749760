package workload

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"paddock/internal/deploy/process"
	"paddock/internal/lab/verify/history"
)

// Backups says with which program the run takes backups, and where it keeps them.
type Backups struct {
	Binary, Dir string
	Follow      bool // a continuous backup does the copying
	Encrypted   bool // so the keys need a place too
}

const (
	backingUp  Kind = "backup"
	fromBackup Kind = "from-backup"
)

const readPerBackup = 4 // tenants

// backUp takes one backup after another, and reads a few tenants from each that succeeds.
func (w *Workload) backUp(random *rand.Rand) {
	place := filepath.Join(w.Backups.Dir, "place")
	_ = os.MkdirAll(place, 0o700) // if it is missing, every backup fails and the report shows that
	run := []string{"run", place}
	if w.Backups.Encrypted {
		run = append(run, "--keys", place+"-of-keys")
		_ = os.MkdirAll(place+"-of-keys", 0o700) // likewise
	}
	followers, pruning := w.copiers(run), history.Unpack
	for _, f := range followers {
		defer f.Kill()
		pruning = history.BackUp // one that is starting stops it
	}
	for w.Pause(time.Duration(random.Int64N(int64(2 * time.Second)))) {
		for _, f := range followers {
			if random.IntN(8) == 0 {
				f.Kill()
			}
			_ = f.Start() // or else every backup fails, and the report shows that
		}
		start, sound := w.History.Now(), false
		w.newOp(backingUp, w.tenants[0], Worker{}, 0).run(func(o *op) {
			sound = o.command(history.BackUp, run...) &&
				(random.IntN(2) == 0 || o.prune(pruning, place)) &&
				(random.IntN(4) > 0 || o.command(history.Unpack, "check", place, "--pages"))
		}, func() {})
		for i := 0; sound && i < readPerBackup; i++ {
			o := w.newOp(fromBackup, w.drawTenant(random), w.Workers[random.IntN(len(w.Workers))], random.Uint64())
			exported := make(chan struct{})
			w.running.Go(func() { o.run(func(o *op) { o.readBackup(place, start, exported) }, func() {}) })
			<-exported
		}
	}
}

// prune may be refused because a fault hides the cluster's holds, or has left them unconfirmed. It must then succeed without the cluster.
func (o *op) prune(step history.Step, place string) bool {
	args := []string{"prune", place, "--keep-days", "0"}
	if o.command(step, args...) {
		return true
	}
	refused := &o.Sends[len(o.Sends)-1]
	if !strings.Contains(refused.Message, "--cluster-is-gone") && !strings.Contains(refused.Message, "migrate confirm") {
		return false
	}
	refused.Step = history.BackUp
	return o.command(step, append(args, "--cluster-is-gone")...)
}

func (w *Workload) copiers(run []string) (all []*process.Process) {
	const parts = 2
	for part := 1; w.Backups.Follow && part <= parts; part++ {
		all = append(all, &process.Process{
			Argv: slices.Concat([]string{w.Backups.Binary, "backup"}, run, []string{"--follow", "--part", fmt.Sprint(part, "/", parts)}),
			Env:  w.backupEnv(), Log: filepath.Join(w.Backups.Dir, fmt.Sprint("follower-", part, ".log")),
		})
	}
	return all
}

func (w *Workload) backupEnv() []string {
	var urls []string
	for _, worker := range w.Workers {
		urls = append(urls, worker.URL)
	}
	return []string{"PADDOCK_URL=" + strings.Join(urls, ","), "PADDOCK_TOKEN=" + w.AdminToken}
}

// readBackup reads its tenant from the latest snapshot, whose backup began at start. It closes exported once it has left the place.
func (o *op) readBackup(place string, start time.Duration, exported chan<- struct{}) {
	path := filepath.Join(o.Backups.Dir, "export.db")
	o.command(history.Unpack, "export", place, o.Tenant, path)
	file, err := os.ReadFile(path)
	_ = os.Remove(path) // or the next export fails
	close(exported)
	if err == nil {
		o.copySince(start, history.Copy, func(name string) reply { return o.do(o.home, o.upload("tenants/"+name, file)) })
	}
}

// command runs and records a `paddock backup` command, and says whether it succeeded.
func (o *op) command(step history.Step, args ...string) bool {
	cmd := exec.Command(o.Backups.Binary, append([]string{"backup"}, args...)...)
	cmd.Env = append(os.Environ(), o.backupEnv()...)
	s := history.Send{Step: step, Worker: "backup " + args[0], Start: o.History.Now(), Status: http.StatusOK}
	output, err := cmd.CombinedOutput()
	s.End = o.History.Now()
	if err != nil {
		s.Status, s.Code, s.Message = http.StatusInternalServerError, "COMMAND_FAILED", string(output)+err.Error()
	}
	o.Sends = append(o.Sends, s)
	return err == nil
}
