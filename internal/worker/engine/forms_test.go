package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

var formSeeds = flag.Uint64("forms", 24, "how many seeds TestSharedStatementsAnswerAsPlainSQLiteDoes runs")

// An edition of shop has one choice from each pair of braces.
const shop = `{|CREATE TABLE first(a UNIQUE);}
	CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT{|||| COLLATE NOCASE}, kind{|||| TEXT}{||||, own DEFAULT 7});
	CREATE TABLE bills(id INTEGER PRIMARY KEY{||| AUTOINCREMENT}, who{|| REFERENCES people ON DELETE CASCADE}, state TEXT, total{||| CHECK (total IS NOT 3)});
	CREATE TABLE log(what);
	INSERT INTO people(id, name, kind) SELECT value, char(97 + value % 3) || 'b' || value % 7, value % 4 FROM generate_series(1, 60);
	INSERT INTO bills SELECT value, iif(value % 3, 2, 1 + value % 60), iif(value % 9, iif(value % 5, 'paid', 'it''s'), 'open'), 4 + value % 6 FROM generate_series(1, 300);
	CREATE VIEW folk AS SELECT {*|*|id, name} FROM people;
	CREATE TRIGGER joined INSTEAD OF INSERT ON folk BEGIN INSERT INTO log VALUES (new.name); END;
	{|CREATE INDEX named ON people(name{| COLLATE NOCASE});} {|CREATE INDEX owed ON bills(who, total);}
	{||CREATE INDEX some ON bills(total) WHERE state {= 'open'|= 'paid'|IN ('open', 'paid')};|CREATE INDEX some ON bills(who) WHERE total = 5;}
	{|||CREATE INDEX summed ON bills(total + 2);} {||||CREATE INDEX late ON people(kind) WHERE name COLLATE BINARY >= 'bb';}
	{|||CREATE TRIGGER billed AFTER INSERT ON bills BEGIN INSERT INTO log VALUES (new.total); END;}
	{|CREATE TABLE pets(owner REFERENCES people ON DELETE {SET NULL|RESTRICT|NO ACTION}); INSERT INTO pets VALUES (3), (5);{|CREATE INDEX kept ON pets(owner);}}
	{|||CREATE TABLE json_each(value);} {||||CREATE VIRTUAL TABLE words USING fts5(body); INSERT INTO words VALUES ('open ab1');} {|ANALYZE;}`

