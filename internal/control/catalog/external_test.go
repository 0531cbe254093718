package catalog

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// selfSigned writes one certificate that serves as CA, server and client.
func selfSigned(t *testing.T) (certFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	certFile, keyFile = filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	must(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return certFile, keyFile
}

func TestExternalEtcdWithClientCertificates(t *testing.T) {
	t.Parallel()
	certFile, keyFile := selfSigned(t)
	config := embed.NewConfig()
	config.Dir, config.EnableGRPCGateway = t.TempDir(), false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ClientTLSInfo = etcdtransport.TLSInfo{CertFile: certFile, KeyFile: keyFile, TrustedCAFile: certFile, ClientCertAuth: true}
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	defer etcd.Close()

	external := External{Endpoints: []string{freeAddr(t), "https://" + etcd.Clients[0].Addr().String()}, CAFile: certFile}
	if _, err := Open(within(t, time.Second), Config{Self: Member{Name: "a"}, External: external}); err == nil {
		t.Fatal("joined without a client certificate")
	}
	external.CertFile, external.KeyFile = certFile, keyFile
	c, err := Open(patient(t), Config{Self: Member{Name: "a"}, External: external})
	must(t, err)
	defer c.Close()
	if f := (client{Catalog: c}).publish(t, 3); c.View().Rights("f") != 3 || c.View().Functions["f"].Generation != f.Generation {
		t.Fatalf("the view has %+v", c.View())
	}
}
