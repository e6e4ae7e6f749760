// Package kmstest runs key services on loopback, for tests: a real Vault, and a stand-in for AWS KMS.
package kmstest

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	vault "github.com/hashicorp/vault/api"
)

const rootToken = "root-of-a-test"

// A Vault has the transit engine, and a token for workers that may use all its keys.
type Vault struct {
	t       testing.TB
	process *os.Process
	root    *vault.Client
	// Env is what a worker needs.
	Env []string
	// Token is the one in Env.
	Token string
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// StartVault runs one in memory until the test ends. It needs the program vault on PATH. Without it, the test is skipped, or fails if CI is "true".
func StartVault(t testing.TB, keys ...string) *Vault {
	program, err := exec.LookPath("vault")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs the program vault on PATH")
	}
	check(t, err)
	v := &Vault{t: t}
	for tries := 1; !v.start(program); tries++ { // another process may take the port first
		if tries == 5 {
			t.Fatal("Vault doesn't start")
		}
	}
	v.Write("sys/mounts/transit", "type", "transit")
	for _, key := range keys {
		v.Write("transit/keys/" + key)
	}
	v.Deny()
	secret, err := v.root.Auth().Token().CreateWithContext(t.Context(), &vault.TokenCreateRequest{Policies: []string{"workers"}})
	check(t, err)
	v.Token = secret.Auth.ClientToken
	v.Env = []string{"VAULT_ADDR=" + v.root.Address(), "VAULT_TOKEN=" + v.Token, "VAULT_AGENT_ADDR=", "VAULT_NAMESPACE=", "VAULT_PROXY_ADDR=", "VAULT_HTTP_PROXY="}
	return v
}

func (v *Vault) start(program string) (started bool) {
	t := v.t
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	address := listener.Addr().String()
	check(t, listener.Close())
	cmd := exec.Command(program, "server", "-dev", "-dev-no-store-token", "-dev-no-kv", "-dev-root-token-id="+rootToken, "-dev-listen-address="+address)
	cmd.Env = []string{"HOME=" + t.TempDir(), "DBUS_SESSION_BUS_ADDRESS=disabled:", "AWS_EC2_METADATA_DISABLED=true"}
	check(t, cmd.Start())
	running, ended := context.WithCancel(context.Background())
	go func() {
		_ = cmd.Wait()
		ended()
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		<-running.Done()
	})
	v.process = cmd.Process
	v.root, err = vault.NewClient(&vault.Config{Address: "http://" + address})
	check(t, err)
	v.root.SetToken(rootToken)
	for began := time.Now(); running.Err() == nil && time.Since(began) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
		asking, cancel := context.WithTimeout(running, 5*time.Second)
		_, err := v.root.Auth().Token().LookupSelfWithContext(asking)
		if cancel(); err == nil {
			return true
		}
	}
	return false
}

// Write makes a call as root. The fields come as name, value, name, value.
func (v *Vault) Write(path string, fields ...any) {
	v.t.Helper()
	data := map[string]any{}
	for i := 0; i < len(fields); i += 2 {
		data[fields[i].(string)] = fields[i+1]
	}
	_, err := v.root.Logical().WriteWithContext(v.t.Context(), path, data)
	check(v.t, err)
}

// Deny has the workers' policy forbid those keys, and allow all others.
func (v *Vault) Deny(keys ...string) {
	v.t.Helper()
	policy := []string{`path "transit/encrypt/*" { capabilities = ["update"] }`, `path "transit/decrypt/*" { capabilities = ["update"] }`}
	for _, key := range keys {
		policy = append(policy, `path "transit/decrypt/`+key+`" { capabilities = ["deny"] }`)
	}
	v.Write("sys/policies/acl/workers", "policy", strings.Join(policy, "\n"))
}

// Destroy deletes a key.
func (v *Vault) Destroy(key string) {
	v.t.Helper()
	v.Write("transit/keys/"+key+"/config", "deletion_allowed", true)
	_, err := v.root.Logical().DeleteWithContext(v.t.Context(), "transit/keys/"+key)
	check(v.t, err)
}

// Use gives the test's own process a worker's environment.
func (v *Vault) Use(t *testing.T) {
	for _, setting := range v.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// Save returns a function that puts a key back as it is now.
func (v *Vault) Save(key string) (restore func()) {
	v.Write("transit/keys/"+key+"/config", "exportable", true, "allow_plaintext_backup", true)
	saved, err := v.root.Logical().ReadWithContext(v.t.Context(), "transit/backup/"+key)
	check(v.t, err)
	return func() { v.Write("transit/restore/"+key, "backup", saved.Data["backup"], "force", true) }
}

// Unmount removes the engine, with all its keys.
func (v *Vault) Unmount() { check(v.t, v.root.Sys().UnmountWithContext(v.t.Context(), "transit")) }

// BareToken returns one with the workers' policy, and without Vault's default policy.
func (v *Vault) BareToken() string {
	secret, err := v.root.Auth().Token().CreateWithContext(v.t.Context(), &vault.TokenCreateRequest{Policies: []string{"workers"}, NoDefaultPolicy: true})
	check(v.t, err)
	return secret.Auth.ClientToken
}

// Pause has it answer nothing until resume is called.
func (v *Vault) Pause() (resume func()) {
	check(v.t, v.process.Signal(syscall.SIGSTOP))
	return func() { check(v.t, v.process.Signal(syscall.SIGCONT)) }
}
