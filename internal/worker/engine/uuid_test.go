package engine_test

import (
	"testing"
	"time"
)

func TestUUIDs(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE t(a DEFAULT (uuid4()), b DEFAULT (gen_random_uuid()), c DEFAULT (uuid7()), n);
		CREATE UNIQUE INDEX packed ON t(uuid_blob(a))`).stream()
	before := int(time.Now().UnixMilli())
	s.want(`INSERT INTO t(n) SELECT value FROM generate_series(1, 100)`, "")
	s.want(`SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM t WHERE a || b REGEXP '^([0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}){2}$'
		AND c GLOB '*-*-7*-[89ab]*-*' AND uuid7_timestamp_ms(c) BETWEEN ? AND ? AND uuid_str(uuid_blob(c)) = c`, "100,100,100", before, int(time.Now().UnixMilli()))
	const id = "01020304-05ff-7708-890a-0b0c0d0e0f10"
	for call, want := range map[string]string{
		`uuid_str('{0102030405FF7708-890A0b0c-0d0e0f10}')`:                                              id,
		`uuid_str(x'0102030405ff7708890a0b0c0d0e0f10')`:                                                 id,
		`uuid7_timestamp_ms('` + id + `')`:                                                              "1108152157695",
		`uuid7_timestamp_ms(uuid7(1700000000))`:                                                         "1700000000000",
		`coalesce(uuid7(-1), uuid7(1.5), uuid7('x'), uuid7(281474976711), uuid7_timestamp_ms(uuid4()))`: "NULL",
		`coalesce(uuid_str(NULL), uuid_str(''), uuid_str(5), uuid_blob(x'01'), uuid_blob('` + id + `0'), uuid_blob('g` + id[1:] + `'))`: "NULL",
	} {
		s.want("SELECT "+call, want)
	}
}

func TestAConcurrentTransactionKeepsTheUUIDsThatItWasTold(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(a DEFAULT (uuid4()), b DEFAULT (uuid7())); CREATE TABLE other(n)`)
	s := tn.stream()
	s.want("BEGIN CONCURRENT", "")
	told := s.run(`INSERT INTO t DEFAULT VALUES RETURNING a, b`).String()
	tn.stream().want(`INSERT INTO other VALUES (1)`, "")
	time.Sleep(2 * time.Millisecond)
	s.want("COMMIT", "")
	s.want(`SELECT a, b FROM t`, told)
}
