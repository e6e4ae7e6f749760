package test

import (
	"bufio"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// killWriter kills acme's writer, and starts it again once another has taken over. Any goroutine may call it.
func (r *rig) killWriter() {
	before, err := r.admin.ShowTenant(r.Context(), "acme")
	if err == nil {
		writer := r.cluster.Node(before.Writer)
		writer.Kill()
		if _, err = r.admin.Tenant("acme").Exec(r.Context(), "SELECT 1"); err == nil {
			err = writer.Start()
		}
	}
	if err == nil {
		err = r.cluster.WaitReady(r.Context())
	}
	if err != nil {
		r.Error(err)
	}
}

// A framework's application has the tables accounts(id, balance), with the rows 1 and 2, and entries(transfer, account_id, cents).
// For each number that it reads, it moves that many cents from one account to the other, in one transaction with two
// entries. It answers each with a line: "ok", or the error.
type books struct {
	mu       sync.Mutex
	outcomes map[int64]string
	last     atomic.Int64 // the number of the latest transfer
	made     atomic.Int64
}

func (b *books) work(app *exec.Cmd, stop *atomic.Bool) error {
	var complaints strings.Builder
	app.Stderr = &complaints
	in, _ := app.StdinPipe()
	out, _ := app.StdoutPipe()
	if err := app.Start(); err != nil {
		return err
	}
	for lines := bufio.NewScanner(out); !stop.Load(); {
		transfer := b.last.Add(1)
		_, _ = fmt.Fprintln(in, transfer)
		if !lines.Scan() {
			stop.Store(true)
			return fmt.Errorf("the application has ended: %w\n%s", app.Wait(), &complaints)
		}
		b.mu.Lock()
		b.outcomes[transfer] = lines.Text()
		b.mu.Unlock()
		if lines.Text() == "ok" {
			b.made.Add(1)
		}
	}
	_ = in.Close()
	return app.Wait()
}

var (
	inDoubt    = regexp.MustCompile(`OUTCOME_UNKNOWN`)
	notApplied = regexp.MustCompile(`STREAM_EXPIRED|UNAVAILABLE|OVERLOADED|SQLITE_BUSY`)
)

// keepsBooks runs three copies of an application while the writer is killed twice, and checks the books against what they said.
func (r *rig) keepsBooks(name string, args ...string) {
	b := &books{outcomes: map[int64]string{}}
	var stop atomic.Bool
	var apps sync.WaitGroup
	for range 3 {
		apps.Go(func() {
			if err := b.work(r.command(name, args...), &stop); err != nil {
				r.Error(err)
			}
		})
	}
	for kills := 0; kills <= 2 && !r.Failed(); kills++ {
		if kills > 0 {
			r.killWriter()
		}
		for goal, limit := b.made.Load()+40, time.Now().Add(3*time.Minute); b.made.Load() < goal && !r.Failed(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(limit) {
				r.Errorf("the application makes no transfers after %d kills", kills)
			}
		}
	}
	stop.Store(true)
	apps.Wait()

	made, unknown := []string{"0"}, []string{}
	for transfer, outcome := range b.outcomes {
		switch id := strconv.FormatInt(transfer, 10); {
		case outcome == "ok":
			made = append(made, id)
		case inDoubt.MatchString(outcome):
			unknown = append(unknown, id)
		case !notApplied.MatchString(outcome):
			r.Errorf("transfer %d: %s", transfer, outcome)
		}
	}
	r.Logf("of %d transfers, %d were made and %d are unknown", len(b.outcomes), len(made)-1, len(unknown))
	r.want("SELECT count(DISTINCT transfer) FROM entries WHERE transfer IN ("+strings.Join(made, ",")+")", strconv.Itoa(len(made)))
	r.want("SELECT group_concat(transfer) FROM entries WHERE transfer NOT IN ("+strings.Join(slices.Concat(made, unknown), ",")+")", "")
	r.want("SELECT transfer FROM entries GROUP BY 1 HAVING count(*) != 2 OR sum(cents) != 0 OR max(cents) != transfer", "")
	r.want("SELECT count(*) FROM accounts WHERE balance = (SELECT sum(cents) FROM entries WHERE account_id = accounts.id)", "2")
}

// wantRebuiltAccounts checks an application's migrations. The first makes the tables and transfer 0.
// The second rebuilds accounts, to make its column name NOT NULL.
func (r *rig) wantRebuiltAccounts(onDelete string) {
	r.want(`SELECT "notnull" FROM pragma_table_info('accounts') WHERE name = 'name'`, "1")
	r.want(`SELECT "table" || ' ' || on_delete FROM pragma_foreign_key_list('entries')`, "accounts "+onDelete)
	r.want("SELECT count(*) FROM entries JOIN accounts ON accounts.id = account_id", "2")
}
