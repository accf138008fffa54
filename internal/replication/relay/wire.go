package relay

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// A packet has this layout. Counts and lengths are uvarints, and ProtocolVersion covers the format.
//
//	packet   = flags [status] count hash* count envelope* count length* body*
//	status   = width timestamp echoed held replicas(slowed) reach(fast) reach(up) replicas(dependents) [source]
//	reach    = replicas length distance*
//	envelope = channel flags hops milliseconds [milliseconds(path)] replicas(from) replicas(to) length payload count hash*
//	replicas = count (gap, length - 1)*      ascending runs of consecutive indexes
const (
	flagStatus = 1 << iota
	flagHearsReceiver
	flagNeedsLink
	flagIsMonitored
	flagHasBodySource
	flagHasSource
)

// The flags of an envelope.
const (
	flagUrgent = 1 << iota
	flagHasPathRoundTrip
	flagIsBroadcast
)

// maxPacketReplicas bounds the replica indexes in one packet, because a short run encodes many.
const maxPacketReplicas = 1 << 20

const maxRoundTrip = time.Minute

type bodyHash = [sha256.Size]byte

// wirePacket is a decoded Packet.
type wirePacket struct {
	status *linkStatus
	// fetches are the bodies that the sender lacks.
	fetches   []bodyHash
	envelopes []envelope
	bodies    [][]byte
}

// linkStatus is the periodic message on a link.
type linkStatus struct {
	// hearsReceiver shows that the link also works toward the sender.
	hearsReceiver bool
	// needsLink asks a receiver that is not a grid neighbor to keep sending its status.
	needsLink bool
	// isMonitored asks the receiver for its status at once, and then every statusInterval.
	isMonitored bool
	// hasBodySource asks the receiver to omit the bodies of broadcasts.
	hasBodySource bool
	// width is the sender's grid width, without which the row distances of reach have no meaning.
	width uint32
	reach [tierCount]reach
	// slowedPeers lists the links that the sender uses and that have just become slow or silent.
	slowedPeers []uint32
	timestamp   timestamp
	echo        echo
	// source, if hasSource is set, and dependents are described at detours.
	source     uint32
	hasSource  bool
	dependents []uint32
}

// envelope stands for one message for each pair of a sender in from and a receiver in to. One of
// the two lists has a single element.
type envelope struct {
	channel     Channel
	urgent      bool
	isBroadcast bool
	hopCount    uint8
	// roundTrip and pathRoundTrip are those of a Message, for the links so far and up to maxRoundTrip.
	roundTrip, pathRoundTrip time.Duration
	from, to                 []uint32
	payload                  []byte
	hashes                   []bodyHash
}

// estimateHeadBytes returns a size that the packet without its bodies rarely exceeds.
func (p *wirePacket) estimateHeadBytes() int {
	size := 8
	if p.status != nil {
		size += 32 + 6*int(p.status.width)
	}
	for index := range p.envelopes {
		size += 24 + len(p.envelopes[index].payload) + len(p.envelopes[index].hashes)*sha256.Size
	}
	return size
}

func (p *wirePacket) encode() [][]byte {
	head := make([]byte, 1, p.estimateHeadBytes())
	if status := p.status; status != nil {
		head[0] = flagStatus
		if status.hearsReceiver {
			head[0] |= flagHearsReceiver
		}
		if status.needsLink {
			head[0] |= flagNeedsLink
		}
		if status.isMonitored {
			head[0] |= flagIsMonitored
		}
		if status.hasBodySource {
			head[0] |= flagHasBodySource
		}
		for _, value := range []uint64{uint64(status.width), uint64(status.timestamp), uint64(status.echo.timestamp), status.echo.heldMilliseconds} {
			head = binary.AppendUvarint(head, value)
		}
		head = appendReplicas(head, status.slowedPeers)
		for _, reached := range status.reach {
			head = codec.AppendPrefixed(appendReplicas(head, reached.peers), reached.rowDistances)
		}
		if head = appendReplicas(head, status.dependents); status.hasSource {
			head[0] |= flagHasSource
			head = binary.AppendUvarint(head, uint64(status.source))
		}
	}
	head = appendHashes(head, p.fetches)
	head = binary.AppendUvarint(head, uint64(len(p.envelopes)))
	for _, envelope := range p.envelopes {
		var flags byte
		if envelope.urgent {
			flags |= flagUrgent
		}
		if envelope.isBroadcast {
			flags |= flagIsBroadcast
		}
		if envelope.pathRoundTrip > 0 {
			flags |= flagHasPathRoundTrip
		}
		head = append(head, byte(envelope.channel), flags, envelope.hopCount)
		head = binary.AppendUvarint(head, uint64(envelope.roundTrip.Milliseconds()))
		if flags&flagHasPathRoundTrip != 0 {
			head = binary.AppendUvarint(head, uint64(envelope.pathRoundTrip.Milliseconds()))
		}
		head = appendReplicas(appendReplicas(head, envelope.from), envelope.to)
		head = appendHashes(codec.AppendPrefixed(head, envelope.payload), envelope.hashes)
	}
	head = binary.AppendUvarint(head, uint64(len(p.bodies)))
	for _, body := range p.bodies {
		head = binary.AppendUvarint(head, uint64(len(body)))
	}
	return append([][]byte{head}, p.bodies...)
}

