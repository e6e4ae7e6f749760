package peer

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/health"
	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// A dribble returns at most size bytes from each read.
type dribble struct {
	io.Reader
	size int
}

func (d dribble) Read(b []byte) (int, error) { return d.Reader.Read(b[:min(len(b), d.size)]) }

// reframe cuts a stream into frames and joins them again, copying each payload as late as it may.
func reframe(stream []byte, readSize int) (out []byte, err error) {
	var pending []func()
	flush := func() {
		for _, add := range pending {
			add()
		}
		pending = nil
	}
	err = (&frameReader{from: dribble{bytes.NewReader(stream), readSize}, frame: func(h header, payload []byte, _ bool) {
		pending = append(pending, func() { out = appendFrame(out, h, [][]byte{payload}) })
	}, flush: flush}).run()
	return out, err
}

func TestFramesSurviveAnyReadSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		sizes := rapid.OneOf(rapid.IntRange(0, 3*minReadBuffer), rapid.IntRange(maxReadBuffer-20, maxReadBuffer+20))
		for i, size := range rapid.SliceOfN(sizes, 0, 10).Draw(t, "sizes") {
			stream = appendFrame(stream, header{call: uint32(i)}, [][]byte{bytes.Repeat([]byte{byte(i)}, size)})
		}
		if got, err := reframe(stream, rapid.IntRange(7, 1<<17).Draw(t, "read")); !bytes.Equal(got, stream) {
			t.Fatalf("got %d of %d bytes, then %v", len(got), len(stream), err)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(nil, header{typ: frameCredit}, [][]byte{{1, 2, 3, 4}}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if got, _ := reframe(stream, 5); !bytes.HasPrefix(stream, got) {
			t.Errorf("frames that weren't sent: %x", got)
		}
	})
}

func FuzzHello(f *testing.F) {
	f.Add(hello{level.Own.Range, level.First.Stamp(), 9, bulkLane, 7, "worker-1", 7}.encode())
	f.Add([]byte{1, helloFormat + 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		h, err := readHello(bytes.NewReader(b))
		if err == nil && h.lane >= laneCount {
			t.Errorf("accepted lane %d", h.lane)
		}
		if len(b) > 1 && b[0] > 0 && len(b) > int(b[0]) && b[1] != helloFormat && !errors.Is(err, wire.ErrVersion) {
			t.Errorf("version %d gave %v", b[1], err)
		}
	})
}

func TestTheGreetingOfAnEarlierReleaseIsAnotherEditions(t *testing.T) {
	earlier := wire.Bytes(wire.Fixed(wire.Fixed([]byte{20, 2, byte(mainLane)}, uint64(7)), uint64(0)), "w")
	if _, err := readHello(bytes.NewReader(earlier)); !errors.Is(err, ErrOtherEdition) {
		t.Error(err)
	}
}

func TestAnIdleConnectionIsRetiredAndThenClosed(t *testing.T) {
	transport := &Transport{level: level.Own, Monitor: health.Monitor{Table: health.New("a", nil)}}
	c := newConn(&link{t: transport, node: "b"})
	var retiredAt, closedAt int
	for closedAt = 1; c.tick() == nil; closedAt++ {
		if retiredAt == 0 && c.activity.retired.Load() {
			retiredAt = closedAt
		}
	}
	if retiredAt != idleTicks || closedAt != idleTicks+retireTicks {
		t.Errorf("retired after %d ticks, and closed after %d", retiredAt, closedAt)
	}
}

func TestALateHandshakeSupersedesNobody(t *testing.T) {
	at := func(s int64) time.Time { return time.Unix(s, 0) }
	var s starts
	for i, c := range []struct {
		start        uint64
		began, ended int64
		want         error
	}{{2, 5, 6, nil}, {1, 4, 7, errRestarted}, {2, 8, 9, nil}, {3, 10, 11, nil}, {2, 12, 13, errSuperseded}} {
		if _, err := s.admit(c.start, 0, at(c.began), at(c.ended)); !errors.Is(err, c.want) {
			t.Errorf("handshake %d gave %v, want %v", i, err, c.want)
		}
	}
}
