package zones

import (
	"bytes"
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/rawconn"
)

// A Plan tells the relay where each server is, and how far apart the zones are.
type Plan struct {
	Zones     [Count]Zone
	RoundTrip time.Duration
	Homes     map[string]int // the zone of each address that a server listens on
	Echo      string         // a free address, where the relay answers probes in zone 1
	Cap       float64        // if not 0, the bytes a second into the last zone, and out of it, between two signals [ToggleCap]
}

// steerBy is how much one probe changes the delay.
const steerBy = 2 * time.Microsecond

type relay struct {
	delay   atomic.Int64 // each way
	carried atomic.Int64 // bytes
	caps    caps
}

// Relay joins the zones until ctx ends. Passing bytes on takes time of its own, more on an idle machine
// than on a busy one. So it keeps probing itself, and holds the median round trip at the plan's.
func (p Plan) Relay(ctx context.Context) error {
	r := &relay{}
	r.delay.Store(int64(p.RoundTrip / 2))
	if p.Cap > 0 {
		r.caps.follow(ctx, p.Cap)
	}
	if err := serve(ctx, p.Zones[1], p.Echo, r.answer); err != nil {
		return err
	}
	for address, home := range p.Homes {
		if err := r.route(ctx, p.Zones[:], address, home, &r.carried); err != nil {
			return err
		}
	}
	if err := r.route(ctx, p.Zones[:], p.Echo, 1, new(atomic.Int64)); err != nil { // last, so that an echo means that all is ready
		return err
	}
	return p.Probe(ctx, func(took time.Duration) {
		step := steerBy
		if took > p.RoundTrip {
			step = -steerBy
		}
		r.delay.Store(max(r.delay.Load()+int64(step), 0))
	})
}

// route lets the other zones reach an address, and counts the bytes.
func (r *relay) route(ctx context.Context, zones []Zone, address string, home int, count *atomic.Int64) error {
	for i, zone := range slices.Backward(zones) {
		if i == home {
			continue
		}
		err := serve(ctx, zone, address, func(caller net.Conn) {
			server, err := zones[home].Dial(ctx, "tcp", address)
			if err != nil {
				return
			}
			var back sync.WaitGroup
			back.Go(func() { r.carry(caller, server, count, r.caps.between(home, i)) })
			r.carry(server, caller, count, r.caps.between(i, home))
			back.Wait()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func serve(ctx context.Context, zone Zone, address string, handle func(net.Conn)) error {
	listener, err := zone.Listen(address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return nil
}

// carry copies from src to dst, each read after the delay. When either ends, it closes both.
func (r *relay) carry(dst, src net.Conn, count *atomic.Int64, link *cappedLink) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan parcel, 256)
	go func() {
		defer close(underWay)
		buffer, in := make([]byte, 64<<10), rawconn.Wrap(src)
		for n, err := in.Read(link.limit(buffer)); err == nil; n, err = in.Read(link.limit(buffer)) {
			count.Add(int64(n))
			underWay <- parcel{bytes.Clone(buffer[:n]), link.send(n).Add(time.Duration(r.delay.Load()))}
		}
	}()
	out := rawconn.Wrap(dst)
	clock, err := newAlarm()
	for p := range underWay {
		if err == nil {
			err = clock.sleep(time.Until(p.due))
		}
		if err == nil {
			_, err = out.Write(p.data)
		}
		if err != nil {
			src.Close()
		}
	}
	clock.file.Close()
	dst.Close()
}

// An alarm wakes a goroutine within microseconds. The runtime's own timers can be a millisecond late.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm() (alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return alarm{fd, os.NewFile(uintptr(fd), "alarm")}, err
}

func (a alarm) sleep(d time.Duration) error {
	if d <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err := a.file.Read(expirations[:])
	return err
}
