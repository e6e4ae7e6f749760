package coordinator

import (
	"crypto/tls"
	"testing"

	"paddock/internal/base/peer"
)

func TestEtcdShowsARenewedCertificateAndStartsAfreshForANewAuthority(t *testing.T) {
	r := &rig{t: t, names: []string{"c0"}}
	config := r.coordinator("c0", "")
	identity := func(secret string) *peer.Identity {
		id, err := peer.NewIdentity("c0", []byte(secret), "localhost")
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	const secret = "a secret for tests only"
	first, renewed := identity(secret), identity(secret)
	config.Etcd.Listen, config.Raft.Listen = "127.0.0.1"+config.Etcd.Listen, "127.0.0.1"+config.Raft.Listen
	s, err := startServer(t.Context(), config, first, "")
	if err != nil {
		t.Fatal(err)
	}
	defer s.stop(t.Context())
	if err := s.renew(renewed.PEM()); err != nil {
		t.Fatal(err)
	}

	conn, err := tls.Dial("tcp", config.Raft.Advertise, first.TLS())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if want, _ := renewed.TLS().GetCertificate(nil); !conn.ConnectionState().PeerCertificates[0].Equal(want.Leaf) {
		t.Error("it shows the old certificate")
	}
	if s.renew(identity("another "+secret).PEM()) == nil {
		t.Error("it goes on with the old authority")
	}
}
