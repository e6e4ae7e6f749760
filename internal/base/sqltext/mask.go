package sqltext

// AppendMasked appends sql with a ? in place of each literal, and with single spaces and no comments. Text in
// double quotes goes too, since SQLite may take it for a string, unless it looks like a plain name. It stops
// after the token that brings dst to limit bytes.
func AppendMasked(dst, sql []byte, limit int) []byte {
	for len(sql) > 0 && len(dst) < limit {
		n, blank := measure(sql)
		token, last := sql[:n], byte(' ')
		if len(dst) > 0 {
			last = dst[len(dst)-1]
		}
		sql = sql[n:]
		isBlobMark := is(token, "x") && startsWith(sql, "'")
		switch {
		case blank && last != ' ':
			dst = append(dst, ' ')
		case blank, isBlobMark:
		case literal(token), token[0] == '?':
			if last != '?' {
				dst = append(dst, '?')
			}
		default:
			dst = append(dst, token[:min(n, limit)]...)
		}
	}
	return dst
}

func literal(token []byte) bool {
	return token[0] == '\'' || token[0]-'0' < 10 || token[0] == '"' && !quotesName(token)
}

func quotesName(token []byte) bool {
	for _, c := range token[1:max(len(token)-1, 1)] {
		if !InWord(c) {
			return false
		}
	}
	return len(token) > 2 && token[1]-'0' >= 10
}
