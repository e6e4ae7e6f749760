package websocket

import (
	"crypto/sha1"
	"encoding/base64"
	"slices"
	"strings"

	"paddock/api"
)

// Accept returns the response that upgrades a connection, given the request's headers Sec-WebSocket-Version, -Key and -Protocol.
func Accept(version, key, protocols string) (response string, _ error) {
	if nonce, err := base64.StdEncoding.DecodeString(key); err != nil || len(nonce) != 16 || version != "13" {
		return "", api.Errorf(api.BadRequest, "a WebSocket needs the headers Sec-WebSocket-Key and \"Sec-WebSocket-Version: 13\"")
	}
	offers := strings.Split(strings.ReplaceAll(protocols, " ", ""), ",")
	for _, protocol := range []string{"hrana3", "hrana2"} { // the later only adds requests, so both are served alike
		if slices.Contains(offers, protocol) {
			proof := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
			return "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Protocol: " + protocol +
				"\r\nSec-WebSocket-Accept: " + base64.StdEncoding.EncodeToString(proof[:]) + "\r\n\r\n", nil
		}
	}
	return "", api.Errorf(api.BadRequest, "a WebSocket must offer the protocol hrana2 or hrana3. Paddock refuses hrana1, since libsql-client-go "+
		"sends a write up to three times when its socket breaks. Give that client an http:// or https:// URL")
}
