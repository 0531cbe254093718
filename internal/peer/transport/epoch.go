package transport

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
)

// A restored copy of a cluster has the original's join token and names, and knows its addresses. Only the catalog's
// epoch tells the two apart. A dialler offers that among its protocols, where a node that does not look for it passes it over.
const epochOffer = "epoch/"

// SetEpoch keeps nodes of any other epoch out of the mesh, which carries plans and requests. The catalog's own
// protocols stay open to them, since they must learn which epoch to follow. epoch returns "" if it is not known.
func (t *Transport) SetEpoch(epoch func() string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.epoch = epoch
}

func (t *Transport) ownEpoch() string {
	t.mu.Lock()
	epoch := t.epoch
	t.mu.Unlock()
	return epoch()
}

// checkEpoch is a tls.Config's GetConfigForClient, so that a dialler is refused before it can send anything.
func (t *Transport) checkEpoch(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, Mesh) {
		return nil, nil
	}
	own := t.ownEpoch()
	for _, offer := range hello.SupportedProtos {
		if theirs, ok := strings.CutPrefix(offer, epochOffer); ok && theirs != "" && own != "" && theirs != own {
			return nil, fmt.Errorf("its catalog has the epoch %s, and this node's has %s", theirs, own)
		}
	}
	return nil, nil
}
