package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// A protocol's name ends in its version, as in "mesh/2". A change that a peer could misread makes a new
// version, and a node handles the former one too for as long as it admits nodes that need it.
// Releases up to 0.2 leave the version out, which means 1. That lets a node learn of one that still runs, and refuse to start beside it.
const firstVersion = "/1"

// Mesh is the protocol of package mesh.
const Mesh = "mesh/2"

// noApplicationProtocol is TLS's answer to a client that offers none of the server's protocols.
const noApplicationProtocol = tls.AlertError(120)

// ErrNoProtocol means that a node answered, but not in the protocol that was asked for.
var ErrNoProtocol = errors.New("the node is still starting, or runs a version of forktree that is too far from this one's; " +
	"if this lasts, upgrade the older")

func withVersion(name string) string {
	if strings.Contains(name, "/") {
		return name
	}
	return name + firstVersion
}

// namesOf returns what to offer in a handshake, the preferred names first.
func namesOf(protocols ...string) []string {
	names := slices.Clone(protocols)
	for _, protocol := range protocols {
		if bare, ok := strings.CutSuffix(protocol, firstVersion); ok {
			names = append(names, bare)
		}
	}
	return names
}

func explainRefusal(err error) error {
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Err.Error() == noApplicationProtocol.Error() {
		return fmt.Errorf("%w: %w", err, ErrNoProtocol)
	}
	return err
}
