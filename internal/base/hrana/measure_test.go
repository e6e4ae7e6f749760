package hrana

import (
	"runtime"
	"strings"
	"testing"
)

// allocated returns how many bytes fn allocates. No test of this package runs beside another.
func allocated(fn func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

func arrayOf(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }

func batchOf(step string, n int) []byte {
	return []byte(`{"baton":"+b","requests":[{"type":"batch","batch":{"steps":` + arrayOf(step, n) + `}}]}`)
}

func TestDecodingTakesNoMoreThanWasMeasured(t *testing.T) {
	for name, body := range map[string][]byte{
		"arguments":     batchOf(`{"stmt":{"sql":"","args":`+arrayOf(`{"type":"null"}`, 100)+`}}`, 1000),
		"escaped names": batchOf(`{"stmt":{"sql":"","\u0061rgs":`+arrayOf(`{"type":"blob","base64":"AQID"}`, 100)+`}}`, 1000),
		"conditions":    batchOf(`{"stmt":{"sql":"é\n"},"condition":{"type":"or","conds":`+arrayOf(`{"type":"is_autocommit"}`, 9)+`}}`, 10000),
		"requests":      []byte(`{"requests":` + arrayOf(`{"type":"execute","stmt":{"sql":"SELECT 1"}}`, 50000) + `}`),
	} {
		var err error
		took, claimed := allocated(func() { err = new(Body).Decode(body, false, nil) }), Measure(body).Memory()
		if err != nil || took > claimed+int64(len(body)) || took < claimed {
			t.Errorf("%s: a body of %d bytes was measured at %d, and took %d: %v", name, len(body), claimed, took, err)
		}
	}
}

func TestRefusingALargeBodyTakesLittleMemory(t *testing.T) {
	for name, body := range map[string][]byte{
		"arguments": batchOf(`{"stmt":{"sql":"","args":`+arrayOf(`{"type":"null"}`, 1000)+`}}`, 1000),
		"steps":     batchOf(`{"stmt":{"sql":""}}`, 500000),
	} {
		var answer []byte
		took := allocated(func() { answer, _ = Abort(body, nil, false, Refusal{Code: "OVERLOADED"}) })
		if reply, err := DecodeReply(answer); err != nil || reply.Baton[0] != byte(Aborted) || len(reply.Results) != 1 || took > int64(len(body))/4 {
			t.Errorf("%s: a body of %d bytes took %d, and gave %.200s: %v", name, len(body), took, answer, err)
		}
	}
}
