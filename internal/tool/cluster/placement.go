package cluster

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// DefaultBasePort is the first port on each host of a cluster that names its hosts.
const DefaultBasePort = 7400

const loopbackHost = "127.0.0.1"

// The ports of one replica, relative to its first.
const (
	clientPortOffset = iota
	peerPortOffset
	adminPortOffset
	portsPerReplica
)

// placement is where one replica runs.
type placement struct {
	host      string
	firstPort int
	// colocatedCount is the number of replicas on the same machine, this one included.
	colocatedCount int
}

// placeReplicas assigns replicas to hosts in turn.
func placeReplicas(replicaCount int, hosts []string, basePort int) (_ []placement, err error) {
	if len(hosts) == 0 {
		hosts = []string{loopbackHost}
		if basePort == 0 {
			if basePort, err = findFreePorts(replicaCount * portsPerReplica); err != nil {
				return nil, err
			}
		}
	}
	placements := make([]placement, replicaCount)
	countByHost, loopbackCount := map[string]int{}, 0
	for index := range placements {
		host := strings.TrimSpace(hosts[index%len(hosts)])
		if _, err := netip.ParseAddr(host); err != nil && (host == "" || strings.ContainsAny(host, ":/@[]?# ")) {
			return nil, fmt.Errorf("host is %q, expected a name or an IP address without a port", host)
		}
		firstPort := cmp.Or(basePort, DefaultBasePort) + portsPerReplica*countByHost[host]
		if firstPort < 1 || firstPort+portsPerReplica > 1<<16 {
			return nil, fmt.Errorf("replica %d would use ports %d to %d, expected 1 to 65535", index, firstPort, firstPort+portsPerReplica-1)
		}
		placements[index] = placement{host: host, firstPort: firstPort}
		countByHost[host]++
		if placements[index].isLoopback() {
			loopbackCount++
		}
	}
	for index := range placements {
		placements[index].colocatedCount = countByHost[placements[index].host]
		if placements[index].isLoopback() {
			placements[index].colocatedCount = loopbackCount
		}
	}
	return placements, nil
}

func (p placement) isLoopback() bool {
	return p.host == "localhost" || net.ParseIP(p.host).IsLoopback()
}

func (p placement) getAddress(host string, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(p.firstPort+portOffset))
}

// newMember returns a non-voter without an identity.
func (p placement) newMember(index uint32, settings config.Settings) membership.Member {
	scheme := "http://"
	if settings.TLSCertificateFile != "" {
		scheme = "https://"
	}
	return membership.Member{
		Index: index, Role: membership.NonVoter,
		PeerAddress: p.getAddress(p.host, peerPortOffset), Endpoint: scheme + p.getAddress(p.host, clientPortOffset),
	}
}

// newConfig listens on all interfaces of a remote host, whose public address may be on none of them.
func (p placement) newConfig(index uint32, settings config.Settings) *config.Replica {
	publicHost, adminHost := "", loopbackHost
	if p.isLoopback() {
		publicHost, adminHost = p.host, p.host
	}
	if settings.Memory == 0 && p.colocatedCount > 1 {
		settings.Memory = config.GetDefaultMemory(p.colocatedCount)
	}
	return &config.Replica{
		Version: config.Version, Index: index, Settings: settings, ClientListen: p.getAddress(publicHost, clientPortOffset),
		PeerListen: p.getAddress(publicHost, peerPortOffset), AdminListen: p.getAddress(adminHost, adminPortOffset),
	}
}

// parsePlacement returns the placement of the member with peerAddress.
func parsePlacement(peerAddress string) (placement, error) {
	host, portText, splitErr := net.SplitHostPort(peerAddress)
	port, err := strconv.Atoi(portText)
	return placement{host: host, firstPort: port - peerPortOffset}, cmp.Or(splitErr, err)
}
