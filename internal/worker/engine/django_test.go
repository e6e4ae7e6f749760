package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/django"
)

func isDjangos(function string) bool {
	return function == "any_value" ||
		slices.ContainsFunc(django.Functions, func(f django.Function) bool { return f.Name == function }) ||
		slices.ContainsFunc(django.Measures, func(m django.Measure) bool { return m.Name == function })
}

func TestDjangosFunctionsWorkInQueriesAndIndexes(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE TABLE t(at); INSERT INTO t VALUES ('2026-03-31 22:30:00')`).stream()
	const day = `django_datetime_cast_date(at, 'Europe/Berlin', 'UTC')`
	const python, sqlites = `SELECT 'É' REGEXP '(?i)^\w$'`, `SELECT 'É' REGEXP '^\w$'`
	s.want(`SELECT `+day+` FROM t`, "2026-04-01")
	s.script(`CREATE UNIQUE INDEX days ON t(` + day + `)`)
	s.want(`INSERT INTO t VALUES ('2026-04-01 12:00:00')`, "SQLITE_CONSTRAINT")
	s.want(`CREATE INDEX shuffled ON t(rand())`, "SQLITE_ERROR")
	s.want(python, "1")
	s.want(sqlites, "0")
	s.want(`SELECT var_pop(value), var_samp(value), any_value(value), stddev_samp(nullif(value, 1)) IS NULL `+
		`FROM generate_series(1, 3, 2)`, "1,2,1,1")
}

func TestDjangosFunctionsKeepTheLimits(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(a)`)
	tn.stream().want(`SELECT length(repeat('ab', 9e18 | 0))`, "SQLITE_TOOBIG")
	tn.stream().want(`SELECT length(lpad('a', 9223372036854775807, 'é'))`, "SQLITE_TOOBIG")
	tn.stream().want(`SELECT 'a' REGEXP '(?u)((a{99}){99}){99}'`, "SQLITE_ERROR")
	tn.SetLimits(engine.Limits{MemoryBytes: 16 << 20})
	tn.stream().want(`SELECT length(repeat('ab', 10000000))`, "SQLITE_NOMEM")
	tn.SetLimits(engine.Limits{SQLTime: 100 * time.Millisecond})
	endless := strings.Repeat("(?=.*", 10) + "b" + strings.Repeat(")", 10)
	tn.stream().want(`SELECT repeat('a', 1000) REGEXP '(?u)`+endless+`'`, "SQL_TIMEOUT")
}
