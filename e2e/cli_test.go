package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const windowsDump = "\ufeffPRAGMA foreign_keys=OFF;\r\nBEGIN TRANSACTION;\r\n" +
	"CREATE TABLE notes(id INTEGER PRIMARY KEY, author REFERENCES people, body TEXT);\r\n" +
	"INSERT INTO notes VALUES(1,7,'a;b');\r\n" +
	"CREATE TABLE people(id INTEGER PRIMARY KEY);\r\nINSERT INTO people VALUES(7);\r\n" +
	"CREATE TRIGGER shout AFTER INSERT ON notes BEGIN\r\n  UPDATE notes SET body = upper(body) WHERE id = new.id;\r\nEND;\r\nCOMMIT;\r\n"

func TestCommandLine(t *testing.T) {
	dir := t.TempDir()
	devtest.Terminal{T: t, Dir: dir}.Fails("start one with `paddock dev`", "status")
	c := devtest.Start(t, devcluster.Config{Dir: filepath.Join(dir, devcluster.DefaultDir), Workers: 4})
	for _, step := range []struct {
		name string
		test func(devtest.Terminal, *devcluster.Cluster)
	}{{"shell", useShell}, {"data", copyData}, {"fleet", operate}, {"bench", runBenchmarks}, {"tokens", rotateTokens}} {
		t.Run(step.name, func(t *testing.T) { step.test(devtest.Terminal{T: t, Dir: dir}, c) })
	}
}

func useShell(t devtest.Terminal, _ *devcluster.Cluster) {
	t.Fails("paddock tenant create", "shell acme", "SELECT 1")
	t.Prints("Created acme", "tenant create acme")
	t.Fails("ALREADY_EXISTS", "tenant create acme")
	t.With(strings.TrimSuffix(windowsDump, "COMMIT;\r\n")).Fails("rolled back", "shell acme")
	t.Prints("^$", "shell acme .tables")
	t.With(windowsDump).Prints("^$", "shell acme")
	t.Prints(`^1\|7\|a;b\n2\|7\|C\n$`, "shell acme", "INSERT INTO notes VALUES (2, 7, 'c'); SELECT * FROM notes")
	t.With("BEGIN;\nDELETE FROM notes;\nSELECT nonsense;\nCOMMIT;").Fails("line 3: SQLITE_ERROR", "shell acme")
	t.With("CREATE TABLE earlier(a);\nSELECT 'caf\xe9';").Fails("line 2 is not UTF-8", "shell acme")
	t.With(".tables\n.quit\nDELETE FROM notes;").Prints("^earlier\nnotes\npeople\n$", "shell acme")
	t.Prints(`^\{"columns":\["n"\],"rows":\[\[2\]\]\}`, "shell acme --json", "SELECT count(*) AS n FROM notes")
	t.Prints(`^\{"columns":\["name"\],"rows":\[\["earlier"\],`, "--json shell acme .tables")
	t.Fails("acme < dump.sql", "shell acme dump.sql")
	t.With("CREATE VIEW v AS SELECT 1 -- note\n;\n.schema v\nDROP VIEW v;").Prints(`-- note\n;\n$`, "shell acme")
	t.Fails("put -- before it", "shell acme", "-- a comment\nSELECT 1")
	t.Prints("^1\n$", "shell acme --", "-- a comment\nSELECT 1")
	t.Prints(`"\\x1b\[2J" +NULL`, "shell acme --mode table", "SELECT char(27) || '[2J', NULL")
}

