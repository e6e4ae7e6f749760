package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

// shifted returns SQL that makes the same schema at other root pages, and with another cookie.
func shifted(pages int, schema string) string {
	return fmt.Sprintf(`CREATE TABLE filler AS SELECT zeroblob(%d); %s; %s DROP TABLE filler;`,
		4096*pages, schema, strings.Repeat(`CREATE VIEW raises AS SELECT 1; DROP VIEW raises;`, pages))
}

// countingEngine returns an engine, and a count of the times that it had no connection ready for a schema.
func countingEngine(t *testing.T) (e *engine.Engine, misses func() int) {
	registry := prometheus.NewRegistry()
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), Metrics: registry})
	must(t, err)
	t.Cleanup(e.Close)
	return e, func() (count int) {
		families, err := registry.Gather()
		must(t, err)
		for _, f := range families {
			for _, m := range f.GetMetric() {
				if label := fmt.Sprint(m.GetLabel()); strings.Contains(label, `"opened"`) {
					count += int(m.GetCounter().GetValue())
				}
			}
		}
		return count
	}
}

func TestTenantsShareAConnectionWhereverTheirTablesLie(t *testing.T) {
	e, misses := countingEngine(t)
	var tenants []*tenant
	for i := range 8 {
		tenants = append(tenants, newTenant(t, e, shifted(i, notes+fmt.Sprintf(`
			CREATE VIRTUAL TABLE search USING fts5(body); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
			CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO search VALUES (new.body); END;
			INSERT INTO search(search, rank) VALUES ('rank', 'bm25(%d)'); INSERT INTO boxes VALUES (%[1]d, 0, 1);
			INSERT INTO notes(body) SELECT 'old ' || value FROM generate_series(1, %[1]d); ANALYZE`, 1+i))))
	}
	before := misses()
	for round := range 3 {
		for i, tn := range tenants {
			s := tn.stream()
			s.want(`INSERT INTO notes(body) VALUES (?)`, "", fmt.Sprintf("tenant%d round%d", i, round))
			s.want(`SELECT count(*) FROM notes WHERE body > ''`, fmt.Sprint(i+round+2))
			s.want(`SELECT count(*), min(body) FROM search('tenant*')`, fmt.Sprintf("%d,tenant%d round0", round+1, i))
			s.want(`SELECT rank = bm25(search, ?) FROM search('round0')`, "1", 1+i)
			s.want(`SELECT id FROM boxes WHERE low < 1`, fmt.Sprint(1+i))
			s.want(`DELETE FROM search_data`, "SQLITE_ERROR")
		}
	}
	equal(t, misses()-before, 1)
	for _, tn := range tenants {
		tn.stream().want(`PRAGMA integrity_check`, "ok")
	}
}

func TestFullTextSettingsStayWithTheirTenant(t *testing.T) {
	e := newEngine(t)
	const rank = `INSERT INTO search(search, rank) VALUES ('rank', 'bm25(%d)');`
	var tenants []*tenant
	weights := []int{1, 1, 1}
	for i := range weights {
		tenants = append(tenants, newTenant(t, e, shifted(i, virtualTables)))
	}
	random, rows := rand.New(rand.NewPCG(3, 4)), []int{0, 0, 0}
	for range 400 {
		i := random.IntN(len(tenants))
		switch s, weight := tenants[i].stream(), 2+random.IntN(2); random.IntN(12) {
		case 0:
			s.script(fmt.Sprintf(rank, weight))
			weights[i] = weight
		case 1:
			s.script(`BEGIN;` + fmt.Sprintf(rank, 9) + `ROLLBACK`)
		case 2: // on another connection than the one that the next query gets
			reader := tenants[i].stream().script(`BEGIN TRANSACTION READONLY; SELECT * FROM search('word')`)
			s.script(fmt.Sprintf(rank, weight))
			weights[i] = weight
			reader.send(closeStream)
		default:
			rows[i]++
			s.script(`INSERT INTO search VALUES ('word word and more')`)
			s.want(`SELECT count(*), min(same) FROM (SELECT rank = bm25(search, ?) AS same FROM search('word') LIMIT 999)`, fmt.Sprint(rows[i], ",1"), weights[i])
		}
	}
	for _, tn := range tenants {
		tn.stream().want(`PRAGMA integrity_check`, "ok")
	}
}

