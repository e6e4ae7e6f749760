package websocket

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// assemble returns what comes of bytes that arrive so many at a time.
func assemble(wire []byte, step int) (got []string) {
	var a assembler
	var held []byte
	for piece := range slices.Chunk(wire, step) {
		for held = append(held, piece...); len(held) > 0; {
			used, op, payload, bad := a.next(held, 1<<20)
			if bad != nil {
				return append(got, bad.reason)
			}
			if op != opMore {
				got = append(got, fmt.Sprint(op, string(payload)))
			}
			if held = held[used:]; used == 0 {
				break
			}
		}
	}
	return got
}

func TestMessagesArriveWholeHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var wire []byte
		var want []string
		for _, sizes := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 7, 125, 126, 1 << 16}), 1, 3), 1, 3).Draw(t, "fragments") {
			message := ""
			for i, size := range sizes {
				fragment := string(bytes.Repeat([]byte("abcdefg"), size/7+1)[:size])
				wire = slices.Concat(wire, clientFrame(opPing, true, "p"), clientFrame([]opcode{opText, opMore}[min(i, 1)], i == len(sizes)-1, fragment))
				want, message = append(want, fmt.Sprint(opPing, "p")), message+fragment
			}
			want = append(want, fmt.Sprint(opText, message))
		}
		if got := assemble(wire, rapid.IntRange(1, 70_000).Draw(t, "step")); !slices.Equal(got, want) {
			t.Fatalf("got %.20q, want %.20q", got, want)
		}
	})
}

func FuzzFramesMeanTheSameHoweverTheyAreCut(f *testing.F) {
	f.Add(slices.Concat(clientFrame(opText, false, "a"), clientFrame(opPing, true, ""), clientFrame(opMore, true, "bcdefghijklm")), uint8(2))
	f.Fuzz(func(t *testing.T, wire []byte, step uint8) {
		if whole, cut := assemble(wire, len(wire)+1), assemble(wire, int(step)+1); !slices.Equal(whole, cut) {
			t.Fatalf("%q at once, and %q in pieces", whole, cut)
		}
	})
}
