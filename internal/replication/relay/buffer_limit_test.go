package relay

import (
	"bytes"
	"testing"
	"time"
)

func TestBufferBytesBoundsTheCacheAndTheQueues(t *testing.T) {
	const bufferBytes, bodyBytes = 1 << 20, 256 << 10
	c := newTestCluster(t, 2)
	c.configs[0].BufferBytes = bufferBytes
	// The network is not started, and its peer completes no handshake, so nothing leaves the queue.
	network, err := New(c.configs[0])
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	now := time.Now()
	for index := range byte(16) {
		data := bytes.Repeat([]byte{index}, bodyBytes)
		network.router.cache.intern(now, data)
		network.transport.sendPacket(Packet{To: 1, Bulk: true, Segments: [][]byte{data}})
	}
	network.router.cache.evict(now)
	if cachedBytes, droppedCount := network.router.cache.byteCount, network.transport.droppedCount.Load(); cachedBytes > bufferBytes || droppedCount < 12 {
		t.Errorf("the cache holds %d bytes and %d of 16 packets were dropped, expected at most %d and at least 12", cachedBytes, droppedCount, bufferBytes)
	}
}
