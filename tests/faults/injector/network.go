package injector

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const (
	blockedPollInterval = 5 * time.Millisecond
	// A connection buffers at most chunkCount chunks of chunkBytes in each direction.
	chunkBytes = 16 << 10
	chunkCount = 256
)

// linkState describes the connections that one replica dials to another. Messages flow only from
// the side that dialed, so blocking one link is a one-way partition.
type linkState struct {
	// isBlocked holds data back without an error, as lost packets do.
	isBlocked bool
	delay     time.Duration
}

// network is a TCP proxy for each ordered pair of replicas.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex    sync.Mutex
	getState func(from, to int) linkState
	// connections is the context of the open connections, which resetConnections replaces.
	connections      context.Context
	closeConnections context.CancelFunc
}

func newNetwork() *network {
	n := &network{}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.connections, n.closeConnections = context.WithCancel(n.ctx)
	n.heal()
	return n
}

func (n *network) close() {
	n.cancel()
	n.group.Wait()
}

func (n *network) setLinks(getState func(from, to int) linkState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getState = getState
}

// heal restores all links. Data that was held back arrives late.
func (n *network) heal() { n.setLinks(func(int, int) linkState { return linkState{} }) }

// resetConnections closes every open connection and discards its data.
func (n *network) resetConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closeConnections()
	n.connections, n.closeConnections = context.WithCancel(n.ctx)
}

// addLinks returns the addresses through which replica from reaches the given peer addresses.
func (n *network) addLinks(from int, addresses []string) ([]string, error) {
	proxied := make([]string, len(addresses))
	for to, address := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		proxied[to] = listener.Addr().String()
		context.AfterFunc(n.ctx, func() { listener.Close() })
		n.group.Go(func() {
			for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
				n.group.Go(func() { n.serveConnection(accepted, from, to, address) })
			}
		})
	}
	return proxied, nil
}

func (n *network) serveConnection(accepted net.Conn, from, to int, address string) {
	n.mutex.Lock()
	ctx, cancel := context.WithCancel(n.connections)
	n.mutex.Unlock()
	defer cancel()
	context.AfterFunc(ctx, func() { accepted.Close() })
	getState := func() linkState {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.getState(from, to)
	}
	dialed, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { dialed.Close() })
	n.group.Go(func() {
		defer cancel()
		n.copyData(ctx, accepted, dialed, getState)
	})
	n.copyData(ctx, dialed, accepted, getState)
}

// copyData returns when ctx ends, or when the end of source has passed through the link.
func (n *network) copyData(ctx context.Context, destination io.Writer, source io.Reader, getState func() linkState) {
	type chunk struct {
		data    []byte
		arrival time.Time
	}
	chunks := make(chan chunk, chunkCount)
	n.group.Go(func() {
		buffer := make([]byte, chunkBytes)
		for count := -1; count != 0; {
			count, _ = source.Read(buffer) // An error gives an empty chunk, which marks the end.
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-chunks:
			traffic.Sleep(ctx, time.Until(next.arrival.Add(getState().delay)))
			for getState().isBlocked && ctx.Err() == nil {
				time.Sleep(blockedPollInterval)
			}
			if len(next.data) == 0 || ctx.Err() != nil {
				return
			}
			if _, err := destination.Write(next.data); err != nil {
				return
			}
		}
	}
}
