package peer

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"os"
	"slices"
	"time"

	"paddock/internal/base/certs"
)

// CheckSecret refuses a cluster secret that is short enough to guess.
func CheckSecret(secret []byte) error {
	const shortest = 16
	if len(secret) < shortest {
		return fmt.Errorf("the cluster secret has %d bytes and needs at least %d: make one with `openssl rand -hex 32`", len(secret), shortest)
	}
	return nil
}

// An Identity is a node's name, the certificate that proves it, and the authority whose other
// certificates it trusts.
type Identity struct {
	name   string
	latest func() *credentials
}

// credentials are an identity between two renewals.
type credentials struct {
	pem   PEM
	cert  tls.Certificate
	roots *x509.CertPool
}

// PEM is an identity in the form that files hold.
type PEM struct{ CA, Cert, Key []byte }

// NewIdentity derives the cluster's authority from its key, and has it certify a fresh key for
// name. The certificate also lists hosts, for clients such as etcd's that check the address.
func NewIdentity(name string, secret []byte, hosts ...string) (*Identity, error) {
	if err := CheckSecret(secret); err != nil {
		return nil, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "paddock certificate authority 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	authorityKey := ed25519.NewKeyFromSeed(seed)
	authority := template("paddock cluster authority", 1)
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign

	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	leaf := template(name, 2)
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}

	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, authority, public, authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(authorityErr, leafErr, keyErr); err != nil {
		return nil, fmt.Errorf("making a certificate for %s: %w", name, err)
	}
	derived, err := parseCredentials(name, PEM{
		CA:   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authorityDER}),
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leafDER}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	})
	return &Identity{name, func() *credentials { return derived }}, err
}

// template starts a certificate that no wrong clock can invalidate. Expiry would add nothing:
// whoever has the secret can make another.
func template(name string, serial int64) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serial),
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

// LoadIdentity reads the operator's own PEM files, and follows their renewal. The certificate must have name as
// its common name or as a DNS name, and be good for both clients and servers.
func LoadIdentity(name, caFile, certFile, keyFile string, log *slog.Logger) (*Identity, error) {
	latest, err := certs.Follow(func() (*credentials, error) {
		ca, caErr := os.ReadFile(caFile)
		cert, certErr := os.ReadFile(certFile)
		key, keyErr := os.ReadFile(keyFile)
		if err := errors.Join(caErr, certErr, keyErr); err != nil {
			return nil, fmt.Errorf("reading the node's TLS files: %w", err)
		}
		c, err := parseCredentials(name, PEM{ca, cert, key})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", certFile, err)
		}
		return c, nil
	}, func(err error) { log.Warn("keeping the old certificate for other nodes", "error", err) })
	return &Identity{name, latest}, err
}

func parseCredentials(name string, p PEM) (*credentials, error) {
	cert, err := tls.X509KeyPair(p.Cert, p.Key)
	if err != nil {
		return nil, err
	}
	c := &credentials{pem: p, cert: cert, roots: x509.NewCertPool()}
	if !c.roots.AppendCertsFromPEM(p.CA) {
		return nil, errors.New("the authority's file holds no PEM certificate")
	}
	return c, checkName(cert.Leaf, name)
}

// PEM returns the identity as it is now, for a library that wants files.
func (id *Identity) PEM() PEM { return id.latest().pem }

// TLS returns a configuration, for either end, that accepts any node of the cluster. It checks no
// address: nodes are known by name, and may be reached through anything.
func (id *Identity) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &id.latest().cert, nil },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &id.latest().cert, nil },
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection does it, without the host name
		VerifyConnection:            id.verify,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (id *Identity) verify(s tls.ConnectionState) error {
	_, err := id.latest().chains(s.PeerCertificates, time.Now())
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return fmt.Errorf("the peer's certificate or its authority's is out of date (renew --peer-cert or --peer-ca): %w", err)
	} else if err != nil {
		return fmt.Errorf("the peer isn't of this cluster (give every node the same secret and cluster id, or the same authority): %w", err)
	}
	return nil
}

// chains returns the ways from a certificate, with the intermediates that follow it, to an authority.
func (c *credentials) chains(shown []*x509.Certificate, now time.Time) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: c.roots, Intermediates: x509.NewCertPool(), CurrentTime: now}
	for _, cert := range shown[1:] {
		options.Intermediates.AddCert(cert)
	}
	return shown[0].Verify(options)
}

// Judge says why a node with the same authority would refuse this one now, or else when it soon will. Both may be "".
func (id *Identity) Judge(now time.Time) (refused, expiring string) {
	c := id.latest()
	shown, err := x509.ParseCertificates(slices.Concat(c.cert.Certificate...))
	if err != nil {
		return err.Error(), ""
	}
	chains, err := c.chains(shown, now)
	if err != nil {
		return cmp.Or(certs.Chain(shown).OutOfDate(now), err.Error()), ""
	}
	for _, chain := range chains {
		if expiring = certs.Chain(chain).Expiring(now); expiring == "" {
			break
		}
	}
	return "", expiring
}

func checkName(cert *x509.Certificate, name string) error {
	if cert.Subject.CommonName != name && !slices.Contains(cert.DNSNames, name) {
		return fmt.Errorf("the certificate is for %q, not for the node %q", cert.Subject.CommonName, name)
	}
	return nil
}
