package relay

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
)

// spareHandshakeCount incoming handshakes may run beside one for each lane of each peer. Each can make
// crypto/tls buffer a certificate message of 256 KiB.
const spareHandshakeCount = 128

// pendingHandshakes limits the incoming connections that are not authenticated yet. A new one is never
// refused, because a stranger could then keep the peers out by leaving its handshakes unfinished.
type pendingHandshakes struct {
	mutex        sync.Mutex
	sockets      []net.Conn // oldest first
	clientCounts map[netip.Prefix]int
}

// add closes the oldest socket of the address with the most, if there would be more than maxCount.
func (p *pendingHandshakes) add(socket net.Conn, maxCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clientCounts == nil {
		p.clientCounts = map[netip.Prefix]int{}
	}
	p.sockets = append(p.sockets, socket)
	if p.clientCounts[clientaddress.GetRemotePrefix(socket)]++; len(p.sockets) <= maxCount {
		return
	}
	// MaxFunc returns the first of equal elements.
	victim := slices.MaxFunc(p.sockets, func(first, second net.Conn) int {
		return p.clientCounts[clientaddress.GetRemotePrefix(first)] - p.clientCounts[clientaddress.GetRemotePrefix(second)]
	})
	p.removeLocked(victim)
	victim.Close()
}

// remove accepts a socket that add has closed.
func (p *pendingHandshakes) remove(socket net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeLocked(socket)
}

func (p *pendingHandshakes) removeLocked(socket net.Conn) {
	index := slices.Index(p.sockets, socket)
	if index < 0 {
		return
	}
	client := clientaddress.GetRemotePrefix(socket)
	p.sockets = slices.Delete(p.sockets, index, index+1)
	if p.clientCounts[client]--; p.clientCounts[client] == 0 {
		delete(p.clientCounts, client)
	}
}
