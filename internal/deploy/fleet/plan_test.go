package fleet

import (
	"cmp"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func plan(text string) ([]Config, error) {
	hosts, err := ParseHosts(text, 2)
	if err != nil {
		return nil, err
	}
	return Earlier{}.Plan(hosts, Options{})
}

func TestAGrownFleetKeepsItsSecretAndItsOldHosts(t *testing.T) {
	dir, list := t.TempDir(), "\uFEFFa # first\rb workers=0\r\n\r\n10.0.0.3 domain=rack\r\n"
	var secrets []string
	var firsts []Config
	for _, text := range []string{list, list + "fd00::4\n"} {
		configs, err := plan(text)
		if err == nil {
			err = Write(t.Context(), dir, configs, Options{})
		}
		if err != nil {
			t.Fatal(err)
		}
		secret, _ := os.ReadFile(filepath.Join(dir, "hosts", configs[len(configs)-1].Host, secretFile))
		id, _ := os.ReadFile(filepath.Join(dir, "hosts", configs[len(configs)-1].Host, secretFile+".id"))
		if secret = append(secret, id...); len(id) == 0 {
			t.Error("the last host has no id")
		}
		first, _ := readConfig(filepath.Join(dir, "hosts", "a"))
		secrets, firsts = append(secrets, string(secret)), append(firsts, first)
	}
	if secrets[0] != secrets[1] || secrets[0] == "" || !reflect.DeepEqual(firsts[0], firsts[1]) || len(firsts[0].Nodes) != 4 {
		t.Errorf("secrets %q, and the first host's nodes %+v", secrets, firsts)
	}
}

func TestStoresFormGroupsInOrder(t *testing.T) {
	configs, err := plan("x\na store\nb store\nc store\nd store\ne store workers=0\nf store")
	if err != nil {
		t.Fatal(err)
	}
	args := configs[5].Nodes[0].Args
	for flag, want := range map[string]string{
		"--group":          "store-3=d:7300,store-4=e:7300,store-5=f:7300",
		"--metrics-listen": ":7390", // or the alerts on stores could never fire
		"--stores":         "store-0=a:7300,store-1=b:7300,store-2=c:7300",
	} {
		if got := args[slices.Index(args, flag)+1]; got != want {
			t.Errorf("%s is %s", flag, got)
		}
	}
}

func TestBadListsAreRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"# nothing":                 "no hosts",
		"a\nb":                      "groups of 3",
		"a\nb\na":                   "line 3: a is listed twice",
		"a:7400":                    "no port",
		"../a":                      "name or IP address",
		"a workers=many":            "0 to 100",
		"a stor":                    `"stor" should be`,
		"a domain=r\nb\nc domain=r": "one failure domain",
	} {
		if _, err := plan(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func FuzzPlan(f *testing.F) {
	f.Add("a store coordinator\nb store workers=3\nc store domain=x")
	f.Fuzz(func(t *testing.T, text string) {
		configs, _ := plan(text)
		for _, c := range configs {
			if !filepath.IsLocal(filepath.Join("hosts", c.Host)) || strings.Contains(c.Host, "/") {
				t.Errorf("the host %q would be written elsewhere", c.Host)
			}
		}
	})
}

func TestALaterConfigurationIsRefusedForItsVersion(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, configFile), []byte(`{"new": true, "version": 2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readConfig(dir); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Errorf("got %v", err)
	}
}

func TestANewPlanPutsNoOldSecretBack(t *testing.T) {
	dir := t.TempDir()
	configs, err := plan("a\nb\nc")
	path := filepath.Join(dir, "hosts", "b", secretFile)
	if err := cmp.Or(err, Write(t.Context(), dir, configs, Options{}), os.WriteFile(path, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	err = Write(t.Context(), dir, configs, Options{})
	if secret, _ := os.ReadFile(path); err == nil || string(secret) != "new" {
		t.Errorf("the plan gave %v, and left the secret %q", err, secret)
	}
}

func TestAPlanWhoseHostsMayRunDrawsNoOtherID(t *testing.T) {
	dir := t.TempDir()
	configs, err := plan("a\nb\nc")
	path := filepath.Join(dir, secretFile+".id")
	if err := cmp.Or(err, Write(t.Context(), dir, configs, Options{}), os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	_, _, _, foundingErr := Founding(dir)
	err = Write(t.Context(), dir, configs, Options{})
	if _, missing := os.Stat(path); err == nil || foundingErr == nil || missing == nil {
		t.Errorf("the plan gave %v, its founding %v, and the id's file %v", err, foundingErr, missing)
	}
}
