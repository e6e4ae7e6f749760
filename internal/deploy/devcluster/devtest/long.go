//go:build long || race

package devtest

func init() { runLong = true }
