package maroon

// evidence weighs what other workers say while storage gives this one no answer. It rises for each
// round in which one of them is answered promptly, and falls for each in which none is.
type evidence int

const (
	enough evidence = 3
	// After storage was down for all, workers reconnect at different times, and the later ones get longer.
	least evidence = -4
	// A marooned worker stays so through a few rounds in which it happens to ask others like itself.
	most evidence = 10
)

func (e evidence) after(othersAnswered bool) evidence {
	if othersAnswered {
		return min(e+1, most)
	}
	return max(e-1, least)
}

func (e evidence) marooned() bool { return e >= enough }
