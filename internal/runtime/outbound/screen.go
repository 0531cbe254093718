package outbound

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
)

// A Screen reports whether an address is that of a node's metrics, which name all functions and ask for no token. It may be nil.
type Screen func(netip.AddrPort) bool

// ErrScreened is the cause of a Screen's refusals.
var ErrScreened = errors.New("the address is closed to functions")

// Control is for the net.Dialer of a connection to a host that a manifest has chosen. It judges the address
// that is dialled, since whoever owns a name can make it lead anywhere. With no host, no metadata service is allowed.
func (s Screen) Control(host string) func(network, address string, _ syscall.RawConn) error {
	return func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		to = netip.AddrPortFrom(to.Addr().Unmap().WithZone(""), to.Port())
		switch {
		case err != nil:
		case s != nil && s(to):
			return fmt.Errorf("%w, as it has a node's metrics; read those at the control port, with a token", ErrScreened)
		case isMetadata(to.Addr()) && !namesMetadata(host):
			return fmt.Errorf("%w, as it may have the machine's credentials; name the address itself, and list it in allow_hosts", ErrScreened)
		}
		return err
	}
}

// Clouds give a machine its credentials at link-local addresses, and at these.
var (
	metadataAddresses = []string{"fd00:ec2::254", "fd00:ec2::23", "fd20:ce::254", "100.100.100.200"}
	metadataNames     = []string{"metadata.google.internal", "metadata.google.internal."}
)

func isMetadata(address netip.Addr) bool {
	return address.IsLinkLocalUnicast() || slices.Contains(metadataAddresses, address.String())
}

// namesMetadata reports whether a host openly stands for a cloud's metadata service.
func namesMetadata(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return isMetadata(address.Unmap().WithZone(""))
	}
	return slices.Contains(metadataNames, host)
}

// OpensMetadata reports whether a valid entry of allow_hosts lets a function reach a cloud's metadata service.
func OpensMetadata(entry string) bool {
	host := (&url.URL{Host: entry}).Hostname()
	suffix, wild := strings.CutPrefix(host, "*")
	if !wild {
		return namesMetadata(host)
	}
	endsAnAddress := strings.Trim(suffix, ".0123456789") == ""
	return endsAnAddress || slices.ContainsFunc(metadataNames, func(name string) bool { return strings.HasSuffix(name, suffix) })
}
