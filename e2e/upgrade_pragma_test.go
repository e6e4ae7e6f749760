package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
)

// A node that only poses as the release before would follow this one's rules.
func TestNoRebuildCascadesBesideTheReleaseBefore(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("it needs -earlier")
	}
	s, ctx := startQuerySite(t, devcluster.Config{Binary: *earlierProgram, Coordinators: 1, Workers: 4}), t.Context()
	const ours, ourOther, theirs, theirOther = "worker-0", "worker-1", "worker-2", "worker-3"
	s.install("", s.Node(ours), s.Node(ourOther))
	s.restartAs("0", s.Node(ours), s.Node(ourOther))
	s.must(s.WaitReady(ctx))
	own, front := s.create("acme", ""), s.through(ours)
	s.script("acme", family)
	moveTo := func(worker string) {
		waitUntil(t, "the tenant moves", func() bool {
			return front.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, worker)).status == http.StatusOK
		})
	}
	proxy, err := devcluster.StartProxy(ctx, devcluster.Config{Binary: *earlierProgram}, s.URLs()[:1], "")
	s.must(err)
	defer proxy.Close()
	send := func(url, token, sql string) siteReply {
		return s.sendTo(url, token, "POST /db/acme/v2/pipeline", fmt.Sprintf(`{"requests":[{"type":"sequence","sql":%q},{"type":"close"}]}`, sql))
	}
	named := func(name, scopes string) string {
		return s.terminal().Prints("^paddock-admin-n", "token create --url "+s.Node(ours).URL+" --scope "+scopes, name)
	}

	// A schema tool's token runs only where this release both checks it and writes.
	for _, token := range []string{front.token("acme", `{"rebuild": true}`), named("tool", "sql,rebuild")} {
		for _, writer := range []string{ourOther, theirOther} {
			moveTo(writer)
			for name, url := range map[string]string{ours: s.Node(ours).URL, theirs: s.Node(theirs).URL, "proxy": proxy.URL} {
				off, replaced := send(url, token, keysOff), send(url, token, replaceParent)
				if writer == ourOther && name != theirs {
					off.gives("")
					replaced.has("schema tool's")
				} else if replaced.status != http.StatusUnauthorized && replaced.status != http.StatusForbidden {
					t.Errorf("through %s to %s: %d %s", name, writer, replaced.status, replaced.body)
				}
			}
			s.sql(own, countChildren).gives("1")
		}
	}

	// A tool that began in the way of 0.5.0 stays protected, whatever an application with its token sends.
	earlier := named("earlier", "sql")
	send(proxy.URL, earlier, keysOff).gives("")
	moveTo(ourOther)
	send(proxy.URL, earlier, keysOn).gives("")
	for _, writer := range []string{ourOther, theirOther, ourOther} {
		moveTo(writer)
		send(proxy.URL, earlier, replaceParent).has("SQLITE_CONSTRAINT")
	}
	send(proxy.URL, s.AdminToken, "PRAGMA /* for all clients */ foreign_keys=ON").gives("")
	send(proxy.URL, earlier, keysOff).has("--rebuild")

	// A session keeps its keys off from either writer to the other.
	for _, writers := range [][2]string{{ourOther, theirOther}, {theirOther, ourOther}} {
		moveTo(writers[0])
		session := s.clientOf(proxy.URL).Tenant("acme").WithToken(own).Session()
		s.must(session.Script(ctx, keysOff))
		moveTo(writers[1])
		s.must(session.Script(ctx, replaceParent))
		s.must(session.Close(ctx))
	}

	// The earlier shell doesn't declare its session, so its script stops.
	shell := exec.CommandContext(ctx, *earlierProgram, "shell", "acme", "--url", s.Node(ours).URL)
	shell.Env, shell.Stdin = append(os.Environ(), "PADDOCK_TOKEN="+own), strings.NewReader(keysOff+";\n"+replaceParent+";\n")
	if out, err := shell.CombinedOutput(); err == nil || !strings.Contains(string(out), "might be gone") {
		t.Errorf("the earlier shell gave %v: %s", err, out)
	}
	s.sql(own, countChildren).gives("1")
}
