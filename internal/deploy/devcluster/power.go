package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"paddock/internal/base/witness"
)

// PowerOff kills every node, and removes the witnesses that they had open. So none can prove its disk at its next start.
func (c *Cluster) PowerOff() (err error) {
	var witnesses []string
	for _, n := range c.Nodes {
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID())) // the pattern is sound
		for _, fd := range open {
			if path, err := os.Readlink(fd); err == nil && filepath.Dir(path) == witness.Folder {
				witnesses = append(witnesses, path)
			}
		}
	}
	for _, n := range c.Role("store") { // so that no worker can act on another's end
		n.Pause()
	}
	c.Kill()
	for _, path := range witnesses {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
