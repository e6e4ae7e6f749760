package sqltext

import "testing"

func TestModes(t *testing.T) {
	for sql, want := range map[string]struct {
		mode     Mode
		deferred string
	}{
		"BEGIN":                              {Deferred, "BEGIN"},
		"BEGIN TRANSACTION concurrent":       {Deferred, "BEGIN TRANSACTION concurrent"},
		"; begin /* a */ Concurrent; DROP t": {Concurrent, "; begin /* a */ DEFERRED; DROP t"},
		"BEGIN IMMEDIATE TRANSACTION":        {Immediate, "BEGIN DEFERRED TRANSACTION"},
		"BEGIN\nEXCLUSIVE":                   {Exclusive, "BEGIN\nDEFERRED"},
	} {
		if mode, deferred := ModeOf([]byte(sql)), AsDeferred([]byte(sql)); mode != want.mode || string(deferred) != want.deferred {
			t.Errorf("%q gave %d and %q", sql, mode, deferred)
		}
	}
}

func TestShape(t *testing.T) {
	shape := Shape([]byte(`SELECT a FROM t WHERE b = 1 AND c = 'x'`))
	if Shape([]byte(`select a  from t where b=22 and c='y'; -- z`)) != shape || Shape([]byte(`SELECT a FROM u WHERE b = 1 AND c = 'x'`)) == shape {
		t.Error("a shape must ignore literals, and nothing else")
	}
}

func FuzzAsDeferred(f *testing.F) {
	f.Add([]byte("BEGIN CONCURRENT"))
	f.Add([]byte("; BEGIN--\nimmediate'"))
	f.Fuzz(func(t *testing.T, sql []byte) {
		if Shape(sql) == 0 || Classify(sql) == BeginWrite && Classify(AsDeferred(sql)) == BeginWrite {
			t.Errorf("%q became %q", sql, AsDeferred(sql))
		}
	})
}

func TestASavepointsNameIsReadAsSQLiteDoes(t *testing.T) {
	for sql, want := range map[string]string{
		`SAVEPOINT Ab;`: `ab`, `SAVEPOINT "x""A" ; -- why`: `x"a`, `RELEASE'x''''a'`: `x''a`, "ROLLBACK TO`x``a`": "x`a",
		`SAVEPOINT "'a'"`: `'a'`, `SAVEPOINT [[a""]`: `[a""`, `SAVEPOINT É`: `É`, `SAVEPOINT ""`: ``, `SAVEPOINT "`: ``, ``: ``,
		`ROLLBACK TRANSACTION "t" TO "a"`: `a`,
	} {
		if got := SavepointOf([]byte(sql)); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}