// In these # is any value, ~ a pattern, % a small number, and … a list of values. Each may be a literal or an argument.
var shopStatements = []string{
	`SELECT * FROM people WHERE {id|kind|name} {=|>|<=|IS|IS NOT DISTINCT FROM} # ORDER BY id LIMIT % {|OFFSET %}`,
	`SELECT id , name FROM people WHERE name {LIKE|GLOB|NOT LIKE} ~ {|AND kind = %|OR name = #} ORDER BY 1`,
	`SELECT id FROM people WHERE name GLOB ~ AND kind = % ORDER BY id`,
	`SELECT id , total FROM bills WHERE state = # AND total {=|>} % ORDER BY 2 DESC , 1 LIMIT %`,
	`SELECT count(*) , sum(total) FROM bills WHERE {who|state|total|id} {|NOT} IN ( … ) {|AND total = #|AND total + % = %}`,
	`SELECT id FROM bills WHERE (who , total) IN ((% , %) , (2 , %)) OR total BETWEEN - % AND # ORDER BY id LIMIT % , %`,
	`SELECT b.id , p.* FROM bills b {|LEFT} JOIN people p ON p.id = b.who AND p.kind <> # WHERE b.total = % ORDER BY b.id LIMIT #`,
	`SELECT total > 5 , count(*) FROM bills WHERE who < % GROUP BY total > 5 HAVING count(*) > % ORDER BY 1`,
	`SELECT # , id + % , kind IS DISTINCT FROM # , (SELECT max(id) FROM bills WHERE who IN ( … )) FROM people WHERE id = %`,
	`SELECT * FROM (SELECT id * 2 , # FROM people WHERE id > % ORDER BY id LIMIT %) WHERE "id * 2" > %`,
	`SELECT {id|id + 2} FROM people WHERE kind = % UNION SELECT total FROM bills WHERE state = # ORDER BY {1|id + 2} LIMIT %`,
	`WITH few AS (SELECT * FROM folk WHERE id IN ( … )) SELECT * FROM few ORDER BY id`,
	`SELECT id , sum(id) OVER w FROM people WHERE CAST(kind AS {INT|VARCHAR(10)}) = # WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id`,
	`SELECT value FROM json_each{('[2,3]')|} WHERE value > % LIMIT %`, `SELECT value FROM generate_series(% , 9) LIMIT % OFFSET %`,
	`SELECT body FROM words WHERE words MATCH {'open'|'ab1'|'none'} LIMIT %`, `SELECT count(*) FROM {words_data|pets|log|sqlite_schema WHERE tbl_name = 'bills'}`,
	`SELECT {#|% + %|NULL|true|# AS it}`, `VALUES (# , %) , (% , #)`, `SELECT id FROM 'people' 'p' WHERE 'p' . id = %`,
	`SELECT id FROM people WHERE {nothing = #|id = # #|id IN ( … , )|id = 2 3|id = ?5|likelihood(id = % , 0.5)|id = 1e+2|id = 3.|id = x'03'|id = 0x3|id = 'never closed}`,
	`INSERT INTO bills(who , state , total) VALUES (% , # , #) {|, (% , # , %)} {|RETURNING "id"|RETURNING total + 2|RETURNING *}`,
	`INSERT INTO people(id , name) VALUES (% , #) ON CONFLICT (id) {|WHERE id > 2} DO UPDATE SET kind = # WHERE kind <> % RETURNING kind`,
	`INSERT INTO folk VALUES (% , # {|, #|, # , #})`, `UPDATE bills SET total = total + % , state = # WHERE id IN ( … )`,
	`DELETE FROM people WHERE id = % AND id <> 2`, `SELECT * FROM {log|pets} ORDER BY 1`,
}

var (
	innerChoice = regexp.MustCompile(`\{[^{}]*\}`)
	placeholder = regexp.MustCompile(`[#~% ]`)
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func choose(random *rand.Rand, text string) string {
	for strings.Contains(text, "{") {
		text = innerChoice.ReplaceAllStringFunc(text, func(all string) string { return oneOf(random, strings.Split(all[1:len(all)-1], "|")...) })
	}
	return text
}

// fillIn gives a statement its values, and perhaps comments.
func fillIn(random *rand.Rand, text string) (sql string, args []any) {
	commented := random.IntN(3) == 0
	text = strings.ReplaceAll(" "+text+" ", "…", "#"+strings.Repeat(" , #", oneOf(random, 0, 1, 2, 4, 6, 40)))
	return placeholder.ReplaceAllStringFunc(text, func(mark string) string {
		var value any = random.IntN(8)
		switch {
		case mark == " " && commented && random.IntN(4) == 0:
			return fmt.Sprintf(oneOf(random, "/*%d*/", " /* it's ? %d */ ", " -- %d\n"), random.IntN(1000))
		case mark == " ":
			return mark
		case mark == "~":
			value = oneOf(random, "ab%", "bb%", "AB1", "%b1", "_b%", "ab*", "bb*", "cb[12]", "%", "1%")
		case mark == "#":
			value = oneOf(random, value, value, value, "open", "paid", "it's", "5", "ab1", "AB1", "", 5.0, 2.5, nil, 999)
		}
		if random.IntN(2) == 0 {
			args = append(args, value)
			return "?"
		}
		switch value := value.(type) {
		case string:
			return "'" + strings.ReplaceAll(value, "'", "''") + "'"
		case float64:
			return fmt.Sprintf("%.1f", value)
		case nil:
			return "NULL"
		}
		return fmt.Sprint(value)
	}) + oneOf(random, "", "", ";"), args
}

// Tenants of many editions share one connection, and send statements that differ in their literals, comments and lists.
func TestSharedStatementsAnswerAsPlainSQLiteDoes(t *testing.T) {
	for seed := range *formSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), Memory: 32 << 20}) // so statements are evicted
			must(t, err)
			t.Cleanup(e.Close)
			var twins []*twin
			for i := range oneOf(random, 4, 8, 40) {
				edition := choose(random, shop)
				tw := &twin{tenant: newTenant(t, e, shifted(i%3, edition)), plain: enginetest.NewPlain(t)}
				tw.plain.Exec(edition)
				twins = append(twins, tw)
			}
			var few []string // so that each meets many tenants and values
			for range 6 + 20*(seed%2) {
				few = append(few, choose(random, oneOf(random, shopStatements...)))
			}
			for range 1000 {
				tw := oneOf(random, twins...)
				sql, args := fillIn(random, oneOf(random, few...))
				must(t, agreesWholly(tw, sql, args))
			}
		})
	}
}

