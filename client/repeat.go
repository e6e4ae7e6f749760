package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"slices"
	"time"

	"paddock/api"
)

// A key stands for a body, and the client of 0.2.0 spelled times otherwise. So a key that seems to be
// reused may be that of the same call, from before its program was rebuilt.

// recallStamp lies too far ahead for any writer to run its request, but finds the key's receipt as any stamp does.
const recallStamp = "253402300799999"

type stampInContext struct{}

func stampOf(ctx context.Context) string {
	stamp, _ := ctx.Value(stampInContext{}).(string)
	return stamp
}

// asSentEarlier returns how to ask for the answer that 0.2.0's client got to the same statements, without running
// them. It returns no statements unless that may explain err.
func asSentEarlier(ctx context.Context, err error, statements ...Statement) (context.Context, []Statement) {
	if Code(err) != api.KeyReused || errors.Is(err, ErrOutcomeUnknown) {
		return ctx, nil
	}
	earlier, differs := slices.Clone(statements), false
	for i := range earlier {
		args := slices.Clone(earlier[i].Args)
		for j, arg := range args {
			if text, isTime := spelledEarlier(arg); isTime {
				args[j], differs = text, true
			}
		}
		earlier[i].Args = args
	}
	if !differs {
		return ctx, nil
	}
	return context.WithValue(ctx, stampInContext{}, recallStamp), earlier
}

func spelledEarlier(arg any) (_ any, isTime bool) {
	if named, ok := arg.(sql.NamedArg); ok {
		named.Value, isTime = spelledEarlier(named.Value)
		return named, isTime
	}
	value, _ := driver.DefaultParameterConverter.ConvertValue(arg) // it has been sent once
	t, isTime := value.(time.Time)
	return t.Format(time.RFC3339Nano), isTime
}
