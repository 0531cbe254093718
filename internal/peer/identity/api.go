package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// APIServerTLS returns the configuration for a control API that listens
// beyond loopback. Every node has the same key. It is P-256 because browsers
// do not accept Ed25519.
func APIServerTLS(joinToken string) (*tls.Config, error) {
	if err := CheckToken(joinToken); err != nil {
		return nil, err
	}
	const name = "forktree control API"
	key := apiKey(joinToken)
	certificate, err := issue(name, key, name, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}}, nil
}

// APIClientTLS returns a configuration that accepts only the control API of
// the cluster that the API token belongs to, at any address.
func APIClientTLS(apiToken string) (*tls.Config, error) {
	pin, err := pinOfAPIToken(apiToken)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // the pin replaces the chain
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !bytes.Equal(keyPin(state.PeerCertificates[0].PublicKey), pin) {
				return errors.New("the server is not a node of this token's cluster; check the address and the token")
			}
			return nil
		},
	}, nil
}

func apiKey(joinToken string) *ecdsa.PrivateKey {
	// About one string of 32 bytes in four billion is no P-256 key.
	for attempt := 0; ; attempt++ {
		raw := derive(joinToken, fmt.Sprint("api key ", attempt), 32)
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), raw); err == nil {
			return key
		}
	}
}

// keyPin returns nil, which matches no pin, for a kind of key it does not know.
func keyPin(public any) []byte {
	der, err := x509.MarshalPKIXPublicKey(public)
	if err != nil {
		return nil
	}
	sum := sha256.Sum256(der)
	return sum[:pinBytes]
}