// Without ORDER BY, the order of the rows tells the plan.
func TestEachTenantGetsThePlansOfItsOwnStatistics(t *testing.T) {
	e := newEngine(t)
	var twins []*twin
	for i, columns := range []string{
		"value, value % 2", "value % 2, value", "iif(value < 390, 1, value), value % 20", "value % 20, iif(value < 390, 1, value)", "value % 2, value % 2",
	} {
		setup := `CREATE TABLE t(id INTEGER PRIMARY KEY, a, b, up, down); CREATE INDEX by_a ON t(a, up); CREATE INDEX by_b ON t(b, down);
			CREATE TABLE keyed(a, b, PRIMARY KEY(a, b)) WITHOUT ROWID; CREATE TABLE bare(a);
			INSERT INTO t(a, b, up, down) SELECT ` + columns + `, value, -value FROM generate_series(1, 400);
			INSERT INTO t(a, b, up, down) VALUES (1, 1, 1, -1), (1, 1, 2, -2), (395, 1, 1, -1), (395, 1, 2, -2), (1, 395, 1, -1), (1, 395, 2, -2);
			INSERT OR IGNORE INTO keyed SELECT a, b FROM t; INSERT INTO bare SELECT value % 3 FROM generate_series(1, ` + fmt.Sprint(2+i*i*90) + `);`
		if i < 4 {
			setup += `ANALYZE`
		}
		tw := &twin{tenant: newTenant(t, e, shifted(i, setup)), plain: enginetest.NewPlain(t)}
		tw.plain.Exec(setup)
		twins = append(twins, tw)
	}
	queries := []string{
		`SELECT id FROM t WHERE a = A AND b = B`,
		`SELECT id FROM t WHERE a >= A AND b >= B`,
		`SELECT id FROM t WHERE a = A + 0 AND b = B + 0`,
		`SELECT t.id, bare.rowid FROM t, bare WHERE t.a = bare.a AND t.b = B`,
		`SELECT t.id, keyed.b FROM t, keyed WHERE t.b = keyed.a AND t.a = A AND keyed.a <= B`,
	}
	random, orders := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for range 600 {
		tw, query := twins[random.IntN(len(twins))], queries[random.IntN(len(queries))]+` LIMIT 20`
		a, b := []int{1, 395}[random.IntN(2)], []int{1, 395}[random.IntN(2)]
		literal := strings.NewReplacer(" A ", fmt.Sprintf(" %d ", a), " B ", fmt.Sprintf(" %d ", b)).Replace(query)
		must(t, tw.plain.Agrees(literal, tw.stream().run(literal).String()))
		bound := strings.NewReplacer(" A ", " ?1 ", " B ", " ?2 ").Replace(query)
		got := tw.stream().run(bound, a, b).String()
		must(t, tw.plain.Agrees(bound, got, a, b))
		if query == queries[0]+` LIMIT 20` && a+b == 2 {
			orders[fmt.Sprint(strings.Index(got, "401") < strings.Index(got, "402"))] = true
		}
	}
	equal(t, len(orders), 2) // so the tenants' plans do differ
}

func TestForeignKeysActInOneOrderWhateverWasParsedFirst(t *testing.T) {
	schema := `CREATE TABLE "pa""rent"(id INTEGER PRIMARY KEY); CREATE TABLE log(who); INSERT INTO "pa""rent" VALUES (1);`
	for _, name := range []string{"a", "b", "c"} {
		schema += strings.ReplaceAll(`CREATE TABLE X(p REFERENCES [PA"RENT] ON DELETE CASCADE); INSERT INTO X VALUES (1);
			CREATE TRIGGER X_gone AFTER DELETE ON X BEGIN INSERT INTO log VALUES ('X'); END;`, "X", name)
	}
	for _, first := range []string{"a", "b", "c", "c, a"} {
		s := newTenant(t, newEngine(t), schema).stream()
		s.want(`SELECT count(*) FROM `+first, "1")
		s.script(`DELETE FROM "pa""rent"`).want(`SELECT * FROM log`, "c;b;a")
	}
}

func TestSchemaChangeAfterFullTextWriteInOneTransaction(t *testing.T) {
	tn := newTenant(t, newEngine(t), virtualTables)
	tn.stream().script(`BEGIN; INSERT INTO search VALUES ('one'); PRAGMA table_list; INSERT INTO search VALUES ('one more')`).
		want(`SELECT count(*) FROM search('one')`, "2")
	tn.moveTo(newEngine(t))
	s := tn.stream().script(`BEGIN; INSERT INTO search VALUES ('one'); CREATE TABLE t(a); INSERT INTO search VALUES ('one more'); COMMIT`)
	s.want(`SELECT count(*) FROM search('one')`, "2")
	s.want(`PRAGMA integrity_check`, "ok")
}

func TestCaseSensitiveLikeSurvivesParsingTheSchemaAgain(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE TABLE accounts(code CHECK (code NOT LIKE 'a%'))`).stream()
	s.script(`PRAGMA case_sensitive_like = ON; ALTER TABLE accounts ADD name`).want(`INSERT INTO accounts(code) VALUES ('A0') RETURNING code`, "A0")
}
