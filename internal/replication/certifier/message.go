package certifier

import (
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// messageKind is the first byte of a payload. relay.ProtocolVersion covers the formats.
type messageKind uint8

const (
	// kindSubtree has a header and the verified sum of the signatures in the sender's subtree.
	kindSubtree messageKind = iota
	// kindShare has a header and the sender's own signature, for the leader.
	kindShare
	// kindCertificate has a certificate.
	kindCertificate
)

type message struct {
	kind        messageKind
	header      certificate.Header
	aggregate   certificate.Aggregate
	certificate *certificate.Certificate
}

func (m *message) encode() []byte {
	payload := []byte{byte(m.kind)}
	if m.kind == kindCertificate {
		return m.certificate.Append(payload)
	}
	return m.aggregate.Append(m.header.Append(payload))
}

func decodeMessage(payload []byte) (decoded message, err error) {
	reader := codec.NewReader(payload)
	decoded.kind = messageKind(reader.ReadCount("message kind", int(kindCertificate)))
	if decoded.kind == kindCertificate {
		decoded.certificate, err = certificate.Decode(payload[1:])
		return decoded, err
	}
	decoded.header = certificate.ReadHeader(&reader)
	decoded.aggregate = certificate.ReadAggregate(&reader)
	return decoded, reader.Finish()
}
