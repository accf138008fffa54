// Package clientaddress identifies the unauthenticated clients among which a replica shares a limited resource.
package clientaddress

import (
	"net"
	"net/netip"
)

// GetPrefix returns the addresses that count as the same client as address: one IPv4 address, or an IPv6 /64.
func GetPrefix(address netip.Addr) netip.Prefix {
	prefix, _ := address.Unmap().Prefix(min(address.Unmap().BitLen(), 64)) // The length is valid.
	return prefix
}

// GetRemoteAddress returns the address of the other end of connection. It is the zero value unless that uses TCP.
func GetRemoteAddress(connection net.Conn) netip.Addr {
	address, _ := connection.RemoteAddr().(*net.TCPAddr) // AddrPort accepts nil.
	return address.AddrPort().Addr()
}

// GetRemotePrefix is GetPrefix of GetRemoteAddress.
func GetRemotePrefix(connection net.Conn) netip.Prefix {
	return GetPrefix(GetRemoteAddress(connection))
}
