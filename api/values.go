package api

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Values are SQLite's: nil, int64, float64, string or []byte. In JSON, a float always has a point or an
// exponent, infinity is 1e999, and a blob is {"base64": "…"}.
type Values []any

// Rows are the [Values] of a result.
type Rows [][]any

var errNoValue = errors.New(`a value must be null, a number, a string or {"base64": "…"}`)

// AppendValue appends one of the [Values] as JSON.
func AppendValue(b []byte, value any) ([]byte, error) {
	switch v := value.(type) {
	case nil:
		return append(b, "null"...), nil
	case int64:
		return strconv.AppendInt(b, v, 10), nil
	case float64:
		return appendFloat(b, v)
	case string:
		text, err := json.Marshal(v)
		return append(b, text...), err
	case []byte:
		return append(base64.StdEncoding.AppendEncode(append(b, `{"base64":"`...), v), `"}`...), nil
	}
	return nil, errNoValue
}

func appendFloat(b []byte, f float64) ([]byte, error) {
	if math.IsInf(f, 0) {
		return fmt.Appendf(b, "%.0fe999", math.Copysign(1, f)), nil
	}
	text, err := json.Marshal(f)
	if b = append(b, text...); !bytes.ContainsAny(text, ".e") {
		b = append(b, ".0"...)
	}
	return b, err
}

func appendList[T any](b []byte, list []T, item func([]byte, T) ([]byte, error)) (_ []byte, err error) {
	b = append(b, '[')
	for i := 0; i < len(list) && err == nil; i++ {
		if i > 0 {
			b = append(b, ',')
		}
		b, err = item(b, list[i])
	}
	return append(b, ']'), err
}

func appendValues(b []byte, values []any) ([]byte, error) { return appendList(b, values, AppendValue) }

// MarshalJSON implements [json.Marshaler].
func (v Values) MarshalJSON() ([]byte, error) { return appendValues(nil, v) }

// MarshalJSON implements [json.Marshaler].
func (r Rows) MarshalJSON() ([]byte, error) { return appendList(nil, r, appendValues) }

// UnmarshalJSON implements [json.Unmarshaler].
func (v *Values) UnmarshalJSON(text []byte) error {
	if err := decodeExactly(text, (*[]any)(v)); err != nil {
		return err
	}
	return convert(*v)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (r *Rows) UnmarshalJSON(text []byte) error {
	err := decodeExactly(text, (*[][]any)(r))
	for i := 0; i < len(*r) && err == nil; i++ {
		err = convert((*r)[i])
	}
	return err
}

func decodeExactly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// convert turns JSON's values into SQLite's.
func convert(values []any) (err error) {
	for i := 0; i < len(values) && err == nil; i++ {
		switch v := values[i].(type) {
		case nil, string:
		case json.Number:
			values[i], err = number(v)
		case map[string]any:
			text, ok := v["base64"].(string)
			if !ok || len(v) > 1 {
				return errNoValue
			}
			values[i], err = base64.StdEncoding.DecodeString(text)
		default:
			err = errNoValue
		}
	}
	return err
}

func number(n json.Number) (any, error) {
	if strings.ContainsAny(string(n), ".eE") {
		f, _ := n.Float64() // which is infinite if it is out of range
		return f, nil
	}
	i, err := n.Int64()
	if err != nil {
		return nil, fmt.Errorf("%.40s doesn't fit in 64 bits", n)
	}
	return i, nil
}
