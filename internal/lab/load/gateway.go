package load

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// BrowserFlags make a node's gateway ready for browsers, behind a balancer in one of the networks.
// They name a new certificate, which is written into dir.
func BrowserFlags(dir string, balancers ...string) ([]string, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "gateway.pem")
	flags := []string{"--gateway-cert=" + path, "--gateway-key=" + path, "--proxy-header=proxy-protocol"}
	for _, network := range balancers {
		flags = append(flags, "--trusted-proxy="+network)
	}
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	return flags, os.WriteFile(path, both, 0o600)
}