func copyData(t devtest.Terminal, _ *devcluster.Cluster) {
	t.Prints("Wrote acme.db", "tenant export acme acme.db")
	t.Fails("--force", "tenant export acme acme.db")
	t.Prints("Created imported", "tenant import imported acme.db")
	t.Prints("Stored notes", "template create notes acme.db")
	t.Prints("Created templated", "tenant create templated --template notes")
	txid := regexp.MustCompile(`"txid": (\d+)`).FindStringSubmatch(t.Prints("txid", "tenant show acme --json"))[1]
	t.Prints("^$", "shell acme", "DELETE FROM notes")
	t.Prints("Created forked", "tenant fork acme forked --at-txid", txid)
	t.Prints("Restored acme", "tenant restore acme --at-txid", txid)
	for _, name := range []string{"acme", "imported", "templated", "forked"} {
		t.Prints("^2\n$", "shell "+name, "SELECT count(*) FROM notes")
	}
	t.Prints("Deleted forked", "tenant delete forked")
	t.Prints(`(?s)acme .*imported .*--after imported`, "tenant list --limit 2")
	t.Prints("^templated\n", "__complete tenant show te")

	if err := os.WriteFile(filepath.Join(t.Dir, "acme.db-wal"), []byte("later commits"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Fails("VACUUM INTO", "tenant import stale acme.db")
}

func operate(t devtest.Terminal, _ *devcluster.Cluster) {
	t.Prints("worker-1 now writes acme", "tenant move acme worker-1")
	t.Prints("is drained", "node drain worker-1")
	t.Prints("worker-1 +worker +drain", "node list")
	t.Prints("takes tenants again", "node undrain worker-1")
	t.Prints(`"redundant": true`, "status --wait 1m --json")
	t.Prints("acme is cold", "tenant sleep acme")
	t.Prints("database +50 GB", "tenant limits acme --database 50GB")
	t.Prints("48h", "retention 48h")
	t.Prints("720h", "retention 30d")
	t.Fails("unknown command.* list, ", "tenant ls")
	t.Fails("unknown command.* bash, ", "completion bsh")
	t.Prints(`"name": "acme"`, "--json tenant list")
	t.Prints(`"token": "paddock-admin-`, "admin-token --json --secret-file .paddock/secret")
	t.Fails("TENANT is empty", "tenant delete", "")
	t.Fails("--url is empty", "tenant delete acme --url", "")
	t.Fails("--template is empty", "tenant create blank --template", "")
	t.Fails("UNAUTHORIZED", "status --wait 1h --token wrong")
	t.Fails("unknown command", "migrate 0007.sql")
	t.Fails("tenant move TENANT NODE", "tenant move acme")

	t.Env = []string{"PADDOCK_URL=http://127.0.0.1:1", "PADDOCK_MEMORY=1GB"} // another cluster's, and a worker's
	t.Prints("memory +default", "tenant limits acme --cluster .paddock")
	t.Prints("acme", "tenant show acme --cluster .paddock")
}

func runBenchmarks(t devtest.Terminal, _ *devcluster.Cluster) {
	const lastLine = `commits/s=[1-9]\d* p50_ms=[\d.]+ p99_ms=[\d.]+ max_ms=[\d.]+ cpu_us_per_commit=[\d.]+ errors=0 books=ok\n$`
	const short = "bench --cluster .paddock --tenants 20 --warmup 0s --duration 2s "
	t.Prints(lastLine, short+"--clients 4")
	t.Prints(lastLine, short+"--rate 100 --via writer")
	t.Prints("tenants=40 .* grown=5 ", "bench fleet create --tenants 40 --grown 5 --random-keys 3 --largest-mb 2")
	t.Prints(lastLine, "bench fleet run --active 10 --churn 5 --hot 1 --hot-rate 20 --commits 100 --reads 20 --duration 2s --out shard.gz")
	t.Prints("(?s)wake +10 +0 .*"+lastLine, "bench fleet merge shard.gz")
}

func rotateTokens(t devtest.Terminal, c *devcluster.Cluster) {
	as := func(token string) string { return "shell acme --url " + c.URLs()[0] + " --token " + token }
	reader := t.Prints(".", "tenant token acme --read-only")
	t.Prints("^2\n$", as(reader), "SELECT count(*) FROM notes")
	t.Fails("(?i)read.?only", as(reader), "DELETE FROM notes")
	t.Prints("Revoked", "tenant revoke acme")
	t.Fails("UNAUTHORIZED", as(reader), "SELECT 1")

	one := " --url " + c.URLs()[0] + " --token " + c.AdminToken // the others hear of a change a moment later
	old := t.Prints(".", "tenant token acme"+one)
	t.Prints(`\d{7} +signs new tokens`, "key rotate"+one)
	t.Prints("^1\n$", as(old), "SELECT 1")
	t.Prints(`\d{7} +signs new tokens`, "key retire 0"+one)
	t.Fails("UNAUTHORIZED", as(old), "SELECT 1")
	t.Prints("^1\n$", as(t.Prints(".", "key rotate-admin"+one)), "SELECT 1")
	t.Fails("UNAUTHORIZED", "status"+one)
}

// Anyone could make the tokens of such a cluster, even if its nodes have certificates of their own.
func TestAnEmptySecretIsRefused(t *testing.T) {
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	const says, empty = "secret has 0 bytes", " --secret-file " + os.DevNull
	term.Fails(says, "admin-token"+empty)
	term.Fails(says, "worker --name w --dir w --coordinators c=127.0.0.1:1 --peer-ca ca --peer-cert cert --peer-key key"+empty)
}

// Otherwise the mistake would show only once the hosts restart, or in the URL that clients are sent to.
func TestMistakesInWorkersFlagsAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}.With("a\nb\nc\n")
	term.Fails("unknown flag: --idle-afterr", "fleet plan /dev/stdin -- --idle-afterr 10m")
	term.Fails(`"false" is not a flag`, "fleet plan /dev/stdin -- --balance false")
	term.Fails("s3://BUCKET", "fleet plan /dev/stdin --storage books")
	term.Fails("--storage is empty", "fleet plan /dev/stdin --storage=")
	term.Fails("--tls-key is empty", "fleet plan /dev/stdin -- --tls-cert= --tls-key=")
	term.Fails("1 or 2", "fleet plan /dev/stdin -- --standbys 3")
	term.Fails("go together", "fleet plan /dev/stdin -- --tls-cert cert")
	term.Fails("the plan decides", "fleet plan /dev/stdin -- --name w")
	term.Fails("the plan decides", "fleet plan /dev/stdin --storage s3://books -- --storage s3://other")
	term.Fails("plain HTTP", "dev -- --tls-cert cert --tls-key key")
	term.Prints("Planned 3 hosts", "fleet plan /dev/stdin -- --idle-after 10m")
	term.Fails("own URL", "worker --name w --dir w --secret-file fleet/secret --coordinators c=127.0.0.1:1 --url 127.0.0.1:7400")
	term.Env = []string{"PADDOCK_URL=http://127.0.0.1:1", "PADDOCK_WORKER_URL=mine"} // the first is for the other commands
	term.Fails(`is "mine"`, "worker --name w --dir w --secret-file fleet/secret --coordinators c=127.0.0.1:1")
}

func TestVerifyTakesAListOfWorkers(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	mock := httptest.NewServer(http.NotFoundHandler())
	defer mock.Close()
	devtest.Terminal{T: t, Dir: t.TempDir()}.Fails("status 404", "verify --token t --url "+mock.URL+","+mock.URL)
}
