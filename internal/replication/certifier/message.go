package certifier

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// messageKind is the first byte of a payload. relay.ProtocolVersion covers the formats.
type messageKind uint8

const (
	// kindSubtree has the leader, a header and the verified sum of the signatures in the sender's subtree.
	kindSubtree messageKind = iota
	// kindShare is for the leader. It has a header and the sender's own signature, or the sum of a replica
	// origin that the sender passes on.
	kindShare
	// kindCertificate has a certificate.
	kindCertificate
)

type message struct {
	kind           messageKind
	leader, origin uint32
	header         certificate.Header
	aggregate      certificate.Aggregate
	certificate    *certificate.Certificate
}

func (m *message) encode() []byte {
	payload := []byte{byte(m.kind)}
	if m.kind == kindCertificate {
		return m.certificate.Append(payload)
	}
	replica := m.leader
	if m.kind == kindShare {
		replica = m.origin
	}
	payload = binary.AppendUvarint(payload, uint64(replica))
	return m.aggregate.Append(m.header.Append(payload))
}

// PassOn returns what replica self sends for a message of relay.ChannelCertifier that it cannot add to its
// own sum, as while it syncs the state. It is still a relay, and its subtree would otherwise be lost.
func PassOn(self uint32, received relay.Message) []relay.Message {
	decoded, err := decodeMessage(received.Payload)
	if err != nil || decoded.kind != kindSubtree || decoded.leader == self {
		return nil
	}
	share := message{kind: kindShare, origin: received.From, header: decoded.header, aggregate: decoded.aggregate}
	return []relay.Message{{From: self, To: decoded.leader, Channel: relay.ChannelCertifier, Payload: share.encode()}}
}

func decodeMessage(payload []byte) (decoded message, err error) {
	reader := codec.NewReader(payload)
	decoded.kind = messageKind(reader.ReadCount("message kind", int(kindCertificate)))
	if decoded.kind == kindCertificate {
		decoded.certificate, err = certificate.Decode(payload[1:])
		return decoded, err
	}
	if replica := uint32(reader.ReadCount("replica", relay.MaxPeerID)); decoded.kind == kindShare {
		decoded.origin = replica
	} else {
		decoded.leader = replica
	}
	decoded.header = certificate.ReadHeader(&reader)
	decoded.aggregate = certificate.ReadAggregate(&reader)
	return decoded, reader.Finish()
}
