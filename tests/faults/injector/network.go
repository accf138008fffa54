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

// member is one end of a link.
type member struct {
	// replica is the index that getState takes, and address is where the member listens for its peers.
	replica int
	address string
	// isIsolated blocks its links, whatever getState returns.
	isIsolated bool
}

// network is a TCP proxy for each ordered pair of members.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex    sync.Mutex
	getState func(from, to int) linkState
	// members is keyed by the member index, which differs from the replica index after a replacement.
	members map[uint32]member
	// connections is the context of the open connections, which resetConnections replaces.
	connections      context.Context
	closeConnections context.CancelFunc
}

func newNetwork() *network {
	n := &network{members: map[uint32]member{}}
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

func (n *network) editMember(index uint32, edit func(*member)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edited := n.members[index]
	edit(&edited)
	n.members[index] = edited
}

// addMember returns the addresses through which member from reaches each index below memberCount, also one that is added later.
func (n *network) addMember(from uint32, added member, memberCount int) ([]string, error) {
	n.mutex.Lock()
	n.members[from] = added
	n.mutex.Unlock()
	proxied := make([]string, memberCount)
	for to := range proxied {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		proxied[to] = listener.Addr().String()
		context.AfterFunc(n.ctx, func() { listener.Close() })
		n.group.Go(func() {
			for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
				n.group.Go(func() { n.serveConnection(accepted, from, uint32(to)) })
			}
		})
	}
	return proxied, nil
}

func (n *network) serveConnection(accepted net.Conn, from, to uint32) {
	n.mutex.Lock()
	address := n.members[to].address
	ctx, cancel := context.WithCancel(n.connections)
	n.mutex.Unlock()
	defer cancel()
	context.AfterFunc(ctx, func() { accepted.Close() })
	getState := func() linkState {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		source, destination := n.members[from], n.members[to]
		if source.isIsolated || destination.isIsolated {
			return linkState{isBlocked: true}
		}
		return n.getState(source.replica, destination.replica)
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
