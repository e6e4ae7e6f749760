package sqltext

import "bytes"

// AsksOfLastWrite says whether a statement calls that function, such as changes(), with nothing between the brackets, outside its RETURNING.
func AsksOfLastWrite(sql []byte, function string) bool {
	call := []byte("()")
	if !bytes.Contains(sql, call) {
		return false
	}
	for len(sql) > 0 {
		n, _ := Piece(sql)
		is := func(word string) bool { return bytes.EqualFold(sql[:n], []byte(word)) }
		switch {
		case is("returning"):
			return false
		case is(function) && bytes.HasPrefix(bytes.TrimLeft(sql[n:], " \t\r\n"), call):
			return true
		}
		sql = sql[n:]
	}
	return false
}