func agreesWholly(tw *twin, sql string, args []any) error {
	result := tw.stream().run(sql, args...)
	if result.Error != nil && result.Error.Code == "ARGS_INVALID" && strings.Contains(sql, "?5") {
		return nil // plain SQLite takes a missing argument for null
	}
	if result.Error != nil {
		return tw.plain.Agrees(sql, result.String()+": "+result.Error.Message, args...)
	}
	if got, want := result.Response.Result.Cols, tw.plain.Columns(sql); !slices.Equal(got, want) {
		return fmt.Errorf("%s has the columns %q, and not %q", sql, got, want)
	}
	if err := tw.plain.Agrees(sql, plainFloats(result.String()), args...); err != nil {
		return fmt.Errorf("%w\nwith %#v", err, args)
	}
	return nil
}

// Without ORDER BY, the order of the rows tells which index was used.
func TestSharedStatementsKeepTheirIndexes(t *testing.T) {
	t.Parallel()
	random, e := rand.New(rand.NewPCG(1, 2)), newEngine(t)
	var twins []*twin
	for range 12 {
		setup := choose(random, `CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT, state, n);
			INSERT INTO t SELECT value, char(97 + value % 3) || 'b' || (999 - value), iif(value % 2, 'open', 'paid'), value % 8 FROM generate_series(1, 90);
			{|CREATE INDEX named ON t(name {|COLLATE NOCASE});} {|CREATE INDEX summed ON t(n + 2, name);}
			{|CREATE INDEX some ON t(name DESC) WHERE {state = 'open'|state = 'paid'|n = 5|n IN (2, 3, 4)};}`)
		tw := &twin{tenant: newTenant(t, e, setup), plain: enginetest.NewPlain(t)}
		tw.plain.Exec(setup)
		twins = append(twins, tw)
	}
	for range 2000 {
		sql, args := fillIn(random, choose(random, `SELECT * FROM t WHERE {state = #|n = %|n + 2 = %|n IN (2, 3, 4)|name {LIKE|GLOB} ~} LIMIT 9`))
		must(t, agreesWholly(oneOf(random, twins...), sql, args))
	}
}

// SQLite reaches a child table through its key, and never looks it up by name.
func TestASharedDeleteChecksEachTenantsOwnChildren(t *testing.T) {
	t.Parallel()
	const parent = `CREATE TABLE parents(id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);`
	e := newEngine(t)
	childless, other := newTenant(t, e, parent), newTenant(t, e, parent+`CREATE TABLE children(p REFERENCES parents); INSERT INTO children VALUES (1)`)
	childless.stream().want(`DELETE FROM parents WHERE id = 1`, "")
	other.stream().want(`DELETE FROM parents WHERE id = 1`, "SQLITE_CONSTRAINT")
}

