// Package leveltest holds messages and stored values to the form that they have at this release's oldest level.
package leveltest

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// samples is enough to meet each of the 16 values that a kind or an operation gets.
const samples = 200

// Keeps requires the encodings of some made-up values to have the digest that they had in the release before.
// Every field gets a value from its name, so a new field changes the digest only if it is encoded. One with the tag
// leveltest:"zero" gets none, and needs a test of its own that nothing sets it at the oldest level.
func Keeps[T any](t *testing.T, digest string, encode func(*T) []byte) {
	t.Helper()
	var all []byte
	for sample := range samples {
		v := new(T)
		fill(reflect.ValueOf(v).Elem(), fmt.Sprint(sample))
		all = wire.Bytes(all, encode(v))
	}
	if got := fmt.Sprintf("%016x", xxh3.Hash(all)); got != digest {
		t.Errorf("%v has changed at level %d, from digest %s to %s. Put the change under level.Has, unless it only renames a field",
			reflect.TypeFor[T](), level.Own.Now(), digest, got)
	}
}

func fill(v reflect.Value, path string) {
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // which can be set even if it isn't exported
	n := xxh3.HashString(path) >> 44
	if v.Type().Size() == 1 {
		n %= 16
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(int64(n), 0).UTC()))
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(n)
	case kind == reflect.Bool:
		v.SetBool(n%2 == 1)
	case kind == reflect.String:
		v.SetString(fmt.Sprint(n))
	case kind == reflect.Pointer:
		v.Set(filled(v.Type().Elem(), path).Addr())
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(filled(v.Type().Key(), path+".key"), filled(v.Type().Elem(), path))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), int(n%3), int(n%3)))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), fmt.Sprint(path, ".", i))
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.Tag.Get("leveltest") != "zero" {
				fill(value, path+"."+field.Name)
			}
		}
	}
}

func filled(t reflect.Type, path string) reflect.Value {
	v := reflect.New(t).Elem()
	fill(v, path)
	return v
}
