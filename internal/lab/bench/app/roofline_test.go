package app

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"paddock/internal/base/rawconn"
)

// These time the parts of which journal/app-baseline.md adds up the least that the traffic can cost.

const messageBytes = 1000

// The statements are prepared and the pages are in memory. BEGIN and COMMIT, which write the file, are left out.
func BenchmarkRooflineSQL(b *testing.B) {
	for _, work := range []Work{Mix, Point, Posting, ORM} {
		b.Run(string(work), func(b *testing.B) {
			db, tr := newLocal(b, Population{Seed: 1}.Tenant(7))
			send(b, tr, work, 2000)
			before := tr.Requests()
			db.running = 0
			send(b, tr, work, int64(b.N))
			b.ReportMetric(float64(db.running)/float64(tr.Requests()-before), "ns/op")
		})
	}
}

// One send and one receive, with nobody to wake.
func BenchmarkRooflineMessage(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(b, err)
	defer near.Close()
	far, err := listener.Accept()
	must(b, err)
	defer far.Close()
	from, to, message := rawconn.Wrap(near), rawconn.Wrap(far), make([]byte, messageBytes)
	for b.Loop() {
		_, sendErr := from.Write(message)
		_, err := io.ReadFull(to, message)
		must(b, errors.Join(sendErr, err))
		from, to = to, from
	}
}

// Sealing and opening one record.
func BenchmarkRooflineTLS(b *testing.B) {
	block, err := aes.NewCipher(make([]byte, 16))
	must(b, err)
	gcm, err := cipher.NewGCM(block)
	must(b, err)
	nonce, message := make([]byte, gcm.NonceSize()), make([]byte, messageBytes, 2*messageBytes)
	for b.Loop() {
		_, err = gcm.Open(message[:0], nonce, gcm.Seal(message[:0], nonce, message, nil), nil)
	}
	must(b, err)
}

// Overwriting a block of a log, in $TMPDIR.
func BenchmarkRooflineFsync(b *testing.B) {
	const blocks = 1024
	block, path := make([]byte, 4096), filepath.Join(b.TempDir(), "log")
	file, err := os.Create(path)
	must(b, err)
	defer file.Close()
	for range blocks {
		_, err := file.Write(block)
		must(b, err)
	}
	must(b, file.Sync())
	before := OwnCPU()
	for i := 0; b.Loop(); i++ {
		_, err := file.WriteAt(block, int64(i%blocks*len(block)))
		must(b, errors.Join(err, unix.Fdatasync(int(file.Fd()))))
	}
	b.ReportMetric(float64(OwnCPU()-before)/float64(b.N), "cpu-ns/op")
}
