package client

import "testing"

func TestADataSourceMayHaveAGatewaysPrefix(t *testing.T) {
	t.Parallel()
	for path, want := range map[string][2]string{
		"": {}, "/": {}, "/db/acme": {"", "acme"}, "/paddock/db/acme/": {"/paddock", "acme"}, "/db/db/db/": {"/db", "db"},
	} {
		config, tenant, err := parseSource("https://host" + path + "?authToken=t")
		if err != nil || config.URLs[0] != "https://host"+want[0] || tenant != want[1] {
			t.Errorf("%q gave %v and %q, %v", path, config.URLs, tenant, err)
		}
	}
	for _, path := range []string{"/acme", "/db/", "/mydb/acme"} {
		if _, _, err := parseSource("https://host" + path + "?authToken=t"); err == nil {
			t.Errorf("%q was accepted", path)
		}
	}
}
