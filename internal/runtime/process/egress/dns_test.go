package egress

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/forktree/forktree/internal/runtime/reads"
)

func TestLookupThatFailsIsOnRecord(t *testing.T) {
	down := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("no name server")
	}}
	for name, kind := range map[string]dnsmessage.Type{"eu.lists.test": dnsmessage.TypeA, "_db._tcp.eu.lists.test": dnsmessage.TypeSRV} {
		ctx, record := reads.WithRecord(t.Context())
		s := &Session{relay: &Relay{Resolver: down}, ctx: ctx, config: Config{Allowed: []string{"*.lists.test"}, Tap: Tap{Reads: record}}}
		s.resolve(name, kind)
		if said := record.Outages(); !strings.Contains(said, name) {
			t.Errorf("after a lookup of %s the outages are %q", name, said)
		}
	}
}
