package devtest

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// StartRestore starts `paddock backup restore-cluster`, and returns once that has printed the new admin token.
// After the command's Wait, its Stderr is a [strings.Builder] with what it said.
func StartRestore(t *testing.T, env []string, args ...string) (_ *exec.Cmd, adminToken string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), Binary(t), append([]string{"backup", "restore-cluster"}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), new(strings.Builder)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatalf("the restore printed no token: %v: %s", cmd.Wait(), cmd.Stderr)
	}
	return cmd, strings.TrimSpace(line)
}
