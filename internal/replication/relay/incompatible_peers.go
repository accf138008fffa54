package relay

import "errors"

func (p *peerState) recordDial(err error) {
	if errors.Is(err, ErrIncompatiblePeer) {
		p.incompatibility.Store(&err)
	} else {
		p.incompatibility.Store(nil)
	}
}

// FindIncompatiblePeer returns the first of candidates that has answered its last dial and was incompatible, and the cause. That is nil if there is none.
func (n *Network) FindIncompatiblePeer(candidates []uint32) (id uint32, cause error) {
	for _, id := range candidates {
		if peer, err := n.transport.findPeer(id); err == nil {
			if cause := peer.incompatibility.Load(); cause != nil {
				return id, *cause
			}
		}
	}
	return 0, nil
}
