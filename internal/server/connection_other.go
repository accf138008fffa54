//go:build !linux

package server

import "net"

func wrapConnection(accepted *net.TCPConn) net.Conn { return accepted }

func announceResponse(net.Conn, int) {}