func appendHashes(destination []byte, hashes []bodyHash) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(hashes)))
	for _, hash := range hashes {
		destination = append(destination, hash[:]...)
	}
	return destination
}

// appendReplicas encodes a strictly ascending list.
func appendReplicas(destination []byte, replicas []uint32) []byte {
	runCount := 0
	for index, replica := range replicas {
		if index == 0 || replica != replicas[index-1]+1 {
			runCount++
		}
	}
	destination = binary.AppendUvarint(destination, uint64(runCount))
	lowest := uint32(0)
	for start, end := 0, 0; start < len(replicas); start = end {
		for end = start + 1; end < len(replicas) && replicas[end] == replicas[end-1]+1; {
			end++
		}
		destination = binary.AppendUvarint(destination, uint64(replicas[start]-lowest))
		destination = binary.AppendUvarint(destination, uint64(end-start-1))
		lowest = replicas[end-1] + 2
	}
	return destination
}

type packetReader struct {
	codec.Reader
	replicaCount int
}

// decodePacket returns a packet that aliases data.
func decodePacket(data []byte) (*wirePacket, error) {
	reader := packetReader{Reader: codec.NewReader(data)}
	packet := new(wirePacket)
	switch flags := reader.ReadUint8(); {
	case flags == 0:
	case flags&flagStatus == 0 || flags > flagStatus|flagHearsReceiver|flagNeedsLink|flagIsMonitored|flagHasBodySource|flagHasSource:
		reader.Failf("packet has unknown flags %#x", flags)
	default:
		packet.status = &linkStatus{
			hearsReceiver: flags&flagHearsReceiver != 0,
			needsLink:     flags&flagNeedsLink != 0,
			isMonitored:   flags&flagIsMonitored != 0,
			hasSource:     flags&flagHasSource != 0,
			hasBodySource: flags&flagHasBodySource != 0,
			width:         uint32(reader.ReadCount("grid width", MaxPeerID)),
			timestamp:     timestamp(reader.ReadUvarint()),
			echo:          echo{timestamp(reader.ReadUvarint()), reader.ReadUvarint()},
			slowedPeers:   reader.readReplicas(),
		}
		for index := range packet.status.reach {
			packet.status.reach[index] = reach{reader.readReplicas(), reader.ReadPrefixed("row distances", MaxPeerID)}
		}
		if packet.status.dependents = reader.readReplicas(); packet.status.hasSource {
			packet.status.source = uint32(reader.ReadCount("source", MaxPeerID))
		}
	}
	packet.fetches = reader.readHashes()
	for count := reader.ReadCount("envelope count", reader.Remaining()); count > 0 && reader.Err() == nil; count-- {
		packet.envelopes = append(packet.envelopes, reader.readEnvelope())
	}
	lengths := make([]int, reader.ReadCount("body count", min(reader.Remaining(), maxFrameBytes/bodyOverheadBytes)))
	for index := range lengths {
		lengths[index] = reader.ReadCount("body length", MaxMessageBytes)
	}
	for _, length := range lengths {
		packet.bodies = append(packet.bodies, reader.ReadBytes(length))
	}
	return packet, reader.Finish()
}

func (r *packetReader) readRoundTrip() time.Duration {
	return time.Duration(r.ReadCount("round trip", int(maxRoundTrip.Milliseconds()))) * time.Millisecond
}

func (r *packetReader) readEnvelope() envelope {
	result := envelope{channel: Channel(r.ReadUint8())}
	flags := r.ReadCount("envelope flags", flagUrgent|flagHasPathRoundTrip|flagIsBroadcast)
	result.urgent = flags&flagUrgent != 0
	result.isBroadcast = flags&flagIsBroadcast != 0
	result.hopCount = r.ReadUint8()
	result.roundTrip = r.readRoundTrip()
	if flags&flagHasPathRoundTrip != 0 {
		result.pathRoundTrip = r.readRoundTrip()
	}
	result.from = r.readReplicas()
	result.to = r.readReplicas()
	result.payload = r.ReadPrefixed("payload", MaxMessageBytes)
	result.hashes = r.readHashes()
	if min(len(result.from), len(result.to)) != 1 {
		r.Failf("envelope has %d senders and %d receivers, expected the smaller count to be 1", len(result.from), len(result.to))
	}
	return result
}

func (r *packetReader) readHashes() []bodyHash {
	hashes := make([]bodyHash, r.ReadCount("hash count", r.Remaining()/sha256.Size))
	for index := range hashes {
		r.ReadInto(hashes[index][:])
	}
	return hashes
}

func (r *packetReader) readReplicas() []uint32 {
	var replicas []uint32
	lowest := 0
	for count := r.ReadCount("run count", r.Remaining()); count > 0 && r.Err() == nil; count-- {
		first := lowest + r.ReadCount("run gap", MaxPeerID)
		last := first + r.ReadCount("run length", MaxPeerID)
		r.replicaCount += last - first + 1
		if last > MaxPeerID || r.replicaCount > maxPacketReplicas {
			r.Failf("replica %d is entry %d of the packet, expected at most %d and %d", last, r.replicaCount, MaxPeerID, maxPacketReplicas)
			break
		}
		for replica := first; replica <= last; replica++ {
			replicas = append(replicas, uint32(replica))
		}
		lowest = last + 2
	}
	return replicas
}
