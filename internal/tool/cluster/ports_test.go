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

func TestEveryFreeRangeOfPortsIsFound(t *testing.T) {
	const minPort, maxPort, count = 10, 999, 12
	for gap := minPort; gap+count-1 <= maxPort; gap++ {
		reserveGap := func(first int) bool { return first == gap }
		if first, isFound := searchPorts(count, minPort, maxPort, reserveGap); !isFound || first != gap {
			t.Fatalf("the search returned port %d and %t, expected %d", first, isFound, gap)
		}
	}
	for _, count := range []int{count, maxPort - minPort + 2} {
		if first, isFound := searchPorts(count, minPort, maxPort, func(first int) bool { return first+count-1 > maxPort }); isFound {
			t.Errorf("the search returned %d ports from %d, expected none above %d", count, first, maxPort)
		}
	}
}

func TestFreePortsAreAboveThoseThatFetchBlocks(t *testing.T) {
	const maxBlockedPort = 10080
	if minFreePort <= maxBlockedPort {
		t.Errorf("minFreePort is %d, expected more than %d", minFreePort, maxBlockedPort)
	}
}
