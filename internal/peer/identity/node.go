package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// ErrStranger means that a peer's certificate was not made from this
// cluster's join token.
var ErrStranger = errors.New("the peer belongs to another cluster; check that both have the same token")

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// CheckName says why a string cannot name a node.
func CheckName(node string) error {
	if !namePattern.MatchString(node) {
		return fmt.Errorf("%q cannot name a node; use up to 128 letters, digits, dots, dashes and underscores", node)
	}
	return nil
}

// Credentials prove a node's name to its peers, and check theirs.
type Credentials struct {
	authority   ed25519.PublicKey
	certificate tls.Certificate
}

// New makes a key for the named node and signs it with the cluster's
// authority, which is derived from the join token.
func New(joinToken, node string) (*Credentials, error) {
	if err := errors.Join(CheckToken(joinToken), CheckName(node)); err != nil {
		return nil, err
	}
	authority := ed25519.NewKeyFromSeed(derive(joinToken, "node authority", ed25519.SeedSize))
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, err := issue(node, key, "forktree cluster", authority)
	if err != nil {
		return nil, err
	}
	return &Credentials{authority: authority.Public().(ed25519.PublicKey), certificate: certificate}, nil
}

// ServerTLS returns a configuration that admits only this cluster's nodes.
func (c *Credentials) ServerTLS() *tls.Config {
	config := c.peerTLS("")
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks it
	return config
}

// ClientTLS returns a configuration that accepts only the named node, or any
// of this cluster's nodes if the name is empty.
func (c *Credentials) ClientTLS(node string) *tls.Config {
	config := c.peerTLS(node)
	config.InsecureSkipVerify = true // VerifyConnection replaces the checks of host name and date
	return config
}

// PeerName returns the name that the other end of a finished handshake proved.
func PeerName(state tls.ConnectionState) string {
	return state.PeerCertificates[0].Subject.CommonName
}

func (c *Credentials) peerTLS(want string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            func(state tls.ConnectionState) error { return c.verify(state, want) },
	}
}

func (c *Credentials) verify(state tls.ConnectionState, want string) error {
	if len(state.PeerCertificates) != 1 {
		return ErrStranger
	}
	leaf := state.PeerCertificates[0]
	if !ed25519.Verify(c.authority, leaf.RawTBSCertificate, leaf.Signature) {
		return ErrStranger
	}
	if got := PeerName(state); want != "" && got != want {
		return fmt.Errorf("reached node %s instead of %s; check the nodes' addresses", got, want)
	}
	return nil
}

// issue returns a certificate that is valid at any date: its key is never
// written down, and a clock that jumps must not cut a node off.
func issue(subject string, key crypto.Signer, issuer string, issuerKey crypto.Signer) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: subject},
		NotBefore:   time.Unix(0, 0),
		NotAfter:    time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	parent := &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), issuerKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("make a certificate for %s: %w", subject, err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}
