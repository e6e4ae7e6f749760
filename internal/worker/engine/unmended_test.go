package engine_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
)

func TestContentIsNotServedUnmendedIfAMendWouldReadItOtherwise(t *testing.T) {
	e := newEngine(t)
	tn := tenantWith(t, e, writtenBy(t, e, core.UnsettledStamp, addedTariff))
	if err := tn.ServeUnmended(t.Context()); !errors.Is(err, engine.ErrStaleIndexes) {
		t.Errorf("got %v", err)
	}
}

func TestAnExportReadsItsDefaultsAsItsOwnClusterWould(t *testing.T) {
	engines := map[bool]*engine.Engine{}
	for _, young := range []bool{true, false} {
		e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), Young: func() bool { return young }})
		must(t, err)
		t.Cleanup(e.Close)
		engines[young] = e
	}
	for young, length := range map[bool]string{true: "3", false: "4"} {
		file := writtenBy(t, engines[young], core.UnsettledStamp, addedTariff)
		export := func() []byte {
			exported, err := io.ReadAll(engines[young].Declared(t.Context(), io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))))
			must(t, err)
			return exported
		}
		for _, s := range append(upgradedAndImported(t, engines[!young], export()), tenantWith(t, engines[young], file).mended(t)) {
			s.want("SELECT length(tariff) FROM t", length)
		}
	}
}
