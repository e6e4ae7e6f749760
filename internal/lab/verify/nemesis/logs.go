package nemesis

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"paddock/internal/lab/verify/history"
)

// A panic that a library recovers from shows in the middle of a line, and the runtime's reports at its start.
var panicked = regexp.MustCompile(`(?i:\bpanic(ked)?[: "])|^fatal error: |^SIG[A-Z]+: |^WARNING: DATA RACE`)

// recordLogs finds what no client can see, such as a panic in a node that was being stopped anyway.
func (n *Nemesis) recordLogs() {
	for _, node := range n.Nodes {
		text, err := os.ReadFile(node.Log)
		n.must(err)
		n.history.Log(history.Log{Node: node.Name, Panics: panics(string(text))})
	}
}

func panics(log string) (found []string) {
	for i, line := range strings.Split(log, "\n") {
		if panicked.MatchString(line) {
			found = append(found, fmt.Sprintf("line %d: %.300s", i+1, line))
		}
	}
	return found
}
