package cluster

import (
	"errors"
	"net"
	"strconv"
	"syscall"
	"testing"
)

func TestReservedPortAcceptsAListenerButNoSecondReservation(t *testing.T) {
	port, err := findFreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := reservePort(port); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("error of a second reservation is %v, expected EADDRINUSE", err)
		}
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
