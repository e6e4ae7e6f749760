//go:build long

package health

// The long tests run larger fleets too, and for longer.
func init() {
	*workerSeconds = 20000
	fleetSizes = append(fleetSizes, [2]int{100, 3}, [2]int{100, 10})
}
