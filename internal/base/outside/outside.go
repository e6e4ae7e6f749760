// Package outside has what every client of an outside service, such as S3 or a key service, needs of its HTTP transport.
package outside

import (
	"crypto/tls"
	"net/http"
)

// Configure gives each request in flight a connection of its own, which is closed if the request gives up.
// With HTTP/2 all would share one, and no retry could leave it once it was dead.
func Configure(t *http.Transport) {
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	if t.TLSClientConfig == nil {
		t.TLSClientConfig = new(tls.Config)
	}
	t.TLSClientConfig.NextProtos = []string{"http/1.1"}
}

// NewTransport returns Go's default transport, after [Configure].
func NewTransport() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	Configure(t)
	return t
}
