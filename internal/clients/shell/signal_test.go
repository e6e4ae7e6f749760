package shell

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
)

func TestAStatementThatASignalHasCutShortIsNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), signalLag/2)
		defer cancel()
		statements := make(chan statement, 2)
		if err := split(ctx, bytes.NewBufferString("SELECT 1; DELETE FROM t"), statements); err == nil || len(statements) != 1 {
			t.Errorf("%d statements were passed on (%v)", len(statements), err)
		}
	})
}
