package catalog

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// endpoints are the etcd servers that a node may use. Successive turns go
// round them all.
type endpoints interface {
	count() int
	dial(ctx context.Context, turn int, seen voter.Seen) (*grpc.ClientConn, error)
}

// targetScheme leaves name resolution to the dialler.
const targetScheme = "passthrough:///"

// maxAnswerBytes is all that etcd can send. A node reads the fleet's records in one answer, so
// with any less it could not start on a catalog that etcd's quota had let grow.
const maxAnswerBytes = math.MaxInt32

func newClientConn(target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append(options, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswerBytes)))
	return grpc.NewClient(targetScheme+target, options...)
}

type externalServers struct {
	urls   []string
	secure credentials.TransportCredentials
	first  int // random, to spread the fleet
}

func externalEndpoints(e External) (*externalServers, error) {
	for _, url := range e.Endpoints {
		if _, _, err := net.SplitHostPort(hostPort(url)); err != nil {
			return nil, fmt.Errorf("etcd endpoint %q is not like https://host:2379: %w", url, err)
		}
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if e.CAFile != "" {
		pem, err := os.ReadFile(e.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read etcd's CA: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("read etcd's CA: %s holds no PEM certificate", e.CAFile)
		}
	}
	if e.CertFile != "" || e.KeyFile != "" {
		// Read for each connection, so that renewing the files needs no restart.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(e.CertFile, e.KeyFile)
			return &pair, err
		}
		if _, err := config.GetClientCertificate(nil); err != nil {
			return nil, fmt.Errorf("read the client certificate and key for etcd: %w", err)
		}
	}
	return &externalServers{urls: e.Endpoints, secure: credentials.NewTLS(config), first: rand.N(len(e.Endpoints))}, nil
}

func hostPort(url string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://"), "/")
}

func (e *externalServers) count() int { return len(e.urls) }

func (e *externalServers) dial(_ context.Context, turn int, _ voter.Seen) (*grpc.ClientConn, error) {
	url, secure := e.urls[(e.first+turn)%len(e.urls)], e.secure
	if strings.HasPrefix(url, "http://") {
		secure = insecure.NewCredentials()
	}
	return newClientConn(hostPort(url), grpc.WithTransportCredentials(secure))
}
