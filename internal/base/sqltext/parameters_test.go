package sqltext

import "testing"

func TestMisnumbered(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string]string{
		`UPDATE t SET a = $2 WHERE id = $1`:  "$2",
		`SELECT $1, $3, $2`:                  "$3",
		`SELECT ?, $1`:                       "$1",
		`SELECT $1, $2, $1, $3`:              "",
		`SELECT ?, :a, :a, $3`:               "",
		`SELECT ?2, ?1, $3`:                  "",
		`SELECT '$2', a$2, "$3", $1 -- $9`:   "",
		`SELECT ?, ?, ?, $9`:                 "", // which can only be given by name
		`SELECT :2, :1`:                      ":2",
		`SELECT @p2, @p1`:                    "@p2",
		`SELECT @p1, @p0`:                    "@p1",
		`SELECT @p0, @p1, @price`:            "",
		`SELECT :1, :line3, @p3`:             "",
		`SELECT $2::bigint, $1::bigint`:      "$2::bigint",
		`SELECT $1::text::int, $2(x), $a::b`: "",
		`SELECT $2(x), $1`:                   "$2(x)",
		`SELECT $`:                           "",
	} {
		if got, _ := Misnumbered([]byte(sql), 3); got != want {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
}
