package convert_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
)

func TestContentIsNotServedUnrepairedIfARepairWouldReadItOtherwise(t *testing.T) {
	e := newConverter(t)
	tn := tenantWith(t, e, writtenBy(t, e, core.UnsettledStamp, addedTariff))
	if err := e.ServeUnrepaired(t.Context(), tn.Database); !errors.Is(err, engine.ErrStaleIndexes) {
		t.Errorf("got %v", err)
	}
}

func TestAnExportReadsItsDefaultsAsItsOwnClusterWould(t *testing.T) {
	converters := map[bool]convert.Converter{}
	for _, young := range []bool{true, false} {
		e := newConverter(t)
		e.Young = func() bool { return young }
		converters[young] = e
	}
	for young, length := range map[bool]string{true: "3", false: "4"} {
		file := writtenBy(t, converters[young], core.UnsettledStamp, addedTariff)
		export := func() []byte {
			exported, err := io.ReadAll(converters[young].Declared(t.Context(), io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))))
			must(t, err)
			return exported
		}
		for _, s := range append(upgradedAndImported(t, converters[!young], export()), tenantWith(t, converters[young], file).repaired(t)) {
			s.want("SELECT length(tariff) FROM t", length)
		}
	}
}
