package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Free ports are chosen below the range from which operating systems take those of outgoing
// connections, so that none is taken while its replica is down. That range starts at 32768 on most
// Linux hosts, and at 16384 on some. Browsers and Node.js refuse to fetch from some ports, of which 10080 is the highest.
const (
	minFreePort = 10081
	maxFreePort = 16383
)

// findFreePorts reserves count consecutive loopback ports, and returns the first.
func findFreePorts(count int) (int, error) {
	first, isFound := searchPorts(count, minFreePort, maxFreePort, func(first int) bool {
		// Probing comes first, so that a failed attempt reserves nothing.
		return visitPorts(first, count, probePort) == nil && visitPorts(first, count, reservePort) == nil
	})
	if !isFound {
		return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d; choose a base port", count, minFreePort, maxFreePort)
	}
	return first, nil
}

// searchPorts calls reserveFrom with the first port of each range of count ports, from a random one on, until it succeeds.
// So a range often adjoins a used one, which leaves fewer gaps that are too small.
func searchPorts(count, minPort, maxPort int, reserveFrom func(first int) bool) (first int, isFound bool) {
	rangeCount := maxPort - minPort + 2 - count
	start := rand.IntN(max(rangeCount, 1))
	for offset := range rangeCount {
		if first := minPort + (start+offset)%rangeCount; reserveFrom(first) {
			return first, true
		}
	}
	return 0, false
}

func visitPorts(first, count int, visit func(port int) error) (err error) {
	for port := first; port < first+count && err == nil; port++ {
		err = visit(port)
	}
	return err
}

func probePort(port int) error {
	listener, err := listenExclusively(port)
	if err != nil {
		return err
	}
	return listener.Close()
}

// listenExclusively fails if any socket has the loopback port, also one in TIME_WAIT.
func listenExclusively(port int) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error { return setReuseAddress(socket, 0) }}
	return config.Listen(context.Background(), "tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
}

// reservePort leaves an unused loopback port in TIME_WAIT, which lasts about a minute. A replica can
// listen on it meanwhile, because it sets SO_REUSEADDR, but reservePort fails in every process. Two
// clusters that are created at the same time therefore never get the same port.
func reservePort(port int) error {
	listener, err := listenExclusively(port)
	if err != nil {
		return err
	}
	defer listener.Close()
	// Linux lets a replica bind only if the connection in TIME_WAIT had the option too.
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = setReuseAddress(socket, 1)
	}
	if err != nil {
		return err
	}
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer client.Close()
	accepted, err := listener.Accept()
	if err != nil {
		return err
	}
	return accepted.Close() // The side that closes first enters TIME_WAIT.
}

func setReuseAddress(socket syscall.RawConn, value int) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, value)
	})
	return errors.Join(controlErr, err)
}
