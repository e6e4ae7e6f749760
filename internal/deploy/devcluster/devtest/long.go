//go:build long

package devtest

func init() { runLong = true }
