package workload

import (
	"context"
	"fmt"

	"paddock/internal/lab/ledger"
	"paddock/internal/lab/verify/history"
)

// addPayments makes a tenant large for each kind of key. Each of its marks then changes pages all over
// its indexes, which the checks of integrity compare with their table.
func (w *Workload) addPayments(ctx context.Context) error {
	if w.LargeMB == 0 {
		return nil
	}
	for i, keys := range ledger.KeyKinds[:min(len(ledger.KeyKinds), len(w.tenants))] {
		sql := ledger.Payments{Size: w.LargeMB * 1e6 / int64(i+1), Keys: keys}.SQL("marks")
		if _, err := w.persist(ctx, w.tenants[i].pipeline(history.Admin, "", 0, object{"type": "sequence", "sql": sql}, closeStream)); err != nil {
			return fmt.Errorf("add %d MB of payments: %w", w.LargeMB, err)
		}
	}
	return nil
}
