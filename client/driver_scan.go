//go:build go1.27

package client

import (
	"database/sql"
	"database/sql/driver"
	"reflect"
)

// Since Go 1.27 package sql shows a driver the destination. So text can reach a string as it is stored, and
// find its row when it is passed back. A time would be spelled anew on the way.
var _ driver.RowsColumnScanner = (*driverRows)(nil)

func (r *driverRows) ScanColumn(ctx driver.ScanContext, column int, dest any) error {
	value := r.row[column]
	if !takesText(reflect.TypeOf(dest)) {
		value = timeOrValue(value, r.of.types[column])
	}
	return sql.ConvertAssign(ctx, dest, value)
}

// takesText says whether a destination is a string or bytes, which may be nullable. Any other [sql.Scanner] converts for itself.
func takesText(dest reflect.Type) bool {
	for dest != nil && dest.Kind() == reflect.Pointer {
		dest = dest.Elem()
	}
	switch {
	case dest == nil:
		return false
	case dest.Kind() == reflect.Struct: // package sql's nullable types have their value first
		return dest.PkgPath() == "database/sql" && dest.NumField() > 0 && takesText(dest.Field(0).Type)
	case reflect.PointerTo(dest).Implements(reflect.TypeFor[sql.Scanner]()):
		return false
	}
	return dest.Kind() == reflect.String || dest.Kind() == reflect.Slice && dest.Elem().Kind() == reflect.Uint8
}
