package sqltext

import "bytes"

// AsksOfLastWrite says whether a statement has last_insert_rowid() or changes(), with nothing between the brackets, outside its RETURNING.
func AsksOfLastWrite(sql []byte) bool {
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
		case (is("last_insert_rowid") || is("changes")) && bytes.HasPrefix(bytes.TrimLeft(sql[n:], " \t\r\n"), call):
			return true
		}
		sql = sql[n:]
	}
	return false
}