// The statements are in the styles of Drizzle and Prisma.
func TestAnApplicationsStatementsArePreparedOnlyAtFirst(t *testing.T) {
	t.Parallel()
	random, e := rand.New(rand.NewPCG(1, 2)), newEngine(t)
	var tenants []*tenant
	for i := range 6 {
		tenants = append(tenants, newTenant(t, e, ownTable(i)+`CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT, team); CREATE INDEX teams ON users(team);
			INSERT INTO users SELECT value, 'user ' || value, value % 10 FROM generate_series(1, 200);`+strings.Repeat("ANALYZE", i%2)))
	}
	visit := func(tn *tenant, listed int) {
		n := 16 + random.IntN(16)
		for sql, args := range map[string][]any{
			`select "id", "name" from "users" where "users"."team" = ? order by "users"."id" desc limit ? offset ?`: {2.0 + float64(n%8), float64(n), 40.0},
			`select "id" from "users" where "users"."name" like ? limit 20`:                                         {fmt.Sprint("user ", n, "%")},
			`insert into "users" ("id", "name", "team") values (null, ?, ?) returning "id"`:                         {"new", n},
			fmt.Sprintf(`update users set name = 'user %d' where id = %[1]d`, n):                                    nil,
			"SELECT `main`.`users`.`id` FROM `main`.`users` WHERE `main`.`users`.`id` IN (?" + strings.Repeat(",?", listed-1) +
				") LIMIT ? OFFSET ?": append(slices.Repeat([]any{n}, listed), "-1", "0"),
		} {
			if result := tn.stream().run(fmt.Sprintf("%s /*traceparent='%x'*/", sql, random.Uint64()), args...); result.Error != nil {
				t.Fatal(sql, result.Error)
			}
		}
	}
	for _, tn := range tenants {
		visit(tn, 9)
	}
	before := e.Prepares()
	for range 100 {
		visit(oneOf(random, tenants...), 9+random.IntN(8))
	}
	equal(t, e.Prepares()-before, 0)
}

func TestTenantsWithNothingInCommonKeepTheirStatements(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	var tenants []*tenant
	for i := range 30 {
		tenants = append(tenants, newTenant(t, e, ownTable(i)))
	}
	var before int64
	for range 4 {
		before = e.Prepares()
		for column := range 50 { // so there are more statements than one connection holds
			for i, tn := range tenants {
				tn.stream().want(fmt.Sprintf(`SELECT a AS a%d FROM own%d`, column, i), "")
			}
		}
	}
	equal(t, e.Prepares()-before, 0)
}

func TestAMigrationLeavesOtherTenantsTheirStatements(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	busy, waking := newTenant(t, e, ownTable(0)), newTenant(t, e, ownTable(0))
	busy.stream().want(`SELECT a FROM own0`, "")
	waking.stream().script(`ALTER TABLE own0 ADD COLUMN due`)
	before := e.Prepares()
	busy.stream().want(`SELECT a FROM own0`, "")
	equal(t, e.Prepares()-before, 0)
}

var wireFloat = regexp.MustCompile(`float:[^,;]*`)

// plainFloats spells a result's floats as SQLite does.
func plainFloats(rows string) string {
	return wireFloat.ReplaceAllStringFunc(rows, func(number string) string {
		if number = number[len("float:"):]; !strings.Contains(number, ".") {
			return number + ".0"
		}
		return number
	})
}

// A statement that also depended on those would serve fewer tenants, and hold a copy of them all.
func TestAStatementOnAViewDoesNotDependOnOtherStatementsNames(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t(a); CREATE VIEW v AS SELECT * FROM t;`
	e := newEngine(t)
	first, second := newTenant(t, e, schema+ownTable(1)), newTenant(t, e, schema)
	first.stream().want(`SELECT a FROM own1`, "")
	first.stream().want(`SELECT a FROM v`, "")
	before := e.Prepares()
	second.stream().want(`SELECT a FROM v`, "")
	equal(t, e.Prepares()-before, 0)
}
