package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/cluster/token"
)

// ask sends a request as it is written, and says whether the answer ends the connection.
func (r rig) ask(request string) (status int, body string, ends bool) {
	socket, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	defer socket.Close()
	_, _ = io.WriteString(socket, request)
	resp, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		r.t.Fatal(err)
	}
	defer resp.Body.Close()
	content, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(content), resp.Close
}

func TestARefusalThatLeavesChunksUnreadSaysThatTheConnectionEnds(t *testing.T) {
	r := newRig(t, echoLength)
	const head = "POST /db/acme/v3/pipeline HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer %s\r\n\r\n"
	chunk := "8000\r\n" + strings.Repeat(" ", 0x8000) + "\r\n"
	if status, body, ends := r.ask(fmt.Sprintf(head, "forged") + chunk); status != http.StatusUnauthorized || !ends {
		t.Errorf("an unread body got %s, and the connection ends: %v", body, ends)
	}
	if status, body, ends := r.ask(fmt.Sprintf(head, token.Admin(secret)) + chunk + "0\r\n\r\n"); status != http.StatusOK || ends {
		t.Errorf("a whole body got %s, and the connection ends: %v", body, ends)
	}
}

func TestHTTP10GetsNoStreamedAnswer(t *testing.T) {
	request := fmt.Sprintf("POST /db/acme/v3/cursor HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", token.Admin(secret))
	abandoned := make(chan error, 1)
	r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Body: []byte("first"), Rest: func(w io.Writer) error {
			_, err := io.WriteString(w, "rest")
			abandoned <- err
			return err
		}}, nil
	})
	if status, body, _ := r.ask(request); status != http.StatusBadRequest || !strings.Contains(body, "HTTP/1.1") || <-abandoned == nil {
		t.Errorf("a streamed answer came as %d %q", status, body)
	}
	if status, body, _ := newRig(t, echoLength).ask(request); status != http.StatusOK {
		t.Errorf("a whole answer came as %d %q", status, body)
	}
}
