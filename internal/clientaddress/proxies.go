package clientaddress

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"unsafe"
)

// ForwardedHeader lists the addresses from which a request has come. Each proxy appends that of its peer.
const ForwardedHeader = "X-Forwarded-For"

// TrustedProxies are the networks whose hosts append to ForwardedHeader, or replace it. A client can write anything
// to the left of the entry that the first of them adds, so the header is read from the right, and only while
// the address that wrote the next entry is trusted.
type TrustedProxies []netip.Prefix

// ParseTrustedProxies parses IP addresses and networks in CIDR notation.
func ParseTrustedProxies(texts []string) (TrustedProxies, error) {
	proxies := make(TrustedProxies, len(texts))
	for index, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return nil, fmt.Errorf("entry %d is %q, expected an IP address or a network such as \"10.0.0.0/24\"", index, text)
		}
		if network.Bits() == 0 {
			return nil, fmt.Errorf("entry %d is %q, which would let every client choose its address", index, text)
		}
		proxies[index] = network
	}
	return proxies, nil
}

// Contains reports whether address is that of a trusted proxy.
func (p TrustedProxies) Contains(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(address) })
}

// FindClient returns the client of a request from peer, whose lines of ForwardedHeader have the values in forwarded.
// A proxy that names no valid address counts as the client.
func (p TrustedProxies) FindClient(peer netip.Addr, forwarded [][]byte) netip.Addr {
	for _, list := range slices.Backward(forwarded) {
		for hasEntry := true; hasEntry; {
			if !p.Contains(peer) {
				return peer
			}
			separator := bytes.LastIndexByte(list, ',')
			previous := parseEntry(bytes.TrimSpace(list[separator+1:]))
			if !previous.IsValid() {
				return peer
			}
			peer = previous
			hasEntry = separator >= 0
			list = list[:max(separator, 0)]
		}
	}
	return peer
}

// parseEntry returns the zero value unless entry is an address, with or without a port. It allocates nothing for a bare one.
func parseEntry(entry []byte) netip.Addr {
	// Only the errors would retain the text. A zone is copied.
	text := unsafe.String(unsafe.SliceData(entry), len(entry))
	if address, err := netip.ParseAddr(text); err == nil {
		return address
	}
	addressWithPort, _ := netip.ParseAddrPort(text)
	return addressWithPort.Addr()
}
