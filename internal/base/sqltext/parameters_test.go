package sqltext

import "testing"

func TestMisnumbered(t *testing.T) {
	t.Parallel()
	for sql, want := range map[string]string{
		`UPDATE t SET a = $2 WHERE id = $1`: "$2",
		`SELECT $1, $3, $2`:                 "$3",
		`SELECT ?, $1`:                      "$1",
		`SELECT $1, $2, $1, $3`:             "",
		`SELECT ?, :a, :a, $3`:              "",
		`SELECT ?2, ?1, $3`:                 "",
		`SELECT '$2', a$2, "$3", $1 -- $9`:  "",
		`SELECT ?, ?, ?, $9`:                "", // which can only be given by name
		`SELECT $`:                          "",
	} {
		if got := Misnumbered([]byte(sql), 3); got != want {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
}
