package app

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// nodeCallers is how many loops one Node process runs, each with a client and a tenant of its own.
const nodeCallers = 32

// NodeProgram returns the path of one of the programs in the folder clients/bench.
func NodeProgram(dir, name string) string { return filepath.Join(dir, "dist", "bench", name+".js") }

// CheckNode reports that those programs aren't built.
func CheckNode(dir string) error {
	if _, err := os.Stat(NodeProgram(dir, "main")); err != nil {
		return fmt.Errorf("the program for Node.js is missing (%w): run `npm ci` in the source's clients/bench, and give that folder as --node-dir", err)
	}
	return nil
}

// The job and the outcome of clients/bench/main.ts, which explains their fields.
type (
	nodeJob struct {
		Client   string       `json:"client"`
		Work     Work         `json:"work"`
		WarmupS  int          `json:"warmupS"`
		MeasureS int          `json:"measureS"`
		Callers  []nodeCaller `json:"callers"`
	}
	nodeCaller struct {
		Address
		Tenant   int64                  `json:"tenant"`
		FirstRef string                 `json:"firstRef"`
		Balances [ledger.Accounts]int64 `json:"balances"`
	}
	nodeOutcome struct {
		CPUMicroseconds int64     `json:"cpuUs"`
		Requests        int64     `json:"requests"`
		WaitsMS         []float64 `json:"waitsMs"`
		Postings        []int     `json:"postings"`
	}
)

// measureNode lets real clients in one Node process send the work, flat out. Node checks the answers, and
// ends at the first that is wrong or an error.
func (p Plan) measureNode(ctx context.Context, m *meter, l Load) (Figures, error) {
	job := nodeJob{Client: l.Client, Work: l.Work, WarmupS: bench.Seconds(p.Warmup), MeasureS: bench.Seconds(p.Duration)}
	tenants := m.tenants[max(len(m.tenants)-nodeCallers, 0):]
	var first []ledger.Posting
	for i, t := range tenants {
		balances, err := readBalances(ctx, m.db.Query(t))
		if err != nil {
			return Figures{}, err
		}
		first = append(first, t.Book.Next())
		job.Callers = append(job.Callers, nodeCaller{m.db.Address(t), t.Number, first[i].Ref, balances})
	}
	used, outcome, err := p.runNode(ctx, m, job)
	if err != nil {
		return Figures{}, err
	}
	for i, t := range tenants {
		fate := ledger.Acknowledged
		if outcome.Postings[i] == 0 {
			fate = ledger.Refused
		}
		t.Book.Settle(first[i], fate)
		for range outcome.Postings[i] - 1 {
			t.Book.Settle(t.Book.Next(), fate)
		}
	}
	waits := load.Second{Finished: int64(len(outcome.WaitsMS))}
	for _, ms := range outcome.WaitsMS {
		waits.Succeeded.Add(time.Duration(ms * float64(time.Millisecond)))
	}
	used.client, used.requests = time.Duration(outcome.CPUMicroseconds)*time.Microsecond, outcome.Requests
	classes := map[string]load.Second{l.Work.class(): waits}
	return used.figures(l, job.MeasureS, func(class string) load.Second { return classes[class] }), nil
}

// runNode reads the program's three lines: one as it begins to measure, one as it stops, and its outcome.
func (p Plan) runNode(ctx context.Context, m *meter, job nodeJob) (used usage, outcome nodeOutcome, err error) {
	input, err := json.Marshal(job)
	if err != nil {
		return used, outcome, err
	}
	var complaint bytes.Buffer
	node := exec.CommandContext(ctx, "node", NodeProgram(p.NodeDir, "main"))
	node.Stdin, node.Stderr = bytes.NewReader(input), &complaint
	output, err := node.StdoutPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		return used, outcome, err
	}
	lines := json.NewDecoder(output)
	mark := func() error { return lines.Decode(new(string)) }
	if err = mark(); err == nil {
		used, err = m.during(ctx, func() (err error) {
			if began := time.Now(); m.roll != nil {
				if err = m.roll(); err == nil && time.Since(began) > p.Duration {
					err = fmt.Errorf("the roll took %.0f s, and outlasted Node.js: raise --duration", time.Since(began).Seconds())
				}
			}
			return errors.Join(err, mark())
		})
	}
	err = errors.Join(err, lines.Decode(&outcome))
	if failed := node.Wait(); failed != nil {
		err = fmt.Errorf("node: %w\n%s", failed, &complaint)
	}
	return used, outcome, err
}
